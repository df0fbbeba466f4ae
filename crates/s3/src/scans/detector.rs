//! Telling scans from other reads, and deciding how far ahead of each to fetch. There is no I/O here.
//!
//! Every read might start a scan, so the keys that follow it are listed. A read of the first of
//! them lengthens that scan's streak, and the streak sets how many files are fetched ahead.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

use metadata::names::Name;

/// Beyond this many, the oldest scan that is not being prefetched for is forgotten. With more,
/// random reads would more often seem to continue one.
const MAX_SCANS: usize = 256;
/// How far a read may skip and still belong to a scan. Parallel clients read slightly out of order.
const MAX_SKIP: usize = 16;
/// Nothing is fetched until a third file has been read in order.
const UNREWARDED_STREAK: usize = 1;
/// Each further read in order lets so many more files be fetched ahead.
const FILES_PER_READ: usize = 16;
const MAX_FILES_AHEAD: usize = 1024;
/// A scan that has not been continued for so long leaves its share of the cache to the others.
const IDLE_TIME: Duration = Duration::from_secs(10);

pub(super) type ScanId = u64;

pub(super) struct Detector {
    /// The one that was read last comes first.
    scans: VecDeque<Scan>,
    next_id: ScanId,
    /// How far all scans together may be fetched ahead.
    ahead_bytes: u64,
}

/// What to do next for a scan.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// List so many keys, and pass them to [`Detector::listed`].
    List {
        after: Name,
        limit: usize,
    },
    Fetch(Name),
}

pub(super) struct Upcoming {
    pub(super) key: String,
    pub(super) size_bytes: u64,
}

struct Scan {
    id: ScanId,
    last_read: Instant,
    /// How many reads in order have followed the first.
    streak: usize,
    /// The files after the last that was read.
    upcoming: VecDeque<Upcoming>,
    /// How many of them have been fetched.
    fetched: usize,
    last_listed: Name,
    /// False while a listing is under way, and once the bucket has ended.
    can_list: bool,
}

impl Detector {
    pub(super) fn new(ahead_bytes: u64) -> Self {
        Self { scans: VecDeque::new(), next_id: 0, ahead_bytes }
    }

    /// The scan that this read continues or starts.
    pub(super) fn read(&mut self, name: Name, now: Instant) -> ScanId {
        let candidates = self.scans.iter().enumerate();
        let candidates = candidates.filter_map(|(at, scan)| Some((at, scan.skipped_by(&name)?)));
        let best =
            candidates.min_by_key(|&(at, skipped)| (Reverse(self.scans[at].streak), skipped));
        let continued = best.and_then(|(at, skipped)| Some((self.scans.remove(at)?, skipped)));
        let scan = match continued {
            Some((scan, skipped)) => scan.continued(skipped, now),
            None => {
                self.next_id += 1;
                Scan::new(self.next_id, name, now)
            }
        };
        if self.scans.len() == MAX_SCANS {
            let inactive = self.scans.iter().rposition(|scan| !scan.is_active(now));
            self.scans.remove(inactive.unwrap_or(MAX_SCANS - 1));
        }
        self.scans.push_front_mut(scan).id
    }

    /// `None` if the scan is far enough ahead.
    pub(super) fn next_step(&mut self, id: ScanId, now: Instant) -> Option<Step> {
        let active = self.scans.iter().filter(|scan| scan.is_active(now)).count();
        let share_bytes = self.ahead_bytes / active.max(1) as u64;
        self.find(id)?.next_step(share_bytes)
    }

    /// Takes the answer to a [`Step::List`] with this limit.
    pub(super) fn listed(&mut self, id: ScanId, files: Vec<Upcoming>, limit: usize) {
        let Some(scan) = self.find(id) else { return };
        scan.can_list = files.len() == limit;
        if let Some(last) = files.last() {
            scan.last_listed.key.clone_from(&last.key);
        }
        scan.upcoming.extend(files);
    }

    pub(super) fn forget(&mut self, id: ScanId) {
        self.scans.retain(|scan| scan.id != id);
    }

    fn find(&mut self, id: ScanId) -> Option<&mut Scan> {
        self.scans.iter_mut().find(|scan| scan.id == id)
    }
}

impl Scan {
    fn new(id: ScanId, first: Name, now: Instant) -> Self {
        Self {
            id,
            last_read: now,
            streak: 0,
            upcoming: VecDeque::new(),
            fetched: 0,
            last_listed: first,
            can_list: true,
        }
    }

    /// How many upcoming files come before this one, if it is among the next few.
    fn skipped_by(&self, name: &Name) -> Option<usize> {
        // Every read is tried on every scan, and nearly all are far from it.
        let is_within = name.key <= self.last_listed.key
            && name.key >= self.upcoming.front()?.key
            && name.bucket == self.last_listed.bucket;
        let mut near = self.upcoming.iter().take(MAX_SKIP + 1);
        is_within.then(|| near.position(|it| it.key == name.key))?
    }

    /// A skip halves the streak, so that reads which fall nearby by chance cannot build one up.
    fn continued(mut self, skipped: usize, now: Instant) -> Self {
        let max_streak = UNREWARDED_STREAK + MAX_FILES_AHEAD / FILES_PER_READ;
        self.streak = if skipped == 0 { max_streak.min(self.streak + 1) } else { self.streak / 2 };
        self.upcoming.drain(..=skipped);
        self.fetched = self.fetched.saturating_sub(skipped + 1);
        self.last_read = now;
        self
    }

    fn is_active(&self, now: Instant) -> bool {
        self.files_ahead() > 0 && now < self.last_read + IDLE_TIME
    }

    fn files_ahead(&self) -> usize {
        self.streak.saturating_sub(UNREWARDED_STREAK) * FILES_PER_READ
    }

    fn next_step(&mut self, share_bytes: u64) -> Option<Step> {
        let fetched_bytes: u64 = self.upcoming.range(..self.fetched).map(|it| it.size_bytes).sum();
        let wants_more = self.fetched < self.files_ahead() && fetched_bytes < share_bytes;
        if let Some(next) = self.upcoming.get(self.fetched).filter(|_| wants_more) {
            self.fetched += 1;
            return Some(Step::Fetch(self.last_listed.bucket.key(&next.key)));
        }
        if !self.can_list || (!wants_more && self.upcoming.len() >= MAX_SKIP) {
            return None;
        }
        self.can_list = false;
        let limit = (self.files_ahead() / 4).max(MAX_SKIP);
        Some(Step::List { after: self.last_listed.clone(), limit })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use metadata::names::Bucket;

    const FILES: usize = 20_000;
    const FILE_BYTES: u64 = 1000;

    /// A bucket of numbered files, and which of them have been prefetched and not read since.
    struct World {
        detector: Detector,
        ahead: HashSet<usize>,
        fetches: usize,
        now: Instant,
    }

    impl World {
        fn with_room_for(files: u64) -> Self {
            let detector = Detector::new(files * FILE_BYTES);
            Self { detector, ahead: HashSet::new(), fetches: 0, now: Instant::now() }
        }

        /// Says whether the file had been prefetched.
        fn read(&mut self, number: usize) -> bool {
            let key = |number| format!("{number:05}");
            let number_of = |name: Name| name.key.parse::<usize>().unwrap();
            let bucket = Bucket { tenant: "lab".into(), name: "data".into() };
            let scan = self.detector.read(bucket.key(key(number)), self.now);
            while let Some(step) = self.detector.next_step(scan, self.now) {
                match step {
                    Step::List { after, limit } => {
                        let file = |number| Upcoming { key: key(number), size_bytes: FILE_BYTES };
                        let files = (number_of(after) + 1..FILES).take(limit).map(file);
                        self.detector.listed(scan, files.collect(), limit);
                    }
                    Step::Fetch(name) => {
                        self.ahead.insert(number_of(name));
                        self.fetches += 1;
                    }
                }
            }
            self.ahead.remove(&number)
        }

        fn misses(&mut self, numbers: impl IntoIterator<Item = usize>) -> usize {
            numbers.into_iter().filter(|&number| !self.read(number)).count()
        }
    }

    #[test]
    fn a_scan_is_prefetched_from_its_fourth_file_to_the_end_and_each_file_once() {
        let mut world = World::with_room_for(100);
        assert_eq!(world.misses(FILES - 500..FILES), 3);
        assert_eq!(world.fetches, 497);
    }

    #[test]
    fn scans_share_the_room_while_they_are_active() {
        let mut world = World::with_room_for(100);
        assert_eq!(world.misses((0..300).flat_map(|number| [number, 5000 + number])), 6);
        assert_eq!(world.ahead.len(), 100);
        world.now += IDLE_TIME;
        world.read(300);
        assert_eq!(world.ahead.iter().filter(|&&number| number < 5000).count(), 100);
    }

    #[test]
    fn a_scan_survives_some_disorder_and_other_readers() {
        let (mut world, mut rng) = (World::with_room_for(100), StdRng::seed_from_u64(1));
        let mut order: Vec<_> = (0..1000).collect();
        order.chunks_mut(10).for_each(|ten| ten.swap(7, 9));
        let mut misses = 0;
        for number in order {
            misses += world.misses([number]);
            world.misses((0..10).map(|_| rng.random_range(2000..FILES)));
        }
        assert_eq!(misses, 3);
    }

    #[test]
    fn a_scan_that_is_being_prefetched_for_outlasts_a_flood_of_other_reads() {
        let mut world = World::with_room_for(100);
        world.misses(0..10);
        world.misses((0..2 * MAX_SCANS).map(|number| 2000 + 20 * number));
        assert_eq!(world.misses(10..500), 0);
        assert_eq!(world.fetches, (3..600).len(), "a scan that starts again fetches files twice");
    }

    #[test]
    fn random_reads_cause_almost_no_prefetching() {
        let (mut world, mut rng) = (World::with_room_for(1000), StdRng::seed_from_u64(1));
        world.misses((0..5000).map(|_| rng.random_range(0..FILES)));
        assert!(world.fetches < 50, "{}", world.fetches);
    }
}
