//! What files cost. The catalogue sets the price aside while a write is in flight.

mod locks;
mod reserve;
mod revocations;

use std::sync::Arc;

use archive::Draft;
use catalogue::{Catalogue, Usage};
use client::Network;
use metadata::charges::Period;
use metadata::names::{Bucket, Name};
use metadata::schedule::Schedule;
use metadata::{Kind, PartId, Rent};
use proof::CHUNK_BYTES;
use protocol::{Credits, Outlook, Profile, Quote, TenantId, UnixTime, Window};
use tenants::{Authority, Bill, Roster};

use self::locks::Forecasts;
use self::reserve::Reserves;
use self::revocations::Revocations;
use crate::context::{Handles, Options};
use crate::failure::Failure;
use crate::leadership::Leadership;
use crate::reads::Reads;
use crate::statements::{StatementFile, read_copy};

/// Prices, and the tenants' credit.
pub struct Accounts {
    network: Network,
    catalogue: Arc<Catalogue>,
    roster: Arc<Roster>,
    profile: Profile,
    schedule: Schedule,
    statements: StatementFile,
    leadership: Arc<Leadership>,
    reads: Arc<Reads>,
    least_billed_bytes: u64,
    reserves: Reserves,
    forecasts: Forecasts,
    revocations: Revocations,
}

/// The part of a tenant's credit that is no longer its balance.
#[derive(Clone, Copy)]
pub(crate) struct Taken {
    used: Usage,
    /// By its locks.
    set_aside: Credits,
}

impl Taken {
    fn total(self) -> u64 {
        self.used.spent.0.saturating_add(self.set_aside.0)
    }
}

impl Accounts {
    pub(crate) fn build(
        handles: &Handles,
        leadership: &Arc<Leadership>,
        reads: &Arc<Reads>,
        options: &Options,
    ) -> Self {
        Self {
            network: handles.network.clone(),
            catalogue: handles.catalogue.clone(),
            roster: handles.roster.clone(),
            profile: handles.profile.clone(),
            schedule: handles.schedule,
            statements: handles.statements.clone(),
            leadership: leadership.clone(),
            reads: reads.clone(),
            least_billed_bytes: options.least_billed_bytes,
            reserves: Reserves::default(),
            forecasts: Forecasts::default(),
            revocations: Revocations::default(),
        }
    }

    /// The price of a file for the term: its bytes' share of a segment, and a chunk for its entry.
    pub(crate) fn file_price(&self, size_bytes: u64) -> Credits {
        self.price_of_bytes(size_bytes.saturating_add(CHUNK_BYTES as u64))
    }

    /// An entry that takes more than its chunk pays for the rest. One that shares `reused` pieces
    /// must name them all, and pays for that in place of their bytes.
    pub(crate) fn charge(&self, name: &Name, kind: &Kind, reused: Option<&[Draft]>) -> Credits {
        let (new_bytes, naming_bytes) = match (kind, reused) {
            // A renewal sets its own charge, and a part is paid for by its completion.
            (Kind::Deletion | Kind::Renewal(_) | Kind::LockedRenewal(_) | Kind::Part(_), _) => {
                return Credits::ZERO;
            }
            (Kind::Bucket | Kind::Settings(_) | Kind::Abort(_), _) => {
                return self.price_of_bytes(0);
            }
            (Kind::Tags { tags, .. }, _) if tags.is_empty() => return Credits::ZERO,
            (Kind::Tags { .. } | Kind::Lock(_), _) => (0, 0),
            (Kind::File(_), Some(drafts)) => (0, drafts.iter().map(Draft::entry_bytes).sum()),
            (Kind::File(file), None) => (file.size_bytes, 0),
        };
        let label = codec::encode(&(&name.bucket.tenant, &name.bucket.name, &name.key, kind));
        let excess_bytes = (label.len() + naming_bytes).saturating_sub(CHUNK_BYTES);
        self.file_price(new_bytes.saturating_add(excess_bytes as u64))
    }

    /// A part's share of its file's price, rounded down.
    pub(crate) fn part_price(&self, part: &PartId) -> Credits {
        let segment = u128::from(self.profile.price(1, self.profile.term_windows).0);
        let price = segment * u128::from(part.size_bytes) / self.profile.segment_bytes() as u128;
        Credits(price.try_into().unwrap_or(u64::MAX))
    }

    /// For a file that is being saved now.
    pub(crate) fn rent(&self, size_bytes: u64) -> Rent {
        let renewal_price = self.schedule.price(self.file_price(size_bytes));
        Rent { paid: self.schedule.first_paid(self.leadership.window()), renewal_price }
    }

    /// The age, in whole windows, of a file that was saved with this rent.
    pub(crate) fn time_since_saving(&self, rent: Rent) -> std::time::Duration {
        self.profile.window() * self.rent(0).paid.0.saturating_sub(rent.paid.0)
    }

    /// Waits until [`Leadership::passed_time`] is known.
    pub(crate) async fn passed_time(&self) -> Result<UnixTime, Failure> {
        self.leadership.verifiers_time().await;
        self.leadership.passed_time()
    }

    fn price_of_bytes(&self, size_bytes: u64) -> Credits {
        let segment = u128::from(self.profile.price(1, self.profile.term_windows).0);
        let bytes = u128::from(size_bytes.max(self.least_billed_bytes));
        let price = (segment * bytes).div_ceil(self.profile.segment_bytes() as u128);
        Credits(price.try_into().unwrap_or(u64::MAX))
    }

    /// What files of these sizes would cost a tenant, and what it has.
    pub async fn quote(&self, tenant: &str, sizes: &[u64]) -> Result<Quote, Failure> {
        let prices = sizes.iter().map(|&size_bytes| self.file_price(size_bytes).0);
        let taken @ Taken { used, set_aside } = self.taken(tenant).await?;
        let balance = self.balance(tenant, taken)?;
        Ok(Quote {
            price: Credits(prices.fold(0, u64::saturating_add)),
            balance,
            set_aside,
            outlook: self.outlook(tenant, taken).await?,
            spent: used.spent,
            stored_bytes: used.bytes,
            network: self.network.genesis().key,
            tenant: Some(TenantId { name: tenant.into(), gateway: self.network.key().public() }),
        })
    }

    /// What a tenant was charged in a period.
    pub async fn bill(&self, tenant: &str, period: Period) -> Result<Bill, Failure> {
        self.reads.check_whole()?;
        let charges = self.catalogue.charges(tenant.into(), period).await?;
        Ok(self.roster.now()?.bill(tenant, period, charges))
    }

    pub(crate) async fn taken(&self, tenant: &str) -> Result<Taken, Failure> {
        let used = self.catalogue.usage(tenant.into()).await?;
        Ok(Taken { used, set_aside: self.catalogue.set_aside_for_locks(tenant.into()).await? })
    }

    pub(crate) fn balance(&self, tenant: &str, taken: Taken) -> Result<Credits, Failure> {
        Ok(Credits(self.roster.now()?.credit_of(tenant).0.saturating_sub(taken.total())))
    }

    async fn outlook(&self, tenant: &str, taken: Taken) -> Result<Outlook, Failure> {
        let Some(calendar) = self.leadership.calendar() else { return Ok(Outlook::default()) };
        let (dues, balance) = (self.dues(tenant).await?, self.balance(tenant, taken)?);
        let now = self.leadership.window();
        let mut outlook = self.schedule.outlook(&dues, balance, now, &calendar);
        // These are renewed whatever the balance is.
        let locked = self.catalogue.least_paid_of_locked(tenant.into()).await?;
        let locked = locked.filter(|paid| self.schedule.is_neglected(*paid, now));
        outlook.overdue =
            outlook.overdue.into_iter().chain(locked.map(|paid| calendar.end_of(paid))).min();
        // A legal hold can run up a debt, which new credit pays first.
        let debt = taken.total().saturating_sub(self.roster.now()?.credit_of(tenant).0);
        outlook
            .limit
            .iter_mut()
            .for_each(|it| it.shortfall.0 = it.shortfall.0.saturating_add(debt));
        Ok(outlook)
    }

    /// The price of renewing a tenant's files, by the window until which they are paid for, or have
    /// credit set aside.
    async fn dues(&self, tenant: &str) -> Result<Vec<(Window, Credits)>, Failure> {
        let totals = self.catalogue.due_totals(tenant.into()).await?;
        let later = Box::pin(self.later_dues(tenant)).await?;
        let (mut dues, mut listed) = (Vec::from_iter(later.held.clone()), later.listed.clone());
        for total in totals {
            *listed.entry(total.bucket).or_default().entry(total.paid).or_default() += total.price;
        }
        for (name, totals) in listed {
            if !self.reads.settings(&Bucket { tenant: tenant.into(), name }).await?.renewal_off {
                dues.extend(totals);
            }
        }
        Ok(dues)
    }

    /// Writes every tenant's usage to the file from which a rebuild starts, and dates the catalogue.
    pub(crate) async fn save_usage(&self) -> Result<(), Failure> {
        if !self.leadership.is_leader() {
            return Ok(());
        }
        self.take_in_saved_usage().await;
        let (editing, now) = (self.statements.lock().await, self.leadership.window());
        let (last, next_end) =
            (self.statements.read().await?, now.after(self.profile.term_windows));
        if let Some(mut statement) = self.catalogue.new_statement(last, next_end).await? {
            // A gateway that has lost its lease would leave out what its successor has charged.
            self.leadership.confirm_lease().await?;
            statement.last_blocks = self.network.last_blocks();
            self.statements.write(statement).await?;
        }
        drop(editing);
        if self.catalogue.served_in().await? < now {
            self.leadership.confirm_lease().await?;
            self.catalogue.mark_served_in(now).await?;
        }
        Ok(())
    }

    /// Makes up for a usage file that is missing or old, from the copy that a rebuild has found. One
    /// that cannot be read must not keep the gateway from serving.
    pub(crate) async fn take_in_saved_usage(&self) {
        let take_in = async {
            if let Some(saved) = self.catalogue.saved_statement().await?
                && saved.may_be_news
                && let Some(statement) =
                    read_copy(&self.catalogue, self.reads.reader(), &saved).await?
            {
                self.catalogue.restore_usage(statement).await?;
            }
            Ok::<_, Failure>(())
        };
        if let Err(error) = Box::pin(take_in).await {
            tracing::error!(%error, "cannot read the saved usage, so old charges may be missing");
        }
    }

    /// Whether a tenant could pay for a file of this size now.
    pub(crate) async fn can_pay(&self, tenant: &str, size_bytes: u64) -> Result<bool, Failure> {
        let charge = self.file_price(size_bytes);
        let credit = Box::pin(self.credit_above_reserve(tenant, charge)).await?;
        Ok(self.catalogue.can_pay(tenant.into(), charge, credit).await?)
    }

    /// Fails if the key that signed a request has been revoked since the request was let in.
    pub fn check_authority(&self, authority: &Authority) -> Result<(), Failure> {
        self.roster.upholds(authority)?.then_some(()).ok_or(Failure::Revoked)
    }

    /// Whether this tenant is to be told of a file only once it is sealed.
    pub fn waits_for_seal(&self, tenant: &str) -> Result<bool, Failure> {
        Ok(self.roster.now()?.waits_for_seal(tenant))
    }
}
