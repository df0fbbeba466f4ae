//! Requests that collided, against the versions that they left.

use super::Finding;
use crate::Record;
use crate::record::{Outcome, Requests, Versions};

/// An upload is saved at most once, however often it is completed, and never after an acknowledged
/// abort. A delete takes effect only if its condition holds. Whatever was acknowledged took effect.
pub(super) fn applied_once(record: &Record) -> Finding {
    let mut finding = Finding::default();
    for race in &record.races {
        for &Versions { completions, deletions } in &race.listings {
            let kept = match &race.requests {
                Requests::RetriedCompletion(outcomes) => explains(outcomes, completions),
                Requests::AbortedCompletion { completion, abort } => {
                    explains([completion], completions)
                        && (*abort != Outcome::Saved || completions == 0)
                }
                Requests::ConditionalDelete { size_matches, outcome } => {
                    explains([outcome], deletions) && (*size_matches || deletions == 0)
                }
            };
            finding.expect(kept, || format!("{race:?}"));
        }
    }
    finding
}

/// Whether attempts at one operation that had these outcomes can have left so many versions.
fn explains<'a>(attempts: impl IntoIterator<Item = &'a Outcome> + Copy, versions: usize) -> bool {
    match versions {
        0 => attempts.into_iter().all(|outcome| *outcome != Outcome::Saved),
        1 => attempts.into_iter().any(|outcome| !matches!(outcome, Outcome::Refused(_))),
        _ => false,
    }
}
