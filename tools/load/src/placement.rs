//! Which segments hold each file, by its receipt.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use protocol::{Place, SectorId};
use serde::{Deserialize, Serialize};

use crate::Files;
use crate::file::File;

const RECEIPTS_AT_ONCE: usize = 64;
const SEGMENTS_AT_ONCE: usize = 64;
/// Many hundreds of downloads in all would use up the kernel's memory for TCP.
const FILES_PER_SEGMENT_AT_ONCE: usize = 4;

/// A sector, and an index in it.
pub(crate) type Segment = (SectorId, u32);

/// Where the acknowledged files of a set are.
#[derive(Default, Serialize, Deserialize)]
pub struct Placement {
    /// In the order in which they were acknowledged.
    pub(crate) files: Vec<Placed>,
    /// The files for which no gateway gave a receipt.
    unplaced: Vec<File>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Placed {
    pub(crate) file: File,
    /// The segments that a read of it decodes, in the file's order.
    pub(crate) pieces: Vec<Segment>,
    record: Segment,
}

impl Placed {
    /// The segments that must be sealed for the file to count as sealed.
    pub(crate) fn segments(&self) -> impl Iterator<Item = Segment> {
        self.pieces.iter().copied().chain([self.record])
    }
}

impl Placement {
    /// Fetches every file's receipt.
    pub async fn of(files: &Files) -> Self {
        let look_up = |file| {
            let files = files.clone();
            tokio::spawn(async move {
                let claim = files.receipt(file).await.ok_or(file)?.claim;
                let segment = |place: &Place| (place.sector, place.index);
                let pieces = claim.pieces.iter().map(|piece| segment(&piece.place)).collect();
                Ok(Placed { file, pieces, record: segment(&claim.record.place) })
            })
        };
        let mut found = stream::iter(files.saved()).map(look_up).buffered(RECEIPTS_AT_ONCE);
        let mut placement = Self::default();
        while let Some(found) = found.next().await {
            match found.expect("a look-up does not panic") {
                Ok(placed) => placement.files.push(placed),
                Err(file) => placement.unplaced.push(file),
            }
        }
        placement
    }

    /// Reads every file, a segment at a time so that each is decoded once, and counts those that
    /// did not come back exactly.
    pub async fn count_lost(&self, files: &Files) -> usize {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for placed in &self.files {
            // Only a file's end shares a segment. Sectors come last, so that the nodes take turns.
            let end = placed.pieces.last().map(|&(sector, index)| (index, sector));
            groups.entry(end).or_default().push(placed.file);
        }
        let read = |(number, group)| {
            let files = files.through(number);
            tokio::spawn(async move { files.count_lost_of(group, FILES_PER_SEGMENT_AT_ONCE).await })
        };
        let groups = groups.into_values().chain([self.unplaced.clone()]).enumerate();
        let reads = stream::iter(groups).map(read);
        let lost: Vec<_> = reads.buffer_unordered(SEGMENTS_AT_ONCE).collect().await;
        lost.into_iter().map(|lost| lost.expect("a read does not panic")).sum()
    }
}
