//! How a rogue takes on repairs. It checks nothing, and may leave segments unsealed.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use client::Reader;
use node::store::{Replica, Sealed, Segment};
use proof::DataRoot;
use protocol::calls::question::RepairsFor;
use protocol::{Action, RepairTerms};

use crate::Rogue;

const ASK_TIMEOUT: Duration = Duration::from_secs(60);

/// Says, of so many segments, how many to seal. The rest are kept as they came.
type Diligence = fn(usize) -> usize;

impl Rogue {
    pub(crate) async fn take_repairs(&self, diligence: Diligence) {
        let mut asked = RepairsFor { node: self.key(), known: Vec::new() };
        loop {
            for terms in self.network.ask(&asked, ASK_TIMEOUT).await.into_iter().flatten() {
                if self.repair(&terms, diligence).await.is_ok() {
                    asked.known.push(terms.replica);
                }
            }
        }
    }

    async fn repair(&self, terms: &RepairTerms, diligence: Diligence) -> Result<()> {
        let (reader, sector) = (Reader::new(self.network.clone()), terms.replica.sector);
        let roots = reader.roots(sector, terms.segments, &terms.data_root).await?;
        let mut segments = Vec::new();
        for (index, root) in (0..).zip(roots) {
            segments.push((root, reader.segment(sector, index, root).await?));
        }
        self.commit(terms, segments, diligence).await
    }

    async fn commit(
        &self,
        terms: &RepairTerms,
        plain: Vec<(DataRoot, Bytes)>,
        diligence: Diligence,
    ) -> Result<()> {
        let (store, replica, node) = (self.node.store().clone(), Replica::from(terms), self.key());
        let (segments, to_seal) = (terms.segments, diligence(plain.len()));
        let keep = move || {
            for (index, (data, bytes)) in (0..).zip(plain) {
                let mut bytes = Vec::from(bytes);
                if (index as usize) < to_seal {
                    seal::seal(&replica.seal, &replica.key(&node, index, &data), &mut bytes)?;
                }
                let (sealed, stored) = store.layout().store(&bytes)?;
                store.put(
                    &replica,
                    &[Sealed { segment: Segment { index, data, sealed }, stored }],
                )?;
            }
            store.segments(replica.id, segments).context("the segments are not held")
        };
        let roots = daemon::blocking(keep).await?.iter().map(|segment| segment.sealed).collect();
        self.network.submit(Action::CommitRepair { replica: terms.replica, roots }).await?;
        Ok(())
    }
}
