//! Refusing virtual-hosted requests, which name their bucket in the host.
//!
//! `PUT /survey/a` at `backups.s3.example.org` may mean the key `survey/a` in the bucket `backups`.
//! Read as path-style, it would overwrite `a` in `survey`. Nothing in such a request says which is
//! meant, and a gateway need not have been told its own names. So it learns each tenant's endpoints
//! from the requests that can only be path-style. At any other host it refuses the rest, if that
//! host looks like a bucket's name before an endpoint.

use std::collections::{HashMap, HashSet};
use std::fs::{self, DirBuilder, OpenOptions};
use std::io;
use std::net::Ipv4Addr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use daemon::lock;
use metadata::names::Bucket;
use s3s::path::check_bucket_name;
use s3s::{S3Result, s3_error};

use super::headers::text;
use super::request::{Attempt, parameter};
use super::visit::Caller;
use super::{Api, older, tls};

/// A client chooses its host, so it could otherwise fill the disk with names.
const MAX_ENDPOINTS_PER_SIGNER: usize = 64;
/// DNS's limit.
const MAX_NAME_BYTES: usize = 253;
/// Marks a host that has only been used. It may yet name a bucket, but so may any name below it.
const BELOW: &str = "+";
/// Marks a host that was an endpoint while nothing suggested a bucket. It was nobody's URL for a
/// bucket, so what the tenant does later casts no doubt on it.
const SETTLED: &str = "=";

/// The host names that are known to mean the gateway itself, and not a bucket.
pub struct Endpoints {
    configured: HashSet<String>,
    certificate: Option<Arc<tls::Latest>>,
    /// It has a folder for each signer, with an empty file for each name.
    dir: PathBuf,
    /// What each of those folders had when it was last read.
    learned: Mutex<HashMap<Signer, HashSet<String>>>,
}

/// A tenant, and one of its limited keys if what that key shows is meant. It counts for no other key.
type Signer = (String, Option<String>);

impl Api {
    /// Fails if the request's host may be naming its bucket.
    pub(crate) async fn check_host(&self, attempt: &Attempt<'_>, caller: &Caller) -> S3Result {
        let Some(host) = text(attempt.headers, "host").and_then(domain_name) else { return Ok(()) };
        // The older signature covers the bucket that its client meant.
        if older::is_used(attempt.uri) || self.endpoints.remembers(caller, &host) {
            return Ok(());
        }
        let known = self.endpoints.read(caller).await;
        let is_settled =
            known.contains(&format!("{SETTLED}{host}")) || self.endpoints.is_certified(&host);
        let mut is_endpoint = is_settled || known.contains(&host) || is_plainly_path_style(attempt);
        let mut is_doubtful = false;
        for (name, rest) in readings(&host) {
            let bucket = Bucket { tenant: caller.tenant.clone(), name: name.into() };
            // The answer must not tell of a bucket that the caller cannot see.
            let may_see = !caller.is_anonymous() && caller.scope.reaches(name);
            let is_bucket = may_see && self.store.reads.has_ever_had(&bucket).await?;
            let is_below = is_in_use(&known, rest);
            // A path-style client may have been given a bucket's URL, so no request outweighs this.
            let is_sure =
                self.endpoints.configured.contains(rest) || (is_bucket && is_below && !is_settled);
            let is_likely = is_bucket || is_below || rest == "localhost" || rest.starts_with("s3.");
            if is_sure || (is_likely && !is_endpoint) {
                let listing = if is_sure {
                    ""
                } else {
                    "list a bucket or get its location through this host once, or "
                };
                return Err(s3_error!(
                    InvalidRequest,
                    "the host {host} seems to name the bucket {name}: set your client to use \
                     path-style addressing. If it does, {listing}have the gateway's operator add \
                     the host to `host_names`"
                ));
            }
            is_doubtful |= is_likely;
            // Otherwise this bucket would put in doubt the very endpoint through which it was made.
            is_endpoint |=
                attempt.operation == "CreateBucket" && attempt.path.as_bucket() == Some(name);
        }
        if !caller.is_anonymous() {
            if is_endpoint && !is_doubtful {
                self.endpoints.learn(caller, format!("{SETTLED}{host}")).await;
            }
            let name = if is_endpoint { host } else { format!("{BELOW}{host}") };
            self.endpoints.learn(caller, name).await;
        }
        Ok(())
    }
}

impl Endpoints {
    /// Takes the names that the operator gave, and the folder in which to keep those that it learns.
    pub fn new(configured: &[String], certificate: Option<Arc<tls::Latest>>, dir: PathBuf) -> Self {
        let configured = configured.iter().filter_map(|name| domain_name(name)).collect();
        Self { configured, certificate, dir, learned: Mutex::default() }
    }

    /// Whether the gateway's certificate has this very name, and none that it could be a bucket of.
    fn is_certified(&self, host: &str) -> bool {
        let names = self.certificate.as_ref().map(|it| it.names()).unwrap_or_default();
        let has = |wanted: &str| names.iter().any(|name| name == wanted);
        has(host) && !readings(host).iter().any(|(_, rest)| has(rest))
    }

    fn remembers(&self, caller: &Caller, host: &str) -> bool {
        let learned = lock(&self.learned);
        let own = || signers(caller).filter_map(|signer| learned.get(&signer));
        let is_below = |names| readings(host).iter().any(|(_, rest)| is_in_use(names, rest));
        let has = |name: &str| own().any(|it| it.contains(name));
        self.configured.contains(host)
            || (has(host)
                && !is_below(&self.configured)
                && (!own().any(is_below) || has(&format!("{SETTLED}{host}"))))
    }

    /// All the caller's endpoints, with those that other gateways have learned.
    async fn read(&self, caller: &Caller) -> HashSet<String> {
        let mut all = self.configured.clone();
        for signer in signers(caller) {
            let folder = self.folder(&signer);
            let found = daemon::blocking(move || names_in(&folder)).await;
            let mut learned = lock(&self.learned);
            if !found.is_empty() {
                learned.entry(signer.clone()).or_default().extend(found);
            }
            all.extend(learned.get(&signer).into_iter().flatten().cloned());
        }
        all
    }

    async fn learn(&self, caller: &Caller, host: String) {
        let signer = (caller.tenant.clone(), caller.authority.limited_key().map(Into::into));
        let folder = self.folder(&signer);
        {
            let mut learned = lock(&self.learned);
            let names = learned.entry(signer).or_default();
            let kind = |name: &str| [BELOW, SETTLED].map(|mark| name.starts_with(mark));
            let alike = names.iter().filter(|it| kind(it) == kind(&host));
            if alike.count() >= MAX_ENDPOINTS_PER_SIGNER || !names.insert(host.clone()) {
                return;
            }
        }
        if let Err(error) = daemon::blocking(move || keep(&folder, &host)).await {
            tracing::warn!(%error, "cannot keep a tenant's endpoint beyond a restart");
        }
    }

    fn folder(&self, (tenant, key_id): &Signer) -> PathBuf {
        let signer = format!("{tenant}\n{}", key_id.as_deref().unwrap_or_default());
        self.dir.join(blake3::hash(signer.as_bytes()).to_hex().as_str())
    }
}

fn signers(caller: &Caller) -> impl Iterator<Item = Signer> + use<> {
    let own = caller.authority.limited_key().map(|id| (caller.tenant.clone(), Some(id.into())));
    own.into_iter().chain([(caller.tenant.clone(), None)])
}

fn is_in_use(known: &HashSet<String>, host: &str) -> bool {
    known.contains(host) || known.contains(&format!("{BELOW}{host}"))
}

fn names_in(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().into_string().ok()).collect()
}

fn keep(folder: &Path, name: &str) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    OpenOptions::new().create(true).append(true).mode(0o600).open(folder.join(name))?.sync_all()
}

/// A host without its port, unless it is an address or has one label, and so can name no bucket.
fn domain_name(host: &str) -> Option<String> {
    let name = host.split(':').next()?.trim_end_matches('.');
    let is_name = name.len() <= MAX_NAME_BYTES
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
    (is_name && name.contains('.') && name.parse::<Ipv4Addr>().is_err())
        .then(|| name.to_ascii_lowercase())
}

/// Each way to read a host as a bucket's name, which may have dots, and an endpoint.
fn readings(host: &str) -> Vec<(&str, &str)> {
    let cuts = host.match_indices('.').map(|(at, _)| (&host[..at], &host[at + 1..]));
    cuts.filter(|(name, _)| check_bucket_name(name)).collect()
}

/// Whether no client would send this if it took the path for a key.
fn is_plainly_path_style(attempt: &Attempt<'_>) -> bool {
    let has = |name: &&str| parameter(attempt.uri, name).is_some();
    let is_for_buckets = match attempt.operation {
        "ListObjects" => {
            ["prefix", "delimiter", "marker", "max-keys", "encoding-type"].iter().any(has)
        }
        operation => {
            ["ListObjectsV2", "ListObjectVersions", "ListMultipartUploads", "GetBucketLocation"]
                .contains(&operation)
        }
    };
    (attempt.path.as_bucket().is_some() && is_for_buckets)
        || text(attempt.headers, "user-agent") == Some(client::s3::USER_AGENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_with_several_labels_can_name_a_bucket() {
        for host in ["127.0.0.1:9000", "[::ffff:10.0.0.1]:9000", "localhost", "..", "../a.b", ""] {
            assert_eq!(domain_name(host), None, "{host}");
        }
        let host = domain_name("Raw.Data.Lab.test.:9000").unwrap();
        let names = Vec::from_iter(readings(&host).into_iter().map(|(name, _)| name));
        assert_eq!(names, ["raw", "raw.data", "raw.data.lab"]);
    }
}
