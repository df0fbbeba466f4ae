//! What goes wrong with machines and links. All of it is drawn in advance, so each question here
//! can be asked about any time.

use std::ops::Range;

use crate::Millis;
use crate::luck::Luck;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Fault {
    /// A verifier is killed, and starts again with this disk.
    Killed(usize, Disk),
    Paused(usize),
    /// It learns of final blocks, but executes none.
    SlowDisk(usize),
    /// It votes in consensus, but does not learn what became final.
    Uninformed(usize),
    /// Its clock leaps ahead by the length of the span, at the start of it.
    ClockJump(usize),
    /// Nothing gets from the first verifiers to the second.
    Cut(Vec<usize>, Vec<usize>),
    /// What it exchanges with other verifiers takes up to so much longer.
    Delay(usize, Millis),
    /// So many percent of what it exchanges with other verifiers is lost.
    Loss(usize, u64),
    /// It reaches no node.
    Deaf(usize),
    NodeDown(usize),
    /// A node has lost its disk, and has healed from its peers by the end.
    NodeWiped(usize),
    NodeCut {
        node: usize,
        seat: usize,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Disk {
    Intact,
    RolledBack,
    Empty,
}

#[derive(Debug, Default)]
pub(crate) struct Faults(pub(crate) Vec<(Range<Millis>, Fault)>);

impl Faults {
    fn at(&self, time: Millis) -> impl Iterator<Item = &Fault> {
        self.0.iter().filter(move |(span, _)| span.contains(&time)).map(|(_, fault)| fault)
    }

    pub(crate) fn has(&self, time: Millis, fault: Fault) -> bool {
        self.at(time).any(|active| *active == fault)
    }

    /// Whether one fault lasts for the whole of a span.
    pub(crate) fn spans(&self, whole: Range<Millis>, fault: Fault) -> bool {
        let covers = |span: &Range<Millis>| span.start <= whole.start && whole.end <= span.end;
        self.0.iter().any(|(span, listed)| *listed == fault && covers(span))
    }

    /// Whether a fault is there at any time in a span.
    pub(crate) fn strikes(&self, within: Range<Millis>, fault: &Fault) -> bool {
        let overlaps = |span: &Range<Millis>| span.start < within.end && within.start < span.end;
        self.0.iter().any(|(span, listed)| listed == fault && overlaps(span))
    }

    /// Whether a fault is there at some time in a span, and goes on for at least `least` from then.
    pub(crate) fn is_noticeable(&self, within: Range<Millis>, fault: Fault, least: Millis) -> bool {
        let lasts = |span: &Range<Millis>| {
            span.start < within.end && span.start.max(within.start) + least <= span.end
        };
        self.0.iter().any(|(span, listed)| *listed == fault && lasts(span))
    }

    /// Whether a node, or its own link to one verifier, has any trouble in a span.
    pub(crate) fn hinders_node(&self, within: Range<Millis>, seat: usize, node: usize) -> bool {
        let own = [Fault::NodeDown(node), Fault::NodeWiped(node), Fault::NodeCut { node, seat }];
        own.iter().any(|fault| self.strikes(within.clone(), fault))
    }

    pub(crate) fn killed(&self, time: Millis, seat: usize) -> Option<Disk> {
        self.at(time).find_map(|fault| match *fault {
            Fault::Killed(victim, disk) if victim == seat => Some(disk),
            _ => None,
        })
    }

    pub(crate) fn is_running(&self, time: Millis, seat: usize) -> bool {
        self.killed(time, seat).is_none() && !self.has(time, Fault::Paused(seat))
    }

    /// When a verifier first notices what arrives at this time.
    pub(crate) fn awake(&self, time: Millis, seat: usize) -> Millis {
        let mut pauses = self.0.iter().filter(|(_, fault)| *fault == Fault::Paused(seat));
        let pause = pauses.find(|(span, _)| span.contains(&time));
        pause.map_or(time, |(span, _)| self.awake(span.end, seat))
    }

    /// The jumps of a verifier's clock so far.
    pub(crate) fn jumps(&self, time: Millis, seat: usize) -> impl Iterator<Item = &Range<Millis>> {
        let jumps = self.0.iter().filter(move |(_, fault)| *fault == Fault::ClockJump(seat));
        jumps.map(|(span, _)| span).filter(move |span| span.start <= time)
    }

    pub(crate) fn links(&self, time: Millis, from: usize, to: usize) -> bool {
        !self
            .at(time)
            .any(|fault| matches!(fault, Fault::Cut(a, b) if a.contains(&from) && b.contains(&to)))
    }

    /// How much longer than usual a message between verifiers takes, unless it is lost.
    pub(crate) fn lag(&self, time: Millis, ends: [usize; 2], luck: &mut Luck) -> Option<Millis> {
        let start = self.links(time, ends[0], ends[1]).then_some(0)?;
        self.at(time).try_fold(start, |lag, fault| match *fault {
            Fault::Loss(seat, percent) if ends.contains(&seat) && luck.percent(percent) => None,
            Fault::Delay(seat, most) if ends.contains(&seat) => {
                Some(lag + luck.within(most / 2..most))
            }
            _ => Some(lag),
        })
    }

    pub(crate) fn reaches_node(&self, time: Millis, seat: usize, node: usize) -> bool {
        let hindrances = [Fault::Deaf(seat), Fault::NodeDown(node), Fault::NodeCut { node, seat }];
        !self.at(time).any(|fault| hindrances.contains(fault))
    }
}
