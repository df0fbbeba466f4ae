//! Nodes and gateways witness how far each verifier's log has come, so that verifiers which are all
//! put back to an older copy find out.

use serde::{Deserialize, Serialize};

use super::call;
use crate::{PublicKey, SectorId, Signed, Statement};

/// A verifier has answered from this block.
///
/// It signs one for each reply to a witness, which shows it again with each later call. Both travel as
/// the call's cookie.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogMark {
    /// The block's height.
    pub height: u64,
    /// Its digest, which commits to the blocks before it.
    pub block: [u8; 32],
    /// Drawn at each start of the verifier. The marks of one run lie on one log.
    pub run: u64,
    /// The id of its journal of votes in lanes, which run ahead of the log.
    pub journal: u64,
    /// How often it has written that journal in this run.
    pub writes: u64,
}

impl LogMark {
    /// Orders the marks of one run.
    pub fn position(&self) -> (u64, u64) {
        (self.height, self.writes)
    }
}

impl Statement for LogMark {
    const KIND: &'static str = "log mark 3";
}

/// The highest mark of each of some runs.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(pub Vec<Signed<LogMark>>);

impl Marks {
    /// Those of one verifier.
    pub fn of(&self, verifier: PublicKey) -> impl Iterator<Item = &Signed<LogMark>> {
        self.0.iter().filter(move |mark| mark.author == verifier)
    }

    /// Whether one of them is from this mark's run, and at least as high.
    pub fn covers(&self, mark: &Signed<LogMark>) -> bool {
        let (run, position) = (mark.statement.run, mark.statement.position());
        self.of(mark.author)
            .any(|it| it.statement.run == run && it.statement.position() >= position)
    }

    /// Adds a mark unless it is covered, and says whether it did.
    pub fn add(&mut self, mark: Signed<LogMark>) -> bool {
        if self.covers(&mark) {
            return false;
        }
        let run = |it: &Signed<LogMark>| (it.author, it.statement.run);
        match self.0.iter_mut().find(|it| run(it) == run(&mark)) {
            Some(lower) => *lower = mark,
            None => self.0.push(mark),
        }
        true
    }
}

/// A verifier asks a node for the last mark that it gave it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RecallMark;

call!(RecallMark, "node/mark/3" => Option<Signed<LogMark>>);

/// Asks a verifier which witnesses it is waiting for. It replies even while it answers nothing else.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ListAwaited;

call!(ListAwaited, "verifier/awaited-witnesses/1" => Option<Awaited>);

/// What a verifier cannot do until nodes show that it has not been rolled back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited {
    /// Start to vote and answer.
    Start {
        /// How many more nodes must reply.
        lacking: u32,
        /// How many have not.
        silent: u32,
        /// The first few of those.
        nodes: Vec<PublicKey>,
    },
    /// Help to close some frozen lanes.
    Lanes {
        /// How many there are.
        lanes: u32,
        /// The sector of the first.
        sector: SectorId,
        /// Its nodes, of which one must show a whole record, or all must reply.
        nodes: Vec<PublicKey>,
    },
}
