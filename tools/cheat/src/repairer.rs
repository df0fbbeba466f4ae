//! How a rogue takes on repairs. It checks nothing, and may leave segments unsealed.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use client::Reader;
use node::store::{Replica, Sealed, Segment};
use proof::DataRoot;
use protocol::calls::question::RepairsFor;
use protocol::{Action, Terms};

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

    async fn repair(&self, terms: &Terms, diligence: Diligence) -> Result<()> {
        let (reader, sector) = (Reader::new(self.network.clone()), terms.replica.sector);
        let roots = reader.roots(sector, terms.segments.end, &terms.data_root).await?;
        let mut segments = Vec::new();
        for (index, root) in (0..).zip(roots) {
            segments.push((root, reader.segment(sector, index, root).await?));
        }
        self.commit(terms, segments, diligence).await
    }

    async fn commit(
        &self,
        terms: &Terms,
        plain: Vec<(DataRoot, Bytes)>,
        diligence: Diligence,
    ) -> Result<()> {
        let (store, replica, node) = (self.node.store().clone(), Replica::from(terms), self.key());
        let (indices, to_seal) = (terms.segments.clone(), diligence(plain.len()));
        let keep = move || {
            for (index, (data, bytes)) in indices.clone().zip(plain) {
                let mut bytes = Vec::from(bytes);
                if ((index - indices.start) as usize) < to_seal {
                    seal::seal(&replica.seal, &replica.key(&node, index, &data), &mut bytes)?;
                }
                let (sealed, stored) = store.layout().store(&bytes)?;
                store.put(
                    &replica,
                    &[Sealed { segment: Segment { index, data, sealed }, stored }],
                )?;
            }
            store.segments(replica.id, indices.end).context("the old segments are not held")
        };
        let roots = daemon::blocking(keep).await?.iter().map(|segment| segment.sealed).collect();
        self.network.submit(Action::Commit { admission: terms.admission, roots }).await?;
        Ok(())
    }
}
