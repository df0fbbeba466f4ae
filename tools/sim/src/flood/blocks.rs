//! Applying each slot's blocks, and timing them.
//!
//! Checking every signature would take hours. So only some slots, and each window's last, are done
//! as a verifier does them: signed, checked, and with the state before each block still shared.

use std::sync::Arc;
use std::time::Instant;

use ledger::Ledger;
use protocol::{Action, PublicKey, SecretKey, Signature, Signed, Transaction};
use serde::Serialize;

const SIGNED_EVERY_SLOTS: u64 = 149;
const BLOCK_MS: u32 = 200;
/// A verifier checkpoints so often.
const CHECKPOINT_BLOCKS: u64 = 256;

/// A key, with the half of it that is slow to derive.
#[derive(Clone)]
pub(super) struct Author(Arc<SecretKey>, pub(super) PublicKey);

impl From<SecretKey> for Author {
    fn from(key: SecretKey) -> Self {
        let public = key.public();
        Self(Arc::new(key), public)
    }
}

pub(super) type Work = Vec<(Author, Action)>;

/// How long the ledger's steps took on this machine, on one core.
#[derive(Debug, Clone, Default, Serialize)]
pub(super) struct Pace {
    signed_slots: u64,
    /// Of a signed slot's time, how much was spent applying its blocks.
    mean_busy_share: f64,
    most_busy_share: f64,
    longest_work_block_s: f64,
    longest_slot_block_s: f64,
    longest_window_close_s: f64,
    /// The most that changed between two checkpoints, with a window's close between them or not.
    largest_checkpoint_mb: f64,
    largest_closing_checkpoint_mb: f64,
}

impl Pace {
    pub(super) fn longest_block_s(&self) -> f64 {
        self.longest_work_block_s.max(self.longest_slot_block_s).max(self.longest_window_close_s)
    }
}

pub(super) struct Blocks {
    ledger: Ledger,
    salt: u64,
    checkpoint: Option<Ledger>,
    pace: Pace,
    hours_said: u64,
}

impl Blocks {
    pub(super) fn new(ledger: Ledger) -> Self {
        Self { ledger, salt: 0, checkpoint: None, pace: Pace::default(), hours_said: 0 }
    }

    pub(super) fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub(super) fn pace(&self) -> Pace {
        let mean_busy_share = self.pace.mean_busy_share / self.pace.signed_slots as f64;
        Pace { mean_busy_share, ..self.pace }
    }

    /// Whether the coming slot needs true beacons.
    pub(super) fn is_signed(&self) -> bool {
        self.ledger.time().tick.0.is_multiple_of(SIGNED_EVERY_SLOTS) || self.slots_left() == 1
    }

    fn slots_left(&self) -> u64 {
        let slots = u64::from(self.ledger.profile().window_slots);
        slots - self.ledger.time().tick.0 % slots
    }

    /// One slot: the work in several blocks, and then the reports that decide the slot.
    pub(super) fn slot(&mut self, work: Work, reports: Work) {
        let (is_signed, closes) = (self.is_signed(), self.slots_left() == 1);
        let blocks = (self.ledger.profile().slot_ms / BLOCK_MS) as usize;
        let mut busy_s = 0.0;
        for part in work.chunks(work.len().div_ceil(blocks).max(1)) {
            let took_s = self.block(part, is_signed);
            self.pace.longest_work_block_s = self.pace.longest_work_block_s.max(took_s);
            busy_s += took_s;
        }
        let (took_s, pace) = (self.block(&reports, is_signed), &mut self.pace);
        let longest =
            if closes { &mut pace.longest_window_close_s } else { &mut pace.longest_slot_block_s };
        *longest = longest.max(took_s);
        if is_signed && !closes {
            let share = (busy_s + took_s) / self.ledger.profile().slot().as_secs_f64();
            pace.signed_slots += 1;
            pace.mean_busy_share += share;
            pace.most_busy_share = pace.most_busy_share.max(share);
        }
        self.weigh_checkpoints(CHECKPOINT_BLOCKS / blocks as u64, closes);
    }

    fn block(&mut self, work: &[(Author, Action)], is_signed: bool) -> f64 {
        let (height, expires) = (self.ledger.height() + 1, self.ledger.time().tick.after(120));
        let network = self.ledger.genesis().key;
        let transactions = work.iter().map(|(Author(key, public), action)| {
            self.salt += 1;
            let statement = Transaction { expires, salt: self.salt, action: action.clone() };
            match is_signed {
                true => Signed::new(statement, &network, key),
                false => Signed { author: *public, statement, signature: Signature([0; 64]) },
            }
        });
        let transactions: Vec<_> = transactions.collect();
        if !is_signed {
            let began = Instant::now();
            self.ledger.apply_unchecked(height, transactions);
            return began.elapsed().as_secs_f64();
        }
        let bytes: Vec<_> = transactions.iter().map(|it| codec::encode(it).into()).collect();
        let (began, published) = (Instant::now(), self.ledger.clone());
        self.ledger.apply(height, proof::Seed::of(&height.to_le_bytes()).0, &bytes);
        self.ledger.update_digest(&published);
        drop(published);
        began.elapsed().as_secs_f64()
    }

    /// In every eighth window, weighs one checkpoint in its middle and the one that has its close.
    fn weigh_checkpoints(&mut self, slots: u64, closed: bool) {
        let (left, middle) = (self.slots_left(), u64::from(self.ledger.profile().window_slots) / 2);
        if let Some(earlier) = self.checkpoint.take_if(|_| closed || left == middle) {
            let pages = self.ledger.changed_pages(Some(&earlier));
            let mb =
                pages.map(|(_, page)| page.map_or(0, |it| it.len())).sum::<usize>() as f64 / 1e6;
            let Pace { largest_checkpoint_mb, largest_closing_checkpoint_mb, .. } = &mut self.pace;
            let largest =
                if closed { largest_closing_checkpoint_mb } else { largest_checkpoint_mb };
            *largest = largest.max(mb);
        } else if self.ledger.time().window.0 % 8 == 4 && [slots, middle + slots].contains(&left) {
            self.checkpoint = Some(self.ledger.clone());
        }
    }

    pub(super) fn say_progress(&mut self, left: u64) {
        let hours =
            self.ledger.time().tick.0 * u64::from(self.ledger.profile().slot_ms) / 3_600_000;
        if std::mem::replace(&mut self.hours_said, hours) < hours {
            eprintln!(
                "hour {hours}: {left} left; longest block {:.2} s",
                self.pace.longest_block_s()
            );
        }
    }
}
