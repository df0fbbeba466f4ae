//! Our two additions to S3, both signed and answered in JSON.
//!
//! - `GET /bucket/key?receipt[&versionId=…]`: a file's receipt.
//! - `POST /?quote` with a list of sizes: what such files would cost, and the tenant's credit.

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Uri};
use percent_encoding::percent_decode_str;
use protocol::{Quote, Receipt};
use s3s::route::S3Route;
use s3s::{Body, S3Error, S3Request, S3Response, S3Result, s3_error};

use super::guard::parameter;
use super::{Api, MAX_XML_BYTES};

#[async_trait::async_trait]
impl S3Route for Api {
    fn is_match(&self, method: &Method, uri: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        (method == Method::GET && parameter(uri, "receipt").is_some())
            || (method == Method::POST && parameter(uri, "quote").is_some())
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        // A receipt reads its file for good, and the older signature does not cover `?receipt`.
        if parameter(&request.uri, "Signature").is_some() {
            return Err(s3_error!(AccessDenied, "sign this request with SigV4"));
        }
        self.make_room(&self.tenant(&request)?, MAX_XML_BYTES as u64, &request.extensions).await;
        let json = match request.method {
            Method::GET => serde_json::to_vec(&self.receipt(request).await?),
            _ => serde_json::to_vec(&self.quote(request).await?),
        };
        let mut response = S3Response::new(json.map_err(S3Error::internal_error)?.into());
        response.headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        Ok(response)
    }
}

impl Api {
    async fn receipt(&self, request: S3Request<Body>) -> S3Result<Receipt> {
        let path = percent_decode_str(request.uri.path()).decode_utf8_lossy();
        let parts = path.strip_prefix('/').and_then(|path| path.split_once('/'));
        let (bucket, key) = parts.ok_or_else(|| s3_error!(InvalidRequest, "name a file"))?;
        let name = self.name(&request, bucket, key).await?;
        let found = self.find(&name, parameter(&request.uri, "versionId").as_deref()).await?;
        Ok(self.store.catalogue.receipt(found.claim).await?)
    }

    async fn quote(&self, mut request: S3Request<Body>) -> S3Result<Quote> {
        let tenant = self.tenant(&request)?;
        let json = request.input.store_all_limited(MAX_XML_BYTES).await.ok();
        let sizes: Option<Vec<u64>> = json.and_then(|json| serde_json::from_slice(&json).ok());
        let sizes = sizes.ok_or_else(|| s3_error!(InvalidRequest, "send a short list of sizes"))?;
        Ok(self.store.quote(&tenant, &sizes).await?)
    }
}
