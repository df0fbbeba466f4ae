//! Uploads that wait for a batch, in a fair queue: the tenant that has been sent the fewest bytes
//! goes next, and each tenant's uploads stay in order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use fair::FairOrder;
use proof::{CHUNK_BYTES, PAGE_BYTES};

use super::messages::{Content, Slice, Upload, UploadId};

/// The most slices that one piece is cut into, which bounds the size of its record in advance.
pub const MAX_SLICES: usize = 3;
/// Once a piece has lost this much, the rest fits an empty segment beside its index and footer.
pub(super) const MIN_CUT_BYTES: usize = 2 * PAGE_BYTES;

#[derive(Default)]
pub(super) struct Queue {
    lines: BTreeMap<String, Line>,
    order: FairOrder<String>,
}

/// One tenant's uploads. It is never empty.
#[derive(Default)]
struct Line {
    uploads: VecDeque<Waiting>,
    waiting_bytes: usize,
}

struct Waiting {
    id: UploadId,
    is_piece: bool,
    size_bytes: usize,
    cuts_left: usize,
    since: Duration,
}

/// What has been taken for one batch.
pub(super) struct Load {
    pub(super) slices: Vec<Slice>,
    pub(super) used_bytes: usize,
    /// When its oldest upload was added.
    pub(super) since: Duration,
}

/// The tenants that may share a batch.
pub(super) type Tenants = BTreeSet<String>;

impl Queue {
    pub(super) fn push(&mut self, id: UploadId, upload: Upload, now: Duration) {
        let (Content::Piece(size_bytes) | Content::Record(size_bytes)) = upload.content;
        let is_piece = matches!(upload.content, Content::Piece(_));
        self.order.join(upload.tenant.clone());
        let line = self.lines.entry(upload.tenant).or_default();
        line.waiting_bytes += size_bytes;
        line.uploads.push_back(Waiting {
            id,
            is_piece,
            size_bytes,
            cuts_left: if is_piece { MAX_SLICES - 1 } else { 0 },
            since: now,
        });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub(super) fn waiting_bytes(&self) -> usize {
        self.lines.values().map(|line| line.waiting_bytes).sum()
    }

    /// When its oldest upload was added.
    pub(super) fn oldest(&self) -> Option<Duration> {
        self.lines.values().map(|line| line.uploads[0].since).min()
    }

    /// The tenants whose waiting bytes pass this test.
    pub(super) fn tenants(&self, test: impl Fn(usize) -> bool) -> Tenants {
        let passing = self.lines.iter().filter(|(_, line)| test(line.waiting_bytes));
        passing.map(|(tenant, _)| tenant.clone()).collect()
    }

    /// The least room that a batch needs for the upload whose turn it is.
    pub(super) fn least_bytes(&self, among: &Tenants) -> Option<usize> {
        let tenant = self.next(among, usize::MAX)?;
        Some(self.lines[tenant].uploads[0].least_bytes())
    }

    /// Takes uploads in turn until there are `enough_bytes` of them, or no more fit in `room_bytes`.
    pub(super) fn take(&mut self, among: &Tenants, room_bytes: usize, enough_bytes: usize) -> Load {
        let mut load = Load { slices: Vec::new(), used_bytes: 0, since: Duration::MAX };
        while load.used_bytes < enough_bytes
            && let Some(tenant) = self.next(among, room_bytes - load.used_bytes)
        {
            let line = self.lines.get_mut(tenant).expect("it was just found");
            let used_before = load.used_bytes;
            line.take_into(&mut load, room_bytes);
            // A record goes with the piece before it, so that a file waits for only one batch.
            let room_left = room_bytes - load.used_bytes;
            if line.uploads.front().is_some_and(|it| !it.is_piece && it.size_bytes <= room_left) {
                line.take_into(&mut load, room_bytes);
            }
            self.order.serve(tenant, (load.used_bytes - used_before) as u64);
            if line.uploads.is_empty() {
                self.order.leave(tenant);
                self.lines.remove(tenant);
            }
        }
        load
    }

    /// Removes everything.
    pub(super) fn drain(&mut self) -> impl Iterator<Item = UploadId> + use<> {
        let lines = std::mem::take(self).lines.into_values();
        lines.flat_map(|line| line.uploads).map(|upload| upload.id)
    }

    fn next<'a>(&self, among: &'a Tenants, room_bytes: usize) -> Option<&'a String> {
        let lines = among.iter().filter_map(|tenant| Some((tenant, self.lines.get(tenant)?)));
        let fitting = lines.filter(|(_, line)| line.uploads[0].least_bytes() <= room_bytes);
        let turn = |tenant, line: &Line| (self.order.place(tenant), line.uploads[0].id);
        fitting.min_by_key(|&(tenant, line)| turn(tenant, line)).map(|(tenant, _)| tenant)
    }
}

impl Line {
    /// Takes the first upload, or as much of it as fits.
    fn take_into(&mut self, load: &mut Load, room_bytes: usize) {
        let upload = &mut self.uploads[0];
        let room_left = room_bytes - load.used_bytes;
        let (size_bytes, used_bytes) = match upload.padded_bytes() <= room_left {
            true => (upload.size_bytes, upload.padded_bytes()),
            false => {
                let chunks_bytes = room_left / CHUNK_BYTES * CHUNK_BYTES;
                upload.cuts_left -= 1;
                (chunks_bytes, chunks_bytes)
            }
        };
        load.slices.push(Slice { upload: upload.id, size_bytes });
        load.used_bytes += used_bytes;
        load.since = load.since.min(upload.since);
        upload.size_bytes -= size_bytes;
        if upload.size_bytes == 0 {
            self.uploads.pop_front();
        }
        self.waiting_bytes -= size_bytes;
    }
}

impl Waiting {
    fn padded_bytes(&self) -> usize {
        self.size_bytes.next_multiple_of(if self.is_piece { CHUNK_BYTES } else { 1 })
    }

    fn least_bytes(&self) -> usize {
        match self.cuts_left {
            0 => self.padded_bytes(),
            _ => self.padded_bytes().min(MIN_CUT_BYTES),
        }
    }
}
