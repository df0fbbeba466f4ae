//! Verifiers that keep stalling, so that slots are void and a cheater might hope for a second chance.

use std::ops::Range;

use futures::future::join_all;
use rig::{Process, Rig};
use tokio::time::sleep;

/// In deadlines. A third of the pauses are long enough to sit a slot out.
const PAUSE: Range<f64> = 0.0..1.5;
const BETWEEN_PAUSES: Range<f64> = 1.0..6.0;

/// Freezes each verifier again and again, at times of its own, until `work` is done.
pub(crate) async fn during<T>(rig: &Rig, work: impl Future<Output = T>) -> T {
    let (verifiers, deadline) = (rig.verifiers(), rig.profile().deadline());
    let keep_stalling = async |verifier: &Process| {
        loop {
            sleep(deadline.mul_f64(rand::random_range(BETWEEN_PAUSES))).await;
            verifier.pause();
            sleep(deadline.mul_f64(rand::random_range(PAUSE))).await;
            verifier.resume();
        }
    };
    let done = tokio::select! {
        done = work => done,
        _ = join_all(verifiers.iter().map(keep_stalling)) => unreachable!("they stall for ever"),
    };
    verifiers.iter().for_each(Process::resume);
    done
}
