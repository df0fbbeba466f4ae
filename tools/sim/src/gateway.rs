//! A gateway that uploads all through the storm, sometimes in bad faith, and once more in the calm.

use ledger::{Answers, Ledger};
use proof::{DataRoot, Seed};
use protocol::calls::question::Locate;
use protocol::calls::verifier::Certify;
use protocol::{Action, AdmissionId, SecretKey, SectorId, SectorInfo};

use crate::Millis;
use crate::chain::Chain;
use crate::founding::{key, sign};
use crate::luck::Luck;
use crate::plan::Plan;

const TERM_WINDOWS: u32 = 1000;
const PAUSE_MS: std::ops::Range<Millis> = 500..3000;

/// What the gateway does once it has begun an append.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Delivery {
    Faithful,
    WrongBytesToOne,
    NothingToOne,
    /// It closes the sector at this time, racing the last vote.
    ClosesAt(Millis),
}

pub(crate) struct Upload {
    pub(crate) sector: SectorId,
    pub(crate) segments: std::ops::Range<u32>,
    pub(crate) began: Millis,
    pub(crate) delivery: Delivery,
}

impl Upload {
    pub(crate) fn admission(&self) -> AdmissionId {
        AdmissionId::Append { sector: self.sector, first: self.segments.start }
    }

    /// Whether it was saved, once that is decided.
    pub(crate) fn is_saved(&self, ledger: &Ledger) -> Option<bool> {
        let asked = Certify { sector: self.sector, segments: self.segments.end };
        ledger.saved(&asked).map(|answer| answer.is_ok())
    }
}

pub(crate) fn data_roots(sector: SectorId, segments: u32) -> Vec<DataRoot> {
    (0..segments).map(|index| DataRoot(Seed::of(&codec::encode(&(sector, index))).0)).collect()
}

/// Every sector that has been placed and is not gone.
pub(crate) fn sectors(ledger: &Ledger) -> impl Iterator<Item = SectorInfo> {
    let more_than_a_run_opens = if ledger.profile().max_pads > 0 { 256 } else { 64 };
    (0..more_than_a_run_opens).filter_map(|id| ledger.answer(&Locate(SectorId(id)))?)
}

pub(crate) struct Gateway {
    key: SecretKey,
    pub(crate) uploads: Vec<Upload>,
    next_at: Millis,
}

impl Gateway {
    pub(crate) fn new() -> Self {
        Self { key: key("gateway", 0), uploads: Vec::new(), next_at: 0 }
    }

    pub(crate) fn has_saved_since(&self, time: Millis, ledger: &Ledger) -> bool {
        self.uploads.iter().any(|it| it.began >= time && it.is_saved(ledger) == Some(true))
    }

    pub(crate) fn step(&mut self, now: Millis, plan: &Plan, chain: &mut Chain, luck: &mut Luck) {
        let (ledger, mut actions) = (chain.tip(), Vec::new());
        for upload in &mut self.uploads {
            if matches!(upload.delivery, Delivery::ClosesAt(at) if at <= now) {
                upload.delivery = Delivery::Faithful;
                actions.push(Action::CloseSector(upload.sector));
            }
        }
        if self.next_at <= now && !self.has_saved_since(plan.calm_from, ledger) {
            self.next_at = now + luck.within(PAUSE_MS);
            let in_bad_faith = now < plan.calm_from && luck.percent(25);
            actions.extend(self.upload(now, in_bad_faith, ledger, luck));
        }
        for action in actions {
            chain.submit(None, sign(chain.tip(), &self.key, action));
        }
    }

    /// Appends to an idle sector, and asks for another unless one is left.
    fn upload(
        &mut self,
        now: Millis,
        in_bad_faith: bool,
        ledger: &Ledger,
        luck: &mut Luck,
    ) -> Vec<Action> {
        let is_idle = |info: &SectorInfo| {
            let mut uploads = self.uploads.iter().filter(|upload| upload.sector == info.id);
            info.open && uploads.all(|upload| upload.is_saved(ledger).is_some())
        };
        let idle: Vec<_> = sectors(ledger).filter(is_idle).collect();
        let open = (idle.len() < 2).then_some(Action::OpenSector { term_windows: TERM_WINDOWS });
        let Some(&SectorInfo { id: sector, segments: first, .. }) = idle.first() else {
            return open.into_iter().collect();
        };
        let end = (first + 1 + luck.below(2) as u32).min(ledger.profile().sector_segments);
        let closes = Delivery::ClosesAt(now + luck.within(200..1800));
        let tricks = [Delivery::WrongBytesToOne, Delivery::NothingToOne, closes, closes];
        let delivery = if in_bad_faith { luck.pick(&tricks) } else { Delivery::Faithful };
        self.uploads.push(Upload { sector, segments: first..end, began: now, delivery });
        let append = Action::Append { sector, first, roots: data_roots(sector, end) };
        open.into_iter().chain([append]).collect()
    }
}
