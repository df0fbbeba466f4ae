//! `ls`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::s3::{Listed, S3};
use serde_json::json;

use super::Place;
use crate::options::{Endpoint, warn_if_out_of_date};
use crate::output::{Output, size};

#[derive(Args)]
pub(crate) struct List {
    /// A folder or a file. With none, it lists the buckets.
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    place: Option<Place>,
    /// List what is in the folders too.
    #[arg(long, short)]
    recursive: bool,
    #[command(flatten)]
    endpoint: Endpoint,
}

impl List {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let s3 = self.endpoint.connect()?;
        let shown = self.show(&s3, out).await;
        warn_if_out_of_date(&s3);
        shown
    }

    async fn show(&self, s3: &S3, out: Output) -> Result<()> {
        let Some(place) = &self.place else {
            let mut urls = s3.buckets().await?.into_iter().map(|name| format!("s3://{name}/"));
            return urls.try_for_each(|url| out.show(json!({ "url": url }), &url));
        };
        for Listed { key, size_bytes, modified, .. } in self.listing(s3, place).await? {
            let url = place.with_key(key).to_string();
            let time = modified.map(|time| time.strftime("%F %T").to_string()).unwrap_or_default();
            let size = size_bytes.map(size).unwrap_or_default();
            out.show(
                json!({ "url": url, "size_bytes": size_bytes, "modified": modified }),
                format_args!("{time:19}  {size:>9}  {}", url.replace(char::is_control, "?")),
            )?;
        }
        Ok(())
    }

    async fn listing(&self, s3: &S3, place: &Place) -> Result<Vec<Listed>> {
        let delimiter = (!self.recursive).then_some("/");
        let survey = async |prefix: &str| {
            s3.survey(&place.bucket, prefix, delimiter).await.with_context(|| place.to_string())
        };
        let mut listed = survey(&place.join("").key).await?;
        if !place.is_folder() {
            listed.extend(survey(&place.key).await?.into_iter().find(|file| file.key == place.key));
        }
        let is_there = !listed.is_empty() || place.key.is_empty();
        ensure!(is_there, "there is no file or folder at {place}: check the name");
        Ok(listed)
    }
}
