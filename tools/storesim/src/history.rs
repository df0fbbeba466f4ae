//! What the clients sent and were told, and the promises that this must keep.

use std::collections::BTreeMap;
use std::fmt::{self, Debug};

use metadata::names::Serial;
use objects::Failure;
use proof::Seed;
use protocol::{Claim, SectorId};

use crate::{Millis, host};

pub(crate) type WriteId = usize;

#[derive(Default)]
pub(crate) struct History {
    pub(crate) is_traced: bool,
    pub(crate) has_bucket: bool,
    pub(crate) bill: Option<Bill>,
    pub(crate) keeps_receipts: bool,
    /// The version that each put was given, and the sectors that its receipt names.
    receipts: BTreeMap<WriteId, (Serial, Vec<SectorId>)>,
    holds: Vec<Serial>,
    /// When the last read began that found each key in doubt.
    doubts: BTreeMap<usize, Millis>,
    /// Its files may be absent, although nothing older may take their place.
    lost_sector: Option<SectorId>,
    writes: Vec<Write>,
    reads: Vec<Read>,
    reached: BTreeMap<&'static str, u64>,
    /// Of all that has been noted, with its times.
    digest: [u8; 32],
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Bill {
    pub(crate) spent: u64,
    /// Of one file.
    pub(crate) price: u64,
    /// How many files it charges for, and how many versions of files are listed.
    pub(crate) files: u64,
    pub(crate) listed: u64,
}

#[derive(Debug)]
struct Write {
    key: usize,
    is_file: bool,
    began: Millis,
    outcome: Outcome,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Outcome {
    /// Its gateway crashed, or has not answered yet. It may take effect at any time, or never.
    Unknown,
    Acknowledged(Millis),
    Refused,
}

#[derive(Debug)]
struct Read {
    key: usize,
    began: Millis,
    ended: Millis,
    saw: Option<WriteId>,
}

impl History {
    pub(crate) fn note(&mut self, what: &'static str, detail: impl Debug) {
        let line = format!("{} ms, {what}: {detail:?}", host::now());
        if self.is_traced {
            eprintln!("{line}");
        }
        self.digest = Seed::of(&[&self.digest, line.as_bytes()].concat()).0;
        *self.reached.entry(what).or_default() += 1;
    }

    pub(crate) fn begin_write(&mut self, key: usize, is_file: bool) -> WriteId {
        self.writes.push(Write { key, is_file, began: host::now(), outcome: Outcome::Unknown });
        self.note("writes", (self.writes.len() - 1, key, is_file));
        self.writes.len() - 1
    }

    pub(crate) fn end_write(&mut self, id: WriteId, outcome: Result<Option<Serial>, Failure>) {
        let (what, result) = match outcome {
            Ok(None) => return,
            Ok(Some(_)) => ("writes acknowledged", Outcome::Acknowledged(host::now())),
            Err(_) => ("writes refused", Outcome::Refused),
        };
        self.writes[id].outcome = result;
        self.note(what, (id, outcome));
    }

    pub(crate) fn add_read(&mut self, key: usize, began: Millis, saw: Option<WriteId>) {
        let read = Read { key, began, ended: host::now(), saw };
        self.note("reads answered", &read);
        self.reads.push(read);
    }

    pub(crate) fn has_read(&self, key: usize, since: Millis) -> bool {
        self.reads.iter().any(|read| read.key == key && read.began >= since)
    }

    pub(crate) fn add_doubt(&mut self, key: usize, began: Millis) {
        self.doubts.insert(key, began);
        self.note("reads in doubt", key);
    }

    pub(crate) fn has_answer(&self, key: usize, since: Millis) -> bool {
        self.has_read(key, since) || self.doubts.get(&key) >= Some(&since)
    }

    pub(crate) fn keep_receipt(&mut self, id: WriteId, version: Serial, claim: &Claim) {
        let sectors = claim.certificates().into_iter().map(|it| it.sector).collect();
        self.receipts.insert(id, (version, sectors));
    }

    pub(crate) fn add_hold(&mut self, version: Serial) {
        self.holds.push(version);
        self.note("holds", version);
    }

    pub(crate) fn lose_the_last_sector(&mut self) -> Option<SectorId> {
        self.lost_sector = self.receipts.values().next_back().map(|(_, sectors)| sectors[0]);
        self.note("sectors lost", self.lost_sector);
        self.lost_sector
    }

    fn is_lost(&self, id: WriteId) -> bool {
        self.receipts.get(&id).zip(self.lost_sector).is_some_and(|(it, lost)| it.1.contains(&lost))
    }

    /// The ledger must still have every sector in the receipt of a file that is held, that the
    /// last answer for its key showed, or that no write can have replaced.
    pub(crate) fn check_receipts(&self, lasts: impl Fn(SectorId) -> bool) -> Result<(), String> {
        for (&id, (version, sectors)) in &self.receipts {
            let Write { key, began, .. } = self.writes[id];
            let last_read = self.reads.iter().rfind(|read| read.key == key);
            let last_answer = last_read.filter(|read| self.doubts.get(&key) < Some(&read.began));
            let may_replace = |(other, write): (WriteId, &Write)| {
                let may_be_later = other != id && self.settled(other) >= began;
                write.key == key && write.outcome != Outcome::Refused && may_be_later
            };
            let is_kept = self.holds.contains(version)
                || last_answer.is_some_and(|it| it.saw == Some(id))
                || !(self.is_lost(id) || self.writes.iter().enumerate().any(may_replace));
            if let Some(sector) = sectors.iter().find(|it| is_kept && !lasts(**it)) {
                return Err(format!(
                    "ReceiptsGoOnReading: sector {sector} of {:?} has ended",
                    self.writes[id]
                ));
            }
        }
        Ok(())
    }

    pub(crate) fn has_written(&self, since: Millis) -> bool {
        let mut later = self.writes.iter().filter(|write| write.began >= since);
        later.any(|write| matches!(write.outcome, Outcome::Acknowledged(_)))
    }

    /// No read may show a refused write, or one that a later write had replaced before the read began.
    /// A write that is lost shows as that, in the reads at the end of the run.
    pub(crate) fn check_reads(&self) -> Result<(), String> {
        let settled = Vec::from_iter((0..self.writes.len()).map(|id| self.settled(id)));
        for read in &self.reads {
            self.check_source(read)?;
            let of_key = || self.writes.iter().zip(&settled).filter(|(it, _)| it.key == read.key);
            let before = of_key().filter(|(_, settled)| **settled < read.began);
            let Some(latest) = before.map(|(write, _)| write).max_by_key(|write| write.began)
            else {
                continue;
            };
            let is_current = |write: &Write, settled: Millis| {
                write.outcome != Outcome::Refused
                    && write.began <= read.ended
                    && settled >= latest.began
            };
            let is_right = match read.saw {
                Some(id) => is_current(&self.writes[id], settled[id]),
                None => {
                    let mut all = self.writes.iter().enumerate();
                    all.any(|(id, write)| {
                        let leaves_nothing = !write.is_file || self.is_lost(id);
                        write.key == read.key && leaves_nothing && is_current(write, settled[id])
                    })
                }
            };
            if !is_right {
                return Err(format!("NeverLostOrStale: {read:?} after {latest:?}"));
            }
        }
        Ok(())
    }

    fn check_source(&self, read: &Read) -> Result<(), String> {
        match read.saw.map(|id| &self.writes[id]) {
            Some(write) if write.outcome == Outcome::Refused || write.key != read.key => {
                Err(format!("RefusedNeverAppears: {read:?} of {write:?}"))
            }
            _ => Ok(()),
        }
    }

    /// By when a write had certainly taken effect: it was acknowledged, or a read had shown it.
    fn settled(&self, id: WriteId) -> Millis {
        let shown = self.reads.iter().filter(|read| read.saw == Some(id)).map(|read| read.ended);
        let acknowledged = match self.writes[id].outcome {
            Outcome::Acknowledged(at) => at,
            Outcome::Unknown | Outcome::Refused => Millis::MAX,
        };
        shown.fold(acknowledged, Millis::min)
    }

    /// Each saved file is charged for once, and no other is. Once terms have passed, versions have
    /// ended and renewals have been charged, so at most `renewals` is allowed for those.
    pub(crate) fn check_bill(&self, bill: Bill, renewals: Option<u64>) -> Result<(), String> {
        let files = || self.writes.iter().enumerate().filter(|(_, write)| write.is_file);
        let least = files().filter(|(id, _)| self.settled(*id) < Millis::MAX).count() as u64;
        let most = files().filter(|(_, write)| write.outcome != Outcome::Refused).count() as u64;
        let uploads = bill.files * bill.price;
        let is_right = (least..=most).contains(&bill.files)
            && (uploads..=uploads + renewals.unwrap_or(0)).contains(&bill.spent)
            && (renewals.is_some() || bill.listed == bill.files);
        let wrong = || format!("ChargedOnce: {bill:?}, for {least} to {most} saved files");
        is_right.then_some(()).ok_or_else(wrong)
    }
}

/// The digest, and then a count of each kind of event.
impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.digest.iter().try_for_each(|byte| write!(f, "{byte:02x}"))?;
        self.reached.iter().try_for_each(|(what, count)| write!(f, "\n{count} {what}"))
    }
}
