//! CORS: answering a browser's preflight request, and marking the answers that a page may see.

use hyper::header::{self, HeaderValue};
use hyper::{HeaderMap, Request};
use percent_encoding::percent_decode_str;
use s3s::dto::{CORSConfiguration, CORSRule};
use s3s::{Body, HttpResponse, S3Result, s3_error};

use super::guard::parameter;
use super::{Api, headers};
use crate::names::Bucket;
use crate::settings::CorsRule;
use crate::store::{Failure, PublicName};

/// What a request says about the page that sent it.
pub(super) struct CrossOrigin {
    origin: String,
    method: String,
}

impl CrossOrigin {
    pub(super) fn of<B>(request: &Request<B>) -> Option<Self> {
        let text = |name| headers::text(request.headers(), name);
        let method = text("access-control-request-method").unwrap_or(request.method().as_str());
        Some(Self { origin: text("origin")?.into(), method: method.into() })
    }

    /// Adds the headers of the first rule that allows the request, and says whether there is one.
    pub(super) fn mark(&self, rules: &[CorsRule], asked: &[&str], out: &mut HeaderMap) -> bool {
        let Self { origin, method } = self;
        let Some(rule) = rules.iter().find(|rule| rule.allows(origin, method, asked)) else {
            return false;
        };
        let origin = if rule.origins.iter().any(|any| any == "*") { "*" } else { origin };
        let max_age = rule.max_age_s.map(|age_s| age_s.to_string()).unwrap_or_default();
        for (name, value) in [
            (header::ACCESS_CONTROL_ALLOW_ORIGIN, origin),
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
    pub(super) async fn preflight(&self, request: Request<Body>) -> S3Result<HttpResponse> {
        let names_method = request.headers().contains_key(header::ACCESS_CONTROL_REQUEST_METHOD);
        let page = CrossOrigin::of(&request).filter(|_| names_method).ok_or_else(|| {
            s3_error!(InvalidRequest, "OPTIONS needs Origin and Access-Control-Request-Method")
        })?;
        let asked = headers::text(request.headers(), "access-control-request-headers");
        let asked = asked.unwrap_or_default().split(',').map(str::trim);
        let asked: Vec<_> = asked.filter(|name| !name.is_empty()).collect();
        let rules = self.rules_for_preflight(&request, &asked).await?;
        let mut response = HttpResponse::default();
        if !page.mark(&rules, &asked, response.headers_mut()) {
            let why = "no CORS rule of this bucket allows this origin, method and headers";
            return Err(s3_error!(AccessDenied, "{why}"));
        }
        Ok(response)
    }

    /// Tenants can share a bucket's name. A presigned URL says whose bucket it means, and a request
    /// that will have no signature means the public one. One that will be signed in a header may
    /// mean any, so all of their rules count here, and only its own bucket's count for its answer.
    async fn rules_for_preflight(
        &self,
        request: &Request<Body>,
        asked: &[&str],
    ) -> S3Result<Vec<CorsRule>> {
        let uri = request.uri();
        let path = percent_decode_str(uri.path()).decode_utf8_lossy();
        let name = path.split('/').nth(1).filter(|name| s3s::path::check_bucket_name(name));
        let Some(name) = name else { return Ok(Vec::new()) };
        let signer = parameter(uri, "X-Amz-Credential").or(parameter(uri, "AWSAccessKeyId"));
        if let Some(key_id) = signer.as_deref().and_then(|signer| signer.split('/').next()) {
            let tenants = self.store.roster.now().map_err(Failure::from)?;
            let holder = tenants.holder(key_id).filter(|holder| holder.scope.reaches(name));
            let Some(holder) = holder else { return Ok(Vec::new()) };
            let bucket = Bucket { tenant: holder.tenant.clone(), name: name.into() };
            let _turn = self.anonymous.lookup().await?;
            return Ok(self.store.settings(&bucket).await?.cors);
        }
        if asked.iter().any(|header| header.eq_ignore_ascii_case("authorization")) {
            let _turn = self.anonymous.lookup().await?;
            let entries = self.store.catalogue.namesakes(name).await?;
            return Ok(entries.into_iter().flat_map(|entry| entry.into_settings().cors).collect());
        }
        Ok(match self.public_name(name).await? {
            PublicName::Held(_, settings) => settings.cors,
            PublicName::Released | PublicName::Unknown => Vec::new(),
        })
    }
}

pub(super) fn parse(configuration: CORSConfiguration) -> S3Result<Vec<CorsRule>> {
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

pub(super) fn show(rules: Vec<CorsRule>) -> S3Result<Vec<CORSRule>> {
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
