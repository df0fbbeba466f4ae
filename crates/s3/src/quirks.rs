//! The stock clients that would mistake an answer which suits all the others.
//!
//! An answer may differ by client only in its framing, its timing or an error's code, and only to
//! prevent a loss. Each difference reaches its client under any name, and as few other programs as
//! the requests allow. No unsigned request is kept waiting. See journal/answers-by-client.md.

use std::io;
use std::time::Duration;

use futures::stream;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::{HeaderMap, Method, Request, Version};
use metadata::Headers;
use rustix::fs::FileType;
use s3s::HttpResponse;
use s3s::dto::StreamingBlob;

use super::headers::text;
use super::hosts::UNKNOWN_HOST;
use super::mend::edit;
use super::request::{parameter, parameters};

const MODE: &str = "x-amz-meta-mode";
const MTIME: &str = "x-amz-meta-mtime";
/// mc tries ten times, so its listing outlasts two minutes of refusals.
const MC_PAUSE: Duration = Duration::from_secs(12);
/// What an error says if no upload could succeed either: the key has ended, or the host is unknown.
const SHUT_OUT: [&str; 3] =
    ["<Code>InvalidAccessKeyId<", "<Message>this access key has expired", UNKNOWN_HOST];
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
        match agent(request.headers()) {
            it if is_mc(it) && is_listing() => Some(Self::Mc),
            it if is_mc(it) && is_upload() => Some(Self::McUpload),
            it if it.starts_with("htslib/") && !request.method().is_safe() => Some(Self::Htslib),
            _ => None,
        }
    }

    /// Keeps a failure of ours from doing harm, as far as an answer can.
    pub(crate) async fn adapt(self, response: &mut HttpResponse, is_signed: bool) {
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
                alarm_mc(response, |xml| is_ours || SHUT_OUT.iter().any(|it| xml.contains(it)));
                if is_ours && is_signed {
                    tokio::time::sleep(MC_PAUSE).await;
                }
            }
            Self::McUpload => {
                alarm_mc(response, |xml| SKIPPED_BY_MC.iter().any(|it| xml.contains(it)))
            }
        }
    }
}

/// mc gives the name that it was started by, which packagers change, and then its version. Other
/// programs on MinIO's library give a plain number there, or nothing.
fn is_mc(agent: &str) -> bool {
    let program = agent.strip_prefix("MinIO ").and_then(|it| it.split_once(" minio-go/"));
    let program = program.and_then(|(_, rest)| rest.split_once(' ')?.1.rsplit_once('/'));
    program.is_some_and(|(name, version)| {
        ["mc", "mc.exe", "mcli", "minio-client"].contains(&name)
            || ["RELEASE.", "DEVELOPMENT."].iter().any(|it| version.starts_with(it))
    })
}

/// Gives an error the code that mc never overlooks, if its document calls for that.
fn alarm_mc(response: &mut HttpResponse, is_called_for: impl FnOnce(&str) -> bool) {
    edit(response, |xml| {
        let (start, rest) = xml.split_once("<Code>").filter(|_| is_called_for(xml))?;
        let rest = rest.split_once("</Code>")?.1;
        Some(format!("{start}<Code>SignatureDoesNotMatch</Code>{rest}"))
    });
}

/// Whether this may be the listing of s5cmd's `sync --delete`, which takes any failure for an empty
/// folder, and waits for an answer without end. It names only its SDK, so the rest of the request must
/// be just like its own too.
pub(crate) fn takes_a_refusal_for_no_files<B>(request: &Request<B>) -> bool {
    let sdk = agent(request.headers()).strip_prefix("aws-sdk-go/");
    // The SDK itself adds the name of a cloud's runtime.
    let names_no_program = sdk
        .and_then(|it| it.split_once(')'))
        .is_some_and(|(_, rest)| rest.split_whitespace().all(|word| word.starts_with("exec-env/")));
    let uri = request.uri();
    let is_bucket =
        || uri.path().rsplit_once('/').is_some_and(|it| it.0.is_empty() && !it.1.is_empty());
    let is_its_query = |prefix: &str| {
        parameters(uri).all(|(name, value)| match &*name {
            "list-type" | "prefix" | "continuation-token" | "marker" => true,
            // It lists a single file in this way, and never a folder.
            "delimiter" => value == "/" && !prefix.is_empty() && !prefix.ends_with('/'),
            _ => false,
        })
    };
    names_no_program
        && request.method() == Method::GET
        && is_bucket()
        && parameter(uri, "prefix").is_some_and(|prefix| is_its_query(&prefix))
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

/// rclone reads every mode as octal, so it would make a private file writable by all if it were given
/// the decimal one that `put` saved up to release 0.2.0. Nobody else's metadata is touched.
pub(crate) fn mend_our_old_mode(request: &HeaderMap, saved: &Headers, answer: &mut HeaderMap) {
    if agent(request).starts_with("rclone/")
        && let Some(mode) = mode_of_our_old_put(saved)
        && let Ok(octal) = HeaderValue::try_from(format!("0{mode:o}"))
    {
        answer.insert(MODE, octal);
    }
}

/// That `put` saved two headers and no others: a plain file's mode, which has five digits in decimal,
/// and a time with nine decimals.
fn mode_of_our_old_put(saved: &Headers) -> Option<u32> {
    let [(first, mode), (second, time)] = &saved[..] else { return None };
    let (seconds, nanoseconds) = time.split_once('.')?;
    let is_ours = [first, second] == [MODE, MTIME]
        && mode.len() == 5
        && seconds.parse::<i64>().is_ok()
        && nanoseconds.len() == 9
        && nanoseconds.bytes().all(|it| it.is_ascii_digit());
    mode.parse().ok().filter(|&it| is_ours && FileType::from_raw_mode(it) == FileType::RegularFile)
}

fn agent(headers: &HeaderMap) -> &str {
    text(headers, "user-agent").unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GO: &str = "aws-sdk-go/1.44.298 (go1.23.4; linux; amd64)";

    fn get(agent: &str, uri: &str) -> Request<()> {
        Request::get(uri).header("user-agent", agent).body(()).unwrap()
    }

    #[test]
    fn mc_is_known_under_any_name_and_other_users_of_its_library_are_not() {
        let of = |program| is_mc(&format!("MinIO (linux; amd64) minio-go/v7.0.90{program}"));
        let mc = [" mc/1", " other name/DEVELOPMENT.GOGET", " m/RELEASE.2025-08-13T08-35-41Z"];
        assert_eq!(mc.map(of), [true; 3]);
        assert_eq!(["", " restic/0.17.3", " mcap-uploader/1.0"].map(of), [false; 3]);
    }

    #[test]
    fn only_a_listing_just_like_that_of_s5cmd_s_sync_is_taken_for_one() {
        let waits = |agent: &str, uri| takes_a_refusal_for_no_files(&get(agent, uri));
        for uri in [
            "/lab?list-type=2&prefix=",
            "/lab?continuation-token=t&list-type=2&prefix=a%2F",
            "/lab?marker=m&prefix=a%2F",
            "/lab?delimiter=%2F&list-type=2&prefix=a",
        ] {
            assert!(waits(GO, uri) && waits(&format!("{GO} exec-env/AWS_ECS_EC2"), uri), "{uri}");
            assert!(!waits(&format!("{GO} Terraform/1.5"), uri), "{uri}");
        }
        for uri in [
            "/lab?list-type=2",
            "/lab?list-type=2&max-keys=5&prefix=a",
            "/lab?delimiter=%2F&list-type=2&prefix=a%2F",
            "/lab?prefix=&versions=",
            "/lab/file?prefix=",
            "/?list-type=2&prefix=",
        ] {
            assert!(!waits(GO, uri), "{uri}");
        }
    }

    #[test]
    fn rclone_is_given_another_mode_only_if_our_old_put_saved_the_file() {
        let given = |agent, saved: &[(&str, &str)]| {
            let saved = saved.iter().map(|&(name, value)| (name.into(), value.into())).collect();
            let mut answer = HeaderMap::new();
            mend_our_old_mode(get(agent, "/").headers(), &saved, &mut answer);
            answer.remove(MODE)
        };
        let (mode, time) = ((MODE, "33152"), (MTIME, "1000000000.250000000"));
        assert_eq!(given("rclone/v1.60", &[mode, time]).unwrap(), "0100600");
        assert_eq!(given("Boto3/1.43", &[mode, time]), None);
        for saved in [
            &[mode][..],
            &[mode, (MTIME, "1000000000")],
            &[mode, time, ("x-amz-meta-uid", "0")],
            &[(MODE, "0100600"), time],
            &[(MODE, "12345"), time],
        ] {
            assert_eq!(given("rclone/v1.60", saved), None, "{saved:?}");
        }
    }
}
