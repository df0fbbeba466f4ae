//! Follows each file through its uploads and batches, and checks what the planner promises of them.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use archive::SaveError;
use archive::planner::{
    BatchId, Content, MAX_SLICES, Planner, SMALL_BYTES, Slice, Upload, UploadId,
};
use proof::{CHUNK_BYTES, PAGE_BYTES};

/// This tenant sends its files in parts, as the AWS CLI does.
pub(crate) const IN_PARTS: &str = "in parts";
const PART_BYTES: usize = 8 << 20;
const RECORD_BYTES: usize = 400;
const FOOTER_BYTES: usize = 32;

#[derive(Debug, Clone)]
pub(crate) struct File {
    pub(crate) tenant: &'static str,
    pub(crate) size_bytes: usize,
    pub(crate) arrives: Duration,
}

pub(crate) struct Progress {
    pub(crate) file: File,
    /// Its bytes and its record's that have no certificate yet.
    unsaved_bytes: usize,
    /// The first that is known, and how long it took.
    pub(crate) outcome: Option<(Result<(), SaveError>, Duration)>,
}

struct Queued {
    file: usize,
    content: Content,
    left_bytes: usize,
    slices: usize,
    /// A piece that must be in a batch before this is.
    follows: Option<UploadId>,
}

struct Packed {
    pages: u32,
    /// Each slice's file and size.
    slices: Vec<(usize, usize)>,
    /// How many lanes have been sent it, and have not closed.
    lanes: usize,
    is_saved: bool,
}

pub(crate) struct Files {
    segment_bytes: usize,
    pub(crate) all: Vec<Progress>,
    /// The files that have had an answer since this was last emptied.
    pub(crate) answered: Vec<usize>,
    queued: HashMap<UploadId, Queued>,
    batches: HashMap<BatchId, Packed>,
    /// Those that are neither certified nor refused.
    unsettled: BTreeSet<BatchId>,
}

impl Files {
    pub(crate) fn new(segment_bytes: usize) -> Self {
        Self {
            segment_bytes,
            all: Vec::new(),
            answered: Vec::new(),
            queued: HashMap::new(),
            batches: HashMap::new(),
            unsettled: BTreeSet::new(),
        }
    }

    pub(crate) fn are_settled(&self) -> bool {
        self.queued.is_empty() && self.unsettled.is_empty()
    }

    /// Adds a file's pieces and then its record, unless the planner refuses it at once.
    pub(crate) fn add(&mut self, file: File, planner: &mut Planner) {
        let File { tenant, size_bytes, arrives } = file;
        let outcome = planner.refusal(arrives).map(|it| (Err(it), Duration::ZERO));
        self.all.push(Progress { file, unsaved_bytes: size_bytes + RECORD_BYTES, outcome });
        if outcome.is_some() {
            self.answered.push(self.all.len() - 1);
            return;
        }
        let step = if tenant == IN_PARTS { PART_BYTES } else { self.segment_bytes };
        let starts = (0..size_bytes).step_by(step);
        let pieces = starts.map(|start| Content::Piece(step.min(size_bytes - start)));
        let mut follows = None;
        for content in pieces.chain([Content::Record(RECORD_BYTES)]) {
            let is_bulk = size_bytes >= step;
            let upload = Upload { tenant: tenant.into(), content, is_bulk };
            let id = planner.add(upload, arrives);
            let (Content::Piece(left_bytes) | Content::Record(left_bytes)) = content;
            let file = self.all.len() - 1;
            self.queued.insert(id, Queued { file, content, left_bytes, slices: 0, follows });
            follows = (left_bytes <= SMALL_BYTES && left_bytes < self.segment_bytes).then_some(id);
        }
    }

    pub(crate) fn pack(&mut self, id: BatchId, pages: u32, slices: &[Slice]) {
        assert!(!slices.is_empty(), "an empty batch");
        let is_full = pages as usize * PAGE_BYTES == self.segment_bytes;
        let mut used_bytes = if is_full { 0 } else { FOOTER_BYTES };
        let mut packed = Packed { pages, slices: Vec::new(), lanes: 0, is_saved: false };
        for &Slice { upload: id, size_bytes } in slices {
            let follows = self.queued[&id].follows;
            assert!(follows.is_none_or(|it| !self.queued.contains_key(&it)), "a record overtook");
            let upload = self.queued.get_mut(&id).unwrap();
            assert_eq!(is_full, upload.content == Content::Piece(self.segment_bytes));
            upload.left_bytes -= size_bytes;
            upload.slices += 1;
            assert!(size_bytes > 0 && upload.slices <= MAX_SLICES);
            used_bytes += match upload.content {
                Content::Piece(_) => size_bytes.next_multiple_of(CHUNK_BYTES),
                Content::Record(_) => size_bytes,
            };
            packed.slices.push((upload.file, size_bytes));
            if upload.left_bytes == 0 {
                self.queued.remove(&id);
            } else {
                assert!(matches!(upload.content, Content::Piece(_)), "a record was cut");
                assert!(size_bytes.is_multiple_of(CHUNK_BYTES), "a cut within a chunk");
            }
        }
        let needed = used_bytes.div_ceil(PAGE_BYTES) as u32;
        assert!((needed..needed + 3).contains(&pages), "{pages} pages for {used_bytes} bytes");
        assert!(self.batches.insert(id, packed).is_none());
        self.unsettled.insert(id);
    }

    pub(crate) fn pages(&self, batch: BatchId) -> u32 {
        self.batches[&batch].pages
    }

    pub(crate) fn begin_append(&mut self, id: BatchId) {
        assert!(self.unsettled.contains(&id), "a batch is appended after its end");
        self.batches.get_mut(&id).unwrap().lanes += 1;
    }

    pub(crate) fn end_append(&mut self, id: BatchId) {
        self.batches.get_mut(&id).unwrap().lanes -= 1;
    }

    /// The ledger has saved a batch, and the gateway may learn of that at some time.
    pub(crate) fn save(&mut self, id: BatchId, certified: Option<Duration>) {
        let batch = self.batches.get_mut(&id).unwrap();
        batch.is_saved = true;
        let Some(now) = certified.filter(|_| self.unsettled.remove(&id)) else { return };
        for (file, size_bytes) in batch.slices.clone() {
            self.all[file].unsaved_bytes -= size_bytes;
            if self.all[file].unsaved_bytes == 0 {
                self.settle(file, Ok(()), now);
            }
        }
    }

    pub(crate) fn refuse_batch(&mut self, id: BatchId, error: SaveError, now: Duration) {
        let batch = &self.batches[&id];
        assert!(!batch.is_saved && batch.lanes == 0, "a refused batch is or may yet be saved");
        assert!(self.unsettled.remove(&id));
        for (file, _) in batch.slices.clone() {
            self.settle(file, Err(error), now);
        }
    }

    pub(crate) fn refuse_upload(&mut self, id: UploadId, error: SaveError, now: Duration) {
        let upload = self.queued.remove(&id).expect("a refused upload is still waiting");
        self.settle(upload.file, Err(error), now);
    }

    fn settle(&mut self, file: usize, result: Result<(), SaveError>, now: Duration) {
        self.answered.push(file);
        let Progress { file, outcome, .. } = &mut self.all[file];
        outcome.get_or_insert((result, now - file.arrives));
    }
}
