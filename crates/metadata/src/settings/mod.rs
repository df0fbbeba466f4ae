//! What a tenant has set on a bucket.
//!
//! Each change is saved on the network as one entry that has all of the bucket's settings, so the
//! newest entry is all that a rebuild needs. Deleting the bucket resets them.

mod cors;
mod policy;

use serde::{Deserialize, Serialize};

pub use self::cors::CorsRule;
pub use self::policy::{Aspect, Policy};
use crate::lock::BucketLock;
use crate::names::Tags;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Whether its ACL is `public-read`, which lets anyone list it and read its files.
    // It gains reads with no key. Off by default, since it shows the bucket to everyone. Turn it on
    // to publish a whole bucket. The gain was not measured. See journal/access.md.
    pub public_acl: bool,
    // It gains reads of chosen files with no key. Off by default, since it shows them to everyone.
    // Set one to publish part of a bucket. The gain was not measured. See journal/access.md.
    pub policy: Option<Policy>,
    /// Whether unsigned requests for a bucket of this name mean this one. Only one tenant can hold
    /// a name. It stays held when the bucket is closed, so that nobody can take over its links.
    pub holds_public_name: bool,
    // Rules let other sites' pages read the bucket's answers. There are none by default, and no
    // reason is recorded. Add one for a web page that uses the bucket. The gain was not measured.
    // journal/access.md discusses only their preflights.
    pub cors: Vec<CorsRule>,
    /// Whether its files are left to end with the time that has been paid for.
    // It saves the tenant the price of renewals. Not set by default, since files would then end
    // although their lab has credit. Set it for a bucket whose files are meant to end. The gain was
    // not measured. journal/renewal.md explains why files are renewed, but not this switch.
    pub renewal_off: bool,
    pub tags: Tags,
    /// Set once Object Lock is on, which is for good. Its `Kind` encodes this.
    // It lets versions be locked. Off by default, as on S3, since a lock ties up credit and cannot
    // always be undone. Turn it on for files that must survive a stolen key. See
    // journal/object-lock.md.
    #[serde(skip)]
    pub object_lock: Option<BucketLock>,
}

impl Settings {
    /// Whether anything in the bucket is open to anyone.
    pub fn is_public(&self) -> bool {
        self.public_acl || self.policy.is_some()
    }

    /// For a file that has these tags. No policy closes a file because of a tag, so what is open
    /// with none is open with any.
    pub fn lets_anyone_read(&self, aspect: Aspect, key: &str, tags: &Tags) -> bool {
        (self.public_acl && aspect == Aspect::Contents)
            || self.policy.as_ref().is_some_and(|policy| policy.lets_read(aspect, key, tags))
    }

    /// Whether a file of this name is open, or would be if it had the right tags.
    pub fn may_let_anyone_read(&self, aspect: Aspect, key: &str) -> bool {
        self.lets_anyone_read(aspect, key, &Tags::new())
            || self.policy.as_ref().is_some_and(|policy| policy.may_let_read(aspect, key))
    }

    pub fn lets_anyone_list(&self) -> bool {
        self.public_acl || self.policy.as_ref().is_some_and(Policy::lets_list)
    }

    /// Whether these withdraw the public ACL or the policy that was there `before`.
    pub fn closes(&self, before: &Self) -> bool {
        (before.public_acl && !self.public_acl)
            || (before.policy.is_some() && self.policy.is_none())
    }
}
