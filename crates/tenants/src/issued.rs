//! The keys that a tenant issues and revokes by itself.
//!
//! Only a key with no limits may do so, and every key that it issues has at least a date. So no
//! issued key can do more than its issuer, or issue another. It also ends with its issuer, so
//! revoking a stolen key leaves the thief nothing.

use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};

use crate::{Holder, Scope, Secret, TenantError, Tenants, new_key_id};

/// Every gateway reads all tenants' keys again after each change.
pub(crate) const MAX_ISSUED_KEYS: usize = 1000;
pub(crate) const MAX_KEY_NAME_CHARS: usize = 100;

/// All that a tenant is told of one of its keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyInfo {
    /// `AWS_ACCESS_KEY_ID`.
    pub access_key_id: String,
    /// Whom or what it is for.
    pub name: Option<String>,
    /// What it may do.
    pub scope: Scope,
    /// The key that issued it, unless the gateway's operator did.
    pub issued_by: Option<String>,
    /// By the gateway's clock.
    pub expired: bool,
}

impl KeyInfo {
    fn of(id: &str, Holder { name, scope, issued_by, .. }: &Holder) -> Self {
        let (name, issued_by, expired) = (name.clone(), issued_by.clone(), scope.has_expired());
        Self { access_key_id: id.into(), name, scope: scope.clone(), issued_by, expired }
    }
}

impl Secret {
    /// The secret of an issued key. The issuer and the gateway each work it out, so it is never
    /// sent, and whoever overhears or replays the request gains nothing.
    pub fn derive(issuers_secret: &str, key_id: &str) -> Self {
        // The lab's page holds only SigV4's first key. SigV4 signs nothing but a date with it.
        let key = hmac::Key::new(hmac::HMAC_SHA256, format!("AWS4{issuers_secret}").as_bytes());
        let tag = hmac::sign(&key, format!("lanternvault access key {key_id}").as_bytes());
        Self(hex::encode(&tag.as_ref()[..20]))
    }
}

impl Tenants {
    /// Makes a key on the word of the key `issuer`, and forgets its tenant's expired ones.
    pub fn issue_as(
        &mut self,
        issuer: &str,
        scope: Scope,
        name: Option<String>,
    ) -> Result<KeyInfo, TenantError> {
        let Holder { tenant, secret, .. } = self.administrator(issuer)?.clone();
        scope.check_bucket()?;
        if scope.expires.is_none() || scope.has_expired() {
            return Err(TenantError::NoFutureDate);
        }
        let is_odd =
            |it: &String| it.chars().count() > MAX_KEY_NAME_CHARS || it.contains(char::is_control);
        if name.as_ref().is_some_and(is_odd) {
            return Err(TenantError::BadKeyName);
        }
        let is_issued = |key: &Holder| key.tenant == tenant && key.issued_by.is_some();
        self.keys.retain(|_, key| !(is_issued(key) && key.scope.has_expired()));
        if self.keys.values().filter(|key| is_issued(key)).count() >= MAX_ISSUED_KEYS {
            return Err(TenantError::TooManyKeys);
        }
        let id = new_key_id();
        let (secret, issued_by) = (Secret::derive(secret.expose(), &id), Some(issuer.into()));
        let holder = Holder { tenant, secret, scope, name, issued_by };
        let info = KeyInfo::of(&id, &holder);
        self.keys.insert(id, holder);
        Ok(info)
    }

    /// Revokes a key on the word of the key `revoker`. One with no limits is left to the operator,
    /// or a thief could lock the tenant out.
    pub fn revoke_as(&mut self, revoker: &str, id: &str) -> Result<KeyInfo, TenantError> {
        let tenant = &self.administrator(revoker)?.tenant;
        let key =
            self.holder(id).filter(|it| it.tenant == *tenant).ok_or(TenantError::NoSuchKey)?;
        if key.scope.is_unlimited() {
            return Err(TenantError::OnlyOperatorRevokes);
        }
        let info = KeyInfo::of(id, key);
        self.revoke_key(id).map(|_| info)
    }

    /// A tenant's keys, without their secrets. Those that last longest come first.
    pub fn describe_keys(&self, tenant: &str) -> Vec<KeyInfo> {
        let mut keys =
            Vec::from_iter(self.keys_of(tenant).map(|id| KeyInfo::of(id, &self.keys[id])));
        keys.sort_by_key(|key| key.scope.expires.map(std::cmp::Reverse));
        keys
    }

    /// Whether a key's issuer, if it has one, could still issue it. An operator may have removed or
    /// limited the issuer by editing the file.
    pub(crate) fn is_backed(&self, key: &Holder) -> bool {
        let backs = |issuer| self.administrator(issuer).is_ok_and(|it| it.tenant == key.tenant);
        key.issued_by.as_deref().is_none_or(backs)
    }

    fn administrator(&self, id: &str) -> Result<&Holder, TenantError> {
        let key = self.keys.get(id).filter(|it| it.scope.is_unlimited() && it.issued_by.is_none());
        key.ok_or(TenantError::HasLimits)
    }
}

#[cfg(test)]
mod tests {
    use jiff::Timestamp;
    use protocol::Credits;

    use super::*;
    use crate::Prefix;

    fn dated() -> Scope {
        Scope { expires: Some(Scope::parse_expiry("9000-01-01").unwrap()), ..Scope::default() }
    }

    fn two_labs() -> (Tenants, [String; 2]) {
        let mut tenants = Tenants::default();
        let ids = ["ours", "theirs"].map(|name| tenants.enrol(name, Credits::ZERO).unwrap().id);
        (tenants, ids)
    }

    #[test]
    fn an_issued_key_issues_and_revokes_nothing_and_ends_with_its_issuer() {
        let (mut tenants, [ours, theirs]) = two_labs();
        let issued = tenants.issue_as(&ours, dated(), None).unwrap().access_key_id;
        assert!(matches!(tenants.issue_as(&issued, dated(), None), Err(TenantError::HasLimits)));
        assert!(matches!(tenants.revoke_as(&issued, &issued), Err(TenantError::HasLimits)));
        assert!(matches!(tenants.revoke_as(&theirs, &issued), Err(TenantError::NoSuchKey)));
        assert!(matches!(tenants.revoke_as(&ours, &ours), Err(TenantError::OnlyOperatorRevokes)));

        let mut edited = Tenants::parse(&toml::to_string(&tenants).unwrap()).unwrap();
        assert_eq!(edited.holder(&issued).unwrap(), tenants.holder(&issued).unwrap());
        edited.keys.get_mut(&ours).unwrap().scope.bucket = Some("one".into());
        assert_eq!((edited.holder(&issued), edited.keys_of("ours").count()), (None, 1));

        assert_eq!(tenants.revoke_key(&ours).unwrap(), [issued]);
        assert_eq!(Vec::from_iter(tenants.keys.into_keys()), [theirs]);
    }

    #[test]
    fn a_tenant_has_a_bounded_number_of_keys_and_expired_ones_make_room() {
        let (mut tenants, [ours, theirs]) = two_labs();
        let issue = |_| tenants.issue_as(&ours, dated(), None).unwrap().access_key_id;
        let ids = Vec::from_iter((0..MAX_ISSUED_KEYS).map(issue));
        assert!(matches!(tenants.issue_as(&ours, dated(), None), Err(TenantError::TooManyKeys)));
        tenants.issue_as(&theirs, dated(), None).unwrap();
        tenants.keys.get_mut(&ids[0]).unwrap().scope.expires = Some(Timestamp::UNIX_EPOCH);
        tenants.issue_as(&ours, dated(), None).unwrap();
    }

    #[test]
    fn a_date_or_a_prefix_that_could_be_misread_is_refused() {
        let expiry = |text| Scope::parse_expiry(text).map(|it| it.to_string()).ok();
        assert_eq!(expiry("2030-02-01").unwrap(), "2030-02-01T23:59:59Z");
        assert_eq!(expiry("2030-02-01T09:00:00+01:00").unwrap(), "2030-02-01T08:00:00Z");
        for text in ["", "01/02/2030", "2030-02-30", "2030-02-01T09:00", "30-02-01", "9999-12-31"] {
            assert_eq!(expiry(text), None, "{text}");
        }
        let prefix = |text: &str| Prefix::try_from(text.to_owned()).ok();
        assert_eq!(prefix("run 1/é").unwrap(), prefix("run 1/é/").unwrap());
        for text in ["", "/", "/a", "a//", "a/../b", "a/*", "a\n", &"a".repeat(1024)] {
            assert_eq!(prefix(text), None, "{text}");
        }
    }
}
