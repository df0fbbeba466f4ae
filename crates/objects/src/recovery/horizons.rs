//! Dating the sectors that cannot be read, so that what was written after they closed is not doubted.
//!
//! The ledger does not say when a sector closed. But it closes each one a term before its first end
//! at the latest, a renewal only makes an end later, and sectors are opened in the order of their ids.

use std::collections::BTreeMap;

use catalogue::Gap;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::calls::question::{Locate, Time};
use protocol::{Profile, SectorInfo, Tick, Window};

use super::{QUESTIONS_AT_ONCE, Recovery};
use crate::context::ASK_TIMEOUT;
use crate::failure::CatchUpError;

/// A sector is open throughout its last window, and its lane then needs a moment to stop.
const MARGIN_WINDOWS: u32 = 3;

impl Recovery {
    /// `known` are some of our sectors, which may not have been renewed as the unread ones have.
    pub(super) async fn lower_horizons(
        &self,
        gaps: &[Gap],
        known: &[SectorInfo],
    ) -> Result<(), CatchUpError> {
        let mut ends = BTreeMap::from_iter(known.iter().map(|it| (it.id, it.ends)));
        let unknown =
            Vec::from_iter(gaps.iter().map(|it| it.sector).filter(|it| !ends.contains_key(it)));
        let locate = |id| async move { self.network.ask(&Locate(id), ASK_TIMEOUT).await };
        let found: Vec<_> =
            stream::iter(unknown).map(locate).buffered(QUESTIONS_AT_ONCE).try_collect().await?;
        ends.extend(found.into_iter().flatten().map(|it| (it.id, it.ends)));
        let mut earliest = Window(u32::MAX);
        for end in ends.values_mut().rev() {
            earliest = earliest.min(*end);
            *end = earliest;
        }
        let now = self.network.time().await?;
        let date =
            |gap: &Gap| Some((gap.sector, closed_by(&self.profile, *ends.get(&gap.sector)?, now)?));
        let closed = Vec::from_iter(gaps.iter().filter_map(date));
        Ok(self.catalogue.lower_horizons(&closed).await?)
    }
}

/// A tick before which a sector took its last batch. A window has `window_slots` ticks or more, so
/// counting back from now errs towards a later one.
fn closed_by(profile: &Profile, first_end: Window, now: Time) -> Option<Tick> {
    let ticks_in = |windows: u32| u64::from(windows) * u64::from(profile.window_slots);
    let closed = first_end.0.checked_sub(profile.term_windows)? + MARGIN_WINDOWS;
    let extra_ticks = now.tick.0.checked_sub(ticks_in(now.window.0))?;
    (closed <= now.window.0).then_some(Tick(ticks_in(closed) + extra_ticks))
}
