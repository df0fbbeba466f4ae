//! A gateway that lacks part of its history serves nothing. It keeps its files, and says why it waits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use daemon::lock;
use daemon::words::count;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use protocol::{LeaseId, SectorId, Window};
use tokio::time::Instant;

use super::Recovery;
use crate::failure::CatchUpError;

/// An outage that is shorter than this is waited out, and costs no renewal.
const SHORT_OUTAGE_SLOTS: u32 = 15;
const FIRST_RETRY_PAUSE: Duration = Duration::from_secs(1);
const SECTORS_NAMED: usize = 20;

/// What keeps this run from answering.
#[derive(Default)]
pub(super) struct Obstacles {
    unread: Mutex<Vec<SectorId>>,
    unread_count: Gauge,
    /// For each sector that this run has tried, the one whose nodes failed it. Its entries may share
    /// pieces that lie elsewhere.
    causes: Mutex<BTreeMap<SectorId, SectorId>>,
    other: Mutex<Option<String>>,
}

impl Obstacles {
    pub(super) fn registered(registry: &mut Registry) -> Self {
        let obstacles = Self::default();
        let help = "Sectors that keep the gateway closed, because they cannot be read";
        registry.register("catalogue_unread_sectors", help, obstacles.unread_count.clone());
        obstacles
    }

    pub(super) fn note_cause(&self, unread: SectorId, cause: SectorId) {
        lock(&self.causes).insert(unread, cause);
    }

    pub(super) fn set_unread(&self, sectors: Vec<SectorId>) {
        let cause = |sector| lock(&self.causes).get(&sector).copied().unwrap_or(sector);
        let sectors = Vec::from_iter(BTreeSet::from_iter(sectors.into_iter().map(cause)));
        self.unread_count.set(sectors.len() as i64);
        *lock(&self.unread) = sectors;
    }

    /// Anyone who asks is told this, so it names no path and no address.
    pub(super) fn set_other(&self, why: Option<String>) {
        *lock(&self.other) = why;
    }

    fn explain(&self) -> Option<String> {
        let unread = lock(&self.unread);
        if unread.is_empty() || lock(&self.other).is_some() {
            return lock(&self.other).clone();
        }
        let named = unread.iter().take(SECTORS_NAMED).map(ToString::to_string);
        let more = (unread.len() > SECTORS_NAMED).then(|| "and more".into());
        Some(format!(
            "{} cannot be read yet ({}), and any file may have been changed there. The gateway goes \
             on renewing its files, and opens by itself once it has read everything. Its log gives \
             the cause for each sector. Its operator can start the sectors' nodes, or evict those \
             that are gone for good and name the sectors in `lost_sectors`. Meanwhile receipts \
             still read files, and so does a gateway with `read_only = true`",
            count(unread.len() as u64, "sector"),
            Vec::from_iter(named.chain(more)).join(", "),
        ))
    }
}

impl Recovery {
    /// `None` if nothing is known to be in the way but time.
    pub(crate) fn why_closed(&self) -> Option<String> {
        self.obstacles.explain()
    }

    /// Keeps [`Recovery::why_closed`] up to date, whichever gateway does the reading.
    pub(crate) async fn watch_gaps<Never>(&self) -> Never {
        loop {
            self.leadership.next_members().await;
            if let Ok(sectors) = self.catalogue.unread_sectors().await {
                self.obstacles.set_unread(sectors);
            }
        }
    }

    /// Once reading has failed for a while, or has taken a whole window, this has the jobs that keep
    /// files run. It then keeps the lease, and returns if that is lost.
    pub(super) async fn lead_if_held_up(&self, lease: LeaseId) -> CatchUpError {
        let is_stuck = || self.is_long_outage() && self.obstacles.unread_count.get() > 0;
        while !is_stuck() && self.time_since_beginning() < self.profile.window() {
            self.leadership.next_members().await;
        }
        self.leadership.lead_while_closed(true);
        self.leadership.keep_lease(lease).await;
        self.leadership.lead_while_closed(false);
        CatchUpError::Leased
    }

    pub(super) fn retry_pause(&self) -> Duration {
        if self.is_long_outage() {
            self.profile.slot() * SHORT_OUTAGE_SLOTS
        } else {
            FIRST_RETRY_PAUSE
        }
    }

    fn is_long_outage(&self) -> bool {
        self.time_since_beginning() >= self.profile.slot() * SHORT_OUTAGE_SLOTS
    }

    fn time_since_beginning(&self) -> Duration {
        self.began.get().map_or(Duration::ZERO, |(at, _): &(Instant, _)| at.elapsed())
    }

    /// Whether a sector may have ended since this run took the key.
    pub(crate) fn began_before(&self, now: Window) -> bool {
        self.began.get().is_some_and(|(_, window)| *window < now)
    }
}
