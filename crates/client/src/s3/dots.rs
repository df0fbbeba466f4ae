//! URLs for keys that have `.` or `..` between their slashes, which a URL folds away.
//!
//! Such a key is sent with its slashes escaped. A gateway checks the signature against the plain
//! path, which no [`Url`] can hold and so `rusty_s3` cannot sign.

use aws_lc_rs::hmac;
use itertools::Itertools;
use reqwest::Url;
use sha2::{Digest, Sha256};

const SIGNATURE: &str = "&X-Amz-Signature=";

pub(super) fn is_folded(key: &str) -> bool {
    key.split('/').any(|part| matches!(part, "." | ".."))
}

/// Turns a presigned URL for a bucket into the same for one of its keys. `headers` are those that
/// it signs besides the host, in order.
pub(super) fn for_key(
    mut url: Url,
    key: &str,
    method: &str,
    headers: &[(&str, &str)],
    secret: &str,
) -> Url {
    let (bucket, key) = (url.path().trim_end_matches('/').to_owned(), super::escaped(key));
    // The last slash too, if the whole key would be folded.
    let slash = if key.contains('/') { "/" } else { "%2F" };
    url.set_path(&format!("{bucket}{slash}{}", key.replace('/', "%2F")));

    let parameter = |wanted| url.query_pairs().filter(|it| it.0 == wanted).map(|it| it.1).join("");
    let (credential, date) = (parameter("X-Amz-Credential"), parameter("X-Amz-Date"));
    let scope = credential.split_once('/').unwrap_or_default().1;
    let query = url.query().and_then(|it| it.rsplit_once(SIGNATURE)).unwrap_or_default().0;
    let headers = headers.iter().map(|(name, value)| format!("{name}:{value}\n")).join("");
    let (host, names) = (url.authority(), parameter("X-Amz-SignedHeaders"));
    let request = format!(
        "{method}\n{bucket}/{key}\n{query}\nhost:{host}\n{headers}\n{names}\nUNSIGNED-PAYLOAD"
    );
    let text =
        format!("AWS4-HMAC-SHA256\n{date}\n{scope}\n{}", hex::encode(Sha256::digest(request)));
    let sign = |key: Vec<u8>, text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
    };
    let signature = scope.split('/').chain([&*text]).fold(format!("AWS4{secret}").into(), sign);
    url.set_query(Some(&format!("{query}{SIGNATURE}{}", hex::encode(signature))));
    url
}
