//! Rules for cross-origin resource sharing (CORS): which web pages a browser may show answers to.
//! They grant no access. A request still needs a key, or a public bucket.

use hyper::header::HeaderName;
use serde::{Deserialize, Serialize};

/// S3's limit.
const MAX_RULES: usize = 100;
/// The rules are read for every request from a browser.
const MAX_BYTES: usize = 16 << 10;
const METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];
/// Such a preflight never fails, so a browser may remember it for as long as Chromium will.
const SIGNED_PREFLIGHT_AGE_S: i32 = 7200;

/// An origin or an allowed header may have one `*`, which stands for any text.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorsRule {
    pub id: Option<String>,
    pub origins: Vec<String>,
    pub methods: Vec<String>,
    pub allowed_headers: Vec<String>,
    pub exposed_headers: Vec<String>,
    pub max_age_s: Option<i32>,
}

/// Why a bucket's rules are refused.
#[derive(Debug, thiserror::Error)]
pub enum CorsError {
    #[error("give 1 to {MAX_RULES} CORS rules, of at most {MAX_BYTES} bytes in all")]
    Size,
    #[error("each CORS rule needs an AllowedOrigin and an AllowedMethod")]
    Incomplete,
    #[error("{0:?} is not a method that CORS can allow: use {list}", list = METHODS.join(", "))]
    Method(String),
    #[error("{0:?} is not an origin: write it as https://host, with no path and at most one *")]
    Origin(String),
    #[error("{0:?} is not the name of a header, with at most one *")]
    Header(String),
    #[error("MaxAgeSeconds cannot be negative")]
    MaxAge,
}

impl CorsRule {
    /// Lets a page send any request, and is never used for that request's answer.
    pub fn for_any_signed_request(origin: &str) -> Self {
        Self {
            id: None,
            origins: vec![origin.into()],
            methods: METHODS.map(Into::into).into(),
            allowed_headers: vec!["*".into()],
            exposed_headers: Vec::new(),
            max_age_s: Some(SIGNED_PREFLIGHT_AGE_S),
        }
    }

    pub fn check_all(rules: &[Self]) -> Result<(), CorsError> {
        if !(1..=MAX_RULES).contains(&rules.len()) || codec::encode(&rules).len() > MAX_BYTES {
            return Err(CorsError::Size);
        }
        rules.iter().try_for_each(Self::check)
    }

    /// Whether a page from `origin` may make a request with this method and these headers.
    pub fn allows(&self, origin: &str, method: &str, headers: &[&str]) -> bool {
        let fits = |patterns: &[String], text| patterns.iter().any(|it| matches(it, text));
        fits(&self.origins, origin)
            && self.methods.iter().any(|allowed| allowed == method)
            && headers.iter().all(|header| fits(&self.allowed_headers, header))
    }

    fn check(&self) -> Result<(), CorsError> {
        if self.origins.is_empty() || self.methods.is_empty() {
            return Err(CorsError::Incomplete);
        }
        if let Some(method) = self.methods.iter().find(|it| !METHODS.contains(&it.as_str())) {
            return Err(CorsError::Method(method.clone()));
        }
        if let Some(origin) = self.origins.iter().find(|origin| !is_origin(origin)) {
            return Err(CorsError::Origin(origin.clone()));
        }
        let mut headers = self.allowed_headers.iter().chain(&self.exposed_headers);
        let is_header = |name: &str| is_pattern(name) && HeaderName::try_from(name).is_ok();
        if let Some(header) = headers.find(|name| !is_header(name)) {
            return Err(CorsError::Header(header.clone()));
        }
        self.max_age_s.is_none_or(|age_s| age_s >= 0).then_some(()).ok_or(CorsError::MaxAge)
    }
}

fn is_pattern(text: &str) -> bool {
    !text.is_empty() && text.matches('*').count() <= 1
}

/// A browser sends no path, so an origin with one would silently match nothing.
fn is_origin(text: &str) -> bool {
    let host = text.split_once("://").map_or(text, |(_, host)| host);
    is_pattern(text) && text.bytes().all(|byte| byte.is_ascii_graphic()) && !host.contains('/')
}

/// It reads no more of the text, which a stranger chooses, than the pattern's length.
fn matches(pattern: &str, text: &str) -> bool {
    let Some((start, end)) = pattern.split_once('*') else {
        return pattern.eq_ignore_ascii_case(text);
    };
    let text = text.as_bytes();
    text.len() >= start.len() + end.len()
        && text[..start.len()].eq_ignore_ascii_case(start.as_bytes())
        && text[text.len() - end.len()..].eq_ignore_ascii_case(end.as_bytes())
}
