//! What stock S3 clients must be told, because every write waits most of a minute for its receipt:
//! to wait longer, and to keep many more requests in flight.

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use serde_json::json;

use crate::options::Endpoint;
use crate::output::Output;

#[derive(Args)]
pub(crate) struct Settings {
    /// Whose settings. They begin by saying where they go, and hold no secret.
    client: Client,
    #[command(flatten)]
    endpoint: Endpoint,
}

#[derive(Clone, Copy, ValueEnum)]
enum Client {
    Aws,
    Boto3,
    Rclone,
    Restic,
    S3fs,
}

impl Settings {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        let url = self.endpoint.url()?.trim_end_matches('/');
        // A shell will read it.
        let is_plain = |c: char| c.is_ascii_alphanumeric() || ".:-_[]".contains(c);
        let host = url.strip_prefix("https://").or(url.strip_prefix("http://"));
        ensure!(
            host.is_some_and(|host| !host.is_empty() && host.chars().all(is_plain)),
            "`{url}` is not an endpoint such as https://s3.example.org:9000"
        );
        let text = self.client.template().replace("{endpoint}", url);
        out.show(json!({ "settings": text }), text.trim_end())
    }
}

impl Client {
    fn template(self) -> &'static str {
        match self {
            Self::Aws => include_str!("aws.ini"),
            Self::Boto3 => include_str!("boto3.py"),
            Self::Rclone => include_str!("rclone.sh"),
            Self::Restic => include_str!("restic.sh"),
            Self::S3fs => include_str!("s3fs.sh"),
        }
    }
}
