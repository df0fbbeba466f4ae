//! Saving again what can still be had of a lost segment.
//!
//! Repair copies whole segments. If the last copy of a shared segment has only its first batches, no
//! repairer can check those, but the catalogue's receipts can. So the gateway reads each such file
//! and saves it again under its own serial, which keeps its place in the order and charges nobody.
//!
//! It does the same if the last copy is on a node that has left, from which no repair is dealt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use catalogue::{Catalogue, CatalogueError, Gap, Tombstone, Version};
use client::health::{Condition, Footprint, HealthChecker};
use futures::{StreamExt, stream};
use metadata::names::{Name, Serial};
use metadata::{Kind, Metadata};
use protocol::calls::question::LossesOf;
use protocol::{Claim, Receipt, SectorId, SegmentSet, Window};
use tokio::sync::Mutex;

use super::Retention;
use super::departed::DepartedCopies;
use crate::context::ASK_TIMEOUT;
use crate::failure::Failure;

const ENTRIES_AT_ONCE: usize = 32;
/// A rescue that fails halfway has paid for what it sent, so each failure doubles the pause.
const LONGEST_PAUSE_WINDOWS: u32 = 16;

/// The job. Its notes are only in memory, since a new run can find everything again.
pub(crate) struct Rescue {
    retention: Arc<Retention>,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    losses: Losses,
    departed: DepartedCopies,
    /// Every claim up to here has been compared with those losses.
    scanned_through: Serial,
    /// The catalogue's gaps before that scan. Reading one adds claims with old serials.
    gaps: Vec<Gap>,
    casualties: BTreeMap<Serial, Casualty>,
}

/// The segments of our sectors that repair cannot reach.
#[derive(Default)]
struct Losses {
    segments: BTreeMap<SectorId, SegmentSet>,
    /// Those sectors of which a node that has left says that it has a copy.
    with_departed: BTreeSet<SectorId>,
}

/// An entry whose record or bytes lie in a lost segment.
struct Casualty {
    claim: Claim,
    pause_windows: u32,
    next_try: Window,
}

/// What the rescues of one window share.
struct Pass<'a> {
    retention: &'a Retention,
    losses: &'a Losses,
    health: HealthChecker,
}

enum Outcome {
    Settled,
    /// It cannot be read now, but a holder may come back.
    Waiting,
}

impl Rescue {
    pub(crate) fn new(retention: Arc<Retention>) -> Self {
        Self { retention, notes: Mutex::default() }
    }

    /// Tries each casualty once. A failure stops no other.
    pub(crate) async fn run_once(&self) -> Result<(), Failure> {
        self.retention.leadership.until_leader().await;
        let (retention, notes) = (&*self.retention, &mut *self.notes.lock().await);
        if !retention.leadership.is_leader() {
            *notes = Notes::default();
            return Ok(());
        }
        let mut losses = Losses::fetch(retention).await?;
        for (sector, unproved) in notes.departed.survey(retention).await? {
            losses.add_departed_copy(sector, unproved);
        }
        notes.take_in(losses);
        if notes.losses.segments.is_empty() {
            return Ok(());
        }
        notes.scan(&retention.catalogue).await?;
        if !notes.casualties.is_empty() {
            retention.leadership.open_sectors_early().await?;
        }

        let now = retention.network.time().await?.window;
        let health = HealthChecker::new(retention.archive.reader().clone(), ASK_TIMEOUT);
        let pass = &Pass { retention, losses: &notes.losses, health };
        let (mut newest, mut older) = (Vec::new(), Vec::new());
        for (&version, casualty) in notes.casualties.iter().filter(|(_, it)| it.next_try <= now) {
            let is_newest = pass.is_newest(version, &casualty.claim).await?;
            let list = if is_newest { &mut newest } else { &mut older };
            list.push((version, casualty.claim.clone()));
        }
        let mut failure = Ok(());
        for casualties in [newest, older] {
            let rescue = |(version, claim)| async move {
                (version, Box::pin(pass.rescue(version, claim)).await)
            };
            let rescues = stream::iter(casualties).map(rescue).buffer_unordered(ENTRIES_AT_ONCE);
            for (version, outcome) in rescues.collect::<Vec<_>>().await {
                match outcome {
                    Ok(Outcome::Settled) => _ = notes.casualties.remove(&version),
                    Ok(Outcome::Waiting) => {}
                    Err(error) => {
                        notes.casualties.entry(version).and_modify(|it| it.postpone(now));
                        failure = Err(error);
                    }
                }
            }
        }
        failure
    }
}

impl Notes {
    fn take_in(&mut self, losses: Losses) {
        if losses.segments.iter().any(|(id, &lost)| !(lost - self.losses.of(*id)).is_empty()) {
            self.scanned_through = Serial::default();
        }
        self.casualties.retain(|_, casualty| losses.touch(&casualty.claim));
        self.losses = losses;
    }

    /// Reads all claims after a new loss, and from then on only the new ones, since a copy that was
    /// in flight may share a casualty's pieces.
    async fn scan(&mut self, catalogue: &Catalogue) -> Result<(), CatalogueError> {
        let gaps = catalogue.gaps().await?;
        if gaps != self.gaps {
            self.scanned_through = Serial::default();
            self.gaps = gaps;
        }
        // Part of a gap can be read without its changing.
        if let Some(oldest) = catalogue.take_oldest_news().await? {
            self.scanned_through = self.scanned_through.min(oldest.just_before());
        }
        let landed = catalogue.landed_through().await?;
        let mut after = self.scanned_through;
        loop {
            let claims = catalogue.claims_after(after).await?;
            let Some(&(last, _)) = claims.last() else { return Ok(()) };
            for (version, claim) in claims.into_iter().filter(|(_, it)| self.losses.touch(it)) {
                let casualty = Casualty { claim, pause_windows: 0, next_try: Window(0) };
                self.casualties.entry(version).or_insert(casualty);
            }
            after = last;
            self.scanned_through = last.min(landed);
        }
    }
}

impl Losses {
    async fn fetch(retention: &Retention) -> Result<Self, Failure> {
        let (mut losses, mut next) = (Self::default(), Some(SectorId(0)));
        while let Some(from) = next {
            let question = LossesOf { owner: retention.network.key().public(), from };
            let page = retention.network.ask(&question, ASK_TIMEOUT).await?;
            losses.segments.extend(page.sectors);
            next = page.next;
        }
        Ok(losses)
    }

    fn add_departed_copy(&mut self, sector: SectorId, unproved: SegmentSet) {
        let segments = self.of(sector) | unproved;
        if !segments.is_empty() {
            self.segments.insert(sector, segments);
            self.with_departed.insert(sector);
        }
    }

    fn of(&self, sector: SectorId) -> SegmentSet {
        self.segments.get(&sector).copied().unwrap_or_default()
    }

    fn touch(&self, claim: &Claim) -> bool {
        let mut places = claim.pieces.iter().map(|piece| &piece.place).chain([&claim.record.place]);
        places.any(|place| self.of(place.sector).contains(place.index))
    }
}

impl Casualty {
    fn postpone(&mut self, now: Window) {
        self.pause_windows = (2 * self.pause_windows).clamp(1, LONGEST_PAUSE_WINDOWS);
        self.next_try = now.after(self.pause_windows);
    }
}

impl Pass<'_> {
    /// Small entries are saved again too, or a rebuild would find a rescued file without its later
    /// deletion or tags. The catalogue has all that is in them.
    async fn rescue(&self, version: Serial, claim: Claim) -> Result<Outcome, Failure> {
        let retention = self.retention;
        if !retention.leadership.is_leader() {
            return Ok(Outcome::Waiting);
        }
        match Metadata::of(&claim.entry.label).map_err(CatalogueError::from)?.kind {
            Kind::File(_) => return self.rescue_file(version, claim).await,
            Kind::Tags { .. } | Kind::Lock(_) => {
                retention.refresh_tag_entry(version, retention.resave_horizon().await?).await?
            }
            kind @ (Kind::Deletion | Kind::Bucket | Kind::Settings(_)) => {
                let is_needed = kind == Kind::Deletion || self.is_newest(version, &claim).await?;
                if is_needed && retention.lasting_end(&claim).await?.is_some() {
                    retention.writes.save_entry(claim.entry.label, None).await?;
                }
            }
            // A lost renewal is made anew, and a completion checks its parts for itself.
            Kind::Renewal(_) | Kind::LockedRenewal(_) | Kind::Part(_) | Kind::Abort(_) => {}
        }
        Ok(Outcome::Settled)
    }

    async fn rescue_file(&self, version: Serial, damaged: Claim) -> Result<Outcome, Failure> {
        let retention = self.retention;
        let Some(known) = retention.catalogue.claim(version).await? else {
            return Ok(Outcome::Settled);
        };
        let Some(old_end) = retention.lasting_end(&damaged).await? else {
            return Ok(Outcome::Waiting);
        };
        let copy = match self.sound_copy(version, known).await? {
            Some(copy) => Arc::new(copy),
            None => match self.save_again(version, damaged).await? {
                Some(copy) => copy,
                None => return Ok(Outcome::Waiting),
            },
        };
        retention.adopt_copy(version, copy, old_end).await?;
        tracing::info!(%version, "saved a file again that repair could not reach");
        Ok(Outcome::Settled)
    }

    /// A copy in other lanes, or from an earlier rescue which a crash cut short or a rebuild did not
    /// prefer.
    async fn sound_copy(&self, version: Serial, known: Claim) -> Result<Option<Receipt>, Failure> {
        let duplicate = Box::pin(self.retention.expiry.sound_duplicate(version)).await?;
        if let Some(copy) = duplicate.filter(|copy| !self.losses.touch(&copy.claim)) {
            return Ok(Some(copy));
        }
        let catalogue = &self.retention.catalogue;
        let copies = catalogue.copies_of(version).await?.into_iter().map(|(claim, _)| claim);
        for claim in Vec::from_iter(copies.chain([known])) {
            if !self.losses.touch(&claim)
                && let Some(copy) = catalogue.receipt_unless_ended(claim).await?
                && self.condition(&copy).await? <= Condition::AtRisk
            {
                return Ok(Some(copy));
            }
        }
        Ok(None)
    }

    /// `None` if the file cannot be read, or is about to end.
    async fn save_again(
        &self,
        version: Serial,
        claim: Claim,
    ) -> Result<Option<Arc<Receipt>>, Failure> {
        let retention = self.retention;
        let Some(receipt) = retention.catalogue.receipt_unless_ended(claim).await? else {
            return Ok(None);
        };
        let may_be_read = match self.condition(&receipt).await? {
            Condition::Stranded | Condition::EntryLost => true,
            Condition::Unproven | Condition::Lost => {
                Footprint::of(&receipt).sectors().any(|it| self.losses.with_departed.contains(&it))
            }
            _ => false,
        };
        if !may_be_read {
            return Ok(None);
        }
        let drafts = retention.rewrite_parts(&receipt).await?;
        let claim = receipt.claim;
        // What hides this version must be on the network first, or a rebuild would list it again.
        if let Some(newest) = self.newest_of(&claim).await?
            && newest.id != version
            && self.losses.touch(&newest.claim)
        {
            let tombstone = Tombstone { name: Name::of(&claim.entry.label), newest: newest.id };
            retention.refresh_tombstone(&tombstone, newest).await?;
        }
        if retention.lasting_end(&claim).await?.is_none() {
            return Ok(None);
        }
        retention.writes.save_and_record(claim.entry.label, Some(drafts)).await.map(Some)
    }

    async fn is_newest(&self, version: Serial, claim: &Claim) -> Result<bool, CatalogueError> {
        Ok(self.newest_of(claim).await?.is_some_and(|newest| newest.id == version))
    }

    async fn newest_of(&self, claim: &Claim) -> Result<Option<Version>, CatalogueError> {
        self.retention.catalogue.version(&Name::of(&claim.entry.label), None).await
    }

    async fn condition(&self, receipt: &Receipt) -> Result<Condition, Failure> {
        let health = Box::pin(self.health.check_file(&Footprint::of(receipt))).await;
        Ok(health.map_err(|error| Failure::Network(error.to_string()))?.condition())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use catalogue::fixtures::{file, file_in, receipt};

    #[tokio::test]
    async fn an_old_entry_that_a_rebuild_reads_late_is_rescued_too() {
        let folder = tempfile::tempdir().unwrap();
        let catalogue = Catalogue::open(file_in(&folder)).await.unwrap();
        let gap = Gap::new(SectorId(0), 0..1, SectorId(0));
        catalogue.add_gaps(std::slice::from_ref(&gap)).await.unwrap();
        catalogue.record(receipt(9, "new", file())).await.unwrap();
        let mut notes = Notes::default();
        let segments = [(SectorId(0), SegmentSet::only(0))].into();
        notes.take_in(Losses { segments, ..Losses::default() });
        notes.scan(&catalogue).await.unwrap();

        catalogue.record(receipt(1, "old", file())).await.unwrap();
        catalogue.narrow_gap(gap, Vec::new()).await.unwrap();
        notes.scan(&catalogue).await.unwrap();
        assert_eq!(Vec::from_iter(notes.casualties.into_keys()), [Serial(1), Serial(9)]);
    }

    /// A segment stays in its gap while any of its entries cannot be read.
    #[tokio::test]
    async fn so_is_one_that_is_read_while_its_gap_stays_as_it_was() {
        let folder = tempfile::tempdir().unwrap();
        let catalogue = Catalogue::open(file_in(&folder)).await.unwrap();
        let gap = Gap::new(SectorId(0), 0..1, SectorId(0));
        catalogue.add_gaps(&[gap]).await.unwrap();
        catalogue.record(receipt(9, "new", file())).await.unwrap();
        let mut notes = Notes::default();
        let segments = [(SectorId(0), SegmentSet::only(0))].into();
        notes.take_in(Losses { segments, ..Losses::default() });
        notes.scan(&catalogue).await.unwrap();

        catalogue.record(receipt(1, "old", file())).await.unwrap();
        notes.scan(&catalogue).await.unwrap();
        let found = std::mem::take(&mut notes.casualties);
        assert_eq!(Vec::from_iter(found.into_keys()), [Serial(1), Serial(9)]);

        // Each retry of the gap reads it again, and that must not have it saved again.
        catalogue.record(receipt(1, "old", file())).await.unwrap();
        notes.scan(&catalogue).await.unwrap();
        assert!(notes.casualties.is_empty());
    }
}
