//! A witness in one slot. What it waits for, lets go and strikes is decided by the real rules, on real
//! fingerprints of made-up openings.

use std::time::Instant;

use bytes::Bytes;
use ledger::{Ledger, Summons};
use proof::{Opening, Salt};
use protocol::calls::node::Proof;
use verifier::rounds::{Heard, Hearing, Pledged, Readers, Testimony};

use crate::Millis;
use crate::listener::{Call, Listener};
use crate::nodes::Reply;
use crate::scene::{Input, Scene};

/// The longest that a verifier spreads its calls over. Here they leave together, at one end of that.
const PLEDGING_TENTHS_OF_A_DEADLINE: u64 = 4;
const RECALLING_TENTHS_OF_A_DEADLINE: u64 = 8;

pub(crate) struct Witness {
    listener: Listener,
    readers: Readers,
    summonses: Vec<Summons>,
    testimonies: Vec<Testimony>,
    began: Millis,
    next: Step,
    due: Millis,
}

enum Step {
    Pledge,
    AwaitReaders { give_up_at: Instant },
    Recall,
}

impl Witness {
    pub(crate) fn new(
        listener: Listener,
        readers: Readers,
        summonses: Vec<Summons>,
        scene: &mut Scene,
    ) -> Self {
        let (began, due) = (scene.now, staggered(PLEDGING_TENTHS_OF_A_DEADLINE, scene));
        let testimonies = Vec::new();
        Self { listener, readers, summonses, testimonies, began, next: Step::Pledge, due }
    }

    /// Says whether it has more to do. `ledger` is as far as its verifier has executed.
    pub(crate) fn step(&mut self, ledger: &Ledger, scene: &mut Scene) -> bool {
        let Listener { seat, round, .. } = self.listener;
        match self.next {
            _ if scene.now < self.due => return true,
            Step::Pledge => self.take_pledges(scene),
            Step::AwaitReaders { give_up_at } => {
                let is_overdue = scene.clock(seat, scene.now) >= give_up_at;
                if is_overdue || self.readers.have_spoken(ledger, round) {
                    self.testimonies.iter_mut().for_each(|it| it.rest_on(ledger, round));
                    self.next = Step::Recall;
                    self.due = staggered(RECALLING_TENTHS_OF_A_DEADLINE, scene);
                }
            }
            Step::Recall => {
                let (hearings, ends) = self.recall_all(scene);
                self.end(hearings, ends, scene);
                return false;
            }
        }
        let is_in_doubt = self.testimonies.iter().any(|it| it.unchecked.is_some());
        if !is_in_doubt {
            let ends = if matches!(self.next, Step::Recall) { scene.now } else { self.due };
            let hearings = self.testimonies.drain(..).map(|it| it.hearing).collect();
            self.end(hearings, ends, scene);
        }
        is_in_doubt
    }

    fn take_pledges(&mut self, scene: &mut Scene) {
        for summons in &self.summonses {
            let Call { reply, mut hearing, ended } = self.listener.read(summons, scene);
            let mut unchecked = None;
            if let Heard::Proof { arrived, bad } = &hearing.heard
                && summons.challenge.targets.len() >= scene.plan.least_pledged_openings
            {
                let guess = matches!(reply, Some(Reply::Short(_))).then(|| opening(u32::MAX));
                let salt = Salt([scene.luck.below(256) as u8; 32]);
                let prints = proof(summons, bad, guess).fingerprints(&salt);
                let pledged = Pledged { salt, prints };
                (hearing.heard, unchecked) = (pledged.heard(*arrived), Some(pledged));
            }
            self.testimonies.push(Testimony { hearing, unchecked });
            self.due = self.due.max(ended);
        }
        let Listener { seat, ref ledger, listen_for, .. } = self.listener;
        let patience = Readers::patience(ledger.profile().deadline(), listen_for);
        self.next = Step::AwaitReaders { give_up_at: scene.clock(seat, scene.now) + patience };
    }

    fn recall_all(&mut self, scene: &mut Scene) -> (Vec<Hearing>, Millis) {
        let (mut recalls, mut ends) = (Vec::new(), scene.now);
        for (summons, testimony) in self.summonses.iter().zip(&self.testimonies) {
            let Call { hearing, ended, .. } = match &testimony.unchecked {
                Some(pledged) => held_to(pledged, summons, self.listener.recall(summons, scene)),
                None if testimony.is_called_again() => self.listener.roll_call(summons, scene),
                None => Call { reply: None, hearing: testimony.hearing.clone(), ended: scene.now },
            };
            recalls.push(hearing);
            ends = ends.max(ended);
        }
        (Testimony::conclude(std::mem::take(&mut self.testimonies), &recalls), ends)
    }

    fn end(&self, hearings: Vec<Hearing>, ends: Millis, scene: &mut Scene) {
        let Listener { seat, round, .. } = self.listener;
        scene.observer.testified(seat, round, self.began..ends, &hearings);
        scene.mail[seat].push((ends, Input::Hearings { round, is_slot: true, hearings }));
    }
}

fn staggered(most_tenths: u64, scene: &mut Scene) -> Millis {
    let tenths = scene.luck.pick(&[0, 0, most_tenths]);
    scene.now + u64::from(scene.plan.shape.deadline_ms) * tenths / 10
}

fn held_to(pledged: &Pledged, summons: &Summons, mut call: Call) -> Call {
    if let Heard::Proof { bad, .. } = &mut call.hearing.heard {
        let mut proof = proof(summons, bad, None);
        pledged.strike_the_rest(&mut proof);
        let missing = (0..).zip(proof.openings).filter(|(_, opening)| opening.is_none());
        *bad = missing.map(|(place, _)| place).collect();
    }
    call
}

/// The right openings, and `instead` in the places that the node lacks.
fn proof(summons: &Summons, lacking: &[u32], instead: Option<Opening>) -> Proof {
    let open = |at| if lacking.contains(&at) { instead.clone() } else { Some(opening(at)) };
    let places = 0..summons.challenge.targets.len() as u32;
    Proof { round: summons.challenge.round, openings: places.map(open).collect() }
}

fn opening(place: u32) -> Opening {
    let bytes = Bytes::copy_from_slice(&place.to_le_bytes());
    codec::decode(&codec::encode(&bytes)).expect("any bytes are an opening")
}
