//! Renewing the sectors of entries that cannot be saved again, because nothing can be saved or
//! because they have not been read. The usage file tells a rebuild which sectors those are, so that
//! it can ask the ledger whether they were kept.

use std::collections::BTreeSet;

use catalogue::{Extension, NeededEntry, Term};
use daemon::lock;
use futures::{StreamExt, stream};
use metadata::names::Serial;
use protocol::calls::question::{Locate, SectorsOf};
use protocol::{SectorId, Window};

use super::Retention;
use crate::context::ASK_TIMEOUT;
use crate::expiry::{Ends, SECTORS_AT_ONCE, first_end};
use crate::failure::Failure;

/// Ample time for an entry to be saved, if anything can be.
const RESAVE_SLOTS: u32 = 3;
const BEFORE_ALL: Term = Term { version: Serial(0), ends: Window(0) };

/// How long some entries last, and which of their sectors must be renewed now.
#[derive(Clone)]
struct Plan {
    overdue_by: Window,
    /// They all last until this window without a renewal.
    sure: Window,
    extension: Extension,
    /// Whether every entry was found. If not, the dates say nothing.
    is_whole: bool,
}

impl Retention {
    /// Renews the sectors of small entries that should have been saved again by now. Otherwise what
    /// they hide or replace could outlast them, and show again after a rebuild.
    pub(crate) async fn keep_overdue_entries(&self) -> Result<(), Failure> {
        // They may be being saved again just now, and their sectors can then be left to end.
        if self.has_overdue_entries().await? {
            tokio::time::sleep(self.profile.slot() * RESAVE_SLOTS).await;
        }
        let now = self.network.time().await?.window;
        let plan = self.plan(now);
        let (mut tombstones, mut changes) = (plan.clone(), plan);
        let (mut outcome, known) = (Ok(()), Ends::default());
        for kind in NeededEntry::ALL {
            let plan = if kind == NeededEntry::Tombstone { &mut tombstones } else { &mut changes };
            let found = self.find_entries(kind, plan, &known).await;
            plan.is_whole &= found.is_ok();
            outcome = outcome.and(found);
        }
        outcome.and(self.carry_out([&tombstones, &changes], false, now).await)
    }

    async fn has_overdue_entries(&self) -> Result<bool, Failure> {
        let overdue_by = self.schedule.overdue_by(self.network.time().await?.window);
        for kind in NeededEntry::ALL {
            if !self.catalogue.needed_entries(kind, overdue_by, BEFORE_ALL).await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn find_entries(
        &self,
        kind: NeededEntry,
        plan: &mut Plan,
        known: &Ends,
    ) -> Result<(), Failure> {
        let mut after = BEFORE_ALL;
        // An end of 0 is one that has not been looked up, which is about to be put right unless
        // nothing can be saved.
        if self.archive.ready()
            && !self.catalogue.needed_entries(kind, Window(0), after).await?.is_empty()
        {
            (after.ends, plan.is_whole) = (Window(1), false);
        }
        while self.leadership.is_leader() {
            let entries = self.catalogue.needed_entries(kind, plan.extension.until, after).await?;
            let Some(&last) = entries.last() else { return Ok(()) };
            for Term { version, ends } in entries {
                if ends > plan.overdue_by {
                    plan.limit_to(ends);
                    return Ok(());
                }
                let mut copies = vec![self.expiry.sector_ends(version, known).await?];
                if kind == NeededEntry::Tombstone {
                    copies.push(self.expiry.sector_ends(version.just_before(), known).await?);
                }
                let longest = copies.into_iter().flatten().max_by_key(first_end);
                plan.is_whole &= longest.is_some();
                longest.into_iter().flatten().for_each(|(sector, ends)| plan.add(sector, ends));
            }
            after = last;
        }
        plan.is_whole = false;
        Ok(())
    }

    /// While the gateway is closed, any sector may hold a piece of a file that it does not list, or
    /// the deletion of one. So none is left to end. That takes a question about every sector, and is
    /// done seldom.
    pub(crate) async fn keep_unread_files(&self) -> Result<(), Failure> {
        if !self.leadership.leads_while_closed() {
            return Ok(());
        }
        let now = self.network.time().await?.window;
        if now < *lock(&self.next_look_at_sectors) {
            return Ok(());
        }
        let mut plan = self.plan(now);
        let found = self.find_sectors(&mut plan).await;
        // Recording the plan can raise doubts, for which a short outage is no reason.
        plan.is_whole = found.is_ok() && self.recovery.began_before(now);
        found.and(self.carry_out([&plan, &plan], true, now).await)?;
        if plan.is_whole {
            *lock(&self.next_look_at_sectors) = self.schedule.next_look(now);
        }
        Ok(())
    }

    async fn find_sectors(&self, plan: &mut Plan) -> Result<(), Failure> {
        let (mut next, mut outcome) = (Some(SectorId(0)), Ok(()));
        while let Some(from) = next {
            let question = SectorsOf { owner: self.network.key().public(), from };
            let page = self.network.ask(&question, ASK_TIMEOUT).await?;
            let locate = |id| async move { self.network.ask(&Locate(id), ASK_TIMEOUT).await };
            let mut each = stream::iter(page.sectors).map(locate).buffer_unordered(SECTORS_AT_ONCE);
            while let Some(found) = each.next().await {
                match found {
                    Ok(Some(sector)) if sector.segments > 0 => plan.add(sector.id, sector.ends),
                    Ok(_) => {}
                    Err(error) => outcome = Err(error.into()),
                }
            }
            next = page.next;
        }
        outcome
    }

    fn plan(&self, now: Window) -> Plan {
        // Whatever is saved from now on lasts a term.
        let until = now.after(self.profile.term_windows);
        let extension = Extension { until, sectors: BTreeSet::new() };
        Plan { overdue_by: self.schedule.overdue_by(now), sure: until, extension, is_whole: true }
    }

    /// Records the plans for tombstones and for changes, and then renews their sectors. No failure
    /// stops a renewal.
    async fn carry_out(
        &self,
        plans: [&Plan; 2],
        is_unread: bool,
        now: Window,
    ) -> Result<(), Failure> {
        let recorded = self.record_plans(plans, is_unread).await;
        let sectors = &plans[0].extension.sectors | &plans[1].extension.sectors;
        // The renewal is short, since nobody is charged for it.
        let ends = self.schedule.due_by(now).after(1);
        let renewed = stream::iter(sectors).map(|id| self.renew_sector(id, ends));
        let renewed: Vec<_> = renewed.buffer_unordered(SECTORS_AT_ONCE).collect().await;
        renewed.into_iter().chain([recorded]).collect()
    }

    async fn record_plans(
        &self,
        [tombstones, changes]: [&Plan; 2],
        is_unread: bool,
    ) -> Result<(), Failure> {
        if !tombstones.is_whole && !changes.is_whole {
            return Ok(());
        }
        let _editing = self.statements.lock().await;
        let last = self.statements.read().await?;
        let mut next = self.catalogue.with_doubts(last.clone()).await?;
        // A list of the sectors that exist says nothing of those that ended before it was made.
        if is_unread {
            let doubted = self.recovery.add_doubts(&mut next).await;
            doubted.map_err(|error| Failure::Network(error.to_string()))?;
        }
        tombstones.update(&mut next.tombstones_last_until, &mut next.tombstones_extension);
        changes.update(&mut next.changes_last_until, &mut next.changes_extension);
        if next != last {
            self.leadership.confirm_lease().await?;
            if next.doubted_below != last.doubted_below {
                self.catalogue.doubt_entries_below(next.doubted_below).await?;
            }
            self.statements.write(next).await?;
        }
        Ok(())
    }
}

impl Plan {
    fn add(&mut self, sector: SectorId, ends: Window) {
        if ends <= self.overdue_by {
            self.sure = self.sure.min(ends);
            self.extension.sectors.insert(sector);
        } else {
            self.limit_to(ends);
        }
    }

    /// For an entry that ends in this window, and is not renewed yet.
    fn limit_to(&mut self, ends: Window) {
        self.sure = self.sure.min(ends);
        self.extension.until = self.extension.until.min(ends);
    }

    fn update(&self, date: &mut Window, extension: &mut Extension) {
        if self.is_whole && self.extension.until > *date {
            (*date, *extension) = (self.sure.max(*date), self.extension.clone());
        }
    }
}
