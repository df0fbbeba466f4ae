//! TLS for S3. A renewed certificate serves the next connection, and those that are open go on.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daemon::{FileError, Jobs, lock};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsAcceptor;
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;

const RELOAD_PAUSE: Duration = Duration::from_secs(2);

/// Two PEM files. They are read again every few seconds, so a renewal needs no restart.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The gateway's certificate, and then any that lead from it to a root.
    pub certificate_file: PathBuf,
    /// Its private key.
    pub key_file: PathBuf,
}

/// The last certificate that was found whole, and with its own key.
#[derive(Debug)]
pub struct Latest(Mutex<Loaded>);

#[derive(Debug)]
struct Loaded {
    certified: Arc<CertifiedKey>,
    names: Arc<[String]>,
}

/// Reads the files now, and from then on. A renewal replaces one before the other, so files that
/// cannot be used fail the job and change nothing.
pub fn acceptor(
    files: TlsFiles,
    registry: &mut Registry,
    jobs: &mut Jobs,
) -> Result<(TlsAcceptor, Arc<Latest>), FileError> {
    let (first, expiry) = (load(&files)?, Gauge::<i64>::default());
    expiry.set(expiry_s(&first));
    registry.register("tls_expiry_timestamp_seconds", "Of the certificate in use", expiry.clone());
    let latest = Arc::new(Latest(Mutex::new(Loaded::from(first))));
    let config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()
        .expect("the provider has the default versions")
        .with_no_client_auth()
        .with_cert_resolver(latest.clone());
    let served = (Arc::new(config).into(), latest.clone());
    jobs.repeat("certificate", RELOAD_PAUSE, move || {
        let (latest, files, expiry) = (latest.clone(), files.clone(), expiry.clone());
        daemon::blocking(move || {
            let loaded = load(&files)?;
            expiry.set(expiry_s(&loaded));
            *lock(&latest.0) = loaded.into();
            Ok::<_, FileError>(())
        })
    });
    Ok(served)
}

impl Latest {
    /// The host names that it is for.
    pub(crate) fn names(&self) -> Arc<[String]> {
        lock(&self.0).names.clone()
    }
}

impl From<Arc<CertifiedKey>> for Loaded {
    fn from(certified: Arc<CertifiedKey>) -> Self {
        let own = own_certificate(&certified);
        let names = own.and_then(|own| own.tbs_certificate.get::<SubjectAltName>().ok()?);
        let host = |name| match name {
            GeneralName::DnsName(name) => Some(name.as_str().to_ascii_lowercase()),
            _ => None,
        };
        let names = names.into_iter().flat_map(|(_, names)| names.0).filter_map(host).collect();
        Self { certified, names }
    }
}

impl ResolvesServerCert for Latest {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(lock(&self.0).certified.clone())
    }
}

fn own_certificate(certified: &CertifiedKey) -> Option<Certificate> {
    Certificate::from_der(certified.cert.first()?).ok()
}

/// Since 1970. A date that cannot be read is 0, so that it raises an alert.
fn expiry_s(certified: &CertifiedKey) -> i64 {
    let own = own_certificate(certified);
    own.map_or(0, |own| own.tbs_certificate.validity.not_after.to_unix_duration().as_secs() as i64)
}

fn load(files: &TlsFiles) -> Result<Arc<CertifiedKey>, FileError> {
    let TlsFiles { certificate_file, key_file } = files;
    let chain = read(certificate_file, "a certificate", |pem| {
        let chain: Vec<_> = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>().ok()?;
        (!chain.is_empty()).then_some(chain)
    })?;
    let key = read(key_file, "a private key", |pem| PrivateKeyDer::from_pem_slice(pem).ok())?;
    CertifiedKey::from_der(chain, key, &default_provider()).map(Arc::new).map_err(|error| {
        let certificate = certificate_file.display();
        FileError::new(key_file, format!("name the key that {certificate} certifies ({error})"))
    })
}

/// A parser's own error might quote the key.
fn read<T>(path: &Path, what: &str, parse: fn(&[u8]) -> Option<T>) -> Result<T, FileError> {
    let pem = std::fs::read(path).map_err(|error| {
        FileError::unreadable(path, error, "correct `tls` in the configuration")
    })?;
    parse(&pem).ok_or_else(|| FileError::new(path, format!("name a file with {what} in PEM")))
}
