//! How the gateway reaches PostgreSQL. The link carries the key to every file, so over TCP it always
//! uses TLS and verifies the server's certificate and name. The only exception is a loopback
//! address with an explicit `sslmode=disable`. There is no mode that falls back to plaintext.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

/// A PostgreSQL server, and who may vouch for it.
#[derive(Clone)]
pub struct Link {
    pub url: String,
    /// The trusted root certificates, in PEM. The default is the system's.
    pub ca_file: Option<PathBuf>,
}

/// Why the configured link to PostgreSQL cannot be used. No message quotes the URL, which may hold
/// a password.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says what it means")]
pub enum LinkError {
    #[error(
        "`postgres` is not a URL such as postgresql://gateway@db/catalogue: correct it. \
         Root certificates go in `postgres_ca_file`"
    )]
    Url,
    #[error(
        "`postgres` turns TLS off for a host that is not loopback, and the link carries the key \
         to every file: remove `sslmode=disable`"
    )]
    Plaintext,
    #[error("{} is not a readable PEM file of certificates: correct `postgres_ca_file`", .0.display())]
    CaFile(PathBuf),
    #[error("this system has no root certificates to check PostgreSQL's: set `postgres_ca_file`")]
    NoRoots,
}

impl Link {
    /// The settings for one connection. The roots are read each time, so they can be replaced.
    pub fn settings(&self) -> Result<(Config, MakeRustlsConnect), LinkError> {
        let config = parse(&self.url)?;
        let roots = match (config.get_ssl_mode(), &self.ca_file) {
            (SslMode::Disable, _) => RootCertStore::empty(),
            (_, Some(path)) => roots_in(path).ok_or_else(|| LinkError::CaFile(path.clone()))?,
            (_, None) => system_roots()?,
        };
        let tls = ClientConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok((config, MakeRustlsConnect::new(tls)))
    }
}

/// The result's mode is either `Disable` or `Require`.
fn parse(url: &str) -> Result<Config, LinkError> {
    // The library does not know libpq's name for what we always do.
    let url = url.replace("sslmode=verify-full", "sslmode=require");
    let mut config: Config = url.parse().map_err(|_| LinkError::Url)?;
    // If there is a `hostaddr`, that is what is dialled, and `host` only names the certificate.
    let (only_sockets, only_local) = match config.get_hostaddrs() {
        [] => (config.get_hosts().iter().all(is_socket), config.get_hosts().iter().all(is_local)),
        addresses => (false, addresses.iter().all(IpAddr::is_loopback)),
    };
    let mode = match config.get_ssl_mode() {
        SslMode::Disable if !only_local => return Err(LinkError::Plaintext),
        // Plaintext over TCP spares a certificate. It is off unless the URL has `sslmode=disable`,
        // since the link carries every file's key. Use it only for a server or a tunnel on
        // loopback. The gain was not measured. See journal/sharing-a-catalogue.md.
        SslMode::Disable => SslMode::Disable,
        _ if only_sockets => SslMode::Disable,
        _ => SslMode::Require,
    };
    config.ssl_mode(mode);
    Ok(config)
}

fn is_socket(host: &Host) -> bool {
    matches!(host, Host::Unix(_))
}

fn is_local(host: &Host) -> bool {
    let Host::Tcp(name) = host else { return true };
    name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

fn roots_in(path: &Path) -> Option<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(path).ok()? {
        roots.add(certificate.ok()?).ok()?;
    }
    (!roots.is_empty()).then_some(roots)
}

fn system_roots() -> Result<RootCertStore, LinkError> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    (!roots.is_empty()).then_some(roots).ok_or(LinkError::NoRoots)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_socket_or_an_explicit_loopback_goes_without_tls() {
        let mode = |url| parse(url).map(|config| config.get_ssl_mode());
        for url in [
            "postgresql://db/c",
            "postgresql://127.0.0.1/c",
            "postgresql://db/c?sslmode=prefer",
            "postgresql://db/c?sslmode=verify-full",
            "host=/run/postgresql,db",
            "host=/run/postgresql hostaddr=192.0.2.1",
        ] {
            assert_eq!(mode(url), Ok(SslMode::Require), "{url}");
        }
        for url in ["host=/run/postgresql", "postgresql://localhost,[::1]/c?sslmode=disable"] {
            assert_eq!(mode(url), Ok(SslMode::Disable), "{url}");
        }
        for url in [
            "postgresql://db/c?sslmode=disable",
            "postgresql://localhost,192.0.2.1/c?sslmode=disable",
            "host=localhost hostaddr=192.0.2.1 sslmode=disable",
        ] {
            assert_eq!(mode(url), Err(LinkError::Plaintext), "{url}");
        }
    }
}
