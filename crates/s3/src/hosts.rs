//! The hosts at which a gateway answers.
//!
//! `PUT /survey/a` at `backups.s3.example.org` may mean the key `survey/a` in the bucket `backups`.
//! Read as path-style, it would overwrite `a` in `survey`. Nothing in such a request says which is
//! meant, so a host that could name a bucket is refused unless it is known to be the gateway's own.

use std::net::IpAddr;
use std::sync::Arc;

use hyper::HeaderMap;
use hyper::header::HOST;
use s3s::path::check_bucket_name;
use s3s::{S3Result, s3_error};

use super::tls;

/// The words by which a refusal of a host is known.
pub(crate) const UNKNOWN_HOST: &str = "this gateway does not answer at the host";

/// The host names that mean the gateway itself, and not a bucket.
pub struct HostNames {
    configured: Vec<String>,
    certificate: Option<Arc<tls::Latest>>,
}

impl HostNames {
    /// Takes the setting `host_names`, and the gateway's certificate if it has one.
    pub fn new(configured: &[String], certificate: Option<Arc<tls::Latest>>) -> Self {
        Self { configured: configured.iter().map(|name| bare(name)).collect(), certificate }
    }

    /// Fails if the request's host may be naming its bucket.
    pub(crate) fn check(&self, headers: &HeaderMap) -> S3Result {
        let certified = self.certificate.as_ref().map(|it| it.names()).unwrap_or_default();
        let mut hosts =
            headers.get_all(HOST).iter().map(|it| bare(&String::from_utf8_lossy(it.as_bytes())));
        let Some(host) = hosts.find(|host| !self.has(host, &certified)) else { return Ok(()) };
        Err(s3_error!(
            InvalidRequest,
            "{UNKNOWN_HOST} {host:.253}: if that name begins with your bucket, set your client to \
             use path-style addressing. Otherwise have the gateway's operator add it to `host_names`",
            host = host.escape_debug().to_string()
        ))
    }

    fn has(&self, host: &String, certified: &[String]) -> bool {
        let is_listed = |name: &str| self.configured.iter().chain(certified).any(|it| it == name);
        // A certificate may have been given buckets' hosts too.
        let may_be_a_bucket_s = || {
            let mut cuts = host.match_indices('.').map(|(at, _)| (&host[..at], &host[at + 1..]));
            cuts.any(|(bucket, rest)| check_bucket_name(bucket) && is_listed(rest))
        };
        !host.contains('.')
            || host.parse::<IpAddr>().is_ok()
            || self.configured.contains(host)
            || (certified.contains(host) && !host.contains('*') && !may_be_a_bucket_s())
    }
}

/// A host in lower case, without its port, its brackets or a final dot.
fn bare(host: &str) -> String {
    let name = match host.trim().strip_prefix('[') {
        Some(address) => address.split(']').next(),
        None => host.trim().split(':').next(),
    };
    name.unwrap_or_default().trim_end_matches('.').to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn takes(host: &str) -> bool {
        let certified = ["lab.test", "s3.lab.test", "*.s3.lab.test", "backups.s3.lab.test"];
        let names = HostNames::new(&["Data.Campus.test:9000".into()], None);
        names.has(&bare(host), &certified.map(String::from))
    }

    #[test]
    fn addresses_single_labels_and_the_gateway_s_own_names_are_taken() {
        let no_names = ["127.0.0.1:9000", "[::ffff:10.0.0.1]:9000", "[::1]", "localhost.:80", ""];
        for host in no_names.into_iter().chain(["data.campus.test.", "S3.lab.test:443"]) {
            assert!(takes(host), "{host}");
        }
    }

    #[test]
    fn every_other_host_is_refused() {
        let buckets = ["raw.localhost", "raw.127.0.0.1:9000", "raw.data.campus.test"];
        let in_the_certificate = ["raw.s3.lab.test", "*.s3.lab.test", "backups.s3.lab.test"];
        for host in [buckets, in_the_certificate, ["campus.test", "../a.b", "ü.test"]].concat() {
            assert!(!takes(host), "{host}");
        }
    }
}
