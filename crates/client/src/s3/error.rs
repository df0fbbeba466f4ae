//! How a request fails.

use std::error::Error as _;

use protocol::Credits;
use reqwest::StatusCode;

const FROM_A_PROXY: [StatusCode; 2] = [StatusCode::BAD_GATEWAY, StatusCode::GATEWAY_TIMEOUT];

/// Why a request failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum S3Error {
    /// The gateway said no.
    #[error("the gateway answered {status} {code}: {message}")]
    Answered {
        /// The HTTP status.
        status: u16,
        /// S3's name for the error, such as `NoSuchKey`.
        code: String,
        /// The gateway's words.
        message: String,
    },
    /// After this, an upload is either whole or absent.
    #[error("no whole answer from the gateway ({0}): {advice}", advice = advice_on(.0))]
    Broken(String),
    /// The answer is not what S3 prescribes.
    #[error("the answer is not a Lanternvault gateway's: check the endpoint")]
    Malformed,
    /// The endpoint cannot be used.
    #[error("`{0}` is not an endpoint such as http://127.0.0.1:9000")]
    Endpoint(String),
    /// The bucket or the key cannot be put in a URL.
    #[error("`{0}` cannot be named in a URL: leave out any `.` or `..` between its slashes")]
    Name(String),
    /// The tenant cannot pay for the whole of a large file, so none of it was sent.
    #[error(
        "the file costs {price} credits, and you have {balance} to spend: ask whoever runs the gateway for more"
    )]
    Unaffordable {
        /// The file's price.
        price: Credits,
        /// The tenant's credit, less what is kept for renewals.
        balance: Credits,
    },
    /// The bytes that were sent are not the file's at any one moment, so they were not saved.
    /// An earlier attempt whose answer was lost may have saved the file as it was then.
    #[error(
        "the file changed while it was being sent, so do not count it as saved, although its name \
         may now have the bytes that it had before: try again once it is no longer being written"
    )]
    Changed,
    /// A part's ETag is not that of the bytes that were sent, so its upload was not completed.
    #[error("the gateway received other bytes than were sent: check the link to it, and try again")]
    Garbled,
    /// The name has a file under a key of the lab's, which the upload would leave off.
    #[error(
        "its name is saved with SSE-C, and `put` would add a copy that needs no key and cannot be \
         erased: name its key with --sse-c-key-file, or `rm` it first"
    )]
    Encrypted,
    /// The file to be saved cannot be read.
    #[error("cannot read the file: {0}")]
    File(String),
}

impl S3Error {
    /// Whether the access key may not do this.
    pub fn is_denied(&self) -> bool {
        matches!(self, Self::Answered { code, .. } if code == "AccessDenied")
    }

    /// Whether the gateway refused: nothing was saved, and another try may do.
    pub fn is_refusal(&self) -> bool {
        // A slow multipart upload has had its 200 by the time it is refused.
        self.has_status(StatusCode::SERVICE_UNAVAILABLE)
            || ["SlowDown", "ServiceUnavailable", "PartUnavailable"]
                .iter()
                .any(|it| self.has_code(it))
    }

    /// Whether the gateway refused only because it or the network has too much to do.
    pub fn is_busy(&self) -> bool {
        matches!(self, Self::Answered { code, .. } if code == "SlowDown")
    }

    /// Whether the link broke, or was so full that the gateway gave up waiting for a body.
    pub fn is_cut_off(&self) -> bool {
        matches!(self, Self::Broken(_)) || self.has_code("RequestTimeout") || self.is_from_a_proxy()
    }

    /// Whether a proxy says that its own link to the gateway broke. nginx answers 500 when it has no
    /// connection left, and a gateway's own 500 has a code.
    pub fn is_from_a_proxy(&self) -> bool {
        FROM_A_PROXY.into_iter().any(|status| self.has_status(status))
            || (self.has_status(StatusCode::INTERNAL_SERVER_ERROR) && self.has_code(""))
    }

    pub(super) fn has_code(&self, wanted: &str) -> bool {
        matches!(self, Self::Answered { code, .. } if code == wanted)
    }

    /// Whether there is no such bucket or key.
    pub fn is_not_found(&self) -> bool {
        self.has_status(StatusCode::NOT_FOUND)
    }

    fn has_status(&self, wanted: StatusCode) -> bool {
        matches!(self, Self::Answered { status, .. } if *status == wanted.as_u16())
    }

    /// Reads S3's error document, however little of it there is.
    pub(super) fn answered(status: StatusCode, xml: &str) -> Self {
        let text = |tag: &str| {
            let escaped = xml.split_once(tag)?.1.split_once('<')?.0;
            let text = quick_xml::escape::unescape(escaped).unwrap_or(escaped.into());
            // It is shown on the lab's terminal.
            Some(text.replace(char::is_control, "?"))
        };
        let code = text("<Code>").unwrap_or_default();
        let advice = match code.as_str() {
            "" if FROM_A_PROXY.contains(&status) => "a proxy cannot reach it: check that it is up",
            "" => "check the endpoint, which may not be a gateway",
            "SignatureDoesNotMatch" => "check the secret access key",
            "InvalidBucketName" => "use 3 to 63 lower-case letters, digits and hyphens",
            _ => "no reason given",
        };
        let message = text("<Message>").unwrap_or_else(|| advice.into());
        Self::Answered { status: status.as_u16(), code, message }
    }

    pub(super) fn silence() -> Self {
        Self::Broken("timed out".into())
    }
}

fn advice_on(cause: &str) -> &'static str {
    if cause.contains("UnknownIssuer") {
        "if you trust whoever signed its certificate, name their root in SSL_CERT_FILE"
    } else {
        "check that it is up and rightly named, and try again"
    }
}

impl From<reqwest::Error> for S3Error {
    /// Keeps only the root cause, since the rest quotes the signed URL.
    fn from(error: reqwest::Error) -> Self {
        let error = error.without_url();
        let cause = std::iter::successors(error.source(), |&cause| cause.source()).last();
        Self::Broken(cause.unwrap_or(&error).to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_is_unescaped_if_it_can_be_and_cannot_drive_the_terminal() {
        let message = |escaped: &str| {
            let xml = format!("<Error><Code>C</Code><Message>{escaped}</Message></Error>");
            S3Error::answered(StatusCode::BAD_REQUEST, &xml).to_string()
        };
        assert!(
            message("the key&apos;s &lt;a&gt; &amp;amp; &#34;").ends_with("key's <a> &amp; \"")
        );
        assert!(message("this & that").ends_with("this & that"));
        assert!(message("a&#27;[2J\x1b[2J").ends_with("a?[2J?[2J"));
    }
}
