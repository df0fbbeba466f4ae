//! Object Lock: reading locks from requests, deciding who may change them, and showing them.

use std::time::SystemTime;

use hyper::HeaderMap;
use jiff::Timestamp;
use metadata::lock::{BucketLock, Lock, Period};
use metadata::names::{Bucket, Name, Serial};
use objects::Failure;
use protocol::{LockPage, Retention, RetentionMode, UnixTime};
use s3s::dto::{
    self, DefaultRetention, ObjectLockConfiguration, ObjectLockEnabled, ObjectLockLegalHold,
    ObjectLockRetention, ObjectLockRule, PutObjectLegalHoldInput, PutObjectRetentionInput,
};
use s3s::{Body, S3Error, S3Request, S3Result, s3_error};

use super::need::Need;
use super::read::Found;
use super::request::parameter;
use super::visit::Caller;
use super::{Api, body, errors, headers};

const MODE: &str = "x-amz-object-lock-mode";
const UNTIL: &str = "x-amz-object-lock-retain-until-date";
const HOLD: &str = "x-amz-object-lock-legal-hold";
pub(crate) const FILE_HEADERS: [&str; 3] = [MODE, UNTIL, HOLD];
pub(crate) const BUCKET_HEADER: &str = "x-amz-bucket-object-lock-enabled";
/// S3's limits on a bucket's default.
const MAX_DAYS: i32 = 36_500;
const MAX_YEARS: i32 = 100;

impl Api {
    /// Fails unless a new file can have this lock. It gets its bucket's default when it is written.
    pub(crate) async fn check_lock(&self, bucket: &Bucket, lock: Lock) -> S3Result {
        let settings = self.store.reads.bucket_lock(bucket).await?;
        if settings.is_none() && lock != Lock::default() {
            self.check_lockable(bucket).await?;
            // It has just been turned on, perhaps with a default.
            return Err(Failure::Busy.into());
        }
        Ok(())
    }

    /// A version's lock, for the calls that need a bucket with Object Lock.
    pub(crate) async fn lock_to_show(&self, name: &Name, version: Option<&str>) -> S3Result<Lock> {
        let found = self.find(name, version).await?;
        let lock = self.store.reads.lock(found.version).await?;
        if lock == Lock::default() {
            self.check_lockable(&name.bucket).await?;
        }
        Ok(lock)
    }

    /// The headers with which a read shows a version's lock. Strangers are not told. It fails if the
    /// lock is in doubt, since a read without them says that there is none.
    pub(crate) async fn lock_headers(&self, caller: &Caller, found: &Found) -> S3Result<HeaderMap> {
        let mut shown = HeaderMap::new();
        if caller.is_anonymous() {
            return Ok(shown);
        }
        let Lock { retention, legal_hold, .. } = match found.sure_lock {
            Some(lock) => lock,
            None => self.store.reads.lock_for_a_read(found.version).await?,
        };
        let mode = retention.map(|it| it.mode.name().to_owned());
        let until = retention.map(|it| text_of(&timestamp(it.until)));
        let values = [mode, until, legal_hold.then(|| "ON".to_owned())];
        for (name, value) in FILE_HEADERS.into_iter().zip(values) {
            if let Some(Ok(value)) = value.map(TryInto::try_into) {
                shown.insert(name, value);
            }
        }
        Ok(shown)
    }

    pub(crate) async fn put_retention(
        &self,
        request: S3Request<PutObjectRetentionInput>,
    ) -> S3Result {
        let input = &request.input;
        let ObjectLockRetention { mode, retain_until_date } =
            input.retention.as_ref().ok_or_else(|| s3_error!(MalformedXML))?;
        let until = retain_until_date.as_ref().map(text_of);
        let retention = parse_retention(mode.as_ref().map(|it| it.as_str()), until.as_deref());
        let retention = retention.map_err(|why| s3_error!(MalformedXML, "{why}"))?;
        check_future(retention)?;
        let may_bypass = input.bypass_governance_retention == Some(true) && is_owner(&request)?;
        let now = self.store.leadership.passed_time()?;
        let change = |lock: Lock| match lock.overridden_by(retention, now) {
            Some(Retention { mode: RetentionMode::Compliance, until }) => Err(s3_error!(
                AccessDenied,
                "this version is locked in compliance mode until {}. No key can shorten that, or \
                 change its mode",
                text_of(&timestamp(until))
            )),
            Some(Retention { until, .. }) if !may_bypass => Err(s3_error!(
                AccessDenied,
                "this version is locked in governance mode until {}. To shorten that or change its \
                 mode, send x-amz-bypass-governance-retention with an access key that has no limits",
                text_of(&timestamp(until))
            )),
            _ => Ok(Lock { retention, ..lock }),
        };
        self.change_lock(&request, [&input.bucket, &input.key], &input.version_id, change).await
    }

    pub(crate) async fn put_legal_hold(
        &self,
        request: S3Request<PutObjectLegalHoldInput>,
    ) -> S3Result {
        let input = &request.input;
        let status = input.legal_hold.as_ref().and_then(|it| it.status.as_ref());
        let legal_hold = parse_hold(status.map_or("", |it| it.as_str()));
        let legal_hold = legal_hold.map_err(|why| s3_error!(MalformedXML, "{why}"))?;
        let may_remove = is_owner(&request)?;
        let change = |lock: Lock| {
            if lock.legal_hold && !legal_hold && !may_remove {
                let why = "only an access key that has no limits can remove a legal hold";
                return Err(s3_error!(AccessDenied, "{why}"));
            }
            Ok(Lock { legal_hold, ..lock })
        };
        self.change_lock(&request, [&input.bucket, &input.key], &input.version_id, change).await
    }

    async fn change_lock<T: Sync>(
        &self,
        request: &S3Request<T>,
        [bucket, key]: [&String; 2],
        version: &Option<String>,
        change: impl Fn(Lock) -> S3Result<Lock> + Sync,
    ) -> S3Result {
        body::check_xml(request)?;
        let name = self.name(request, bucket, key).await?;
        self.check_lockable(&name.bucket).await?;
        let file = self.find(&name, version.as_deref()).await?.version;
        let authority = &Caller::of(&request.extensions)?.authority;
        self.store.retention.change_lock((&name, file), authority, change).await
    }

    async fn check_lockable(&self, bucket: &Bucket) -> S3Result {
        if self.store.reads.bucket_lock(bucket).await?.is_some() {
            return Ok(());
        }
        // Only settings that are certain can show that it is off.
        self.store
            .reads
            .settings_to_show(bucket)
            .await?
            .object_lock
            .map(drop)
            .ok_or_else(not_enabled)
    }

    /// A page of the versions that are locked now, hidden or not.
    pub(crate) async fn lock_page(&self, request: &S3Request<Body>) -> S3Result<LockPage> {
        let [prefix, after] = ["prefix", "after"]
            .map(|name| parameter(&request.uri, name).unwrap_or_default().into_owned());
        let version = parameter(&request.uri, "after-version").map_or(Ok(0), |it| it.parse());
        let version =
            version.map_err(|_| s3_error!(InvalidArgument, "after-version is a number"))?;
        let prefix = self.whole_bucket(request).await?.key(prefix);
        Ok(self.store.reads.list_locks(prefix, (after, Serial(version))).await?)
    }
}

/// The lock that comes with a put, a copy or the start of a multipart upload.
pub(crate) fn from_headers(sent: &HeaderMap) -> S3Result<Lock> {
    let [mode, until, hold] = FILE_HEADERS.map(|name| headers::text(sent, name));
    let invalid = |why| s3_error!(InvalidArgument, "{why}");
    let retention = parse_retention(mode, until).map_err(invalid)?;
    check_future(retention)?;
    let legal_hold = hold.map_or(Ok(false), parse_hold).map_err(invalid)?;
    Ok(Lock { retention, legal_hold, ..Lock::default() })
}

pub(crate) fn is_wanted_for_bucket(sent: &HeaderMap) -> bool {
    headers::text(sent, BUCKET_HEADER).is_some_and(|it| it.eq_ignore_ascii_case("true"))
}

pub(crate) fn parse_configuration(sent: Option<&ObjectLockConfiguration>) -> S3Result<BucketLock> {
    let malformed = |why| s3_error!(MalformedXML, "{why}");
    let sent = sent.filter(|it| it.object_lock_enabled == enabled());
    let sent = sent.ok_or_else(|| {
        malformed("ObjectLockEnabled must be Enabled, since Object Lock cannot be turned off")
    })?;
    let Some(rule) = &sent.rule else { return Ok(BucketLock::default()) };
    let DefaultRetention { mode, days, years } = rule.default_retention.clone().unwrap_or_default();
    let mode = parse_mode(mode.as_ref().map_or("", |it| it.as_str())).map_err(malformed)?;
    let period = match (days, years) {
        (Some(days @ 1..=MAX_DAYS), None) => Period::Days(days),
        (None, Some(years @ 1..=MAX_YEARS)) => Period::Years(years),
        (Some(_), None) | (None, Some(_)) => {
            let why = format!("a default is 1 to {MAX_DAYS} days, or 1 to {MAX_YEARS} years");
            return Err(errors::bad_request("InvalidRetentionPeriod", why));
        }
        _ => return Err(malformed("a default has either Days or Years")),
    };
    Ok(BucketLock { default: Some((mode, period)) })
}

pub(crate) fn show_configuration(lock: Option<BucketLock>) -> S3Result<ObjectLockConfiguration> {
    let off = || s3_error!(ObjectLockConfigurationNotFoundError, "this bucket has Object Lock off");
    let rule = lock.ok_or_else(off)?.default.map(|(mode, period)| {
        let (days, years) = match period {
            Period::Days(days) => (Some(days), None),
            Period::Years(years) => (None, Some(years)),
        };
        let mode = Some(mode.name().to_owned().into());
        ObjectLockRule { default_retention: Some(DefaultRetention { mode, days, years }) }
    });
    Ok(ObjectLockConfiguration { object_lock_enabled: enabled(), rule })
}

pub(crate) fn show_retention(lock: Lock) -> S3Result<ObjectLockRetention> {
    let none = || s3_error!(NoSuchObjectLockConfiguration, "this version has no retention");
    let Retention { mode, until } = lock.retention.ok_or_else(none)?;
    let mode = Some(mode.name().to_owned().into());
    Ok(ObjectLockRetention { mode, retain_until_date: Some(timestamp(until)) })
}

pub(crate) fn show_legal_hold(lock: Lock) -> ObjectLockLegalHold {
    let status = if lock.legal_hold { "ON" } else { "OFF" };
    ObjectLockLegalHold { status: Some(status.to_owned().into()) }
}

fn parse_retention(
    mode: Option<&str>,
    until: Option<&str>,
) -> Result<Option<Retention>, &'static str> {
    let (mode, until) = match (mode, until) {
        (None, None) => return Ok(None),
        (Some(mode), Some(until)) => (parse_mode(mode)?, until.parse::<Timestamp>()),
        _ => return Err("a retention needs both a mode and a date"),
    };
    let until =
        until.map_err(|_| "give a date such as 2040-01-31T00:00:00Z, before the year 9999")?;
    Ok(Some(Retention { mode, until: unix_time(until) }))
}

fn parse_mode(name: &str) -> Result<RetentionMode, &'static str> {
    RetentionMode::named(name).ok_or("a retention's mode is GOVERNANCE or COMPLIANCE")
}

fn parse_hold(status: &str) -> Result<bool, &'static str> {
    match status {
        "ON" => Ok(true),
        "OFF" => Ok(false),
        _ => Err("a legal hold is ON or OFF"),
    }
}

fn check_future(retention: Option<Retention>) -> S3Result {
    let is_future = retention.is_none_or(|it| it.until > SystemTime::now().into());
    is_future.then_some(()).ok_or_else(|| s3_error!(InvalidArgument, "that date has passed"))
}

fn is_owner<T>(request: &S3Request<T>) -> S3Result<bool> {
    Ok(Need::Administer.is_met_by(&Caller::of(&request.extensions)?.scope))
}

fn not_enabled() -> S3Error {
    s3_error!(
        InvalidRequest,
        "this bucket has Object Lock off: turn it on with PutObjectLockConfiguration"
    )
}

fn enabled() -> Option<ObjectLockEnabled> {
    Some(ObjectLockEnabled::from_static(ObjectLockEnabled::ENABLED))
}

fn timestamp(time: UnixTime) -> dto::Timestamp {
    headers::exact_timestamp(time.0.cast_signed())
}

fn text_of(time: &dto::Timestamp) -> String {
    let ms = time::OffsetDateTime::from(time.clone()).unix_timestamp_nanos() / 1_000_000;
    Timestamp::from_millisecond(ms as i64).map(|it| it.to_string()).unwrap_or_default()
}

fn unix_time(time: Timestamp) -> UnixTime {
    UnixTime(time.as_millisecond().max(0).cast_unsigned())
}
