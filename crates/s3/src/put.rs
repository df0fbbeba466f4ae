//! PutObject.

use hyper::header::EXPECT;
use metadata::checksum::Algorithm;
use metadata::encryption::Encryptor;
use metadata::lock::Lock;
use metadata::names::Name;
use metadata::{File, Kind};
use objects::{Content, Failure, PendingWrite, Write};
use s3s::dto::{PutObjectInput, PutObjectOutput};
use s3s::{S3Request, S3Result, s3_error};

use super::body::Expected;
use super::headers::{self, with_checksum};
use super::intake::Received;
use super::visit::Caller;
use super::{Api, conditions, encryption, landed, locks, tags};

impl Api {
    pub(crate) async fn put(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<PutObjectOutput> {
        // Thousands of uploads may be waiting, so each lets go of its request first.
        let (name, flight, output) = Box::pin(self.start_put(request)).await?;
        let version = flight.version;
        landed(flight).await?;
        self.until_sealed(&name, version).await?;
        Ok(output)
    }

    async fn start_put(
        &self,
        mut request: S3Request<PutObjectInput>,
    ) -> S3Result<(Name, PendingWrite, PutObjectOutput)> {
        let body = request.input.body.take();
        let input = &request.input;
        let name = self.name(&request, &input.bucket, &input.key).await?;
        let condition =
            conditions::on_write(input.if_match.as_ref(), input.if_none_match.as_ref())?;
        let caller = Caller::of(&request.extensions)?;
        let (condition, depositor) =
            (condition.or(caller.implied_condition(&request.headers)), caller.depositor());
        let (headers, expected) = (headers::to_keep(&request.extensions)?, Expected::of(&request)?);
        let tags = tags::from_header(&request.headers)?;
        let header = |name| headers::text(&request.headers, name);
        let announced = header("x-amz-sdk-checksum-algorithm").and_then(Algorithm::named);
        if announced.is_some_and(|it| Some(it) != expected.digests.algorithm) {
            return Err(s3_error!(
                BadDigest,
                "the checksum is not of x-amz-sdk-checksum-algorithm"
            ));
        }
        if header("x-amz-checksum-type") == Some("COMPOSITE") {
            return Err(s3_error!(InvalidRequest, "only a file in parts has a composite checksum"));
        }
        let lock = locks::from_headers(&request.headers)?;
        if lock != Lock::default() {
            self.check_lock(&name.bucket, lock).await?;
        }
        let key = encryption::key_of(&request)?;
        let encryptor = key.as_ref().map(|key| Encryptor::new(key, &name));

        let stage = || self.store.writes.stage(&name, expected.size_bytes, &caller.authority);
        let staging = match self.stage_despite_slow_uploads(stage).await {
            Err(refusal @ Failure::Overloaded(_)) if !request.headers.contains_key(EXPECT) => {
                // A client that is still sending would see only that its connection was closed.
                self.discard(&request, body, &expected).await?;
                return Err(refusal.into());
            }
            staging => staging?,
        };
        let Received { body, etag, checksum, encryption, .. } =
            self.receive(&request, body, &expected, staging, encryptor).await?;
        let (size_bytes, etag) = (body.size_bytes, hex::encode(etag));
        let mut output = with_checksum!(PutObjectOutput::default(), checksum.as_ref());
        output.checksum_type = headers::checksum_type(checksum.as_ref());
        output.e_tag = headers::etag(&etag);

        let mut file = File {
            size_bytes,
            etag,
            headers,
            checksum,
            parts: Vec::new(),
            upload: None,
            tags,
            depositor,
            lock,
            encryption: encryption.into_iter().collect(),
        };
        key.as_ref().inspect(|key| key.hide(&mut file.headers, &name));
        key.inspect(|key| key.mask_all(&mut file));
        let (kind, content) = (Kind::File(file), Content::Staged(vec![body]));
        let flight = self
            .store
            .writes
            .write(
                Write { name: name.clone(), kind, content, condition, basis: None },
                &caller.authority,
            )
            .await?;
        output.version_id = Some(flight.version.to_string());
        Ok((name, flight, output))
    }
}
