//! When each file ends, and whether the gateway will renew it. Only the gateway can say: the ledger
//! knows the ends of sectors, which a neighbour may have paid for.

use std::collections::HashMap;

use client::s3::S3;
use jiff::Timestamp;
use protocol::Credits;

use super::report::{Finding, Renewal};
use crate::Place;
use crate::dates::timestamp;
use crate::renewal::warn_if_overdue;

/// Whatever the gateway does not tell is left unknown, and the report says so.
pub(super) struct Terms {
    pub(super) renewal_is_on: Option<bool>,
    pub(super) credit_lasts_until: Option<Timestamp>,
    /// Whether the credit falls short of the next renewal of every file. A limited key is not told.
    is_credit_short: Option<bool>,
    /// Whether the gateway has long failed to renew some of the lab's files.
    is_overdue: bool,
    /// By URL.
    ends: HashMap<String, Timestamp>,
}

impl Terms {
    pub(super) async fn ask(s3: &S3, place: &Place) -> Self {
        let (renewal, listing, account) = tokio::join!(
            s3.renewal(&place.bucket),
            place.list(async |prefix| s3.dated_survey(&place.bucket, prefix, "").await),
            s3.account()
        );
        let outlook = account.ok().map(|it| it.outlook).inspect(warn_if_overdue);
        let limit = outlook.map(|it| it.limit);
        let ends = listing.unwrap_or_default().files.into_iter().filter_map(|file| {
            Some((place.with_key(file.key).to_string(), timestamp(file.ends?)?))
        });
        Self {
            renewal_is_on: renewal.ok().map(|it| it.is_on),
            credit_lasts_until: limit.flatten().and_then(|it| timestamp(it.lasts_until)),
            is_credit_short: limit.map(|it| it.is_some_and(|it| it.shortfall > Credits::ZERO)),
            is_overdue: outlook.is_some_and(|it| it.overdue.is_some()),
            ends: ends.collect(),
        }
    }

    /// Until when a file is paid for, and what happens then.
    pub(super) fn of(&self, file: &Finding) -> (Option<Timestamp>, Renewal) {
        let renewal = match self.renewal_is_on {
            None => Renewal::Unknown,
            Some(_) if !file.listed => Renewal::Unlisted,
            Some(false) => Renewal::Off,
            Some(true) => match self.is_credit_short {
                None => Renewal::Unknown,
                Some(true) => Renewal::ShortOfCredit,
                Some(false) if self.is_overdue => Renewal::Overdue,
                Some(false) => Renewal::On,
            },
        };
        (self.ends.get(&file.url).copied(), renewal)
    }
}
