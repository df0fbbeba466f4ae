//! Lays out the XML of an answer as S3 does. `s3s` writes elements in the order of their names, but
//! clients that parse a stream need S3's order: one must know a listing's bucket and encoding before
//! its keys, and another takes a key's first entry for its newest.

use std::fmt::Write as _;

use quick_xml::Reader;
use quick_xml::events::Event;

use super::xml::is_illegal;

const NAMESPACE: &str = r#" xmlns="http://s3.amazonaws.com/doc/2006-03-01/""#;

/// The order of the elements inside each element. Any others come last.
fn order(parent: &str) -> &'static str {
    match parent {
        "ListAllMyBucketsResult" => "Owner Buckets",
        "Bucket" => "Name CreationDate",
        "ListBucketResult" => {
            "Name Prefix Marker NextMarker StartAfter ContinuationToken NextContinuationToken \
             KeyCount MaxKeys Delimiter EncodingType IsTruncated Contents"
        }
        "ListVersionsResult" => {
            "Name Prefix KeyMarker VersionIdMarker NextKeyMarker NextVersionIdMarker MaxKeys \
             Delimiter EncodingType IsTruncated Version"
        }
        "Contents" | "Version" => {
            "Key VersionId IsLatest LastModified ETag ChecksumAlgorithm ChecksumType Size Owner"
        }
        "ListMultipartUploadsResult" => {
            "Bucket KeyMarker UploadIdMarker NextKeyMarker NextUploadIdMarker Delimiter Prefix \
             MaxUploads EncodingType IsTruncated Upload"
        }
        "Upload" => "Key UploadId Initiator Owner StorageClass Initiated",
        "ListPartsResult" | "ObjectParts" => {
            "Bucket Key UploadId Initiator Owner StorageClass PartsCount PartNumberMarker \
             NextPartNumberMarker MaxParts IsTruncated Part"
        }
        "Part" => "PartNumber LastModified ETag Size",
        "CompleteMultipartUploadResult" => "Location Bucket Key ETag",
        "CopyObjectResult" | "CopyPartResult" => "LastModified ETag",
        "Deleted" | "Error" => "Key VersionId",
        "GetObjectAttributesResponse" => "ETag Checksum ObjectParts StorageClass",
        "AccessControlPolicy" => "Owner",
        "Owner" | "Initiator" | "Grantee" => "ID",
        "CORSRule" => "ID AllowedOrigin AllowedMethod MaxAgeSeconds ExposeHeader",
        _ => "",
    }
}

struct Element<'a> {
    name: &'a str,
    attributes: &'a str,
    /// All that is inside it, still escaped.
    text: &'a str,
    children: Vec<Element<'a>>,
}

/// Takes a document that `s3s` has written. `None` if it is not XML.
pub(crate) fn as_s3(xml: &str) -> Option<String> {
    let mut root = read(xml, &mut Reader::from_str(xml))?.1.pop()?;
    if root.attributes.is_empty() && root.name != "Error" {
        root.attributes = NAMESPACE;
    }
    let mut out = String::with_capacity(xml.len() + xml.len() / 16);
    out += xml.split_inclusive("?>").next().filter(|it| it.starts_with("<?"))?;
    root.write("", &mut out);
    Some(out)
}

/// The text and the elements up to the end of the element that the reader is in.
fn read<'a>(xml: &'a str, reader: &mut Reader<&'a [u8]>) -> Option<(&'a str, Vec<Element<'a>>)> {
    let (start, mut elements) = (reader.buffer_position() as usize, Vec::new());
    loop {
        let here = reader.buffer_position() as usize;
        match reader.read_event().ok()? {
            Event::Start(tag) => {
                let inside = xml.get(here + 1..here + 1 + tag.len())?;
                let (name, attributes) = inside.split_at_checked(tag.name().into_inner().len())?;
                let (text, children) = read(xml, reader)?;
                elements.push(Element { name, attributes, text, children });
            }
            Event::End(_) | Event::Eof => return Some((xml.get(start..here)?, elements)),
            _ => {}
        }
    }
}

impl Element<'_> {
    fn write(mut self, parent: &str, out: &mut String) {
        // `s3s` has one list for files and one for deletions, so we give it both as the first.
        let is_deletion =
            self.name == "Version" && self.children.iter().all(|it| it.name != "ETag");
        let name = if is_deletion { "DeleteMarker" } else { self.name };
        out.extend(["<", name, self.attributes, ">"]);
        match (name, parent) {
            ("ETag", "GetObjectAttributesResponse") => *out += self.text.trim_matches('"'),
            _ if self.children.is_empty() => escape(self.text, out),
            _ => {}
        }
        let names = order(self.name).split(' ');
        self.children
            .sort_by_cached_key(|it| names.clone().take_while(|&name| name != it.name).count());
        self.children.into_iter().for_each(|child| child.write(name, out));
        out.extend(["</", name, ">"]);
    }
}

/// Writes quotes and control characters as references. A parser reads a bare carriage return as a
/// line feed, which would rename a key. Lenient parsers read the others exactly, and strict ones
/// fail, which is rclone's cue to ask for URL-encoded keys: a refusal would lose it the listing.
pub(crate) fn escape(text: &str, out: &mut String) {
    for it in text.chars() {
        match it {
            '"' => *out += "&quot;",
            _ if it == '\r' || is_illegal(it) => _ = write!(out, "&#{};", u32::from(it)),
            _ => out.push(it),
        }
    }
}
