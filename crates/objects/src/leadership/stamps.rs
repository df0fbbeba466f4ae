//! Noticing that this machine was put back to a snapshot, memory and all.
//!
//! Nothing on the machine can tell, and the lease is still ours. So every confirmation also shows the
//! verifiers a stamp, whose count rises. If one of them holds a stamp of this run that we have not
//! made, we have been further than we remember, and may have acknowledged writes there.

use std::sync::Mutex;

use catalogue::Witness;
use daemon::lock;
use metadata::now_ms;
use protocol::calls::history::Stamp;
use tokio::sync::watch;

use super::Leadership;
use crate::context::ASK_TIMEOUT;
use crate::failure::CatchUpError;

#[derive(Default)]
pub(super) struct Stamps {
    latest: Mutex<Latest>,
    surprise: watch::Sender<Option<Surprise>>,
}

/// What it means that a verifier holds a stamp which this run has not made.
#[derive(Clone, Copy)]
enum Surprise {
    /// Our very first stamp met it. A catalogue that is put back gives out its runs' numbers again.
    NumberInUse,
    PutBack,
}

#[derive(Default)]
struct Latest {
    count: u64,
    nonce: u64,
    /// The count waits for this, or a run that is cut off could overtake its own future.
    is_accepted: bool,
}

impl Leadership {
    /// Fails if this run has been further than it remembers.
    pub(crate) async fn check_memory(&self) -> Result<(), CatchUpError> {
        let shown = self.next_stamp()?;
        let others = self.network.show_stamp(shown, ASK_TIMEOUT).await?;
        let mut latest = lock(&self.stamps.latest);
        if others.iter().any(|it| it.count == shown.count || latest.rules_out(it)) {
            let is_first = latest.count == 0 && !latest.is_accepted;
            let surprise = if is_first { Surprise::NumberInUse } else { Surprise::PutBack };
            self.stamps.surprise.send_modify(|first| _ = first.get_or_insert(surprise));
        }
        match *self.stamps.surprise.borrow() {
            Some(Surprise::NumberInUse) => return Err(CatchUpError::NumberInUse),
            Some(Surprise::PutBack) => return Err(CatchUpError::PutBack),
            None => {}
        }
        latest.is_accepted |= latest.count == shown.count;
        Ok(())
    }

    fn next_stamp(&self) -> Result<Stamp, CatchUpError> {
        let mut latest = lock(&self.stamps.latest);
        // Until it has caught up, a run takes no write and has no witness.
        if latest.is_accepted && !self.catalogue.is_doubting() {
            self.catalogue.witness_stamp(latest.count + 1)?;
            // A snapshot has the state of the random numbers too.
            let nonce = rand::random::<u64>() ^ now_ms().cast_unsigned();
            *latest = Latest { count: latest.count + 1, nonce, is_accepted: false };
        }
        Ok(Stamp { run: self.run.number(), count: latest.count, nonce: latest.nonce })
    }

    /// Returns why the run must end.
    pub(crate) async fn until_put_back(&self) -> &'static str {
        _ = self.stamps.surprise.subscribe().wait_for(Option::is_some).await;
        match *self.stamps.surprise.borrow() {
            Some(Surprise::NumberInUse) => "an earlier run had its number",
            _ => "its machine was put back to a snapshot",
        }
    }

    /// Dismisses a witness whose last run went further than it has noted.
    pub(crate) async fn check_witness(&self, witness: &Witness) -> Result<(), CatchUpError> {
        let Some((run, count)) = witness.last_stamp() else { return Ok(()) };
        let held = self.network.show_stamp(Stamp { run, count: 0, nonce: 0 }, ASK_TIMEOUT).await?;
        if held.iter().any(|it| it.count > count) {
            tracing::warn!("{}", CatchUpError::PutBack);
            witness.dismiss()?;
        }
        Ok(())
    }
}

impl Latest {
    fn rules_out(&self, stamp: &Stamp) -> bool {
        stamp.count > self.count || (stamp.count == self.count && stamp.nonce != self.nonce)
    }
}
