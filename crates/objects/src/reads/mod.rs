//! Finding versions, without showing one that has ended or that the gateway cannot vouch for.

mod lookups;
mod sealed;
mod settings;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use archive::Archive;
use catalogue::{Catalogue, CatalogueError, Page, Query, Term, Version};
use client::{ReadCache, Reader};
use futures::{StreamExt, TryStreamExt, stream};
use metadata::Rent;
use metadata::lock::Lock;
use metadata::names::{Bucket, Name, Serial};
use metadata::schedule::Schedule;
use prometheus_client::registry::Registry;
use protocol::Claim;
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub use self::settings::PublicName;
use crate::context::{Handles, Options};
use crate::expiry::{Ends, Expiry, first_end};
use crate::failure::Failure;
use crate::leadership::Leadership;

const REVIEWS_AT_ONCE: usize = 256;
const SEARCHES_AT_ONCE: usize = 16;
/// How long one request may go on clearing ended names out of its way. Its retry takes up from there.
const CLEARING_PATIENCE: Duration = Duration::from_secs(20);

/// Answers questions about names, versions and settings.
pub struct Reads {
    archive: Archive,
    catalogue: Arc<Catalogue>,
    schedule: Schedule,
    leadership: Arc<Leadership>,
    expiry: Arc<Expiry>,
    /// Its contents expire, so that even a popular file is asked of its nodes several times a window.
    pub cache: Option<Arc<ReadCache>>,
    /// Whether the catalogue is served as it is, without the ledger.
    is_read_only: bool,
    /// Whether such a catalogue may lack any name.
    is_partial: bool,
    /// Whether the catalogue is known to lack no unfinished upload.
    knows_uploads: AtomicBool,
    /// For better copies of files that could not be read.
    searches: Arc<Semaphore>,
}

impl Reads {
    pub(crate) fn build(
        handles: &Handles,
        leadership: &Arc<Leadership>,
        expiry: &Arc<Expiry>,
        options: &Options,
        registry: &mut Registry,
    ) -> Self {
        let cache_bytes = options.read_cache_bytes.unwrap_or(512 << 20);
        Self {
            archive: handles.archive.clone(),
            catalogue: handles.catalogue.clone(),
            schedule: handles.schedule,
            leadership: leadership.clone(),
            expiry: expiry.clone(),
            cache: (cache_bytes > 0)
                .then(|| ReadCache::new(cache_bytes, handles.profile.window() / 4, registry)),
            is_partial: options.is_partial,
            is_read_only: options.read_only,
            knows_uploads: options.read_only.into(),
            searches: Arc::new(Semaphore::new(SEARCHES_AT_ONCE)),
        }
    }

    /// One version of a key, or else its newest. It fails rather than say that there is no file
    /// when the catalogue is partial, or give as the newest one that a lost entry may have hidden.
    pub async fn version(
        &self,
        name: &Name,
        id: Option<Serial>,
    ) -> Result<Option<Version>, Failure> {
        let terms = |found: &Option<Version>| found.iter().map(Version::term).collect();
        let found = self.without_ended(|| self.catalogue.version(name, id), terms).await?;
        if found.as_ref().is_none_or(|it| id.is_none() && it.file().is_none()) {
            self.check_whole()?;
        }
        // A file whose first term is not nearly over is younger than any tombstone that has ended.
        let due_by = self.leadership.known_window().map(|now| self.schedule.due_by(now));
        let is_old = |rent: Rent| due_by.is_none_or(|due_by| rent.paid <= due_by);
        if let (Some(newest), None) = (&found, id)
            && let Some(rent) = newest.metadata.rent
            && (is_old(rent) || self.catalogue.predates_a_loss(newest.id))
        {
            self.check_undoubted(vec![newest.id]).await?;
        }
        Ok(found)
    }

    /// Fails if a tombstone that has ended may have hidden one of these files.
    async fn check_undoubted(&self, versions: Vec<Serial>) -> Result<(), Failure> {
        match self.catalogue.first_in_doubt(versions).await? {
            Some(version) => {
                Err(Failure::MayBeHidden { key: self.key_of(version).await?, version })
            }
            None => Ok(()),
        }
    }

    /// Fails if a tenant's bucket may have been deleted: the one named, or else any that is `wanted`.
    pub async fn check_buckets(
        &self,
        tenant: &str,
        name: Option<&str>,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<(), Failure> {
        let doubted = self.catalogue.doubted_buckets(tenant, name).await?;
        let first = doubted.into_iter().find(|name| wanted(name));
        first.map_or(Ok(()), |name| Err(Failure::BucketInDoubt(name)))
    }

    pub async fn check_bucket(&self, bucket: &Bucket) -> Result<(), Failure> {
        self.check_buckets(&bucket.tenant, Some(&bucket.name), |_| true).await
    }

    /// Fails if a later change to a version's tags may have been lost.
    pub fn check_tags(&self, version: &Version) -> Result<(), Failure> {
        self.check_whole()?;
        (!self.doubts_tags(version)).then_some(()).ok_or(Failure::TagsInDoubt)
    }

    /// Like [`Reads::lock`], for the headers of a read. In read-only mode nobody could confirm a lock
    /// that is in doubt, so the read goes ahead with what was last known.
    pub async fn lock_for_a_read(&self, version: Serial) -> Result<Lock, Failure> {
        if self.is_read_only {
            Ok(self.catalogue.lock(version).await?)
        } else {
            self.lock(version).await
        }
    }

    pub fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    pub async fn list_objects(&self, query: Query) -> Result<Page, Failure> {
        self.check_whole()?;
        self.list_known_objects(query).await
    }

    /// The same for a page that tells its reader if files may be missing.
    pub async fn list_known_objects(&self, query: Query) -> Result<Page, Failure> {
        let list = || self.catalogue.list_objects(query.clone());
        let page = self.without_ended(list, |page| page.terms.clone()).await?;
        self.check_undoubted(page.terms.iter().map(|term| term.version).collect()).await?;
        Ok(page)
    }

    pub async fn list_versions(&self, query: Query) -> Result<Page, Failure> {
        self.check_whole()?;
        let list = || self.catalogue.list_versions(query.clone());
        self.without_ended(list, |page| page.terms.clone()).await
    }

    /// Looks again until all that is found rests on versions which last. Those in their last window
    /// are doubted too, since it may have closed without our hearing of it.
    async fn without_ended<T, F: Future<Output = Result<T, CatalogueError>>>(
        &self,
        look: impl Fn() -> F,
        terms: fn(&T) -> Vec<Term>,
    ) -> Result<T, Failure> {
        let (window, deadline) = (self.leadership.window(), Instant::now() + CLEARING_PATIENCE);
        while Instant::now() < deadline {
            let found = look().await?;
            let doubted = terms(&found).into_iter().filter(|term| term.ends <= window).collect();
            if !Box::pin(self.review_all(doubted)).await? {
                return Ok(found);
            }
        }
        Err(Failure::Busy)
    }

    /// Has the catalogue agree with the ledger on these, and says whether that changed any.
    pub(crate) async fn review_all(&self, terms: Vec<Term>) -> Result<bool, Failure> {
        let ends = Ends::default();
        let reviews = stream::iter(terms).map(|term| self.review(term, &ends));
        let changed: Vec<_> = reviews.buffered(REVIEWS_AT_ONCE).try_collect().await?;
        Ok(changed.contains(&true))
    }

    async fn review(&self, term: Term, ends: &Ends) -> Result<bool, Failure> {
        match self.expiry.sector_ends(term.version, ends).await? {
            Some(sectors) => match first_end(&sectors) {
                ends if ends <= term.ends => return Ok(false),
                ends => self.catalogue.note_end(Term { ends, ..term }).await?,
            },
            None if self.expiry.end_term(term.version).await? => {}
            None => return Ok(false),
        }
        Ok(true)
    }

    /// Prepares the reader for a file. A read-only gateway may have to search for its nodes.
    pub async fn prepare_to_read(&self, claim: &Claim) -> Result<(), Failure> {
        if self.is_read_only {
            self.archive.reader().allow_search(&self.catalogue.receipt(claim.clone()).await?);
        }
        Ok(())
    }

    /// Looks for a better copy of a version in the background, for the client's next attempt.
    pub fn note_failed_read(&self, version: Serial) {
        let turn = self.searches.clone().try_acquire_owned().ok().filter(|_| !self.is_read_only);
        let (Some(turn), expiry) = (turn, self.expiry.clone()) else { return };
        tokio::spawn(async move {
            if let Err(error) = expiry.turn_to_better_copy(version).await {
                tracing::warn!(%version, %error, "cannot look for another copy of a file");
            }
            drop(turn);
        });
    }

    /// For a listing, or any answer that an unread entry could change. It fails only in read-only mode,
    /// on a partial catalogue. `sync --delete` would delete a lab's own copy of each file that is missing.
    pub fn check_whole(&self) -> Result<(), Failure> {
        (!self.is_partial).then_some(()).ok_or(Failure::Partial)
    }

    /// Reads the bytes of the versions that were found.
    pub fn reader(&self) -> &Reader {
        self.archive.reader()
    }
}
