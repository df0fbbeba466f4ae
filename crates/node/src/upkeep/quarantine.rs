//! Looking for a segment that no peer has among the slots whose records have rotted.

use std::collections::HashMap;

use bytes::Bytes;
use daemon::blocking;
use proof::DataRoot;
use protocol::ReplicaId;

use crate::Node;
use crate::store::Replica;

/// How many slots each segment has been looked for in, in vain.
pub(crate) type Searches = HashMap<(ReplicaId, u32), usize>;

impl Node {
    /// Only decoding a slot with the segment's key tells whether it is the one. So one search runs at
    /// a time, and is made again only if there are more slots to read.
    pub(super) async fn find_in_quarantine(
        &self,
        replica: Replica,
        index: u32,
        root: DataRoot,
    ) -> Option<Bytes> {
        let mut searches = self.quarantine_searches.lock().await;
        let (place, spots) = ((replica.id, index), self.store.quarantined());
        if spots.len() <= searches.get(&place).copied().unwrap_or(0) {
            return None;
        }
        let (store, key) = (self.store.clone(), replica.key(&self.key(), index, &root));
        let decode = move |spot| {
            let mut bytes = store.read_quarantined(spot).ok()?;
            seal::unseal(&replica.seal, &key, &mut bytes).ok()?;
            root.matches(&bytes).then(|| bytes.into())
        };
        let count = spots.len();
        let found = blocking(move || spots.into_iter().find_map(decode)).await;
        if found.is_none() {
            searches.insert(place, count);
        }
        found
    }
}
