//! When each file ends, and whether the gateway will renew it. Only the gateway can say: the ledger
//! knows the ends of sectors, which a neighbour may have paid for.

use std::collections::HashMap;

use client::s3::S3;
use jiff::Timestamp;
use protocol::Credits;

use super::report::{Finding, Renewal};
use crate::files::Place;
use crate::files::dates::timestamp;

/// Whatever the gateway does not tell is left unknown, and the report says so.
pub(super) struct Terms {
    pub(super) renewal_is_on: Option<bool>,
    pub(super) credit_lasts_until: Option<Timestamp>,
    /// Whether the credit falls short of the next renewal of every file. A limited key is not told.
    is_credit_short: Option<bool>,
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
        let limit = account.ok().map(|it| it.outlook.limit);
        let ends = listing.unwrap_or_default().files.into_iter().filter_map(|file| {
            Some((place.with_key(file.key).to_string(), timestamp(file.ends?)?))
        });
        Self {
            renewal_is_on: renewal.ok().map(|it| it.is_on),
            credit_lasts_until: limit.flatten().and_then(|it| timestamp(it.lasts_until)),
            is_credit_short: limit.map(|it| it.is_some_and(|it| it.shortfall > Credits::ZERO)),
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
                Some(false) => Renewal::On,
            },
        };
        (self.ends.get(&file.url).copied(), renewal)
    }
}
