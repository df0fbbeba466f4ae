//! What a first design would do on the same disk: a file for each replica, with its Merkle tree
//! behind its bytes level by level, and all of a window's openings asked for at once.
//!
//! Only the reads are made, with no hashing and no network, and with the whole deadline to use.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::Result;
use proof::LEAF_BYTES;
use proof::challenge::DRAWS_PER_REPLICA;
use protocol::calls::node::Target;
use rustix::fs::{Advice, fadvise};
use serde_json::{Value, json};

use crate::device::{self, Requests};
use crate::holdings::Holdings;

/// Files stand for several replicas each, which spares the naive layout some reads of folders.
const FILES: u64 = 2000;
const HASH_BYTES: u64 = 32;
/// As many as a node has.
const THREADS: usize = 4;
const SLOTS: u32 = 15;

pub(crate) fn fill(holdings: &Holdings) -> Result<()> {
    let leaves = holdings.layout.leaves(holdings.segments());
    let bytes = vec![1; leaves as usize * LEAF_BYTES + 2 * (leaves * HASH_BYTES) as usize];
    fs::create_dir_all(holdings.dir.join("naive"))?;
    (0..FILES).try_for_each(|position| fs::write(path(holdings, position), &bytes))?;
    rustix::fs::sync();
    Ok(())
}

pub(crate) fn compare(holdings: &Holdings) -> Result<()> {
    device::drop_caches()?;
    device::keep_uncached(holdings.config.data_dir.clone());
    let (store, segments) = (holdings.open_store()?, holdings.segments());
    let ours = |position, leaf| {
        let target = Target::sealed(Holdings::replica(position), segments, leaf);
        Ok(store.open_leaf(&target, true).map(drop)?)
    };
    let naive = |position, leaf| open_naively(holdings, position, leaf);
    let in_a_window = holdings.replicas() * (1 + DRAWS_PER_REPLICA);
    let in_a_slot = in_a_window / u64::from(holdings.genesis.profile.window_slots);
    let report = json!({
        "our_layout_in_slots": answer(holdings, ours, SLOTS, in_a_slot)?,
        "our_layout_at_once": answer(holdings, ours, 1, in_a_window)?,
        "naive_layout_in_slots": answer(holdings, naive, SLOTS, in_a_slot)?,
        "naive_layout_at_once": answer(holdings, naive, 1, in_a_window)?,
    });
    println!("{report}");
    Ok(())
}

/// Works through challenges a slot apart, oldest first, and drops what is past its deadline.
fn answer(
    holdings: &Holdings,
    open: impl Fn(u64, u64) -> Result<()> + Sync,
    challenges: u32,
    openings_each: u64,
) -> Result<Value> {
    let (profile, leaves) =
        (&holdings.genesis.profile, holdings.layout.leaves(holdings.segments()));
    let (began, before) = (Instant::now(), Requests::under(&holdings.dir)?);
    let [taken, made, in_time] = [0; 3].map(AtomicU64::new);
    let asked = u64::from(challenges) * openings_each;
    let work = || -> Result<()> {
        for number in
            (0..).map(|_| taken.fetch_add(1, Ordering::Relaxed)).take_while(|&it| it < asked)
        {
            let sent = profile.slot() * (number / openings_each) as u32;
            std::thread::sleep(sent.saturating_sub(began.elapsed()));
            let is_in_time = || began.elapsed() < sent + profile.deadline();
            if is_in_time() {
                open(rand::random_range(0..holdings.replicas()), rand::random_range(0..leaves))?;
                made.fetch_add(1, Ordering::Relaxed);
                in_time.fetch_add(is_in_time().into(), Ordering::Relaxed);
            }
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads = [(); THREADS].map(|()| scope.spawn(work));
        threads.into_iter().try_for_each(|thread| thread.join().expect("reading does not panic"))
    })?;
    let reads = Requests::under(&holdings.dir)?.since(before).reads;
    Ok(json!({
        "asked": asked,
        "in_time": in_time.into_inner(),
        "reads_per_opening": reads as f64 / made.into_inner() as f64,
    }))
}

/// Reads the leaf, and its sibling on each level. Levels that share a page cost one read.
fn open_naively(holdings: &Holdings, position: u64, leaf: u64) -> Result<()> {
    let file = File::open(path(holdings, position))?;
    fadvise(&file, 0, None, Advice::Random)?;
    file.read_exact_at(&mut [0; LEAF_BYTES], leaf * LEAF_BYTES as u64)?;
    let mut width = holdings.layout.leaves(holdings.segments());
    let (mut level_offset, mut index) = (width * LEAF_BYTES as u64, leaf);
    while width > 1 {
        let sibling = (index ^ 1).min(width - 1);
        file.read_exact_at(&mut [0; HASH_BYTES as usize], level_offset + sibling * HASH_BYTES)?;
        (level_offset, index, width) =
            (level_offset + width * HASH_BYTES, index / 2, width.div_ceil(2));
    }
    device::evict(&file);
    Ok(())
}

fn path(holdings: &Holdings, position: u64) -> PathBuf {
    holdings.dir.join("naive").join((position % FILES).to_string())
}
