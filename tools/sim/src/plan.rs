//! What a seed has in store: the committee, its liars, the cheating nodes and the faults.

use std::ops::Range;

use crate::conduct::{Conduct, Gang};
use crate::faults::{Disk, Fault, Faults};
use crate::founding::{NODES, Shape};
use crate::liars::{self, Lie};
use crate::luck::Luck;
use crate::operators::Announcement;
use crate::{Millis, STEP_MS};

/// When faults may strike. The slots that were open at the start are over by about then.
const STORM: Range<Millis> = 2500..16_000;
/// Long enough for two windows to close, with all their make-up slots.
const LONG_STORM_END: Millis = 60_000;

#[derive(Debug)]
pub(crate) struct Plan {
    pub(crate) seed: u64,
    pub(crate) shape: Shape,
    /// By seat. Faults spare a liar, which would only be weakened by them.
    pub(crate) lies: Vec<Vec<&'static dyn Lie>>,
    /// By seat: the parts in a thousand that its clock gains.
    pub(crate) drift: Vec<u64>,
    /// By node. Cheaters vanish when the calm begins, and must be replaced.
    pub(crate) conduct: Vec<Conduct>,
    pub(crate) gang: Option<Gang>,
    /// If this is `None`, nodes neither announce maintenance nor redeem their copies.
    pub(crate) announcements: Option<Vec<Announcement>>,
    pub(crate) faults: Faults,
    pub(crate) calm_from: Millis,
}

impl Plan {
    pub(crate) fn quiet(shape: Shape) -> Self {
        Self {
            seed: u64::MAX,
            shape,
            lies: vec![Vec::new(); shape.verifiers],
            drift: vec![0; shape.verifiers],
            conduct: vec![Conduct::Honest; NODES],
            gang: None,
            announcements: None,
            faults: Faults::default(),
            calm_from: STORM.end,
        }
    }

    pub(crate) fn draw(seed: u64) -> Self {
        let luck = &mut Luck::new(seed, "plan");
        let shape = Shape::ALL[luck.pick(&[0, 0, 0, 0, 1, 1, 2, 2, 3])];
        let mut plan = Self { seed, ..Self::quiet(shape) };
        let mut honest: Vec<_> = (0..shape.verifiers).collect();
        luck.shuffle(&mut honest);
        let most_liars = shape.verifiers / 3;
        for _ in 0..if luck.percent(70) { most_liars } else { luck.below(most_liars) } {
            let lies = (0..=luck.below(3)).map(|_| luck.pick(&liars::ALL));
            plan.lies[honest.remove(0)] = lies.collect();
        }
        if luck.percent(50) {
            plan.drift.fill_with(|| luck.within(0..30));
        }
        for _ in 0..luck.below(3) {
            plan.conduct[luck.below(NODES)] = luck.pick(&Conduct::CHEATS);
        }
        for _ in 0..luck.below(7) {
            luck.shuffle(&mut honest);
            plan.add_fault(&honest, luck);
        }
        if luck.percent(10) {
            plan.add_blackout(&honest, luck);
        }
        plan.add_starvation(&honest, &mut Luck::new(seed, "starvation"));
        plan.add_neglect(&mut Luck::new(seed, "tails"));
        plan
    }

    /// The same storm with links to the nodes that come and go, and a node that lacks single leaves.
    pub(crate) fn with_flapping(mut self) -> Self {
        let luck = &mut Luck::new(self.seed, "flapping");
        if luck.percent(70) {
            let cheaters: Vec<_> =
                (0..NODES).filter(|&node| self.conduct[node] != Conduct::Honest).collect();
            let node = cheaters.get(1).copied().unwrap_or_else(|| luck.below(NODES));
            self.conduct[node] = Conduct::LacksALeaf;
        }
        for seat in self.honest().collect::<Vec<_>>() {
            if luck.percent(10) {
                self.add_flapping(seat, luck);
            }
        }
        self.add_common_flapping(&mut Luck::new(self.seed, "common flapping"));
        self
    }

    /// The same storm, after which the verifiers lose all the nodes twice. The second time falls in the
    /// lap that the first adds to its window, and that window has time to close before the calm.
    pub(crate) fn with_repeated_outages(mut self) -> Self {
        self.calm_from = LONG_STORM_END;
        let (slot, seats) = (u64::from(self.shape.slot_ms), Vec::from_iter(self.honest()));
        for start in [STORM.end, STORM.end + 16 * slot] {
            seats.iter().for_each(|&seat| self.add(start..start + 4 * slot, Fault::Deaf(seat)));
        }
        self
    }

    /// The usual storm is hardly longer than the one outage that a window forgives. This gang outlasts it.
    pub(crate) fn with_lasting_gang(self) -> Self {
        Self { calm_from: LONG_STORM_END, ..self.with_gang() }
    }

    /// The same storm, while over three quarters of the nodes cover for one of them.
    pub(crate) fn with_gang(mut self) -> Self {
        let luck = &mut Luck::new(self.seed, "gang");
        let mut members: Vec<_> = (0..NODES).collect();
        luck.shuffle(&mut members);
        members.truncate(NODES - luck.below(NODES / 4 + 1));
        let leader = members.iter().copied().find(|&node| self.conduct[node] == Conduct::Honest);
        let hole_spacing = luck.pick(&[4, 8, 16]);
        self.gang = leader.map(|leader| Gang { leader, hole_spacing, members });
        self
    }

    /// The same storm, with a node that is down for most of it, maintenance that nodes and cheaters
    /// announce, and redemption of whatever is replaced.
    pub(crate) fn with_outages(mut self) -> Self {
        let luck = &mut Luck::new(self.seed, "outages");
        let absentee = luck.below(NODES);
        let start = STORM.start + luck.within(0..3000);
        self.add(start..STORM.end, Fault::NodeDown(absentee));
        let cheaters = (0..NODES).filter(|&node| self.conduct[node] != Conduct::Honest);
        let mut announcements = Vec::new();
        for node in cheaters.chain([absentee]) {
            let at = luck.within(STORM) / 1000 * 1000;
            let announcement = Announcement { at, node, windows: luck.pick(&[1, 2]) };
            announcements.extend(luck.percent(40).then_some(announcement));
        }
        Self { announcements: Some(announcements), ..self }
    }

    /// Brief stalls of every verifier excuse one node's late proofs for several windows on end, so it
    /// is in debt and has no chance to make that up. An ordinary storm is too short for this.
    pub(crate) fn of_a_debtor(seed: u64) -> Self {
        let luck = &mut Luck::new(seed, "debtor");
        let shape = luck.pick(&Shape::ALL);
        let mut plan = Self { seed, calm_from: LONG_STORM_END, ..Self::quiet(shape) };
        plan.conduct[luck.below(NODES)] = Conduct::Dawdles;
        let (deadline, mut at) = (u64::from(shape.deadline_ms), STORM.start);
        while at < LONG_STORM_END {
            let span = at..at + luck.within(deadline / 8..deadline / 4);
            (0..shape.verifiers).for_each(|seat| plan.add(span.clone(), Fault::Paused(seat)));
            at = span.end + luck.within(deadline / 2..deadline * 3 / 4);
        }
        plan
    }

    pub(crate) fn is_liar(&self, seat: usize) -> bool {
        !self.lies[seat].is_empty()
    }

    pub(crate) fn honest(&self) -> impl Iterator<Item = usize> {
        (0..self.shape.verifiers).filter(|&seat| !self.is_liar(seat))
    }

    fn add_fault(&mut self, honest: &[usize], luck: &mut Luck) {
        let (start, longest) = (luck.within(STORM), luck.pick(&[200, 1500, 5000, 9000]));
        let span = start..start + luck.within(STEP_MS..longest);
        let (node, disk) =
            (luck.below(NODES), luck.pick(&[Disk::Intact, Disk::RolledBack, Disk::Empty]));
        let (some, others) = honest.split_at(1 + luck.below(honest.len() - 1));
        let victims = luck.pick(&[&honest[..1], &honest[..1], some, honest]).iter().copied();
        let cut = |from: &[usize], to: &[usize]| Fault::Cut(from.to_vec(), to.to_vec());
        let faults = match luck.below(16) {
            0 | 1 => victims.map(|seat| Fault::Killed(seat, disk)).collect(),
            2 | 3 => victims.map(Fault::Paused).collect(),
            4 => victims.map(Fault::SlowDisk).collect(),
            5 => victims.map(Fault::Uninformed).collect(),
            6 => victims.map(Fault::ClockJump).collect(),
            7 => victims.map(|seat| Fault::Delay(seat, luck.within(50..2000))).collect(),
            8 => victims.map(|seat| Fault::Loss(seat, luck.within(10..95))).collect(),
            9 => victims.map(Fault::Deaf).collect(),
            10 => victims.map(|seat| Fault::NodeCut { node, seat }).collect(),
            11 => vec![cut(some, others)],
            12 => vec![cut(some, others), cut(others, some)],
            13 => vec![Fault::NodeDown(node)],
            14 => vec![Fault::NodeWiped(node)],
            _ => return self.add_ambush(start, honest, disk, luck),
        };
        faults.into_iter().for_each(|fault| self.add(span.clone(), fault));
    }

    /// Chance alone seldom lines these up: while f verifiers miss some blocks, another that
    /// executed them restarts, and hears only from those f and the liars.
    fn add_ambush(&mut self, start: Millis, honest: &[usize], disk: Disk, luck: &mut Luck) {
        let (behind, ahead) = honest.split_at(self.shape.verifiers / 3);
        let killed = start + luck.within(500..4000);
        let end = killed + luck.within(500..4000);
        behind.iter().for_each(|&seat| self.add(start..end, Fault::Uninformed(seat)));
        self.add(killed..killed + 100, Fault::Killed(ahead[0], disk));
        self.add(killed..end, Fault::Uninformed(ahead[0]));
        self.add(killed..end, Fault::Cut(ahead[1..].to_vec(), vec![ahead[0]]));
    }

    /// The verifiers split in two, and neither half reaches the nodes.
    fn add_blackout(&mut self, honest: &[usize], luck: &mut Luck) {
        let start = luck.within(STORM);
        let span = start..start + luck.within(2000..12_000);
        let (some, others) = honest.split_at(honest.len() / 2);
        self.add(span.clone(), Fault::Cut(some.to_vec(), others.to_vec()));
        self.add(span.clone(), Fault::Cut(others.to_vec(), some.to_vec()));
        honest.iter().for_each(|&seat| self.add(span.clone(), Fault::Deaf(seat)));
    }

    /// The verifiers stall again and again, and a node may try to make use of that.
    fn add_starvation(&mut self, honest: &[usize], luck: &mut Luck) {
        if !luck.percent(40) {
            return;
        }
        let (deadline, together) = (u64::from(self.shape.deadline_ms), luck.percent(50));
        let (mut at, longest) = (luck.within(STORM), deadline * luck.pick(&[1, 2, 5]) / 4);
        for _ in 0..luck.below(40) {
            let span = at..at + luck.within(2 * STEP_MS..longest);
            for &seat in honest.iter().filter(|_| together || luck.percent(70)) {
                self.add(span.clone(), Fault::Paused(seat));
            }
            at = span.end + luck.within(STEP_MS..deadline);
        }
        if self.has_room_for_a_cheater() {
            let conduct = [Conduct::Honest, Conduct::Dawdles, Conduct::ResealsSlowly];
            self.conduct[luck.below(NODES)] = luck.pick(&conduct);
        }
    }

    /// A node may prove its tails and never seal them.
    fn add_neglect(&mut self, luck: &mut Luck) {
        if self.has_room_for_a_cheater() && luck.percent(40) {
            self.conduct[luck.below(NODES)] = Conduct::NeverSeals;
        }
    }

    /// Three cheaters could hold all the replicas of a sector.
    fn has_room_for_a_cheater(&self) -> bool {
        self.conduct.iter().filter(|&&it| it != Conduct::Honest).count() < 2
    }

    /// A verifier's link to the nodes comes and goes.
    fn add_flapping(&mut self, seat: usize, luck: &mut Luck) {
        let (deadline, mut at) = (u64::from(self.shape.deadline_ms), STORM.start);
        while at < STORM.end {
            let start = at + luck.within(deadline..4 * deadline);
            at = start + luck.within(deadline..4 * deadline);
            self.add(start..at, Fault::Deaf(seat));
        }
    }

    /// All the verifiers may lose the nodes together, again and again, for about a deadline.
    fn add_common_flapping(&mut self, luck: &mut Luck) {
        let (deadline, mut at) = (u64::from(self.shape.deadline_ms), STORM.start);
        let seats: Vec<_> = self.honest().collect();
        let flaps = luck.percent(30);
        while flaps && at < STORM.end {
            let start = at + luck.within(deadline..6 * deadline);
            at = start + luck.within(deadline / 2..2 * deadline);
            seats.iter().for_each(|&seat| self.add(start..at, Fault::Deaf(seat)));
        }
    }

    /// Whole steps, so that a fault lasts as long for the verifier as it does on paper.
    fn add(&mut self, span: Range<Millis>, fault: Fault) {
        let [start, end] =
            [span.start, span.end].map(|it| it.min(self.calm_from) / STEP_MS * STEP_MS);
        self.faults.0.extend((start < end).then_some((start..end, fault)));
    }
}
