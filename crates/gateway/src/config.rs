//! What a gateway is told by whoever runs it.

use std::net::SocketAddr;
use std::path::PathBuf;

use protocol::SectorId;
use s3::tls::TlsFiles;
use serde::{Deserialize, Deserializer, Serialize, de};

/// A gateway's configuration file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The gateway's identity. It pays for everything, and every file can be read back with it.
    pub key_file: PathBuf,
    /// The network's genesis, as JSON.
    pub network_file: PathBuf,
    /// The tenants, with their keys and credit. Changes take effect at once. Like the key, it
    /// cannot be rebuilt, so keep it outside `data_dir`.
    pub tenants_file: PathBuf,
    /// This process's own: bodies on their way in, and whatever `shared_dir` would hold.
    pub data_dir: PathBuf,
    /// The parts of unfinished uploads, and the catalogue unless it is in PostgreSQL. Gateways with
    /// one key must all have the same folder here, and the same `tenants_file`.
    // Off by default, since a lone gateway shares nothing. Set it to run several gateways with one
    // key, so that an acknowledged part outlives the gateway that took it. The gain was not
    // measured. See journal/sharing-a-catalogue.md.
    pub shared_dir: Option<PathBuf>,
    /// The URL of a PostgreSQL database for the catalogue. Gateways on different machines need one.
    /// Over TCP the server must have a valid TLS certificate for the host in the URL.
    // Off by default, since it is one more server to run. Set it for gateways on several machines,
    // so that the others go on when one is lost.
    // In one burst, on an earlier build, it recorded 570 uploads a second against SQLite's
    // 2,900 (docs/reference/scale.md). See journal/sharing-a-catalogue.md.
    pub postgres: Option<String>,
    /// The root certificates that may vouch for PostgreSQL, in PEM, in place of the system's.
    pub postgres_ca_file: Option<PathBuf>,
    /// Where the tenants' access logs are kept, if not in `shared_dir`. They cannot be rebuilt from
    /// the network. Gateways with one key must all have the same folder here.
    pub access_log_dir: Option<PathBuf>,
    /// How much disk all the access logs may take. The default is 4 GiB.
    pub access_log_bytes: Option<u64>,
    /// Where it serves S3.
    pub listen: SocketAddr,
    /// The names by which clients reach it, apart from those in its certificate. It refuses a request
    /// to any other name that has a dot, since such a host may name a bucket.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub host_names: Vec<String>,
    /// Where it serves Prometheus metrics, if anywhere.
    // Off by default, and no reason is recorded. Set it wherever Prometheus should watch this
    // process, as deploy/prometheus.yml does. The gain was not measured. No journal entry discusses
    // it.
    pub metrics_listen: Option<SocketAddr>,
    /// How much memory may hold bytes that are not saved yet, if not the default.
    pub queue_bytes: Option<usize>,
    /// How much memory may hold files that were read lately, or that a scan will read next. The
    /// default is 512 MiB, and 0 turns the cache off.
    pub read_cache_bytes: Option<usize>,
    /// The least that a file, a bucket or an abort is billed as. A segment that is sealed before it
    /// is full is paid for whole, and the gateway otherwise bears the cost of its empty part.
    // It is off (0) by default. No reason is recorded, but it bills small files for more than their
    // size. Set it if the tenants are strangers. At two segments, no write takes more than twice
    // the segments that it pays for (docs/operations/s3.md). That is arithmetic, and the gain was not
    // measured. See journal/renewal.md.
    #[serde(default)]
    pub least_billed_bytes: u64,
    /// Sectors that are lost for good, wholly or in part. A rebuild gives up each segment of them that
    /// it cannot read, once the ledger shows that every holder has lost it or has left.
    // Empty by default, since giving a sector up puts every older file in doubt. Naming one lets a
    // gateway open that the sector keeps closed, so do that only when its nodes will not return.
    // See journal/complete-or-closed.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_sectors: Vec<SectorId>,
    /// A file that has this setting of earlier releases is refused.
    #[serde(default, skip_serializing, deserialize_with = "refuse_incomplete_service")]
    pub serve_incomplete_after_s: (),
    /// How long a gateway that is told to stop waits for its writes in flight. The default is 180.
    pub stop_timeout_s: Option<u32>,
    /// For when the verifiers are gone: serve the catalogue as it is, mark every answer as possibly
    /// out of date, and refuse all writes.
    // It gains reads through the gateway with no verifiers. Off by default, since answers may be
    // stale and nothing can be saved. Turn it on only while the verifiers are gone
    // (docs/guides/emergency.md). The gain was not measured. See journal/reading-without-verifiers.md.
    #[serde(default)]
    pub read_only: bool,
    /// With these, `listen` speaks only HTTPS.
    // It keeps files from crossing the wire in the clear. No reason for the default is recorded,
    // but it needs a certificate that the labs trust. Set it whenever clients are on other
    // machines. Neither its gain nor its cost was measured, and no journal entry discusses the
    // default. journal/operators.md records a run with it.
    pub tls: Option<TlsFiles>,
}

fn refuse_incomplete_service<'de, D: Deserializer<'de>>(_: D) -> Result<(), D::Error> {
    Err(de::Error::custom(
        "this setting is gone, since a gateway now stays closed until it has read every sector. \
         Remove the line. To serve reads from a catalogue that is not whole, set `read_only = true`",
    ))
}
