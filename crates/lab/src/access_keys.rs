//! `access-key`: the keys that a lab issues by itself.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::{ArgGroup, Args, Subcommand};
use client::s3::{Credentials, Method, S3Error};
use jiff::Timestamp;
use serde::de::DeserializeOwned;
use tenants::{Access, KeyInfo, Scope, Secret};

use super::Place;
use super::keyless::printable;
use crate::options::Endpoint;
use crate::output::{Output, note};
use crate::values;

#[derive(Subcommand)]
pub enum AccessKeys {
    /// Print a new key for a folder or a bucket, which works until a date.
    Issue(Issue),
    /// List your lab's keys and their limits.
    List(Endpoint),
    /// Make a key useless, at once and at every gateway.
    Revoke {
        /// Its AWS_ACCESS_KEY_ID.
        #[arg(value_parser = key_id)]
        id: String,
        #[command(flatten)]
        endpoint: Endpoint,
    },
}

#[derive(Args)]
#[command(group = ArgGroup::new("reach").required(true), group = ArgGroup::new("end").required(true))]
pub struct Issue {
    /// The only bucket, or folder, that it reaches.
    #[arg(value_name = "s3://BUCKET/PREFIX", group = "reach")]
    place: Option<Place>,
    /// It reaches every bucket.
    #[arg(long, group = "reach")]
    all_buckets: bool,
    /// Its last day in UTC, such as 2030-01-31, or a moment, such as 2030-01-31T12:00:00Z.
    #[arg(long, value_name = "DATE", value_parser = Scope::parse_expiry, group = "end")]
    until: Option<Timestamp>,
    /// How long it works, such as 12h or 30d.
    #[arg(long = "for", value_name = "TIME", value_parser = values::duration, group = "end")]
    lifetime: Option<Duration>,
    /// It can list and read, and change nothing. This is the default.
    #[arg(long, group = "access")]
    read_only: bool,
    /// It can upload new files, and cannot list, read, overwrite or delete.
    #[arg(long, group = "access")]
    write_only: bool,
    /// It can list, read, upload, overwrite and delete.
    #[arg(long, group = "access")]
    read_write: bool,
    /// Whom or what it is for, which `list` shows.
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    endpoint: Endpoint,
}

impl AccessKeys {
    pub async fn run(self, out: Output) -> Result<()> {
        match self {
            Self::Issue(issue) => issue.run(out).await,
            Self::List(endpoint) => {
                let keys: Vec<KeyInfo> = ask(&endpoint, Method::Get, &[]).await?;
                keys.iter().try_for_each(|key| out.show(key, describe(key)))
            }
            Self::Revoke { id, endpoint } => {
                let key: KeyInfo = ask(&endpoint, Method::Delete, &[("id", &id)]).await?;
                out.show(&key, format_args!("revoked {}", describe(&key)))
            }
        }
    }
}

impl Issue {
    async fn run(self, out: Output) -> Result<()> {
        let access = match (self.write_only, self.read_write) {
            (true, _) => Access::WriteOnly,
            (_, true) => Access::ReadWrite,
            _ => Access::ReadOnly,
        };
        let after_lifetime = Timestamp::now().checked_add(self.lifetime.unwrap_or_default());
        let until = self.until.or(after_lifetime.ok()).context("give a shorter --for")?.to_string();
        let mut query = vec![("access", access.name()), ("until", &until)];
        query.extend(self.name.as_deref().map(|name| ("name", name)));
        if let Some(Place { bucket, key }) = &self.place {
            query.push(("bucket", bucket));
            query.extend((!key.is_empty()).then_some(("prefix", key.as_str())));
        }
        let key: KeyInfo = ask(&self.endpoint, Method::Post, &query).await?;

        // A shell may run what is printed.
        let id = key_id(&key.access_key_id).map_err(|_| S3Error::Malformed)?;
        let issuer = Credentials::from_env().context("AWS_SECRET_ACCESS_KEY is not set")?;
        let secret = Secret::derive(issuer.secret(), &id);
        let (mut json, secret) = (serde_json::to_value(&key)?, secret.expose());
        json["secret_access_key"] = secret.into();
        note(format_args!("issued {}", describe(&key)));
        out.show(
            json,
            format_args!("export AWS_ACCESS_KEY_ID={id}\nexport AWS_SECRET_ACCESS_KEY={secret}"),
        )
    }
}

async fn ask<T: DeserializeOwned>(
    endpoint: &Endpoint,
    method: Method,
    query: &[(&str, &str)],
) -> Result<T> {
    let query = [query, &[("access-keys", "")]].concat();
    let json = endpoint.connect()?.administer(method, &query).await?;
    Ok(serde_json::from_str(&json).map_err(|_| S3Error::Malformed)?)
}

/// A secret that is given in its place must not go into a URL, which proxies log.
fn key_id(text: &str) -> Result<String, &'static str> {
    let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"-_".contains(&it);
    let is_id = (1..40).contains(&text.len()) && text.bytes().all(is_plain);
    is_id.then(|| text.into()).ok_or("give the key's id, as `access-key list` shows it")
}

fn describe(KeyInfo { access_key_id, name, scope, expired, .. }: &KeyInfo) -> String {
    let limits = if scope.is_unlimited() { "no limits".into() } else { scope.to_string() };
    let state = if *expired { ", EXPIRED" } else { "" };
    let name = name.as_ref().map(|name| format!("  ({name})")).unwrap_or_default();
    printable(&format!("{access_key_id}  {limits}{state}{name}"))
}
