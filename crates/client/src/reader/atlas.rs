//! Where sectors live. An old answer can cost time but never a wrong byte, so it is used at once
//! and refreshed on the side, and reads go on while the verifiers are down.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use daemon::lock;
use protocol::calls::question::Locate;
use protocol::{SectorId, SectorInfo};
use tokio::time::Instant;

use super::{ReadError, Reader};

const LOCATE_TIMEOUT: Duration = Duration::from_secs(10);
/// About 60 MB for both generations.
const GENERATION_SECTORS: usize = 50_000;

/// Two generations: when the young one is full, whatever is still in the old one is forgotten.
#[derive(Default)]
pub(super) struct Atlas {
    young: HashMap<SectorId, Sighting>,
    old: HashMap<SectorId, Sighting>,
}

struct Sighting {
    info: Arc<SectorInfo>,
    asked: Instant,
}

impl Atlas {
    fn get(&mut self, sector: SectorId) -> Option<&mut Sighting> {
        if let Some(sighting) = self.old.remove(&sector) {
            self.insert(sighting);
        }
        self.young.get_mut(&sector)
    }

    fn insert(&mut self, sighting: Sighting) {
        if self.young.len() >= GENERATION_SECTORS {
            self.old = std::mem::take(&mut self.young);
        }
        self.old.remove(&sighting.info.id);
        self.young.insert(sighting.info.id, sighting);
    }
}

impl Reader {
    /// Asks the ledger where a sector lives now, and remembers.
    pub async fn locate(&self, sector: SectorId) -> Result<Arc<SectorInfo>, ReadError> {
        let info = self.0.network.ask(&Locate(sector), LOCATE_TIMEOUT).await?;
        let info = Arc::new(info.ok_or(ReadError::Gone(sector))?);
        lock(&self.0.atlas).insert(Sighting { info: info.clone(), asked: Instant::now() });
        Ok(info)
    }

    /// Where a sector was last seen.
    pub(super) fn last_seen(&self, sector: SectorId) -> Option<Arc<SectorInfo>> {
        let mut atlas = lock(&self.0.atlas);
        let sighting = atlas.get(sector)?;
        if sighting.asked.elapsed() > self.0.network.genesis().profile.window() {
            sighting.asked = Instant::now();
            let reader = self.clone();
            tokio::spawn(async move { reader.locate(sector).await });
        }
        Some(sighting.info.clone())
    }
}
