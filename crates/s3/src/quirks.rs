//! The stock clients that would mistake an answer which suits all the others.

use std::io;
use std::time::Duration;

use futures::stream;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::{HeaderMap, Method, Request, Version};
use protocol::UNREAD_SECTORS_HEADER;
use rustix::fs::FileType;
use s3s::HttpResponse;
use s3s::dto::StreamingBlob;

use super::headers::text;
use super::mend::edit;
use super::request::{Sent, parameter};

const MODE: &str = "x-amz-meta-mode";
/// mc tries ten times, so its listing outlasts two minutes of refusals.
const MC_PAUSE: Duration = Duration::from_secs(12);
/// What an error says of a key that was revoked, or is past its date.
const ENDED_KEY: [&str; 2] = ["<Code>InvalidAccessKeyId<", "<Message>this access key has expired"];
const SKIPPED_BY_MC: [&str; 2] = ["<Code>AccessDenied<", "<Code>NoSuchBucket<"];

/// A client that would take the failure of its request for a success.
#[derive(Clone, Copy)]
pub(crate) enum Heedless {
    /// `mirror` exits with 0 after most errors, but not after `SignatureDoesNotMatch`. It shows only
    /// the message, and goes by the status in trying again. It uses up its tries within 4 s.
    Mc,
    /// `mirror` skips a file in silence after `AccessDenied` or `NoSuchBucket`.
    McUpload,
    /// A failed upload counts only if `errno` is set after its abort. A new connection sets that,
    /// and reading the length of a body or a chunk clears it.
    Htslib,
}

impl Heedless {
    pub(crate) fn of<B>(request: &Request<B>) -> Option<Self> {
        // With no region set, mc asks for the bucket's before it lists.
        let is_listing =
            || ["list-type", "location"].iter().any(|it| parameter(request.uri(), it).is_some());
        // It ends the path of a bucket or a folder with a slash, and needs the true code for those.
        let is_upload = || {
            [Method::PUT, Method::POST].contains(request.method())
                && !request.uri().path().ends_with('/')
        };
        let is_mc = |agent: &str| agent.starts_with("MinIO ") && agent.contains(" mc");
        match agent(request.headers()) {
            it if is_mc(it) && is_listing() => Some(Self::Mc),
            it if is_mc(it) && is_upload() => Some(Self::McUpload),
            it if it.starts_with("htslib/") && !request.method().is_safe() => Some(Self::Htslib),
            _ => None,
        }
    }

    /// Keeps a failure of ours from doing harm, as far as an answer can.
    pub(crate) async fn adapt(self, response: &mut HttpResponse) {
        match self {
            _ if response.status().is_success() => {}
            Self::Htslib => {
                let xml = response.body().bytes().map(Ok::<_, io::Error>);
                *response.body_mut() = StreamingBlob::wrap(stream::iter(xml)).into();
                *response.version_mut() = Version::HTTP_10;
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Self::Mc => {
                let is_ours = response.status().is_server_error();
                // It goes on after other denials, as it must with a key that may only write.
                alarm_mc(response, |xml| is_ours || ENDED_KEY.iter().any(|it| xml.contains(it)));
                if is_ours {
                    tokio::time::sleep(MC_PAUSE).await;
                }
            }
            Self::McUpload => {
                alarm_mc(response, |xml| SKIPPED_BY_MC.iter().any(|it| xml.contains(it)))
            }
        }
    }
}

/// Gives an error the code that mc never overlooks, if its document calls for that.
fn alarm_mc(response: &mut HttpResponse, is_called_for: impl FnOnce(&str) -> bool) {
    edit(response, |xml| {
        let (start, rest) = xml.split_once("<Code>").filter(|_| is_called_for(xml))?;
        let rest = rest.split_once("</Code>")?.1;
        Some(format!("{start}<Code>SignatureDoesNotMatch</Code>{rest}"))
    });
}

/// Whether this may be a listing by s5cmd, which names only its SDK. Its `sync --delete` takes any
/// failure for an empty folder, and it waits for an answer without end.
pub(crate) fn takes_a_refusal_for_no_files<B>(request: &Request<B>) -> bool {
    agent(request.headers()).starts_with("aws-sdk-go/")
        && ["list-type", "prefix"].iter().any(|name| parameter(request.uri(), name).is_some())
}

/// Whether the client is the AWS SDK for C++, which pyarrow uses. That gives up after 3 s of less than
/// a byte a second.
pub(crate) fn is_impatient(headers: &HeaderMap) -> bool {
    agent(headers).contains("aws-sdk-cpp/")
}

/// Whether the client is version 2 of the AWS CLI, whose `s3` commands exit with 0 after a broken
/// connection. They do notice an error in a 200.
pub(crate) fn overlooks_a_break(headers: &HeaderMap) -> bool {
    agent(headers).starts_with("aws-cli/2")
}

/// Whether the client asks for a listing even if that lacks files. Up to release 0.2.0 our own command
/// did not ask, but it alone gave no name and signed in the query. s3cmd gives no name either.
pub(crate) fn heeds_unread_sectors(Sent { uri, headers, .. }: &Sent) -> bool {
    text(headers, UNREAD_SECTORS_HEADER) == Some(client::s3::ALLOW_UNREAD)
        || (agent(headers).is_empty() && parameter(uri, "X-Amz-Signature").is_some())
}

/// Whether the client is rclone, which reads every mode as octal. s3fs writes them in decimal, as
/// `put` did up to release 0.2.0.
pub(crate) fn misreads_modes(headers: &HeaderMap) -> bool {
    agent(headers).starts_with("rclone/")
}

/// A plain file's mode has five digits in decimal, and six in octal.
pub(crate) fn give_mode_in_octal(headers: &mut HeaderMap) {
    let decimal = text(headers, MODE).filter(|mode| mode.len() == 5).and_then(|it| it.parse().ok());
    if let Some(mode) = decimal.filter(|&it| FileType::from_raw_mode(it) == FileType::RegularFile)
        && let Ok(octal) = HeaderValue::try_from(format!("0{mode:o}"))
    {
        headers.insert(MODE, octal);
    }
}

fn agent(headers: &HeaderMap) -> &str {
    text(headers, "user-agent").unwrap_or_default()
}
