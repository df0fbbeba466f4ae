//! Deleting. It adds a version that hides the others: nothing that was paid for is destroyed.

use futures::future::join_all;
use s3s::dto::{
    self, DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, ETagCondition, ObjectIdentifier,
};
use s3s::{S3Request, S3Result, s3_error};

use super::{Api, body, conditions, early, landed, read};
use crate::metadata::Kind;
use crate::names::Name;
use crate::store::{Condition, Write};

const MAX_BATCH_KEYS: usize = 1000;
const MAX_KEY_BYTES: usize = 1024;

impl Api {
    /// Gives the id of the deletion, if there was anything to delete. Naming the newest version
    /// deletes the key; any other version cannot be removed.
    pub(super) async fn delete(
        &self,
        name: Name,
        version: Option<&str>,
        matching: Option<ETagCondition>,
    ) -> S3Result<Option<String>> {
        if !(1..=MAX_KEY_BYTES).contains(&name.key.len()) {
            return Err(s3_error!(InvalidArgument, "a key is 1 to {MAX_KEY_BYTES} bytes"));
        }
        let mut condition = conditions::on_write(matching.as_ref(), None)?;
        if let Some(version) = read::parse_version(version)? {
            let newest = self.store.version(&name, None).await?;
            if !newest.is_some_and(|newest| newest.id == version && newest.file().is_some()) {
                let why = "versions are kept until their terms end; copy one to restore it";
                return Err(s3_error!(AccessDenied, "{why}"));
            }
            condition = condition.or(Some(Condition::Version(version)));
        }
        let flight =
            self.store.write(Write { condition, ..Write::bare(name, Kind::Deletion) }).await?;
        let deletion = flight.version.to_string();
        Ok(landed(flight).await?.map(|_| deletion))
    }

    /// The deletions travel together, so a batch takes no longer than one.
    pub(super) async fn delete_all(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<DeleteObjectsOutput> {
        let bucket = self.bucket(&request, &request.input.bucket).await?;
        body::check_document(&request)?;
        let batch = &request.input.delete;
        if batch.objects.len() > MAX_BATCH_KEYS {
            return Err(s3_error!(MalformedXML, "a batch is at most {MAX_BATCH_KEYS} keys"));
        }
        early::allow(&request, None);
        let outcomes = join_all(batch.objects.iter().map(|object| {
            let matching = object.e_tag.clone().map(ETagCondition::ETag);
            self.delete(bucket.key(&object.key), object.version_id.as_deref(), matching)
        }));
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for (outcome, object) in outcomes.await.into_iter().zip(&batch.objects) {
            let ObjectIdentifier { key, version_id, .. } = object.clone();
            match outcome {
                Ok(_) if batch.quiet == Some(true) => {}
                Ok(deletion) => deleted.push(DeletedObject {
                    key: Some(key),
                    version_id,
                    delete_marker: deletion.is_some().then_some(true),
                    delete_marker_version_id: deletion,
                }),
                Err(error) => errors.push(dto::Error {
                    key: Some(key),
                    version_id,
                    code: Some(error.code().as_str().into()),
                    message: error.message().map(Into::into),
                }),
            }
        }
        Ok(DeleteObjectsOutput {
            deleted: Some(deleted),
            errors: Some(errors),
            request_charged: None,
        })
    }
}
