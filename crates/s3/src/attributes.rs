//! GetObjectAttributes.

use metadata::FilePart;
use s3s::dto::{
    self, GetObjectAttributesInput, GetObjectAttributesOutput, GetObjectAttributesParts, ObjectPart,
};
use s3s::{S3Request, S3Result, s3_error};

use super::headers::{self, with_checksum};
use super::read::Found;
use super::{Api, encryption, grammar, list};

impl Api {
    pub(crate) async fn attributes(
        &self,
        request: S3Request<GetObjectAttributesInput>,
    ) -> S3Result<GetObjectAttributesOutput> {
        let input = &request.input;
        let name = self.name(&request, &input.bucket, &input.key).await?;
        let Found { version, modified, file, .. } = self
            .find(&name, input.version_id.as_deref())
            .await?
            .open(encryption::key_of(&request)?)?;
        let lists = input.object_attributes.iter().flat_map(|list| list.as_str().split(','));
        let known = "ETag Checksum ObjectParts StorageClass ObjectSize";
        if !lists.clone().all(|wanted| grammar::has(known, wanted.trim())) {
            return Err(s3_error!(InvalidArgument, "a file's attributes are {known}"));
        }
        let wants = |attribute| lists.clone().any(|wanted| wanted.trim() == attribute);
        let checksum = file.checksum.as_ref().filter(|_| wants("Checksum"));
        let checksum_type = headers::checksum_type(checksum);
        let has_parts = wants("ObjectParts") && !file.parts.is_empty();
        Ok(GetObjectAttributesOutput {
            checksum: checksum.map(|_| {
                with_checksum!(dto::Checksum { checksum_type, ..Default::default() }, checksum)
            }),
            e_tag: headers::etag(&file.etag).filter(|_| wants("ETag")),
            last_modified: Some(modified),
            object_parts: has_parts.then(|| page_of(&file.parts, input)).transpose()?,
            object_size: wants("ObjectSize").then_some(file.size_bytes.cast_signed()),
            storage_class: list::storage_class().filter(|_| wants("StorageClass")),
            version_id: Some(version.to_string()),
            ..Default::default()
        })
    }
}

fn page_of(
    parts: &[FilePart],
    input: &GetObjectAttributesInput,
) -> S3Result<GetObjectAttributesParts> {
    let (after, limit) = (input.part_number_marker.unwrap_or(0), list::limit(input.max_parts)?);
    let page = (1..).zip(parts).filter(|&(number, _)| number > after).take(limit);
    let page = page.map(|(number, part)| {
        let (part_number, size) = (Some(number), Some(part.size_bytes.cast_signed()));
        with_checksum!(
            ObjectPart { part_number, size, ..Default::default() },
            part.checksum.as_ref()
        )
    });
    let (page, total): (Vec<_>, _) = (page.collect(), parts.len() as i32);
    let last = page.last().and_then(|part| part.part_number);
    Ok(GetObjectAttributesParts {
        is_truncated: Some(last.is_some_and(|last| last < total)),
        max_parts: Some(limit as i32),
        next_part_number_marker: last,
        part_number_marker: Some(after),
        parts: Some(page),
        total_parts_count: Some(total),
    })
}
