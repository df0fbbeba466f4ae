//! `ls`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::s3::S3;
use daemon::words::date;
use protocol::DatedPage;
use serde_json::json;

use super::dates::timestamp;
use super::{Place, warn_if_credit_is_short};
use crate::options::{Endpoint, warn_if_out_of_date};
use crate::output::{Output, size};

#[derive(Args)]
pub struct List {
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
    pub async fn run(self, out: Output) -> Result<()> {
        let s3 = self.endpoint.connect()?;
        let shown = self.show(&s3, out).await;
        warn_if_out_of_date(&s3);
        if shown.is_ok()
            && let Ok(account) = s3.account().await
        {
            warn_if_credit_is_short(&account.outlook);
        }
        shown
    }

    async fn show(&self, s3: &S3, out: Output) -> Result<()> {
        let Some(place) = &self.place else {
            let mut urls = s3.buckets().await?.into_iter().map(|name| format!("s3://{name}/"));
            return urls.try_for_each(|url| out.show(json!({ "url": url }), &url));
        };
        let DatedPage { files, folders, .. } = self.listing(s3, place).await?;
        let folders = folders.into_iter().map(|key| (key, None));
        for (key, file) in folders.chain(files.iter().map(|file| (file.key.clone(), Some(file)))) {
            let url = place.with_key(key).to_string();
            let (size_bytes, ends) = (file.map(|it| it.size_bytes), file.and_then(|it| it.ends));
            let modified = file.and_then(|file| timestamp(file.modified));
            let time = modified.map(|time| time.strftime("%F %T").to_string()).unwrap_or_default();
            let size = size_bytes.map(size).unwrap_or_default();
            let until = ends.map(|ends| format!("until {}", date(ends))).unwrap_or_default();
            let ends = ends.and_then(timestamp);
            out.show(
                json!({ "url": url, "size_bytes": size_bytes, "modified": modified, "ends": ends }),
                format_args!(
                    "{time:19}  {size:>9}  {until:16}  {}",
                    url.replace(char::is_control, "?")
                ),
            )?;
        }
        Ok(())
    }

    async fn listing(&self, s3: &S3, place: &Place) -> Result<DatedPage> {
        let delimiter = if self.recursive { "" } else { "/" };
        let survey = async |prefix: &str| s3.dated_survey(&place.bucket, prefix, delimiter).await;
        let mut listed = survey(&place.join("").key).await.with_context(|| place.clone())?;
        if !place.is_folder() {
            let namesakes = place.list(survey).await.with_context(|| place.clone())?.files;
            listed.files.extend(namesakes.into_iter().find(|file| file.key == place.key));
        }
        let is_there = listed != DatedPage::default() || place.key.is_empty();
        ensure!(is_there, "there is no file or folder at {place}: check the name");
        Ok(listed)
    }
}
