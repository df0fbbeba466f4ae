//! Money.

use std::{fmt, iter, ops};

use serde::{Deserialize, Serialize};

use crate::{NetworkKey, Outlook, PublicKey};

/// An amount of credit. The ledger never issues more than [`Credits::MAX_SUPPLY`], so sums of
/// real balances cannot overflow, and a product that saturates is simply unaffordable.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Credits(pub u64);

impl Credits {
    /// Nothing.
    pub const ZERO: Self = Self(0);
    /// The most that can exist. It also fits the signed integers of a database.
    pub const MAX_SUPPLY: Self = Self(1 << 62);

    /// This amount `count` times over.
    #[must_use]
    pub fn times(self, count: impl Into<u64>) -> Self {
        Self(self.0.saturating_mul(count.into()))
    }

    /// `part / whole` of this amount, rounded down, and never more than all of it.
    #[must_use]
    pub fn share(self, part: u64, whole: u64) -> Self {
        let share = (u128::from(self.0) * u128::from(part)).checked_div(whole.into());
        Self(share.unwrap_or(0).min(self.0.into()) as u64)
    }

    /// What is left after spending `amount`, if there is that much.
    pub fn checked_sub(self, amount: Self) -> Option<Self> {
        self.0.checked_sub(amount.0).map(Self)
    }
}

impl ops::Add for Credits {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl ops::AddAssign for Credits {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl ops::Sub for Credits {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.checked_sub(other).expect("credits are conserved")
    }
}

impl ops::SubAssign for Credits {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl iter::Sum for Credits {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, ops::Add::add)
    }
}

impl fmt::Display for Credits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a gateway would charge a tenant for some files, and how that tenant's credit stands.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    /// For a whole term.
    pub price: Credits,
    /// What is left to spend.
    pub balance: Credits,
    /// What its locks have set aside for their renewals. It is not part of the balance.
    #[serde(default)]
    pub set_aside: Credits,
    /// What has been charged so far.
    pub spent: Credits,
    /// The size of all that it paid for, earlier versions too.
    pub stored_bytes: u64,
    /// How long the balance will keep its files.
    pub outlook: Outlook,
    /// The network that the gateway says it saves to.
    pub network: NetworkKey,
    /// Whose access key asked.
    pub tenant: Option<TenantId>,
}

/// One tenant of one gateway. Each has its own bucket names.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TenantId {
    /// The name that the gateway writes into its receipts.
    pub name: String,
    /// The gateway's key, which owns the sectors.
    pub gateway: PublicKey,
}

impl Quote {
    /// What uploads may spend, since the rest is kept for renewals.
    pub fn spendable(&self) -> Credits {
        Credits(self.balance.0.saturating_sub(self.outlook.reserve.0))
    }
}
