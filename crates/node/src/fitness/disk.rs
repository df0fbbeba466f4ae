//! A disk's room and speed, tried in files that have no name and so cannot be left behind.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use daemon::words::{grouped, size};
use proof::challenge::DRAWS_PER_REPLICA;
use protocol::Profile;
use rand::seq::SliceRandom;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use super::{Finding, Grade};
use crate::DiskConfig;
use crate::prover::{THREADS_PER_DISK, patience};

const BLOCK_BYTES: u64 = 4096;
const SCATTERED_BLOCKS: u64 = 1024;
/// As large as a drive's own cache, which it therefore takes from the scattered blocks.
const STREAM_BYTES: u64 = 256 << 20;
const PIECE_BYTES: u64 = 16 << 20;
const TRIAL: Duration = Duration::from_secs(3);
/// Proofs should leave a third of the disk's time to reads, uploads and repairs.
const HEADROOM: f64 = 1.5;

/// Room, reads and writes. For some seconds it takes up to half of the room that is offered.
pub fn try_disk(disk: &DiskConfig, profile: &Profile) -> io::Result<[Finding; 3]> {
    let free_bytes = daemon::free_bytes(&disk.path)?;
    let span_bytes = (disk.capacity_bytes.min(free_bytes) / 2).max(BLOCK_BYTES);
    let (scattered, offsets) = scatter(&disk.path, span_bytes)?;
    let bytes_per_s = time_writes(&disk.path, STREAM_BYTES.min(span_bytes / 2 + 1))?;
    let reads_per_s = time_reads(&scattered, &offsets)?;
    Ok([
        judge_room(profile, disk.capacity_bytes, free_bytes),
        judge_reads(profile, disk.capacity_bytes, reads_per_s),
        judge_writes(profile, bytes_per_s),
    ])
}

/// Blocks far apart, since a small file would spare a hard disk its seeks.
fn scatter(folder: &Path, span_bytes: u64) -> io::Result<(File, Vec<u64>)> {
    let file = tempfile::tempfile_in(folder)?;
    let _not_every_file_system_can = fallocate(&file, FallocateFlags::empty(), 0, span_bytes);
    let blocks = span_bytes / BLOCK_BYTES;
    let places = (0..blocks).step_by(blocks.div_ceil(SCATTERED_BLOCKS) as usize);
    let mut offsets: Vec<_> = places.map(|block| block * BLOCK_BYTES).collect();
    offsets.iter().try_for_each(|&offset| file.write_all_at(&noise(BLOCK_BYTES), offset))?;
    file.sync_all()?;
    offsets.shuffle(&mut rand::rng());
    Ok((file, offsets))
}

fn time_writes(folder: &Path, most_bytes: u64) -> io::Result<f64> {
    let (mut file, piece) = (tempfile::tempfile_in(folder)?, noise(PIECE_BYTES.min(most_bytes)));
    let (began, mut written_bytes) = (Instant::now(), 0);
    while written_bytes == 0 || (written_bytes < most_bytes && began.elapsed() < TRIAL) {
        file.write_all(&piece)?;
        file.sync_data()?;
        written_bytes += piece.len() as u64;
    }
    Ok(written_bytes as f64 / began.elapsed().as_secs_f64())
}

/// Each block once, past the page cache, with as many in flight as the prover has.
fn time_reads(file: &File, offsets: &[u64]) -> io::Result<f64> {
    fadvise(file, 0, None, Advice::DontNeed)?;
    fadvise(file, 0, None, Advice::Random)?;
    let began = Instant::now();
    let read = |share: &[u64]| {
        let mut in_time = share.iter().take_while(|_| began.elapsed() < TRIAL);
        in_time.try_fold(0, |reads, &offset| {
            file.read_exact_at(&mut [0; BLOCK_BYTES as usize], offset).map(|()| reads + 1)
        })
    };
    let reads: io::Result<u32> = thread::scope(|scope| {
        let shares = offsets.chunks(offsets.len().div_ceil(THREADS_PER_DISK));
        let threads: Vec<_> = shares.map(|share| scope.spawn(|| read(share))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a read does not panic")).sum()
    });
    Ok(f64::from(reads?) / began.elapsed().as_secs_f64())
}

/// A file system that compresses must find nothing to gain.
fn noise(size_bytes: u64) -> Vec<u8> {
    let mut bytes = vec![0; size_bytes as usize];
    rand::fill(&mut bytes[..]);
    bytes
}

fn judge_room(profile: &Profile, capacity_bytes: u64, free_bytes: u64) -> Finding {
    let words = format!("{} is offered, and {} is free", size(capacity_bytes), size(free_bytes));
    let least_bytes = 2 * profile.segment_bytes() as u64 * u64::from(profile.sector_segments);
    let more = format!("offer at least {}", size(least_bytes));
    // A tenth more than that has its uses: trees, pads and trash.
    let most_bytes = profile.node_segments().saturating_mul(profile.segment_bytes() as u64);
    let less =
        format!("one node can be given only {}, so run another on the rest", size(most_bytes));
    Finding::good("room", words)
        .unless(capacity_bytes > free_bytes, Grade::Unfit, "offer less, or mount the disk")
        .unless(capacity_bytes < least_bytes, Grade::Unfit, &more)
        .unless(capacity_bytes / 11 > most_bytes / 10, Grade::Weak, &less)
}

/// A short replica takes as many reads as a long one, so the need is least if all are full.
fn judge_reads(profile: &Profile, capacity_bytes: u64, reads_per_s: f64) -> Finding {
    let segments = capacity_bytes / profile.segment_bytes() as u64;
    let time = profile.slot().min(patience(profile.deadline())) * profile.window_slots;
    let [least, most] = [segments / u64::from(profile.sector_segments), segments].map(|replicas| {
        let reads = replicas.min(profile.node_replicas.into()) * (DRAWS_PER_REPLICA + 1);
        reads as f64 / time.as_secs_f64()
    });
    let [has, from, to] = [reads_per_s, least, most].map(|rate| grouped(rate.round() as u64));
    let words =
        format!("{has} random reads a second, and a full node's proofs take {from} to {to}");
    Finding::good("reads", words)
        .unless(reads_per_s < least, Grade::Unfit, "offer less, or use a faster disk")
        .unless(reads_per_s < most * HEADROOM, Grade::Weak, "watch `node status` as it fills")
}

/// A receipt waits for its batch to be synced, and the largest batch should take under a slot.
fn judge_writes(profile: &Profile, bytes_per_s: f64) -> Finding {
    let wanted = profile.segment_bytes() as f64 / profile.slot().as_secs_f64();
    let [has, needs] = [bytes_per_s, wanted].map(|rate| size(rate as u64));
    Finding::good("writes", format!("{has} a second, synced, and uploads want {needs}")).unless(
        bytes_per_s < wanted,
        Grade::Weak,
        "gateways will prefer other nodes",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reads_that_a_disk_needs_grow_with_what_it_offers() {
        let grade = |(tb, rate): (u64, f64)| {
            judge_reads(&Profile::production(), tb * 1_000_000_000_000, rate).grade
        };
        let disks = [(4, 160.), (4, 80.), (4, 22.), (1, 45.)];
        assert_eq!(disks.map(grade), [Grade::Good, Grade::Weak, Grade::Unfit, Grade::Weak]);
    }
}
