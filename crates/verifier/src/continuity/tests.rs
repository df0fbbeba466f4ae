use protocol::SectorId;
use tempfile::{NamedTempFile, TempPath};

use super::*;

const LANE: LaneId = LaneId { sector: SectorId(1), segment: 0 };
const OTHER_LANE: LaneId = LaneId { sector: SectorId(2), segment: 0 };

struct Machine {
    note: TempPath,
    key_file: NamedTempFile,
}

impl Machine {
    fn new() -> Self {
        let note = NamedTempFile::with_prefix_in(PREFIX, MEMORY).unwrap().into_temp_path();
        Self { note, key_file: NamedTempFile::new().unwrap() }
    }

    /// One whose verifier has served up to this height and write, with no lane in doubt.
    fn after_a_run_to(height: u64, writes: u64) -> Self {
        let machine = Self::new();
        let run = machine.start(0, 0);
        answer_from(&run, height);
        run.doubt_only(&BTreeSet::new());
        run.saw_journal(7, writes);
        machine
    }

    fn start(&self, height: u64, writes: u64) -> Continuity {
        self.start_from(Position { watermark: Some(state(height)), journal: 7, writes })
    }

    fn start_from(&self, disk: Position) -> Continuity {
        Continuity::open(self.note.to_path_buf(), self.key_file.path(), disk)
    }
}

fn state(height: u64) -> Attestation {
    Attestation { height, rules: 1, digest: [height as u8; 32] }
}

fn answer_from(run: &Continuity, height: u64) {
    run.move_watermark(state(height), || io::Result::Ok(())).unwrap();
}

#[test]
fn only_the_disk_that_the_last_run_left_is_vouched_for() {
    let machine = Machine::after_a_run_to(10, 5);
    for (height, writes) in [(9, 5), (10, 4), (11, 5), (10, 7)] {
        let run = machine.start(height, writes);
        assert!(!run.is_unbroken() && run.doubts(LANE), "{height} {writes}");
    }
    let of_a_fork = Some(Attestation { digest: [0; 32], ..state(10) });
    for (watermark, journal) in [(of_a_fork, 7), (Some(state(10)), 8)] {
        assert!(!machine.start_from(Position { watermark, journal, writes: 5 }).is_unbroken());
    }
    let run = machine.start(10, 5);
    assert!(run.is_unbroken() && !run.doubts(LANE));
}

#[test]
fn a_crash_within_a_write_breaks_nothing_and_the_next_run_rules_out_the_other_outcome() {
    for (height, other) in [(10, 11), (11, 10)] {
        let machine = Machine::after_a_run_to(10, 5);
        machine.start(10, 5).move_watermark(state(11), || Err(())).unwrap_err();
        assert!(machine.start(height, 6).is_unbroken());
        assert!(!machine.start(other, 6).is_unbroken() && !machine.start(height, 5).is_unbroken());
    }
}

#[test]
fn a_restart_settles_nothing_that_was_in_doubt() {
    let machine = Machine::new();
    machine.start(10, 5).saw_journal(7, 0);
    let run = machine.start(10, 5);
    assert!(!run.is_unbroken());
    answer_from(&run, 11);
    let run = machine.start(11, 5);
    assert!(run.is_unbroken() && run.doubts(OTHER_LANE));
    run.doubt_only(&[LANE].into());
    let run = machine.start(11, 5);
    assert!(run.doubts(LANE) && !run.doubts(OTHER_LANE));
}

#[test]
fn the_operators_word_outlasts_a_restart_but_covers_no_restore() {
    let machine = Machine::new();
    let run = machine.start(10, 5);
    assert!(run.take_operators_word());
    run.saw_a_later_mark();
    run.doubt_only(&[LANE].into());
    assert!(run.is_unbroken() && !run.doubts(LANE));
    let run = machine.start(10, 5);
    assert!(run.is_unbroken());
    answer_from(&run, 11);
    let restored = machine.start(10, 5);
    assert!(!restored.take_operators_word() && !restored.is_unbroken());
}

#[test]
fn a_witness_that_is_ahead_overrules_the_note_for_good() {
    let machine = Machine::after_a_run_to(10, 5);
    let run = machine.start(10, 5);
    run.saw_a_later_mark();
    assert!(!run.is_unbroken() && run.doubts(LANE) && !machine.start(10, 5).is_unbroken());
}

#[test]
fn a_damaged_note_vouches_for_nothing_and_a_deleted_one_is_written_again() {
    let machine = Machine::after_a_run_to(10, 5);
    let mut bytes = fs::read(&machine.note).unwrap();
    bytes[8] ^= 1;
    fs::write(&machine.note, bytes).unwrap();
    let run = machine.start(10, 5);
    assert!(!run.is_unbroken());
    fs::remove_file(&machine.note).unwrap();
    answer_from(&run, 11);
    assert!(machine.start(11, 5).is_unbroken());
}

#[test]
fn a_note_that_is_ahead_shows_the_lost_height_at_each_start_of_the_same_installation() {
    let machine = Machine::after_a_run_to(10, 5);
    for (height, lost) in [(9, Some(10)), (9, Some(10)), (11, None), (10, None)] {
        assert_eq!(machine.start(height, 5).lost_height, lost, "{height}");
    }
    let disk = Position { watermark: Some(state(9)), journal: 7, writes: 5 };
    assert_eq!(machine.start_from(Position { watermark: None, ..disk }).lost_height, None);
    let copy = Continuity::open(machine.note.to_path_buf(), Path::new("/copy/key"), disk);
    assert_eq!(copy.lost_height, None);
}

#[test]
fn a_copy_of_a_note_vouches_for_nothing() {
    let machine = Machine::after_a_run_to(10, 5);
    let backup = NamedTempFile::new_in(MEMORY).unwrap();
    fs::copy(&machine.note, &backup).unwrap();
    answer_from(&machine.start(10, 5), 11);
    backup.persist(&machine.note).unwrap();
    let run = machine.start(10, 5);
    assert!(!run.is_unbroken() && run.doubts(LANE));
}

#[test]
fn nor_does_one_that_is_restored_in_place_with_its_times() {
    let machine = Machine::after_a_run_to(10, 5);
    let file = File::options().write(true).open(&machine.note).unwrap();
    let changed = || rustix::fs::fstat(&file).unwrap().st_ctime;
    let (backup, backed_up) = (fs::read(&machine.note).unwrap(), changed());
    let modified = file.metadata().unwrap().modified().unwrap();
    let run = machine.start(10, 5);
    while changed() <= backed_up + 2 {
        std::thread::sleep(std::time::Duration::from_millis(100));
        answer_from(&run, 11);
    }
    assert!(machine.start(11, 5).is_unbroken());
    file.write_all_at(&backup, 0).unwrap();
    file.set_modified(modified).unwrap();
    let run = machine.start(10, 5);
    assert!(!run.is_unbroken() && run.doubts(LANE));
}

#[test]
fn a_note_is_removed_once_its_verifiers_key_is_gone() {
    let [kept, gone] = [(); 2].map(|()| Machine::after_a_run_to(10, 5));
    drop(gone.key_file);
    remove_litter();
    assert!(kept.note.exists() && !gone.note.exists());
}
