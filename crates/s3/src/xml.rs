//! The XML that requests may hold. `s3s` drops CDATA and skips the elements that it does not know,
//! either of which may hold a condition or a part of a key.

use quick_xml::Reader;
use quick_xml::events::Event;
use s3s::{S3Result, s3_error};

/// The elements that we honour inside each element.
fn children(parent: &[u8]) -> &'static str {
    match parent {
        b"Delete" => "Object Quiet",
        b"Object" => "Key VersionId ETag LastModifiedTime Size",
        b"CompleteMultipartUpload" | b"CompletedMultipartUpload" => "Part",
        b"Part" => {
            "PartNumber ETag ChecksumCRC32 ChecksumCRC32C ChecksumCRC64NVME ChecksumSHA1 \
             ChecksumSHA256"
        }
        b"Tagging" => "TagSet",
        b"TagSet" => "Tag",
        b"Tag" => "Key Value",
        b"CORSConfiguration" => "CORSRule",
        b"CORSRule" => "ID AllowedOrigin AllowedMethod AllowedHeader ExposeHeader MaxAgeSeconds",
        b"AccessControlPolicy" => "Owner AccessControlList",
        b"Owner" => "ID DisplayName",
        b"AccessControlList" => "Grant",
        b"Grant" => "Grantee Permission",
        b"Grantee" => "ID DisplayName URI EmailAddress",
        b"VersioningConfiguration" => "Status MfaDelete",
        b"CreateBucketConfiguration" => "LocationConstraint",
        b"ObjectLockConfiguration" => "ObjectLockEnabled Rule",
        b"ServerSideEncryptionConfiguration" => "Rule",
        b"Rule" => "DefaultRetention ApplyServerSideEncryptionByDefault BucketKeyEnabled",
        b"ApplyServerSideEncryptionByDefault" => "SSEAlgorithm",
        b"DefaultRetention" => "Mode Days Years",
        b"Retention" => "Mode RetainUntilDate",
        b"LegalHold" => "Status",
        _ => "",
    }
}

/// A key, unless XML cannot carry it. An answer that only repeats the key is better without it.
pub(crate) fn if_expressible(key: String) -> Option<String> {
    (!key.contains(is_illegal)).then_some(key)
}

/// Whether XML 1.0 forbids this character.
pub(crate) fn is_illegal(it: char) -> bool {
    matches!(it, '\0'..'\t' | '\u{b}' | '\u{c}' | '\u{e}'..' ' | '\u{fffe}' | '\u{ffff}')
}

/// Fails if `s3s`, which has checked the root element, has left any of the document unread.
pub(crate) fn check(document: &[u8]) -> S3Result {
    let mut reader = Reader::from_reader(document);
    reader.config_mut().expand_empty_elements = true;
    let mut allowed: Vec<&str> = Vec::new();
    loop {
        match reader.read_event().map_err(|_| s3_error!(MalformedXML))? {
            Event::Start(element) => {
                let name = element.name().into_inner();
                let has_it =
                    |names: &&str| names.split_whitespace().any(|it| it.as_bytes() == name);
                if !allowed.last().is_none_or(has_it) {
                    let name = name.escape_ascii();
                    return Err(s3_error!(
                        NotImplemented,
                        "the element {name} is not supported here"
                    ));
                }
                if matches!(name, b"Size" | b"PartNumber" | b"MaxAgeSeconds" | b"Days" | b"Years") {
                    // `s3s` reads a number up to its first other character.
                    let text = reader.read_text(element.name()).ok();
                    let number =
                        text.and_then(|it| str::from_utf8(&it).ok()?.trim().parse::<i64>().ok());
                    number.ok_or_else(|| s3_error!(MalformedXML))?;
                } else {
                    allowed.push(children(name));
                }
            }
            Event::End(_) => _ = allowed.pop(),
            Event::CData(_) | Event::DocType(_) => {
                return Err(s3_error!(NotImplemented, "send XML with no CDATA and no DOCTYPE"));
            }
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}
