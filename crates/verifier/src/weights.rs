//! What each key counts for when callers must share us: an owner its part of all the paid storage,
//! and a node its part of all the nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use fair::Weight;
use ledger::Ledger;
use protocol::PublicKey;
use tokio::time::sleep;

use crate::shared::Shared;

/// The ledger has no index by owner, so counting reads every sector. It gets a hundredth of a core.
const PAUSE_PER_COUNT: u32 = 100;

/// Every key's weight, as last counted.
#[derive(Debug, Default, Clone)]
pub struct Weights(Arc<HashMap<PublicKey, Weight>>);

impl Weights {
    pub(crate) fn of(&self, key: &PublicKey) -> Weight {
        self.0.get(key).copied().unwrap_or_default()
    }

    fn count(ledger: &Ledger) -> Self {
        let nodes = Vec::from_iter(ledger.node_keys());
        let mut weights: HashMap<_, _> =
            nodes.iter().map(|&key| (key, Weight::part(1, nodes.len() as u64))).collect();
        let segments = ledger.segments_by_owner();
        let all = segments.values().sum();
        for (owner, own) in segments {
            let weight = weights.entry(owner).or_default();
            *weight = weight.max(Weight::part(own, all));
        }
        Self(weights.into())
    }
}

impl FromIterator<(PublicKey, Weight)> for Weights {
    fn from_iter<I: IntoIterator<Item = (PublicKey, Weight)>>(weights: I) -> Self {
        Self(Arc::new(weights.into_iter().collect()))
    }
}

pub(crate) async fn keep_counting(shared: Arc<Shared>) {
    loop {
        let mut pause = shared.network.genesis().profile.slot();
        if let Some(head) = shared.head() {
            let count = move || {
                let began = Instant::now();
                (Weights::count(&head.ledger), began.elapsed())
            };
            let (weights, took) = daemon::blocking(count).await;
            shared.weights.send_replace(weights);
            pause = pause.max(took * PAUSE_PER_COUNT);
        }
        sleep(pause.min(shared.network.genesis().profile.window())).await;
    }
}
