//! CORS: answering a browser's preflight request, and marking the answers that a page may see.

use hyper::header::{self, HeaderValue};
use hyper::{HeaderMap, Request, Uri};
use metadata::settings::CorsRule;
use objects::PublicName;
use percent_encoding::percent_decode_str;
use s3s::dto::{CORSConfiguration, CORSRule};
use s3s::{Body, HttpResponse, S3Result, s3_error};

use super::request::parameter;
use super::visit::Visit;
use super::{Api, headers};

/// Each header is matched against all of a bucket's patterns. An unsigned request can only read, and
/// so has few.
const MAX_UNSIGNED_HEADERS: usize = 64;

/// What a request says about the page that sent it.
pub(crate) struct CrossOrigin {
    origin: String,
    method: String,
}

impl CrossOrigin {
    pub(crate) fn of<B>(request: &Request<B>) -> Option<Self> {
        let text = |name| headers::text(request.headers(), name);
        let method = text("access-control-request-method").unwrap_or(request.method().as_str());
        Some(Self { origin: text("origin")?.into(), method: method.into() })
    }

    /// Adds the headers of the first rule that allows the request, and says whether there is one.
    pub(crate) fn mark(&self, rules: &[CorsRule], asked: &[&str], out: &mut HeaderMap) -> bool {
        let Self { origin, method } = self;
        let Some(rule) = rules.iter().find(|rule| rule.allows(origin, method, asked)) else {
            return false;
        };
        let origin = if rule.origins.iter().any(|any| any == "*") { "*" } else { origin };
        let max_age = rule.max_age_s.map(|age_s| age_s.to_string()).unwrap_or_default();
        for (name, value) in [
            (header::ACCESS_CONTROL_ALLOW_ORIGIN, origin),
            (header::ACCESS_CONTROL_ALLOW_CREDENTIALS, if origin == "*" { "" } else { "true" }),
            (header::ACCESS_CONTROL_ALLOW_METHODS, method),
            (header::ACCESS_CONTROL_ALLOW_HEADERS, &asked.join(", ")),
            (header::ACCESS_CONTROL_EXPOSE_HEADERS, &rule.exposed_headers.join(", ")),
            (header::ACCESS_CONTROL_MAX_AGE, &max_age),
        ] {
            if let Some(value) = HeaderValue::from_str(value).ok().filter(|it| !it.is_empty()) {
                out.insert(name, value);
            }
        }
        true
    }
}

impl Api {
    /// Answers an OPTIONS request, which a browser never signs.
    ///
    /// So its answer must not depend on a private bucket, or anyone could search for those. The
    /// preflight of a signed request always passes. That lets a page do only what its signature
    /// allows anyway, and the bucket's rules still decide whether the page may see the answer.
    pub(crate) async fn preflight(&self, request: Request<Body>) -> S3Result<HttpResponse> {
        let names_method = request.headers().contains_key(header::ACCESS_CONTROL_REQUEST_METHOD);
        let page = CrossOrigin::of(&request).filter(|_| names_method).ok_or_else(|| {
            s3_error!(InvalidRequest, "OPTIONS needs Origin and Access-Control-Request-Method")
        })?;
        let asked = headers::text(request.headers(), "access-control-request-headers");
        let asked = asked.unwrap_or_default().split(',').map(str::trim);
        let asked: Vec<_> = asked.filter(|name| !name.is_empty()).collect();
        let rules = if will_be_signed(request.uri(), &asked) {
            vec![CorsRule::for_any_signed_request(&page.origin)]
        } else if asked.len() > MAX_UNSIGNED_HEADERS {
            return Err(s3_error!(
                InvalidRequest,
                "the preflight of an unsigned request may name {MAX_UNSIGNED_HEADERS} headers"
            ));
        } else {
            self.public_rules(&request).await?
        };
        let mut response = HttpResponse::default();
        if !page.mark(&rules, &asked, response.headers_mut()) {
            let why = "no CORS rule of this bucket allows this origin, method and headers";
            return Err(s3_error!(AccessDenied, "{why}"));
        }
        Ok(response)
    }

    /// The rules of the public bucket that an unsigned request means.
    async fn public_rules(&self, request: &Request<Body>) -> S3Result<Vec<CorsRule>> {
        let path = percent_decode_str(request.uri().path()).decode_utf8_lossy();
        let name = path.split('/').nth(1).filter(|name| s3s::path::check_bucket_name(name));
        let Some(name) = name else { return Ok(Vec::new()) };
        Ok(match self.public_name(name, Visit::of(request.extensions())?).await? {
            PublicName::Held(_, settings) if settings.is_public() => settings.cors,
            _ => Vec::new(),
        })
    }
}

/// Whether the request that follows a preflight will have a signature, in its URL or in a header.
fn will_be_signed(uri: &Uri, asked: &[&str]) -> bool {
    ["X-Amz-Signature", "Signature"].iter().any(|name| parameter(uri, name).is_some())
        || asked.iter().any(|header| header.eq_ignore_ascii_case("authorization"))
}

pub(crate) fn parse(configuration: CORSConfiguration) -> S3Result<Vec<CorsRule>> {
    let rules = configuration.cors_rules.into_iter().map(|rule| CorsRule {
        id: rule.id,
        origins: rule.allowed_origins,
        methods: rule.allowed_methods,
        allowed_headers: rule.allowed_headers.unwrap_or_default(),
        exposed_headers: rule.expose_headers.unwrap_or_default(),
        max_age_s: rule.max_age_seconds,
    });
    let rules: Vec<_> = rules.collect();
    CorsRule::check_all(&rules).map_err(|error| s3_error!(InvalidRequest, "{error}"))?;
    Ok(rules)
}

pub(crate) fn show(rules: Vec<CorsRule>) -> S3Result<Vec<CORSRule>> {
    if rules.is_empty() {
        return Err(s3_error!(NoSuchCORSConfiguration, "this bucket has no CORS rules"));
    }
    let show = |rule: CorsRule| CORSRule {
        id: rule.id,
        allowed_origins: rule.origins,
        allowed_methods: rule.methods,
        allowed_headers: Some(rule.allowed_headers),
        expose_headers: Some(rule.exposed_headers),
        max_age_seconds: rule.max_age_s,
    };
    Ok(rules.into_iter().map(show).collect())
}
