//! A file can be on the network several times: it may have been saved again, and each of its batches
//! may have been kept by several lanes. A lab's receipt may name any of those places, so all are
//! renewed. The catalogue rests on one copy, and turns to another when that one ends or fails.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use archive::Soundness;
use catalogue::{Term, batches_of};
use client::health::{Condition, Footprint, HealthChecker};
use futures::FutureExt;
use metadata::names::Serial;
use protocol::calls::report::{NodeStatus, Standing, StatusOf};
use protocol::{Claim, LaneId, Receipt, SectorId, SectorInfo, Window};

use crate::context::ASK_TIMEOUT;
use crate::expiry::{Ends, Expiry};
use crate::failure::Failure;

/// Whether a node is silent, and has been evicted or has given notice.
pub(crate) fn has_departed(node: &NodeStatus) -> bool {
    matches!((&node.standing, node.present), (Standing::Leaving, false) | (Standing::Left(_), _))
}

/// What came of looking for a better copy of a version.
#[derive(PartialEq, Eq)]
pub(crate) enum Search {
    Moved,
    NoneIsBetter,
    /// A lane that may have one cannot be read now.
    Unfinished,
}

/// The copies that other lanes have given, whose batches there have just been certified.
#[derive(Default)]
struct Assembled {
    copies: Vec<Claim>,
    is_unfinished: bool,
}

impl Expiry {
    /// The last window of each sector that may have another copy of any of a version's batches,
    /// which is at least so sound. One that its nodes have given up counts only if the version needs it.
    pub(crate) async fn ends_of_other_places(
        &self,
        version: Serial,
        least: Soundness,
        known: &Ends,
    ) -> Result<BTreeMap<SectorId, Window>, Failure> {
        let mut ends = BTreeMap::new();
        for lane in self.catalogue.other_places(version).await? {
            if let Some(sector) = self.locate(lane.sector, known).await?
                && sector.owner == self.network.key().public()
                && lane.segment < sector.segments
                && Soundness::of(&sector, lane.segment) >= least
                && !(self.is_abandoned(&sector).await? && self.is_passing(version, known).await?)
            {
                ends.insert(sector.id, sector.ends);
            }
        }
        Ok(ends)
    }

    /// Whether every holder of a sector is silent, and has been evicted or has given notice.
    async fn is_abandoned(&self, sector: &SectorInfo) -> Result<bool, Failure> {
        if sector.holders().any(|holder| holder.passing) {
            return Ok(false);
        }
        for holder in sector.holders() {
            let status = self.network.ask(&StatusOf(holder.node.key), ASK_TIMEOUT).await?;
            if !status.as_ref().is_some_and(has_departed) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn is_passing(&self, version: Serial, known: &Ends) -> Result<bool, Failure> {
        let Some(claim) = self.catalogue.claim(version).await? else { return Ok(false) };
        Ok(matches!(self.state_of(&claim, known).await?, Some((Soundness::Passing, _))))
    }

    /// Has a version rest on its soundest copy, if that is sounder than the one that it has.
    pub(crate) async fn turn_to_better_copy(&self, version: Serial) -> Result<Search, Failure> {
        let known = &Ends::default();
        let assembled = self.assemble_copies(version, known).await?;
        let noted = self.catalogue.copies_of(version).await?.into_iter().map(|(copy, _)| copy);
        let mut lasting = Vec::new();
        for copy in Vec::from_iter(assembled.copies.iter().cloned().chain(noted)) {
            lasting.extend(self.state_of(&copy, known).await?.map(|state| (state, copy)));
        }
        if !lasting.is_empty()
            && let Some(current) = self.catalogue.claim(version).await?
            && let Some((to_beat, _)) = self.state_of(&current, known).await?
        {
            lasting.retain(|((soundness, _), _)| *soundness > to_beat);
        }
        lasting.sort_by_key(|(state, _)| Reverse(*state));
        for ((_, ends), copy) in lasting {
            if assembled.copies.contains(&copy) || !self.is_cut_off(&copy).await? {
                self.catalogue.switch_to_copy(copy, Term { version, ends }).await?;
                return Ok(Search::Moved);
            }
        }
        Ok(if assembled.is_unfinished { Search::Unfinished } else { Search::NoneIsBetter })
    }

    /// Whether the ledger knows that some of a version's bytes are lost, and it has no better copy.
    pub(crate) async fn is_lost(&self, version: Serial, known: &Ends) -> Result<bool, Failure> {
        // Another job may move it during the search, which then finds nothing better.
        Ok(self.rests_on_a_lost_piece(version, known).await?
            && self.turn_to_better_copy(version).boxed().await? != Search::Moved
            && self.rests_on_a_lost_piece(version, known).await?)
    }

    async fn rests_on_a_lost_piece(&self, version: Serial, known: &Ends) -> Result<bool, Failure> {
        let Some(claim) = self.catalogue.claim(version).await? else { return Ok(false) };
        for piece in &claim.pieces {
            let lane = LaneId { sector: piece.place.sector, segment: piece.place.index };
            if self.soundness_of(lane, known).await? == Some(Soundness::Lost) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A copy with only passing replicas, if other lanes have all that a version's copies lack for that.
    pub(crate) async fn sound_duplicate(
        &self,
        version: Serial,
    ) -> Result<Option<Receipt>, Failure> {
        let known = &Ends::default();
        for copy in self.assemble_copies(version, known).await?.copies {
            if let Some((Soundness::Passing, _)) = self.state_of(&copy, known).await? {
                return Ok(self.catalogue.receipt_unless_ended(copy).await?);
            }
        }
        Ok(None)
    }

    async fn assemble_copies(&self, version: Serial, known: &Ends) -> Result<Assembled, Failure> {
        let (mut assembled, mut tried) = (Assembled::default(), Vec::new());
        let copies = self.catalogue.copies_of(version).await?.into_iter().map(|(copy, _)| copy);
        for copy in Vec::from_iter(copies.chain(self.catalogue.claim(version).await?)) {
            if copy.entry.content.is_some() && !tried.contains(&copy) {
                Box::pin(self.improve(copy.clone(), known, &mut assembled)).await?;
                tried.push(copy);
            }
        }
        Ok(assembled)
    }

    /// Moves each of a copy's batches to the soundest lane that kept it, and notes the result.
    async fn improve(
        &self,
        mut copy: Claim,
        known: &Ends,
        all: &mut Assembled,
    ) -> Result<(), Failure> {
        let (batches, mut certificates) = (batches_of(&copy), Vec::new());
        let lanes =
            self.catalogue.places_of(batches.iter().map(|(hash, _)| *hash).collect()).await?;
        let places = copy.pieces.iter_mut().map(|it| &mut it.place).chain([&mut copy.record.place]);
        'batches: for (place, (hash, own)) in Vec::from_iter(places.zip(batches)) {
            let others = lanes.get(&hash).into_iter().flatten().filter(|lane| **lane != own);
            let mut better = Vec::new();
            for &lane in Vec::from_iter(others) {
                let soundness = self.soundness_of(lane, known).await?;
                if soundness > self.soundness_of(own, known).await? {
                    better.push((soundness, lane));
                }
            }
            better.sort_by_key(|(soundness, _)| Reverse(*soundness));
            let mut is_sure = true;
            for (_, lane) in better {
                match self.archive.certify_duplicate((hash, lane)).await {
                    Ok(Some((other, certificate))) => {
                        *place = other;
                        certificates.push(certificate);
                        continue 'batches;
                    }
                    found => is_sure &= found.is_ok(),
                }
            }
            if !lanes.is_empty() && self.end_of(own.sector, known).await?.is_none() {
                all.is_unfinished |= !is_sure;
                return Ok(());
            }
        }
        if !certificates.is_empty() {
            self.catalogue
                .add_copy(Arc::new(Receipt { claim: copy.clone(), certificates }))
                .await?;
            all.copies.push(copy);
        }
        Ok(())
    }

    /// That of a copy's worst place, and its first end. `None` if it has ended.
    async fn state_of(
        &self,
        copy: &Claim,
        known: &Ends,
    ) -> Result<Option<(Soundness, Window)>, Failure> {
        let (mut worst, mut ends) = (Soundness::Passing, Window(u32::MAX));
        for (_, lane) in batches_of(copy) {
            let Some(sector) = self.locate(lane.sector, known).await? else { return Ok(None) };
            (worst, ends) =
                (worst.min(Soundness::of(&sector, lane.segment)), ends.min(sector.ends));
        }
        Ok(Some((worst, ends)))
    }

    async fn soundness_of(&self, lane: LaneId, known: &Ends) -> Result<Option<Soundness>, Failure> {
        Ok(self.locate(lane.sector, known).await?.map(|it| Soundness::of(&it, lane.segment)))
    }

    /// Whether the ledger has a copy's sectors, but not its batches. A restore under b1aef5fb could
    /// cut a sector short.
    async fn is_cut_off(&self, copy: &Claim) -> Result<bool, Failure> {
        let Some(receipt) = self.catalogue.receipt_unless_ended(copy.clone()).await? else {
            return Ok(false);
        };
        let health = HealthChecker::new(self.archive.reader().clone(), ASK_TIMEOUT);
        let found = Box::pin(health.check_file(&Footprint::of(&receipt))).await;
        let found = found.map_err(|error| Failure::Network(error.to_string()))?;
        Ok(found.0.iter().any(|sector| sector.condition == Condition::NotOnLedger))
    }
}
