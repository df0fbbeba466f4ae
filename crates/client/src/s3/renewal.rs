//! When files end, and their renewal by the gateway.

use protocol::{DatedPage, LockPage, LockedVersion, Renewal};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{RequestBuilder, Url};
use rusty_s3::Method;

use super::http::document;
use super::{S3, S3Error};

impl S3 {
    /// Like [`S3::survey`], with each file's end. It follows all the pages, and joins them.
    pub async fn dated_survey(
        &self,
        bucket: &str,
        prefix: &str,
        delimiter: &str,
    ) -> Result<DatedPage, S3Error> {
        let mut all = DatedPage { next: Some(String::new()), ..DatedPage::default() };
        while let Some(after) = &all.next {
            let query =
                [("after", &**after), ("delimiter", delimiter), ("ends", ""), ("prefix", prefix)];
            let json = self.look_up(self.bucket_url(Method::Get, bucket, &query)?).await?;
            let page: DatedPage = serde_json::from_str(&json).map_err(|_| S3Error::Malformed)?;
            all.files.extend(page.files);
            all.folders.extend(page.folders);
            all.next = page.next;
        }
        Ok(all)
    }

    /// Every version with this prefix that is locked now, hidden or not.
    pub async fn locked_versions(
        &self,
        bucket: &str,
        prefix: &str,
    ) -> Result<Vec<LockedVersion>, S3Error> {
        let (mut all, mut next) = (Vec::new(), Some((String::new(), 0)));
        while let Some((key, version)) = next {
            let version = version.to_string();
            let query =
                [("after", &*key), ("after-version", &version), ("locks", ""), ("prefix", prefix)];
            let json = self.look_up(self.bucket_url(Method::Get, bucket, &query)?).await?;
            let page: LockPage = serde_json::from_str(&json).map_err(|_| S3Error::Malformed)?;
            all.extend(page.versions);
            next = page.next;
        }
        Ok(all)
    }

    /// Whether the gateway renews a bucket's files.
    pub async fn renewal(&self, bucket: &str) -> Result<Renewal, S3Error> {
        renewal(self.http.get(self.bucket_url(Method::Get, bucket, &[("renewal", "")])?)).await
    }

    /// Switches that on or off.
    pub async fn switch_renewal(&self, bucket: &str, is_on: bool) -> Result<Renewal, S3Error> {
        let query = [("renewal", if is_on { "on" } else { "off" })];
        let url = self.bucket_url(Method::Put, bucket, &query)?;
        renewal(self.http.put(url).header(CONTENT_LENGTH, 0)).await
    }

    /// Has the gateway renew at once those of a bucket's files that are due, even if renewal is off.
    pub async fn renew_now(&self, bucket: &str) -> Result<Renewal, S3Error> {
        let url = self.bucket_url(Method::Post, bucket, &[("renewal", "")])?;
        renewal(self.http.post(url).header(CONTENT_LENGTH, 0)).await
    }

    fn bucket_url(
        &self,
        method: Method,
        bucket: &str,
        query: &[(&str, &str)],
    ) -> Result<Url, S3Error> {
        Ok(self.sign(method, self.bucket(bucket, "")?.base_url().clone(), query))
    }
}

async fn renewal(request: RequestBuilder) -> Result<Renewal, S3Error> {
    serde_json::from_str(&document(request).await?).map_err(|_| S3Error::Malformed)
}
