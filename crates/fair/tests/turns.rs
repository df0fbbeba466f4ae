//! Turns in the fair queue.

use fair::{QueueFull, Turns};
use futures::FutureExt;

#[test]
fn a_flooder_is_refused_and_a_newcomer_waits_for_one_of_its_reads_at_most() {
    let turns = Turns::new(1, 8);
    let running = turns.turn("flooder").now_or_never().unwrap();
    let mut flood: Vec<_> = (0..4).map(|_| Box::pin(turns.turn("flooder"))).collect();
    assert!(flood.iter_mut().all(|waiting| waiting.now_or_never().is_none()));
    assert!(matches!(turns.turn("flooder").now_or_never(), Some(Err(QueueFull))));

    let mut newcomer = Box::pin(turns.turn("lab"));
    assert!((&mut newcomer).now_or_never().is_none());
    drop(running);
    drop((&mut flood[0]).now_or_never().unwrap());
    assert!((&mut flood[1]).now_or_never().is_none());
    assert!(newcomer.now_or_never().unwrap().is_ok());
}

#[test]
fn no_turn_is_lost_to_a_caller_who_hangs_up() {
    let turns = Turns::new(1, 8);
    let running = turns.turn(0).now_or_never().unwrap();
    let [mut before, mut after] = [1, 2].map(|caller| Box::pin(turns.turn(caller)));
    assert!((&mut before).now_or_never().is_none() && (&mut after).now_or_never().is_none());
    drop(before);
    drop(running);
    drop(after);
    let again = turns.turn(3).now_or_never().unwrap();
    assert!(again.is_ok() && turns.turn(4).now_or_never().is_none());
}
