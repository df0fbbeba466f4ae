//! Well-signed requests to a running gateway, with any parameters, headers and bodies.

#![no_main]

use arbitrary::Arbitrary;
use fuzz::Damage;
use fuzz::gateway::{GATEWAY, READS, Request, WRITES};

const PARAMETERS: &str = "continuation-token delimiter encoding-type fetch-owner key-marker \
    list-type marker max-buckets max-keys max-parts max-uploads part-number-marker partNumber prefix \
    receipt response-content-type response-expires start-after upload-id-marker uploadId \
    version-id-marker versionId acl location tagging versioning";
const HEADERS: &str = "content-encoding content-md5 content-type expires if-match if-modified-since \
    if-none-match if-unmodified-since range x-amz-acl x-amz-checksum-algorithm x-amz-checksum-crc32 \
    x-amz-checksum-sha256 x-amz-checksum-type x-amz-content-sha256 x-amz-copy-source \
    x-amz-copy-source-if-match x-amz-copy-source-range x-amz-decoded-content-length x-amz-max-parts \
    x-amz-meta-lab x-amz-mp-object-size x-amz-object-attributes x-amz-part-number-marker x-amz-trailer";

#[derive(Arbitrary, Debug)]
enum Edit {
    Parameter(u8, Word),
    Header(u8, Word),
    /// To one of the values that it has.
    Value(u8, Damage),
    Body(Damage),
    Sizes(Vec<Number>),
    /// It is added, so that the files which other requests read stay as they are.
    Key(String),
}

#[derive(Arbitrary, Debug)]
enum Word {
    Any(String),
    Number(Number),
    Hex(Number),
    Range(Option<Number>, Option<Number>),
}

/// Near a power of two.
#[derive(Arbitrary, Debug, Clone, Copy)]
struct Number(u8, i8);

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let honest = READS.iter().chain(WRITES).cycle().nth(input.0.into()).unwrap();
    let mut request = GATEWAY.request(honest);
    input.1.into_iter().for_each(|edit| edit.apply(&mut request));
    let Some(answer) = GATEWAY.send(&request) else { return };
    assert_ne!(answer.status, 500, "{request:?}: {answer:?}");
    let may_end_it = ["POST", "DELETE"].contains(&request.method.as_str());
    if may_end_it && request.query.contains_key("uploadId") && answer.status.is_success() {
        GATEWAY.begin_upload("open");
    }
});

impl Edit {
    fn apply(self, Request { path, query, headers, body, .. }: &mut Request) {
        let name = |names: &str, at: u8| names.split(' ').cycle().nth(at.into()).unwrap().into();
        match self {
            Self::Parameter(at, word) => _ = query.insert(name(PARAMETERS, at), word.text()),
            Self::Header(at, word) => _ = headers.insert(name(HEADERS, at), word.text()),
            Self::Value(at, damage) => {
                if let Some(value) =
                    query.values_mut().chain(headers.values_mut()).nth(usize::from(at % 4))
                {
                    *value = String::from_utf8_lossy(&damage.to_bytes(value.as_bytes())).into();
                }
            }
            Self::Body(damage) => *body = damage.to_bytes(body),
            Self::Sizes(sizes) => {
                *body = format!("{:?}", sizes.iter().map(Number::value).collect::<Vec<_>>()).into();
            }
            Self::Key(more) => path.push_str(&more),
        }
    }
}

impl Word {
    fn text(self) -> String {
        let or_none = |it: Option<Number>| it.map(|it| it.value().to_string()).unwrap_or_default();
        match self {
            Self::Any(text) => text,
            Self::Number(number) => number.value().to_string(),
            Self::Hex(number) => format!("{:016x}", number.value()),
            Self::Range(first, last) => format!("bytes={}-{}", or_none(first), or_none(last)),
        }
    }
}

impl Number {
    fn value(&self) -> i128 {
        (1 << (self.0 % 65)) + i128::from(self.1)
    }
}
