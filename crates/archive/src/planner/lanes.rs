//! Each sector's lane: when one is opened, which gets the next batch, and when it is closed.
//!
//! ```text
//! none --> opening --> unused --> filling --> draining --> closing --> none
//!                         \__________\___ a last batch ____/
//! ```

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use protocol::{LaneId, Profile, PublicKey, REPLICAS, Rejection};

use super::messages::{Command, Destination};
use super::nodes::Pads;
use super::regions::STEADY_BATCHES;
use super::sectors::{Sector, Sectors};

/// How many unused lanes an idle gateway keeps, so that no upload waits for consensus.
const SPARE_LANES: usize = 2;
/// It keeps up to this many while one node is in all of them.
const MAX_IDLE_LANES: usize = 4;
/// For so long after a batch of medium files, large files leave so many more unused lanes to the next.
const MEDIUM_MEMORY: Duration = Duration::from_secs(1);
const MEDIUM_LANES: usize = 3;
/// While nothing waits, only the first spare lane may take one of a node's last few pads.
const FEW_PADS: u32 = 3;
/// An unused lane pins three pads, so a surplus one is given back after this long.
const SURPLUS_LIFE: Duration = Duration::from_secs(20);
/// How long a sector is left alone after its lane was not opened. It doubles with each in a row.
const FIRST_REST: Duration = Duration::from_millis(100);
const MAX_DOUBLINGS: u32 = 5;
/// How long a batch may take to be certified, in a lane's last moments.
const TIME_TO_CERTIFY: Duration = Duration::from_secs(1);

/// Uploads of different classes share no batch, so long transfers hold up no small file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    /// Records, and short pieces.
    Small,
    /// Files that are longer, and do not fill a segment.
    Medium,
    /// Such pieces of large files: their ends, and the parts that stock clients send.
    Bulk,
    /// Pieces that fill a segment.
    Full,
}

/// What a batch needs of a lane.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub(super) class: Class,
    /// With more than a shared segment has, it gets an unused lane.
    pub(super) pages: u32,
    pub(super) pads: Pads,
}

#[derive(Clone, Copy)]
pub(super) enum Lane {
    None {
        rests_until: Duration,
    },
    Opening {
        is_reserve: bool,
    },
    /// One that `is_reserve` took a pad that is kept for small files.
    Unused {
        is_reserve: bool,
        opened: Duration,
        paid: Duration,
    },
    Filling {
        class: Class,
        /// Whether it is kept for the batches that may take the reserve.
        is_reserve: bool,
        batches: u32,
        next_page: u32,
        expires: Duration,
    },
    /// It takes no more, and is frozen once its batches have their receipts.
    Draining,
    /// It has a last batch, or `is_frozen`.
    Closing {
        is_frozen: bool,
    },
}

impl Lane {
    pub(super) const NONE: Self = Self::None { rests_until: Duration::ZERO };

    pub(super) fn is_spare(self) -> bool {
        self.is_spare_for(Pads::Any)
    }

    pub(super) fn is_busy(self) -> bool {
        matches!(self, Self::Closing { is_frozen: false })
    }

    fn is_spare_for(self, pads: Pads) -> bool {
        matches!(self, Self::Opening { is_reserve } | Self::Unused { is_reserve, .. }
            if !is_reserve || pads == Pads::Any)
    }
}

/// How long after its first batch a lane is given more. The ledger freezes it soon afterwards.
fn filling_time(profile: &Profile) -> Duration {
    let filling = profile.slot() * profile.filling_slots();
    filling - (profile.slot() + TIME_TO_CERTIFY).min(filling / 2)
}

impl Sectors {
    /// Whether some lane could take a small file now.
    pub(super) fn can_take_more(&self, now: Duration) -> bool {
        self.up(now).any(|it| {
            matches!(it.lane, Lane::Unused { .. } | Lane::Filling { class: Class::Small, .. })
        })
    }

    /// Whether there are sectors for a new segment, and pads are all that each of them lacks.
    pub(super) fn lack(&self, pads: Pads, now: Duration) -> bool {
        let lacks = |it: &Sector| match it.lane {
            Lane::None { .. } => Some(!self.nodes.have(&it.nodes, &it.seal, pads)),
            lane => lane.is_spare().then(|| !lane.is_spare_for(pads)),
        };
        self.up(now).filter_map(lacks).min().unwrap_or(false)
    }

    /// Whether the next new segment would have to take pads that are kept for small files.
    pub(super) fn is_down_to_reserve(&self, now: Duration) -> bool {
        let unused = self.up(now).filter(|it| matches!(it.lane, Lane::Unused { .. }));
        let all_are_reserve = unused.map(|it| !it.lane.is_spare_for(Pads::Unreserved)).min();
        all_are_reserve.unwrap_or_else(|| self.lack(Pads::Unreserved, now))
    }

    /// Finds the best lane that is not `held_up` and has no barred node. Fuller is better, since every
    /// segment is paid for whole. Then longer sectors are better, since they cost less to prove.
    pub(super) fn pick(
        &self,
        need: Need,
        held_up: &BTreeSet<LaneId>,
        barred: &[PublicKey],
        now: Duration,
    ) -> Option<Destination> {
        // Long batches leave the last unused lane to small files, if another is on its way.
        let unused = self.up(now).filter(|it| matches!(it.lane, Lane::Unused { .. })).count();
        let is_coming = self.up(now).any(|it| matches!(it.lane, Lane::Opening { .. }));
        let yields_to_medium = matches!(need.class, Class::Bulk | Class::Full)
            && now < self.medium_until
            && unused <= 1 + MEDIUM_LANES
            && (is_coming || self.opening > 0);
        let may_start = need.pads == Pads::Any || (!yields_to_medium && (unused > 1 || !is_coming));
        // More lanes beside those that are held up only save time, which is not worth the last pads.
        let is_filling = |it: &&Sector| {
            matches!(it.lane, Lane::Filling { class, next_page, .. }
            if class == need.class && next_page + need.pages <= self.shared_pages)
        };
        let filling = self.up(now).filter(is_filling).filter(|it| self.is_sound(it, now)).count();
        let (suspect_regions, lagging_regions) =
            (self.suspect_regions(now), self.lagging_regions());
        let offers = self.open.iter().filter_map(|(&id, sector)| {
            let may_start = may_start
                && self.first_batches.is_over(now)
                && (filling < 2 || self.nodes.fewest_pads(&sector.nodes, &sector.seal) > FEW_PADS);
            let (index, first_page, opened) = match sector.lane {
                Lane::Unused { opened, .. } if may_start && sector.lane.is_spare_for(need.pads) => {
                    (0, 0, opened)
                }
                // Small files keep their lanes to themselves, so that they never wait for a long batch.
                Lane::Filling { class, is_reserve, batches, next_page, .. }
                    if (class == Class::Small) == (need.class == Class::Small)
                        && (!is_reserve || need.pads == Pads::Any)
                        && next_page + need.pages <= self.shared_pages =>
                {
                    (batches, next_page, now)
                }
                _ => return None,
            };
            let lane = LaneId { sector: id, segment: sector.segments };
            let is_free = !held_up.contains(&lane)
                && sector.nodes.iter().all(|node| !barred.contains(&node.key))
                && self.works(sector, now);
            let strikes = self.nodes.strikes(&sector.nodes, now);
            let is_sound = self.is_sound(sector, now);
            // Small files cannot afford to find out that a late node's whole region has failed.
            let is_clear = need.class != Class::Small
                || sector.regions.iter().all(|it| !lagging_regions.contains(it));
            let trust =
                (is_sound || !self.is_failing(sector, now), is_sound, is_clear, Reverse(strikes));
            is_free.then_some((
                trust,
                first_page,
                (
                    !self.nodes.any_is_overdue(&sector.nodes, now),
                    sector.regions.iter().all(|it| !suspect_regions.contains(it)),
                    sector.lane.is_spare_for(Pads::Unreserved),
                    sector.segments,
                    Reverse(opened),
                ),
                lane,
                index,
            ))
        });
        let (_, first_page, _, lane, index) = offers.max()?;
        let nodes = self.open[&lane.sector].nodes.clone();
        Some(Destination { lane, nodes, index, first_page, is_last: false })
    }

    /// Gives a batch the place that was just picked, and says whether it is the lane's last.
    pub(super) fn occupy(&mut self, to: &Destination, need: Need, now: Duration) -> bool {
        let next_page = to.first_page + need.pages;
        let (is_last, life) = (next_page >= self.shared_pages, filling_time(&self.profile));
        if need.class != Class::Small {
            to.nodes.iter().for_each(|node| self.nodes.note_load(node.key, now));
        } else if to.index >= STEADY_BATCHES {
            self.steady_until = now + self.profile.window();
        }
        if need.class == Class::Medium {
            self.medium_until = now + MEDIUM_MEMORY;
        }
        if to.index == 0 {
            self.first_batches.begun(now);
        }
        let lane = self.lane(to.lane).expect("it was just picked");
        let (expires, is_reserve) = match *lane {
            Lane::Filling { expires, is_reserve, .. } => (expires, is_reserve),
            unused => (now + life, !unused.is_spare_for(Pads::Unreserved)),
        };
        *lane = match is_last {
            true => Lane::Closing { is_frozen: false },
            false => Lane::Filling {
                class: need.class,
                is_reserve,
                batches: to.index + 1,
                next_page,
                expires,
            },
        };
        is_last
    }

    /// Sends no more batches to a lane that has some. Says whether the lane is ours.
    pub(super) fn stop_filling(&mut self, id: LaneId) -> bool {
        let Some(lane) = self.lane(id) else { return false };
        if matches!(lane, Lane::Filling { .. }) {
            *lane = Lane::Draining;
        }
        true
    }

    pub(super) fn stop_all_filling(&mut self) {
        let filling = self.open.values_mut().filter(|it| matches!(it.lane, Lane::Filling { .. }));
        filling.for_each(|sector| sector.lane = Lane::Draining);
    }

    pub(super) fn freeze(&mut self, id: LaneId, commands: &mut Vec<Command>) {
        if let Some(lane) = self.lane(id) {
            *lane = Lane::Closing { is_frozen: true };
        }
        commands.push(Command::Freeze(id));
    }

    /// Pays the rent of unused lanes, and freezes those that are surplus, or spent and not `in_use`.
    pub(super) fn tend_lanes(
        &mut self,
        in_use: &BTreeSet<LaneId>,
        commands: &mut Vec<Command>,
        now: Duration,
    ) {
        let unused = self.up(now).filter(|it| matches!(it.lane, Lane::Unused { .. }));
        let unused = unused.filter(|it| self.is_sound(it, now)).count();
        let for_regions = if now < self.steady_until { REPLICAS } else { 0 };
        let mut surplus = unused.saturating_sub(MAX_IDLE_LANES + for_regions + self.busy());
        let mut spent = Vec::new();
        for (&sector, Sector { nodes, seal, segments, lane, .. }) in &mut self.open {
            let id = LaneId { sector, segment: *segments };
            match lane {
                Lane::Unused { opened, .. } if surplus > 0 && *opened + SURPLUS_LIFE <= now => {
                    surplus -= 1;
                    spent.push(id);
                }
                Lane::Unused { .. }
                    if *seal != self.current_seal
                        && self.nodes.have(nodes, &self.current_seal, Pads::Any) =>
                {
                    spent.push(id);
                }
                Lane::Unused { is_reserve, paid, .. } => {
                    *is_reserve &= !self.nodes.have_whole_reserves(nodes, seal);
                    if *paid + self.profile.slot() * (self.profile.lane_rent_ticks() / 2) <= now {
                        *paid = now;
                        commands.push(Command::PayRent(id));
                    }
                }
                Lane::Filling { expires, .. } if *expires <= now => *lane = Lane::Draining,
                Lane::Draining if !in_use.contains(&id) => spent.push(id),
                _ => {}
            }
        }
        spent.into_iter().for_each(|id| self.freeze(id, commands));
    }

    /// The next lane to open, if there are too few spares for the load and for so many `waiting` batches.
    pub(super) fn begin_lane(&mut self, waiting: usize, now: Duration) -> Option<Command> {
        let spares = self.up(now).filter(|it| it.lane.is_spare());
        let (spares, avoided): (Vec<_>, Vec<_>) = spares.partition(|it| self.is_sound(it, now));
        let for_medium = if now < self.medium_until && waiting > 0 { MEDIUM_LANES } else { 0 };
        let is_short = spares.len() < SPARE_LANES + for_medium + self.busy().max(waiting);
        let opening = self.open.values().filter(|it| matches!(it.lane, Lane::Opening { .. }));
        let vital_regions = self.vital_regions(Lane::is_spare, now);
        let has_enough = !is_short && spares.len() >= MAX_IDLE_LANES;
        if self.balance? < self.lane_price().times(opening.count() as u64 + 1)
            || (has_enough && vital_regions.is_empty())
        {
            return None;
        }
        // If one of these failed, no spare lane would be left.
        let mut vital = Vec::from_iter(spares.first().into_iter().flat_map(|it| &it.nodes));
        vital.retain(|node| spares.iter().all(|it| it.nodes.contains(node)));

        let offers = self.open.iter().filter_map(|(&id, sector)| {
            let Sector { nodes, seal, segments, lane: Lane::None { rests_until }, .. } = sector
            else {
                return None;
            };
            let shared = vital.iter().filter(|node| nodes.contains(node)).count();
            let fewest_pads = self.nodes.fewest_pads(nodes, seal);
            let is_reserve = !self.nodes.have(nodes, seal, Pads::Unreserved);
            let must_leave = if spares.is_empty() || waiting > 0 { 0 } else { FEW_PADS };
            let has_pads = fewest_pads > must_leave && (!is_reserve || spares.len() < SPARE_LANES);
            // Nodes that are being avoided are still better than none.
            let is_useful = match self.is_sound(sector, now) {
                true if vital_regions
                    .iter()
                    .any(|it| !sector.regions.is_empty() && !sector.regions.contains(it)) =>
                {
                    true
                }
                _ if has_enough => false,
                true => {
                    is_short
                        || shared < vital.len()
                        || spares.iter().all(|it| it.segments < *segments)
                }
                false => spares.len() + avoided.len() < SPARE_LANES + waiting,
            };
            // A busy node's one free pad is best spent beside idle partners. Only a twofold difference
            // outweighs the length of the sector, since long sectors cost less to prove.
            let pads =
                (fewest_pads.checked_ilog2(), self.nodes.total_pads(nodes, seal).checked_ilog2());
            let rank = (Reverse((self.nodes.strikes(nodes, now), shared)), pads, *segments);
            let is_outdated =
                *seal != self.current_seal && self.nodes.have(nodes, &self.current_seal, Pads::Any);
            let is_ready = *rests_until <= now && self.works(sector, now) && !is_outdated;
            (has_pads && is_useful && is_ready).then_some((rank, id, is_reserve))
        });
        let (_, id, is_reserve) = offers.max()?;
        let sector = self.open.get_mut(&id)?;
        sector.lane = Lane::Opening { is_reserve };
        sector.nodes.iter().for_each(|node| self.nodes.take_pads(node.key, &sector.seal, 1));
        let lane = LaneId { sector: id, segment: sector.segments };
        Some(Command::OpenLane { lane, nodes: Box::new(sector.nodes.clone()) })
    }

    pub(super) fn lane_opened(
        &mut self,
        id: LaneId,
        outcome: Result<(), Rejection>,
        now: Duration,
    ) {
        let Some(sector) = self.open.get_mut(&id.sector) else { return };
        let Lane::Opening { is_reserve } = sector.lane else { return };
        match outcome {
            Ok(()) => {
                (sector.lane, sector.failures) =
                    (Lane::Unused { is_reserve, opened: now, paid: now }, 0);
            }
            Err(Rejection::Closed | Rejection::NotFound | Rejection::Misplaced) => {
                self.open.remove(&id.sector);
            }
            Err(_) => {
                let rest = FIRST_REST * (1 << sector.failures.min(MAX_DOUBLINGS));
                sector.lane = Lane::None { rests_until: now + rest };
                sector.failures += 1;
            }
        }
    }

    /// The ledger closes the sector too, if that is full or the lane was empty.
    pub(super) fn lane_closed(&mut self, id: LaneId, is_empty: bool) {
        let sector = self.open.get_mut(&id.sector).filter(|it| it.segments == id.segment);
        let Some(sector) = sector else { return };
        sector.cut_short += u32::from(matches!(sector.lane, Lane::Filling { .. }));
        (sector.segments, sector.lane) = (id.segment + 1, Lane::NONE);
        if is_empty || sector.segments >= self.profile.sector_segments {
            self.open.remove(&id.sector);
        }
    }

    fn lane(&mut self, id: LaneId) -> Option<&mut Lane> {
        let sector = self.open.get_mut(&id.sector).filter(|it| it.segments == id.segment)?;
        Some(&mut sector.lane)
    }
}
