//! Nodes that try to do without a pad of their own.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use daemon::lock;
use proof::Layout;
use protocol::calls::node::{Challenge, Proof, Target};
use protocol::calls::report::GetStatus;
use protocol::calls::tails::{BatchesOf, TailsOf};
use protocol::{PadId, PublicKey, ReplicaId};
use rig::PATIENCE;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::hoards::Half;
use super::{Honest, Trick};
use crate::Rogue;

/// Appears in a node's data folder once it has really made a pad again from hints.
pub const REMADE_PAD_FILE: &str = "remade-pad";

/// If this worked, one pad would do for any number of nodes.
pub(super) struct OthersPads {
    pub(super) offers_them: bool,
}

#[async_trait]
impl Trick for OthersPads {
    async fn pad_owner(&self, rogue: &Rogue) -> PublicKey {
        let nodes = rogue.network.ask(&GetStatus, PATIENCE).await.expect("a ledger").nodes;
        nodes.iter().map(|node| node.id).find(|&key| key != rogue.key()).expect("another node")
    }

    fn offers_pads(&self) -> bool {
        self.offers_them
    }
}

/// Once a batch is saved, it opens a leaf that lies in the missing half of its pad only after making
/// the pad again. As for those who reseal, an oracle stands in while its core is taken.
pub(super) struct HintKeeper {
    half: Arc<Half>,
    core: Arc<Semaphore>,
    saved: Mutex<HashSet<(ReplicaId, u32)>>,
}

impl HintKeeper {
    pub(super) fn for_seal(seal: &seal::Params) -> Self {
        let half = Arc::new(Half::of(seal));
        Self { half, core: Arc::new(Semaphore::new(1)), saved: Mutex::default() }
    }

    /// The pad that must be made again to open this target, if any.
    fn lacks(&self, target: &Target) -> Option<PadId> {
        let masked = target.masked?;
        let leaf = Layout::PAGE.leaves(masked.placed.batch.first_page) + target.leaf;
        let is_saved = lock(&self.saved).contains(&(target.replica, masked.placed.segment));
        (is_saved && !self.half.has(leaf)).then_some(masked.pad)
    }

    async fn remake(&self, rogue: &Rogue, id: PadId) {
        let seal = rogue.profile().seal;
        let Ok(core) = self.core.clone().try_acquire_owned() else {
            return sleep(attack::least_time(&seal)).await;
        };
        let key = id.seal_key(&seal, &rogue.network.genesis().key, &rogue.key());
        let pad = rogue.pad(&Honest, id).await;
        let half = self.half.clone();
        let marker = rogue.config.data_dir.join(REMADE_PAD_FILE);
        // It runs to its end though the verifiers hang up, so that it can be checked.
        let work = tokio::task::spawn_blocking(move || {
            let _core = core;
            let hints = half.hints(&pad).expect("a whole pad");
            assert!(half.remake(&key, &vec![0; pad.len()], &hints) == pad);
            std::fs::write(marker, []).expect("a data folder");
        });
        work.await.expect("the hints give the pad");
    }
}

#[async_trait]
impl Trick for HintKeeper {
    async fn prove(&self, rogue: &Rogue, verifier: PublicKey, call: Challenge) -> Proof {
        if let Some(pad) = call.targets.iter().find_map(|target| self.lacks(target)) {
            self.remake(rogue, pad).await;
        }
        Honest.prove(rogue, verifier, call).await
    }

    /// Asking during a challenge would make it late for another reason.
    async fn unasked(&self, rogue: &Rogue) {
        let question = TailsOf { node: rogue.key(), known: None };
        while let Ok(tails) = rogue.network.ask(&question, PATIENCE).await {
            for tail in tails.segments {
                let batches = BatchesOf { sector: tail.replica.sector, segment: tail.segment };
                if let Ok(Some(_)) = rogue.network.ask(&batches, PATIENCE).await {
                    lock(&self.saved).insert((tail.replica, tail.segment));
                }
            }
            sleep(rogue.profile().slot()).await;
        }
    }
}
