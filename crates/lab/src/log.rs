//! `log`.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Context, Result};
use clap::Args;
use futures::TryStreamExt;
use jiff::{SignedDuration, Timestamp};
use tenants::AccessRecord;

use super::Place;
use crate::options::Endpoint;
use crate::output::Output;

#[derive(Args)]
pub struct ShowLog {
    /// Only the requests for this bucket, folder or file.
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    place: Option<Place>,
    /// How far back to look.
    #[arg(long, default_value_t = 1)]
    days: u16,
    /// Only the requests that this access key signed.
    #[arg(long, value_name = "ID")]
    key_id: Option<String>,
    #[command(flatten)]
    endpoint: Endpoint,
}

impl ShowLog {
    pub async fn run(self, out: Output) -> Result<()> {
        let since = Timestamp::now() - SignedDuration::from_hours(24 * i64::from(self.days));
        let mut chunks = pin!(self.endpoint.connect()?.access_log(since).await?);
        let (mut unread, mut requests) = (Vec::new(), BTreeMap::new());
        while let Some(chunk) = chunks.try_next().await? {
            unread.extend_from_slice(&chunk);
            let whole = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
            for record in serde_json::Deserializer::from_slice(&unread[..whole]).into_iter() {
                let record: AccessRecord = record.context("the gateway's log is malformed")?;
                // The line of a request's answer replaces that of its start.
                let id = (record.time, record.request_id.clone(), record.key.clone());
                if self.wants(&record) && (record.status.is_some() || !requests.contains_key(&id)) {
                    requests.insert(id, record);
                }
            }
            unread.drain(..whole);
        }
        requests.values().try_for_each(|record| out.show(record, describe(record)))
    }

    fn wants(&self, record: &AccessRecord) -> bool {
        let target = record.bucket.as_deref().map(|it| (it, record.key.as_deref().unwrap_or("")));
        let source = record.source.as_ref().and_then(|source| source.split_once('/'));
        let mut named = target.into_iter().chain(source);
        let is_named = |place: &Place| {
            named.any(|(bucket, key)| {
                place.covers(&Place { bucket: bucket.into(), key: key.into() })
            })
        };
        self.place.as_ref().is_none_or(is_named)
            && (self.key_id.is_none() || self.key_id == record.key_id)
    }
}

fn describe(record: &AccessRecord) -> String {
    let AccessRecord { time, address, operation, .. } = record;
    let who = record.key_id.as_deref().unwrap_or("anonymous");
    let status = record.status.map_or("???".into(), |status| status.to_string());
    let mut line =
        format!("{}  {who:20}  {address:15}  {status}  {operation}", time.strftime("%F %T"));
    let details = [
        ("  s3://", &record.bucket),
        ("/", &record.key),
        (" from s3://", &record.source),
        (" ", &record.range),
        ("  ", &record.target_key_id),
    ];
    for (lead, detail) in details {
        line.extend(detail.iter().flat_map(|detail| [lead, detail]));
    }
    // Anyone can choose a key's name, and it must not pass for another line.
    line.replace(char::is_control, "?")
}
