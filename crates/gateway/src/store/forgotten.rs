//! Saving again what neither a restored ledger nor the catalogue knows of.
//!
//! A catalogue that is empty or old cannot tell what it lacks. Nor can one that is as its gateway left
//! it, since the ledger has forgotten who had the key last. So a gateway that starts after a
//! restore takes all that the ledger has forgotten for one more [`Gap`], and refuses what that could
//! change. The gap closes once the nodes have been searched, and what they had is on the ledger.

use std::collections::{BTreeMap, BTreeSet};

use daemon::lock;
use futures::{StreamExt, stream};
use protocol::Entry;
use protocol::calls::question::{IDS_PER_HISTORY, Time};
use tokio::time::Instant;

use super::catch_up::Behind;
use super::read_back::Interrupted;
use super::{Failure, Store};
use crate::archive::{Recovery, Salvage, SalvageError, Source, Standing};
use crate::catalogue::{CatalogueError, Gap};
use crate::metadata::{Kind, Metadata, now_ms};
use crate::names::Serial;

/// Each is held whole in memory.
const BATCHES_AT_ONCE: usize = 16;
const ENTRIES_AT_ONCE: usize = 64;

/// An entry that the nodes have and the catalogue lacks.
#[derive(Clone, Copy)]
struct Stray {
    /// Its position among the search's sources.
    home: usize,
    standing: Standing,
    /// The hash of what it does. Every true copy of an entry has the same.
    effect: blake3::Hash,
    is_disputed: bool,
    /// It is a file that is a term old. The lost history may have renewed it, or may have deleted it
    /// by an entry that has ended since.
    may_be_deleted: bool,
}

impl Store {
    /// Opens the gap, unless the ledger is known to have all that matters again.
    pub(super) async fn expect_forgotten(&self, now: Time) -> Result<(), Behind> {
        let term_slots =
            u64::from(self.profile.term_windows) * u64::from(self.profile.window_slots);
        if now.history() > 0
            && now.tick.0 % IDS_PER_HISTORY < term_slots
            && self.statements.read().await?.recovered_history() < now.history()
        {
            self.catalogue.expect_forgotten(now.history()).await?;
        }
        Ok(())
    }

    /// Searches the nodes once, and says whether that closed the gap. Only a gateway that is in
    /// service can save what it finds.
    pub(super) async fn search_nodes(&self, gap: Gap, recovery: &Recovery) -> Result<bool, Behind> {
        let history = self.history_of_gaps().await?;
        let known = self.directory.listing().nodes.clone();
        let salvage = Salvage::begin(&self.archive, recovery, history, known).await;
        let salvage = &salvage.map_err(Interrupted::Recovery)?;
        let sources = salvage.sources();
        let recovered = self.statements.read().await?.recovered_history();
        let mut strays = self.find_strays(salvage, &sources, recovered).await?;

        let takes_any = self.lost_sectors.contains(&gap.sector);
        let is_sound =
            |it: &Stray| takes_any || (it.standing == Standing::Saved && !it.is_disputed);
        let unsound = strays.extract_if(.., |_, stray| !is_sound(stray)).count();
        let old = strays.extract_if(.., |_, stray| stray.may_be_deleted && !takes_any).count();
        let mut unreadable = None;
        if !strays.is_empty() {
            tracing::warn!(entries = strays.len(), "the nodes have entries from after the backup");
            if self.catalogue.is_doubting() {
                return Ok(false);
            }
            let strays = &strays;
            let homes = BTreeSet::from_iter(strays.values().map(|stray| stray.home));
            let save =
                |home: usize| Box::pin(self.save_strays(salvage, &sources[home], home, strays));
            let saves = stream::iter(homes).map(save).buffer_unordered(BATCHES_AT_ONCE);
            for outcome in saves.concat().await {
                match outcome {
                    Ok(failure) => unreadable = unreadable.or(failure),
                    Err(failure) => return Err(Behind::Unsaved(failure)),
                }
            }
        }

        let unsound = (unsound > 0).then(|| format!("too few nodes agree on {unsound} entries"));
        let old = (old > 0).then(|| {
            format!("{old} files are a term old, and may have been renewed or deleted since")
        });
        let unseen = salvage.silence().or(salvage.failure());
        match unsound.or(unreadable).or(unseen).or(old) {
            Some(doubt) if !takes_any => {
                tracing::warn!(
                    sector = %gap.sector, doubt,
                    "cannot be sure of all that was saved after the ledger's backup, and will try \
                     again. To go on with what can be found, name this sector in `lost_sectors`"
                );
                if !self.catalogue.is_doubting() {
                    *lock(&self.next_search) = Some(Instant::now() + self.profile.window());
                }
                return Ok(false);
            }
            Some(doubt) => tracing::warn!(doubt, "going on with what was found of a lost history"),
            None => {}
        }
        self.catalogue.narrow_gap(gap, Vec::new()).await?;
        Ok(true)
    }

    /// The best copy of each entry that is to be saved again. All that the histories before
    /// `recovered` had lost was saved again at the time.
    async fn find_strays(
        &self,
        salvage: &Salvage<'_>,
        sources: &[Source],
        recovered: u64,
    ) -> Result<BTreeMap<Serial, Stray>, CatalogueError> {
        let settled = self.catalogue.settled_through().await?;
        let search = |home: usize| async move {
            let mut found = Vec::new();
            for entry in salvage.entries(&sources[home]).await {
                let (version, metadata) = (serial_of(&entry), Metadata::of(&entry.label).ok());
                let old = metadata.as_ref().filter(|it| self.is_a_term_old(it)).map(|it| &it.kind);
                // The backup shows what became of an old entry, unless it was saved after that.
                let has_ended = old.is_some_and(|kind| {
                    matches!(kind, Kind::Part(_))
                        || !salvage.may_postdate_backup(&sources[home], &entry, recovered)
                });
                // Any other kind does no harm if it is out of date, since its successor is kept.
                let may_be_deleted = old.is_some_and(|kind| kind.file().is_some());
                if version <= settled || has_ended || self.catalogue.claim(version).await?.is_some()
                {
                    continue;
                }
                if let Some(Metadata { modified_ms, .. }) = metadata
                    && self.catalogue.was_refused(&entry.label, modified_ms).await?
                {
                    continue;
                }
                let standing = salvage.standing_of(&sources[home], &entry).await;
                let is_disputed = metadata.is_none();
                let effect = blake3::hash(&codec::encode(&metadata.map(|it| it.kind)));
                let stray = Stray { home, standing, effect, is_disputed, may_be_deleted };
                found.extend((standing > Standing::Unsaved).then_some((version, stray)));
            }
            Ok::<_, CatalogueError>(found)
        };
        let mut searches =
            stream::iter(0..sources.len()).map(search).buffer_unordered(BATCHES_AT_ONCE);
        let mut strays = BTreeMap::new();
        while let Some(found) = searches.next().await {
            for (version, stray) in found? {
                strays.entry(version).and_modify(|it: &mut Stray| it.meet(stray)).or_insert(stray);
            }
        }
        Ok(strays)
    }

    /// Nodes keep forgotten sectors for good. An entry that is a term old may have been deleted
    /// since, by an entry that has ended. The clock judges this, since a restore sets windows back.
    fn is_a_term_old(&self, entry: &Metadata) -> bool {
        let term = self.profile.window().saturating_mul(self.profile.term_windows);
        u128::try_from(now_ms().saturating_sub(entry.modified_ms))
            .is_ok_and(|age| age >= term.as_millis())
    }

    /// Saves one batch's strays under their own serials, so each keeps its place in the order and is
    /// charged for once. For each that cannot be read, it gives the reason.
    async fn save_strays(
        &self,
        salvage: &Salvage<'_>,
        source: &Source,
        home: usize,
        strays: &BTreeMap<Serial, Stray>,
    ) -> Vec<Result<Option<String>, Failure>> {
        let mut entries = salvage.entries(source).await;
        entries.retain(|entry| strays.get(&serial_of(entry)).is_some_and(|it| it.home == home));
        let save = |entry: Entry| async move {
            if !self.leads() {
                return Err(Failure::Busy);
            } else if Metadata::of(&entry.label).is_err() {
                return Ok(Some("an entry is of a later format".into()));
            }
            match salvage.rewrite(source, &entry).await {
                Ok(drafts) => self.save_entry(entry.label, drafts).await.map(|_| None),
                Err(SalvageError::Unreadable(why)) => Ok(Some(why)),
                Err(SalvageError::Save(error)) => Err(error.into()),
            }
        };
        stream::iter(entries).map(save).buffer_unordered(ENTRIES_AT_ONCE).collect().await
    }
}

impl Stray {
    /// Takes in another copy of the same entry.
    fn meet(&mut self, other: Self) {
        let is_disputed = self.is_disputed || other.is_disputed || self.effect != other.effect;
        if other.standing > self.standing {
            *self = other;
        }
        self.is_disputed = is_disputed;
    }
}

fn serial_of(entry: &Entry) -> Serial {
    Serial(entry.label.version.cast_signed())
}
