//! Multipart uploads for a diary. An acknowledged part must outlive whatever befalls the network.

use anyhow::{Result, ensure};
use chaos::record::Outcome;
use chaos::{Content, Lab, PART_BYTES, Parts};
use serde::{Deserialize, Serialize};

const LAST_PART_BYTES: u64 = 32 << 10;
/// The others have one part, since sealing the least first part takes many seconds.
const TWO_PARTS_ONE_IN: u32 = 100;

/// An upload whose parts were all acknowledged.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sent {
    content: Content,
    parts: Parts,
    /// Whether its completion was acknowledged too.
    is_saved: bool,
}

fn key_of(content: Content) -> String {
    format!("parts/{:x}", content.seed)
}

impl Sent {
    pub(crate) async fn send(lab: &Lab) -> Result<Self> {
        let first_bytes = if rand::random_ratio(1, TWO_PARTS_ONE_IN) { PART_BYTES } else { 0 };
        let size_bytes = first_bytes + rand::random_range(1..=LAST_PART_BYTES);
        let content = Content { seed: rand::random(), size_bytes };
        let key = key_of(content);
        let parts = lab.send_parts(&key, content).await?;
        let is_saved = rand::random() && lab.complete(&key, &parts).await == Outcome::Saved;
        Ok(Self { content, parts, is_saved })
    }

    /// The promise that was made for it, and whether that was kept.
    pub(crate) async fn check(&self, lab: &Lab) -> (&'static str, Result<()>) {
        let promise =
            if self.is_saved { "completed_reads_back" } else { "acknowledged_parts_complete" };
        (promise, self.read_back(lab).await)
    }

    async fn read_back(&self, lab: &Lab) -> Result<()> {
        let key = key_of(self.content);
        if !self.is_saved && !lab.holds(&key, self.content).await {
            let outcome = lab.complete(&key, &self.parts).await;
            ensure!(outcome == Outcome::Saved, "{key}: {outcome:?}");
        }
        ensure!(lab.holds(&key, self.content).await, "{key} does not read back");
        Ok(())
    }
}
