//! Finding on the nodes the entries that a restore has made the ledger forget.
//!
//! No certificate says where these are, or that they were saved, so every node is asked. A node
//! cannot invent a name or a byte, since a record ends with a commitment to both under a key of ours.
//! But it can withhold a batch, offer one that was refused, or flip bits in a record's metadata.
//! Any one holder defeats the first. Against the others, a batch counts only if its holders agree.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use client::ReadError;
use daemon::lock;
use futures::future::join_all;
use futures::{StreamExt, stream};
use net::{Encoded, Patience, Progress};
use proof::{Batch, CHUNK_BYTES, DataRoot, Layout};
use protocol::calls::directory::{DirectoryChanges, ListNodes, RecallNodes};
use protocol::calls::node::{BatchStage, HeldSegment, ListForgotten, NodeError, Read};
use protocol::calls::question::{ClosedAtBackup, IDS_PER_HISTORY, PAGE_ITEMS};
use protocol::calls::tails::ListBatches;
use protocol::{
    Call, Checksum, Committee, Entry, Part, Peer, Piece, PlacedBatch, PublicKey, REPLICAS, Record,
    ReplicaId, SectorId,
};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::survey::FoundBatch;
use super::{Archive, Draft, RecoverError, Recovery, SaveError};

const LEDGER_TIMEOUT: Duration = Duration::from_secs(60);
const PATIENCE: Patience =
    Patience { silence: Duration::from_secs(15), least_bytes_per_s: 8 << 10 };
/// A node is busy until it has heard of the restore.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);
const BUSY_PAUSE: Duration = Duration::from_millis(250);
const NODES_AT_ONCE: usize = 64;
const DIRECTORIES_ASKED: usize = 16;
const LISTINGS_AT_ONCE: usize = 16;
/// A node that lists more segments and batches than this, or in more pages, is not believed.
const MAX_LISTED_ITEMS: usize = 1 << 20;
const MAX_LISTED_PAGES: usize = 1024;
/// So many silent nodes may be all who have a batch, since its last holder may lie or have lost it.
const ENOUGH_TO_HIDE: usize = REPLICAS - 1;

/// What is known of whether a batch, or all that an entry rests on, was saved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    /// No node has it, or one that took it says that no verifier looked at it there, or all that
    /// have it say that none fetched it, or its sector was closed before the backup. The ledger may
    /// have it all the same.
    Unsaved,
    /// It rests on one node's word, or on nodes that did not answer or may have lost it.
    Doubtful,
    /// Two nodes say that the ledger listed it. Or three took it, and it may have been saved too
    /// late for them to hear of that.
    Saved,
}

/// A batch that can be read.
#[derive(Clone)]
pub(crate) struct Source(Whereabouts);

#[derive(Clone)]
enum Whereabouts {
    OnLedger(FoundBatch),
    Forgotten(DataRoot),
}

/// One node's copy of a batch, by its own word.
#[derive(Clone)]
struct Copy {
    node: Arc<Peer>,
    replica: ReplicaId,
    segment: u32,
    batch: Batch,
    stage: BatchStage,
}

/// For each place, the nodes that say that they took a batch there and were never challenged for it.
type Denials = BTreeMap<(SectorId, PlacedBatch), BTreeSet<PublicKey>>;

/// The nodes that the verifiers remember, also from a history that was lost.
#[derive(Debug, Default, PartialEq)]
struct Recalled {
    /// An honest verifier is among those who name each.
    vouched: Vec<Peer>,
    /// A liar may have invented these, to speak as several holders at once. So they are not asked,
    /// and count as silent.
    doubted: BTreeSet<PublicKey>,
}

/// Why an entry cannot be saved again.
#[derive(Debug, thiserror::Error)]
pub(crate) enum SalvageError {
    #[error("{0}")]
    Unreadable(String),
    #[error(transparent)]
    Save(#[from] SaveError),
}

/// One attempt to find what was forgotten.
pub(crate) struct Salvage<'a> {
    archive: &'a Archive,
    recovery: &'a Recovery,
    copies: HashMap<DataRoot, Vec<Copy>>,
    denials: Mutex<Denials>,
    /// The sectors of those copies in which nothing was saved after the backup.
    closed: BTreeSet<SectorId>,
    /// The nodes that have not said all that they hold, or have not shown what they listed.
    silent: Mutex<BTreeSet<PublicKey>>,
    /// The latter alone.
    failed: Mutex<BTreeSet<PublicKey>>,
    /// The first failure to read something that several nodes vouch for.
    failure: Mutex<Option<String>>,
}

impl<'a> Salvage<'a> {
    /// Asks every node what it holds of ours from before the restore with this number. `recovery`
    /// must have read what the ledger has. `known` are the nodes in our own copy of the directory.
    pub(crate) async fn begin(
        archive: &'a Archive,
        recovery: &'a Recovery,
        history: u64,
        known: Vec<Peer>,
    ) -> Result<Self, RecoverError> {
        let (copies, denials, closed, silent, failed, failure) = Default::default();
        let mut this = Self { archive, recovery, copies, denials, closed, silent, failed, failure };
        let question = DirectoryChanges { known: Vec::new() };
        let pages = archive.0.network.ask(&question, LEDGER_TIMEOUT).await?;
        let members = Vec::from_iter(pages.into_iter().flat_map(|page| page.members));
        let mut lists = this.list_all(members.clone(), history).await;
        let Recalled { vouched, doubted } = Recalled::ask(archive).await?;
        let later = this.later_nodes(&members, [vouched, known].concat()).await;
        let asked = BTreeSet::from_iter(members.iter().chain(&later).map(|node| node.key));
        lock(&this.silent).extend(doubted.difference(&asked));
        lists.extend(this.list_all(later, history).await);

        let (mut copies, mut sealed) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        for (node, segments) in lists {
            for HeldSegment { replica, index: segment, sealed: root, masked } in segments {
                let copy =
                    |(batch, stage)| Copy { node: node.clone(), replica, segment, batch, stage };
                copies.extend(masked.into_iter().map(copy));
                if let Some(root) = root {
                    let whole =
                        copy((Batch::full(archive.segment_bytes(), root), BatchStage::Listed));
                    sealed.entry((replica.sector, segment, root)).or_default().push(whole);
                }
            }
        }
        let unpacked = stream::iter(sealed.into_values()).map(|whole| this.unpack(whole));
        for some in unpacked.buffer_unordered(LISTINGS_AT_ONCE).collect::<Vec<_>>().await {
            copies.extend(some?);
        }
        let sectors = BTreeSet::from_iter(copies.iter().map(|copy| copy.replica.sector));
        for some in Vec::from_iter(sectors).chunks(PAGE_ITEMS) {
            let question = ClosedAtBackup { history, sectors: some.to_vec() };
            this.closed.extend(archive.0.network.ask(&question, LEDGER_TIMEOUT).await?);
        }
        for copy in copies {
            this.copies.entry(copy.batch.hash).or_default().push(copy);
        }
        Ok(this)
    }

    /// Says which nodes are silent, if they are enough to hide a saved batch.
    pub(crate) fn silence(&self) -> Option<String> {
        silence(&lock(&self.silent))
    }

    /// Why a batch that is known to exist could not be read, if one could not.
    pub(crate) fn failure(&self) -> Option<String> {
        lock(&self.failure).clone()
    }

    /// Every batch that may have a forgotten entry. One that the ledger has is among them if it
    /// names a piece that the ledger lacks.
    pub(crate) fn sources(&self) -> Vec<Source> {
        let on_ledger = self.recovery.short_of_pieces().into_iter().map(Whereabouts::OnLedger);
        let forgotten = self.copies.keys().copied().map(Whereabouts::Forgotten);
        let all = on_ledger.chain(forgotten).map(Source);
        all.filter(|source| self.standing(source) > Standing::Unsaved).collect()
    }

    /// The entries in a batch. A failure is noted for [`Salvage::failure`].
    pub(crate) async fn entries(&self, home: &Source) -> Vec<Entry> {
        self.read_entries(home).await.unwrap_or_else(|why| {
            self.note_failure(home, why);
            Vec::new()
        })
    }

    /// The least standing of an entry's own batch and those of its pieces.
    pub(crate) async fn standing_of(&self, home: &Source, entry: &Entry) -> Standing {
        let mut least = self.standing(home);
        for piece in entry.parts().iter().flat_map(|part| &part.pieces) {
            match self.find(home, piece).await {
                Ok(Some(source)) => least = least.min(self.standing(&source)),
                Ok(None) => return Standing::Unsaved,
                Err(why) => {
                    self.note_failure(home, why);
                    return Standing::Unsaved;
                }
            }
        }
        least
    }

    /// Whether some of an entry may have been saved after the backup, in this history or a later one.
    pub(crate) fn may_postdate_backup(&self, home: &Source, entry: &Entry, history: u64) -> bool {
        let home = match home.0 {
            Whereabouts::Forgotten(hash) => Some(hash),
            Whereabouts::OnLedger(_) => None,
        };
        let parts = entry.parts();
        let pieces = parts.iter().flat_map(|part| &part.pieces).filter_map(|piece| piece.batch);
        let copies = pieces.chain(home).flat_map(|hash| self.copies_of(&hash));
        let mut sectors = copies.map(|copy| copy.replica.sector);
        sectors.any(|it| it.0 / IDS_PER_HISTORY >= history && !self.closed.contains(&it))
    }

    /// Reads an entry's content, and writes each part as new pieces.
    pub(crate) async fn rewrite(
        &self,
        home: &Source,
        entry: &Entry,
    ) -> Result<Option<Vec<Draft>>, SalvageError> {
        let mut drafts = Vec::new();
        for part in entry.parts() {
            let mut writer = self.archive.bulk_writer(&entry.label.tenant, part.size_bytes());
            for number in 0..part.pieces.len() {
                let bytes = self.read_piece(home, part, number).await;
                let bytes = bytes.and_then(|it| it.ok_or("a piece is nowhere".into()));
                writer.write(&bytes.map_err(SalvageError::Unreadable)?).await?;
            }
            if writer.checksum() != part.checksum {
                return Err(SalvageError::Unreadable("a part has another checksum".into()));
            }
            drafts.push(writer.finish()?);
        }
        Ok(entry.content.is_some().then_some(drafts))
    }

    /// The nodes that joined after the backup. We or the others may still have them in a directory.
    async fn later_nodes(&self, members: &[Peer], known: Vec<Peer>) -> Vec<Peer> {
        let mut asked = members.to_vec();
        asked.retain(|node| !lock(&self.silent).contains(&node.key));
        asked.shuffle(&mut rand::rng());
        asked.truncate(DIRECTORIES_ASKED);
        let calls = Vec::from_iter(asked.iter().map(|node| self.call(node, &ListNodes)));
        let mut mentions = HashMap::<Peer, usize>::new();
        for directory in join_all(calls).await.into_iter().flatten() {
            for node in HashSet::<_>::from_iter(directory.0) {
                *mentions.entry(node).or_default() += 1;
            }
        }
        // One node could invent any number, which would all count as silent.
        let mut keys = HashSet::<_>::from_iter(members.iter().map(|node| node.key));
        let named_twice = mentions.into_iter().filter(|(_, count)| *count > 1);
        named_twice
            .map(|(node, _)| node)
            .chain(known)
            .filter(|node| keys.insert(node.key))
            .collect()
    }

    async fn list_all(&self, nodes: Vec<Peer>, history: u64) -> Vec<(Arc<Peer>, Vec<HeldSegment>)> {
        let lists = stream::iter(nodes).map(|node| self.list(Arc::new(node), history));
        lists.buffer_unordered(NODES_AT_ONCE).collect().await
    }

    async fn list(&self, node: Arc<Peer>, history: u64) -> (Arc<Peer>, Vec<HeldSegment>) {
        let (mut segments, mut items, mut from) = (Vec::new(), 0, (ReplicaId::FIRST, 0));
        for _ in 0..MAX_LISTED_PAGES {
            let Some(page) = self.call(&node, &ListForgotten { history, from }).await else {
                break;
            };
            items += page.segments.iter().map(|it| 1 + it.masked.len()).sum::<usize>();
            items += page.unchallenged.len();
            segments.extend(page.segments);
            for place in page.unchallenged {
                lock(&self.denials).entry(place).or_default().insert(node.key);
            }
            match page.next {
                None if page.has_all_disks => return (node, segments),
                Some(next) if items < MAX_LISTED_ITEMS => from = next,
                _ => break,
            }
        }
        lock(&self.silent).insert(node.key);
        (node, segments)
    }

    /// From the copies of one sealed segment to those of its batches, unless the ledger has it.
    async fn unpack(&self, whole: Vec<Copy>) -> Result<Vec<Copy>, RecoverError> {
        let Some(&Copy { replica, segment, batch, .. }) = whole.first() else { return Ok(whole) };
        if self.is_forsaken(&whole) || self.is_sealed_on_ledger(replica.sector, segment).await? {
            return Ok(Vec::new());
        }
        let layout = Layout::new(self.archive.segment_bytes()).expect("the network has this size");
        for Copy { node, replica, .. } in &whole {
            let list = self.call(node, &ListBatches { replica: *replica, segment }).await;
            if let Some(batches) = list.and_then(|list| list.check(&layout, batch.hash)) {
                let of = |batch| whole.iter().map(move |copy| Copy { batch, ..copy.clone() });
                return Ok(batches.into_iter().flat_map(of).collect());
            }
        }
        self.blame(&whole, format!("no node lists the batches in sector {}", replica.sector));
        Ok(Vec::new())
    }

    async fn is_sealed_on_ledger(&self, id: SectorId, index: u32) -> Result<bool, RecoverError> {
        match self.archive.0.reader.locate(id).await {
            Ok(sector) => Ok(index < sector.sealed_segments),
            Err(ReadError::Gone(_)) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    async fn read_entries(&self, home: &Source) -> Result<Vec<Entry>, String> {
        let directory = &self.archive.0.keys.directory;
        if !directory.has_records(&self.read(home, |end| end.saturating_sub(1)..end).await?) {
            return Ok(Vec::new());
        }
        let bytes = self.read(home, |end| 0..end).await?;
        let altered = || "a record was altered, or is of a later format".to_owned();
        let mut entries = Vec::new();
        for (record, filed) in directory.read(&bytes).ok_or_else(altered)? {
            filed.is_intact(&record, &bytes).then_some(()).ok_or_else(altered)?;
            entries.extend(match record {
                Record::Entry(entry) => Some(entry),
                Record::Spilled(spill, description) => {
                    let Some(encoded) = self.read_spill(home, &spill).await? else { continue };
                    let is_whole = Checksum(blake3::hash(&encoded).into()) == spill.checksum;
                    let entry = codec::decode::<Entry>(&encoded).ok();
                    let entry =
                        entry.filter(|it| is_whole && it.description().hash() == description);
                    Some(entry.ok_or_else(altered)?)
                }
            });
        }
        Ok(entries)
    }

    async fn read_spill(&self, home: &Source, spill: &Part) -> Result<Option<Vec<u8>>, String> {
        let mut encoded = Vec::new();
        for number in 0..spill.pieces.len() {
            let Some(bytes) = self.read_piece(home, spill, number).await? else { return Ok(None) };
            encoded.extend(bytes);
        }
        Ok(Some(encoded))
    }

    /// A piece's plaintext, or `None` if it was never saved.
    async fn read_piece(
        &self,
        home: &Source,
        part: &Part,
        number: usize,
    ) -> Result<Option<Vec<u8>>, String> {
        let piece = &part.pieces[number];
        let Some(source) = self.find(home, piece).await? else { return Ok(None) };
        let mut bytes = Vec::from(self.read(&source, |_| piece.chunks()).await?);
        bytes.truncate(piece.size_bytes as usize);
        part.key.apply(number, 0, &mut bytes);
        Ok(Some(bytes))
    }

    async fn find(&self, home: &Source, piece: &Piece) -> Result<Option<Source>, String> {
        let Some(hash) = piece.batch else { return Ok(Some(home.clone())) };
        let forgotten = Source(Whereabouts::Forgotten(hash));
        let standing = self.standing(&forgotten);
        if standing == Standing::Saved {
            return Ok(Some(forgotten));
        }
        let is_full = piece.chunks().len() * CHUNK_BYTES == self.archive.segment_bytes();
        let found = self.recovery.find_batch(&hash, is_full).await.map_err(|it| it.to_string())?;
        let found = found.map(|found| Source(Whereabouts::OnLedger(found)));
        Ok(found.or((standing == Standing::Doubtful).then_some(forgotten)))
    }

    /// Reads the chunks that `choose` picks, given how many the batch has.
    async fn read(
        &self,
        source: &Source,
        choose: impl Fn(u32) -> Range<u32>,
    ) -> Result<Bytes, String> {
        let copies = match &source.0 {
            Whereabouts::Forgotten(hash) => self.copies_of(hash),
            Whereabouts::OnLedger(found) => {
                let span = found.span(choose(found.chunks().end));
                let read = self.archive.0.reader.chunks(&span).await;
                return read.map(|read| read.bytes).map_err(|error| error.to_string());
            }
        };
        let segment_pages = self.archive.segment_bytes() / proof::PAGE_BYTES;
        let fits = |copy: &&Copy| copy.batch.pages as usize <= segment_pages;
        let worth_asking = if self.is_forsaken(copies) { &[] } else { copies };
        for &Copy { ref node, replica, segment, batch, .. } in worth_asking.iter().filter(fits) {
            let chunks = choose((batch.size_bytes() / CHUNK_BYTES) as u32);
            let read =
                Read { replica, segment, batch: Some(batch), chunks: chunks.clone(), grant: None };
            if let Some(got) = self.call(node, &read).await
                && got.proof.verify(&batch.hash, batch.size_bytes(), chunks, &got.bytes).is_ok()
            {
                return Ok(got.bytes);
            }
        }
        Err("no node that lists a batch gives its bytes".into())
    }

    async fn call<C: Call<Reply = Result<R, NodeError>>, R>(
        &self,
        node: &Peer,
        call: &C,
    ) -> Option<R> {
        let (client, call) = (self.archive.0.network.client(), Encoded::new(call));
        let deadline = Instant::now() + BUSY_PATIENCE;
        loop {
            match client.call_patiently(node, &call, PATIENCE, &Progress::default()).await.ok()? {
                Err(NodeError::Busy) if Instant::now() < deadline => sleep(BUSY_PAUSE).await,
                reply => return reply.ok(),
            }
        }
    }

    fn copies_of(&self, hash: &DataRoot) -> &[Copy] {
        self.copies.get(hash).map_or(&[], Vec::as_slice)
    }

    fn standing(&self, source: &Source) -> Standing {
        match &source.0 {
            Whereabouts::OnLedger(_) => Standing::Saved,
            Whereabouts::Forgotten(hash) => {
                let copies = self.copies_of(hash);
                standing(copies, &lock(&self.silent), &lock(&self.denials), &self.closed)
            }
        }
    }

    /// Whether these are all with one node that has failed us, and so may hold up nothing more.
    fn is_forsaken(&self, copies: &[Copy]) -> bool {
        let Some(first) = copies.first() else { return true };
        copies.iter().all(|copy| copy.node.key == first.node.key)
            && lock(&self.failed).contains(&first.node.key)
    }

    fn note_failure(&self, source: &Source, why: String) {
        match &source.0 {
            Whereabouts::Forgotten(hash) => self.blame(self.copies_of(hash), why),
            Whereabouts::OnLedger(_) => _ = lock(&self.failure).get_or_insert(why),
        }
    }

    /// One node can list what never existed, so its failure to show that counts only as its silence.
    fn blame(&self, copies: &[Copy], why: String) {
        let nodes = BTreeSet::from_iter(copies.iter().map(|copy| copy.node.key));
        if nodes.len() > 1 {
            lock(&self.failure).get_or_insert(why);
        } else {
            lock(&self.silent).extend(&nodes);
            lock(&self.failed).extend(nodes);
        }
    }
}

impl Archive {
    /// Lets a search for a sector begin at the nodes that the verifiers remember. A node that joined
    /// after a restored ledger's backup may be known to nobody else.
    pub(crate) async fn recall_contacts(&self) -> Result<(), RecoverError> {
        self.0.reader.add_contacts(&Recalled::ask(self).await?.vouched);
        Ok(())
    }
}

impl Recalled {
    /// A batch was saved only while f+1 honest verifiers knew of its nodes, and any 2f+1 include one.
    async fn ask(archive: &Archive) -> Result<Self, RecoverError> {
        let network = &archive.0.network;
        let (committee, call) = (network.committee().borrow().clone(), &Encoded::new(&RecallNodes));
        let ask = |peer| async move {
            let progress = Progress::default();
            Some(network.client().call_patiently(peer, call, PATIENCE, &progress).await.ok()??.0)
        };
        let replies = join_all(Vec::from_iter(committee.verifiers.iter().map(|it| ask(&it.peer))));
        Self::of(&committee, replies.await.into_iter().flatten().collect())
    }

    fn of(committee: &Committee, directories: Vec<Vec<Peer>>) -> Result<Self, RecoverError> {
        if directories.len() < committee.quorum() {
            return Err(RecoverError::Unrecalled);
        }
        let mut mentions = HashMap::<Peer, usize>::new();
        for node in directories.into_iter().flat_map(HashSet::<_>::from_iter) {
            *mentions.entry(node).or_default() += 1;
        }
        let mut recalled = Self::default();
        for (node, count) in mentions {
            match count >= committee.one_honest() {
                true => recalled.vouched.push(node),
                false => _ = recalled.doubted.insert(node.key),
            }
        }
        Ok(recalled)
    }
}

fn silence(silent: &BTreeSet<PublicKey>) -> Option<String> {
    (silent.len() >= ENOUGH_TO_HIDE).then(|| {
        let some = Vec::from_iter(silent.iter().take(10).map(ToString::to_string)).join(" ");
        format!("{} nodes have not shown what they hold, among them {some}", silent.len())
    })
}

/// A batch may have been sent to several places, and was saved if it was in any of them. That a node
/// does not list it shows nothing, since that node may have lost its disk. But whatever was saved
/// in a `closed` sector is on the ledger, and is found there. One node's disk may be from before
/// a check, so a batch is taken for unchecked only if all its holders say so.
fn standing(
    copies: &[Copy],
    silent: &BTreeSet<PublicKey>,
    denials: &Denials,
    closed: &BTreeSet<SectorId>,
) -> Standing {
    let mut places = BTreeMap::<_, BTreeMap<_, BatchStage>>::new();
    for &Copy { ref node, replica, segment, batch, stage } in copies {
        let holders = places.entry((replica.sector, PlacedBatch { segment, batch })).or_default();
        holders.entry(node.key).and_modify(|it| *it = stage.max(*it)).or_insert(stage);
    }
    let judge = |(place, holders): (&(SectorId, _), &BTreeMap<PublicKey, BatchStage>)| {
        let witnesses = holders.values().filter(|stage| **stage == BatchStage::Listed).count();
        let unheard = silent.iter().filter(|node| !holders.contains_key(node)).count();
        let is_unchecked = holders.values().all(|stage| *stage == BatchStage::Unchecked)
            && (holders.len() > 1 || unheard < ENOUGH_TO_HIDE);
        let is_denied =
            denials.get(place).into_iter().flatten().any(|it| !holders.contains_key(it));
        if is_unchecked || (witnesses == 0 && closed.contains(&place.0)) {
            Standing::Unsaved
        } else if witnesses > 1 || holders.len() >= REPLICAS {
            Standing::Saved
        } else if witnesses == 1 || holders.len() + unheard >= REPLICAS || !is_denied {
            Standing::Doubtful
        } else {
            Standing::Unsaved
        }
    };
    places.iter().map(judge).max().unwrap_or(Standing::Unsaved)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch() -> Batch {
        Batch::full(proof::PAGE_BYTES, DataRoot([0; 32]))
    }

    fn copy(node: u8, sector: u64, stage: BatchStage) -> Copy {
        Copy {
            node: Arc::new(Peer { key: PublicKey([node; 32]), address: String::new() }),
            replica: ReplicaId { sector: SectorId(sector), number: 0 },
            segment: 0,
            batch: batch(),
            stage,
        }
    }

    /// Each stage is that of another node's copy in one place.
    fn standing_at(stages: &[BatchStage]) -> Standing {
        let copies = Vec::from_iter((0..).zip(stages).map(|(node, &stage)| copy(node, 0, stage)));
        standing(&copies, &BTreeSet::new(), &Denials::new(), &BTreeSet::new())
    }

    /// Each copy is a node, a sector, and whether the node says that the ledger listed the batch.
    fn standing_of(copies: &[(u8, u64, bool)], silent: &[u8]) -> Standing {
        standing_if_denied(copies, silent, &[])
    }

    /// Each denial is a node and a sector.
    fn standing_if_denied(
        copies: &[(u8, u64, bool)],
        silent: &[u8],
        denials: &[(u8, u64)],
    ) -> Standing {
        standing_if_closed(copies, silent, denials, &[])
    }

    fn standing_if_closed(
        copies: &[(u8, u64, bool)],
        silent: &[u8],
        denials: &[(u8, u64)],
        closed: &[u64],
    ) -> Standing {
        let stage = |is_saved| if is_saved { BatchStage::Listed } else { BatchStage::Checked };
        let copy = |&(node, sector, is_saved): &_| copy(node, sector, stage(is_saved));
        let (segment, batch) = (0, batch());
        let silent = silent.iter().map(|&node| PublicKey([node; 32])).collect();
        let denial = |&(node, sector): &(u8, u64)| {
            ((SectorId(sector), PlacedBatch { segment, batch }), [PublicKey([node; 32])].into())
        };
        let denials = denials.iter().map(denial).collect();
        let closed = closed.iter().copied().map(SectorId).collect();
        standing(&Vec::from_iter(copies.iter().map(copy)), &silent, &denials, &closed)
    }

    #[test]
    fn one_verifier_can_neither_hide_a_later_node_nor_have_an_invented_one_believed() {
        let node = |id| Peer { key: PublicKey([id; 32]), address: String::new() };
        let verifier = protocol::Verifier { peer: node(0), consensus_address: String::new() };
        let committee = Committee { epoch: 0, verifiers: vec![verifier; 4] };
        let (honest, liar) = (vec![node(1)], vec![node(2), node(2)]);
        let recalled = Recalled::of(&committee, vec![honest.clone(), honest.clone(), liar.clone()]);
        let expected = Recalled { vouched: honest.clone(), doubted: [node(2).key].into() };
        assert_eq!(recalled.unwrap(), expected);
        assert!(Recalled::of(&committee, vec![honest, liar]).is_err());
    }

    #[test]
    fn one_node_can_neither_hide_a_saved_batch_nor_pass_off_a_refused_one() {
        assert_eq!(standing_of(&[(1, 0, true), (2, 0, true)], &[]), Standing::Saved);
        assert_eq!(standing_of(&[(1, 0, true)], &[]), Standing::Doubtful);
        let repeated = [(1, 0, true), (1, 0, true), (1, 0, true), (2, 0, false)];
        assert_eq!(standing_of(&repeated, &[]), Standing::Doubtful);
    }

    #[test]
    fn a_batch_that_no_node_saw_listed_counts_only_if_three_took_it_in_one_place() {
        let [first, second] = [(1, 0, false), (2, 0, false)];
        assert_eq!(standing_of(&[first, second, (3, 0, false)], &[]), Standing::Saved);
        let apart = [first, second, (3, 1, false)];
        assert_eq!(standing_of(&apart, &[]), Standing::Doubtful);
        assert_eq!(standing_if_denied(&apart, &[], &[(4, 0), (5, 1)]), Standing::Unsaved);
        assert_eq!(standing_of(&[first, second], &[3]), Standing::Doubtful);
    }

    #[test]
    fn a_holder_that_has_lost_its_disk_does_not_deny_a_batch() {
        let two = [(1, 0, false), (2, 0, false)];
        assert_eq!(standing_of(&two, &[]), Standing::Doubtful);
        assert_eq!(standing_of(&two[..1], &[]), Standing::Doubtful);
        assert_eq!(standing_if_denied(&two, &[], &[(3, 0)]), Standing::Unsaved);
        // Neither a denial in another place counts, nor one by a node that took the batch again.
        assert_eq!(standing_if_denied(&two, &[], &[(3, 1), (2, 0)]), Standing::Doubtful);
        assert_eq!(standing_if_denied(&[(1, 0, true)], &[], &[(3, 0)]), Standing::Doubtful);
    }

    #[test]
    fn a_batch_that_nobody_saw_listed_does_not_count_in_a_sector_that_was_closed_at_the_backup() {
        let standing = |copies: &[_]| standing_if_closed(copies, &[], &[], &[0]);
        let [first, second] = [(1, 0, false), (2, 0, false)];
        assert_eq!(standing(&[first, second]), Standing::Unsaved);
        assert_eq!(standing(&[first, second, (3, 0, false)]), Standing::Unsaved);
        // It was sent again, to a sector that could still grow.
        assert_eq!(standing(&[first, second, (1, 1, false), (2, 1, false)]), Standing::Doubtful);
        assert_eq!(standing(&[(1, 0, true), (2, 0, true)]), Standing::Saved);
    }

    #[test]
    fn a_batch_that_was_refused_after_the_backup_does_not_count_although_its_two_nodes_restarted() {
        for holders in 1..=REPLICAS {
            let standing = standing_at(&vec![BatchStage::Unchecked; holders]);
            assert!(standing == Standing::Unsaved, "a refused batch holds up the search");
        }
    }

    #[test]
    fn two_silent_nodes_may_be_all_who_have_a_batch_if_the_third_has_an_old_or_empty_disk() {
        let silent = |count| BTreeSet::from_iter((1..=count).map(|node| PublicKey([node; 32])));
        assert_eq!([1, 2].map(|count| silence(&silent(count)).is_some()), [false, true]);
        let old = [copy(0, 0, BatchStage::Unchecked)];
        let judge = |count| standing(&old, &silent(count), &Denials::new(), &BTreeSet::new());
        assert_eq!([1, 2].map(judge), [Standing::Unsaved, Standing::Doubtful]);
    }

    #[test]
    fn a_disk_from_before_the_check_does_not_deny_a_batch() {
        let (old, sound) = (BatchStage::Unchecked, BatchStage::Checked);
        assert_eq!(standing_at(&[old, sound, sound]), Standing::Saved);
        assert_eq!(standing_at(&[old, old, sound]), Standing::Saved);
        assert_eq!(standing_at(&[old, sound]), Standing::Doubtful);
        assert_eq!(standing_at(&[old, BatchStage::Listed]), Standing::Doubtful);
    }

    /// See `journal/bug-last-write-lost-with-one-disk.md`.
    #[test]
    #[should_panic(expected = "one liar hides a saved batch")]
    fn a_batch_that_was_saved_at_the_last_moment_is_in_doubt_although_a_liar_denies_it() {
        let standing = standing_if_denied(&[(1, 0, false), (2, 0, false)], &[], &[(3, 0)]);
        assert!(standing > Standing::Unsaved, "one liar hides a saved batch");
    }

    /// See `journal/bug-restore-and-lost-catalogue.md`.
    #[test]
    #[should_panic(expected = "a refused batch is taken for a saved one")]
    fn a_batch_that_the_lost_ledger_refused_after_three_nodes_took_it_does_not_count() {
        let standing = standing_of(&[(1, 0, false), (2, 0, false), (3, 0, false)], &[]);
        assert!(standing < Standing::Saved, "a refused batch is taken for a saved one");
    }

    /// See `journal/bug-refused-batch-left-sectors-open.md`.
    #[test]
    #[should_panic(expected = "one liar passes off a refused batch")]
    fn a_refused_batch_that_no_verifier_fetched_does_not_count_although_one_holder_lies() {
        let (honest, liar) = (BatchStage::Unchecked, BatchStage::Listed);
        let standing = standing_at(&[honest, honest, liar]);
        assert!(standing < Standing::Saved, "one liar passes off a refused batch");
    }

    /// See `journal/bug-two-silent-holders.md`.
    #[test]
    #[should_panic(expected = "the last holder is not waited for")]
    fn one_silent_node_is_waited_for_since_two_others_may_have_lost_their_disks() {
        let silent = [PublicKey([1; 32])].into();
        assert!(silence(&silent).is_some(), "the last holder is not waited for");
    }

    /// See `journal/bug-restore-and-lost-catalogue.md`.
    #[test]
    #[should_panic(expected = "a saved batch is taken for none")]
    fn a_saved_batch_that_all_its_holders_deny_is_still_in_doubt() {
        assert!(standing_of(&[], &[]) > Standing::Unsaved, "a saved batch is taken for none");
    }
}
