//! What is sealed when, and how.

use std::time::{Duration, Instant};

use node::sealer::Aim::{Cheapest, Soonest};
use node::sealer::Class::{Bulk, Prompt, Restore};
use node::sealer::{Class, Means, Schedule};
use protocol::calls::node::Room;

use super::key;

const LINGER: Duration = Duration::from_secs(1);

fn schedule() -> Schedule<u32> {
    Schedule::new(Means { threads: 4, lanes: 16, append_segments: 24, linger: LINGER })
}

fn segments(count: u32) -> Vec<u32> {
    (0..count).collect()
}

fn start_all(schedule: &mut Schedule<u32>, now: Instant) -> Vec<(Class, usize)> {
    std::iter::from_fn(|| schedule.start(now)).map(|(class, batch)| (class, batch.len())).collect()
}

#[test]
fn bulk_gets_a_core_each_while_that_is_quickest_and_lanes_after_that() {
    let (mut light, mut heavy, now) = (schedule(), schedule(), Instant::now());
    assert!(
        light.add_upload(key(1), segments(4), Soonest)
            && heavy.add_upload(key(1), segments(18), Soonest)
    );
    assert_eq!(start_all(&mut light, now), [(Bulk, 1); 4]);
    assert_eq!(start_all(&mut heavy, now), [(Bulk, 16), (Bulk, 1), (Bulk, 1)]);
    assert!(light.add_upload(key(1), segments(3), Soonest));
    assert_eq!(start_all(&mut light, now), []);
    light.finish(Bulk);
    assert_eq!(start_all(&mut light, now), [(Bulk, 1)]);
}

#[test]
fn short_appends_that_ask_for_lanes_share_them_across_owners_and_take_no_prompt_place() {
    let (mut schedule, now) = (schedule(), Instant::now());
    assert!(schedule.add_upload(key(1), segments(1), Cheapest));
    assert!(schedule.add_upload(key(2), segments(2), Cheapest));
    assert_eq!(schedule.room(&key(1)).prompt_segments, 4);
    assert_eq!(start_all(&mut schedule, now), [(Bulk, 3)]);
}

#[test]
fn a_flood_of_repairs_takes_every_core_and_still_delays_no_upload() {
    let (mut schedule, now) = (schedule(), Instant::now());
    schedule.add_restore(segments(200), now);
    assert_eq!(start_all(&mut schedule, now), [(Restore, 16); 4]);
    assert_eq!(schedule.room(&key(1)).prompt_segments, 4);
    assert!(
        schedule.add_upload(key(1), segments(2), Soonest)
            && schedule.add_upload(key(1), segments(2), Soonest)
    );
    assert_eq!(start_all(&mut schedule, now), [(Prompt, 1); 4]);
}

#[test]
fn a_short_append_starts_at_once_and_alone_however_much_bulk_there_is() {
    let (mut schedule, now) = (schedule(), Instant::now());
    assert!(schedule.add_upload(key(1), segments(64), Soonest));
    assert_eq!(start_all(&mut schedule, now), [(Bulk, 16); 4]);
    assert!(schedule.add_upload(key(1), segments(64), Soonest));
    assert_eq!(schedule.room(&key(1)), Room { prompt_segments: 2, segments: 2 });
    assert!(schedule.add_upload(key(1), segments(2), Soonest));
    assert_eq!(start_all(&mut schedule, now), [(Prompt, 1); 2]);
}

#[test]
fn repairs_keep_one_thread_however_many_uploads_there_are() {
    let (mut schedule, now) = (schedule(), Instant::now());
    assert!(schedule.add_upload(key(1), segments(64), Soonest));
    schedule.add_restore(segments(200), now);
    let started = start_all(&mut schedule, now);
    assert_eq!(started, [(Bulk, 16), (Bulk, 16), (Bulk, 16), (Bulk, 16), (Restore, 16)]);
}

#[test]
fn repairs_linger_to_share_lanes_but_not_for_long() {
    let (mut schedule, now) = (schedule(), Instant::now());
    schedule.add_restore(segments(2), now);
    assert_eq!(start_all(&mut schedule, now), []);
    schedule.add_restore(segments(3), now + LINGER / 2);
    assert_eq!(start_all(&mut schedule, now + LINGER), [(Restore, 5)]);
}

#[test]
fn two_long_appends_are_taken_beyond_the_room_on_offer_and_a_greedy_owner_leaves_some() {
    let mut schedule = schedule();
    assert_eq!(schedule.room(&key(1)), Room { prompt_segments: 4, segments: 64 });
    assert!(
        !schedule.takes(&key(1), 113, Soonest)
            && !schedule.add_upload(key(1), segments(113), Soonest)
    );
    assert!(schedule.add_upload(key(1), segments(64), Soonest));
    assert_eq!(schedule.room(&key(1)).segments, 2);
    assert_eq!(schedule.room(&key(2)).segments, 32);
    assert!(
        schedule.takes(&key(1), 48, Soonest) && schedule.add_upload(key(1), segments(48), Soonest)
    );
    assert!(!schedule.add_upload(key(1), segments(3), Soonest));
    assert!((0..8).all(|_| schedule.add_upload(key(1), segments(1), Soonest)));
    assert_eq!(schedule.room(&key(1)), Room { prompt_segments: 0, segments: 0 });
    assert!(!schedule.add_upload(key(1), segments(1), Soonest));
    assert_eq!(schedule.room(&key(2)), Room { prompt_segments: 0, segments: 8 });

    assert!(schedule.add_upload(key(2), vec![999], Soonest));
    schedule.start(Instant::now());
    assert!(schedule.start(Instant::now()).unwrap().1.contains(&999));
    schedule.retain(|_| false);
    assert_eq!(schedule.room(&key(1)), Room { prompt_segments: 2, segments: 64 });
}
