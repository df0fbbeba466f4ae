//! Requests, made of a store in the order in which the S3 layer makes them.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use catalogue::fixtures;
use futures::TryStreamExt;
use metadata::Kind;
use metadata::lock::Lock;
use metadata::names::{Name, Serial};
use objects::{Content, Failure, Query, Store, Write};
use tenants::Authority;

use crate::history::{Bill, History, WriteId};
use crate::host;

pub(crate) type Shared = Rc<RefCell<History>>;

/// The size of every file, as `fixtures::file` describes it.
pub(crate) const FILE_BYTES: u64 = 10;

pub(crate) async fn make_bucket(store: Arc<Store>, history: Shared) {
    let write = Write::bare(fixtures::bucket().key(""), Kind::Bucket);
    if let Ok(Some(_)) = send(&store, write).await {
        history.borrow_mut().has_bucket = true;
    }
}

/// Each file holds the number of its write.
pub(crate) async fn put(store: Arc<Store>, history: Shared, key: usize) {
    let id = history.borrow_mut().begin_write(key, true);
    let outcome = async {
        let mut body = store.writes.stage(&name(key), FILE_BYTES, &Authority::default()).await?;
        body.write(format!("{id:010}").as_bytes())?;
        let content = Content::Staged(vec![body.finish()]);
        send(&store, Write { content, ..Write::bare(name(key), fixtures::file()) }).await
    };
    let outcome = outcome.await;
    history.borrow_mut().end_write(id, outcome.clone());
    let keeps_receipts = history.borrow().keeps_receipts;
    if let (true, Ok(Some(version))) = (keeps_receipts, outcome)
        && let Ok(Some(claim)) = store.reads.claim(version).await
    {
        history.borrow_mut().keep_receipt(id, version, &claim);
    }
}

/// Puts a legal hold on a key's newest version.
pub(crate) async fn hold(store: Arc<Store>, history: Shared, key: usize) {
    let (name, anyone) = (name(key), Authority::default());
    let hold = |lock| Ok::<_, Failure>(Lock { legal_hold: true, ..lock });
    if let Ok(Some(version)) = store.reads.version(&name, None).await
        && store.retention.change_lock((&name, version.id), &anyone, hold).await.is_ok()
    {
        history.borrow_mut().add_hold(version.id);
    }
}

pub(crate) async fn delete(store: Arc<Store>, history: Shared, key: usize) {
    let id = history.borrow_mut().begin_write(key, false);
    let outcome = send(&store, Write::bare(name(key), Kind::Deletion)).await;
    history.borrow_mut().end_write(id, outcome);
}

pub(crate) async fn get(store: Arc<Store>, history: Shared, key: usize) {
    let began = host::now();
    match read(&store, key).await {
        Ok(saw) => history.borrow_mut().add_read(key, began, saw),
        Err(Failure::MayBeHidden { .. }) => history.borrow_mut().add_doubt(key, began),
        Err(failure) => history.borrow_mut().note("reads refused", failure),
    }
}

/// Asks what the tenant has been charged, and how many versions there are.
pub(crate) async fn bill(store: Arc<Store>, history: Shared) {
    let bill = async {
        store.leadership.confirm_lease().await?;
        let quote = store.accounts.quote(&fixtures::bucket().tenant, &[FILE_BYTES]).await?;
        let page = store.reads.list_versions(Query::all(fixtures::bucket())).await?;
        let listed = page.items.iter().filter(|version| version.etag.is_some()).count() as u64;
        let files = quote.stored_bytes / FILE_BYTES;
        Ok::<_, Failure>(Bill { spent: quote.spent.0, price: quote.price.0, files, listed })
    };
    let bill = bill.await;
    history.borrow_mut().bill = bill.ok();
}

/// `None` if the gateway stopped, and could not say.
pub(crate) async fn send(store: &Store, write: Write) -> Result<Option<Serial>, Failure> {
    let work = async {
        let pending = store.writes.write(write, &Authority::default()).await?;
        let version = pending.version;
        pending.outcome().await.map(|outcome| outcome.map(|_| version)).transpose()
    };
    store.leadership.ask_for_lease().await?.beside_write(work, Result::is_ok).await?
}

async fn read(store: &Store, key: usize) -> Result<Option<WriteId>, Failure> {
    store.leadership.ask_for_lease().await?.beside_read(look_up(store, key)).await?
}

async fn look_up(store: &Store, key: usize) -> Result<Option<WriteId>, Failure> {
    let newest = store.reads.version(&name(key), None).await?;
    let Some(file) = newest.filter(|version| version.file().is_some()) else { return Ok(None) };
    let bytes = store.reads.reader().read(&file.claim, 0..FILE_BYTES);
    let bytes = bytes.map_ok(Vec::from).try_concat().await?;
    Ok(Some(String::from_utf8_lossy(&bytes).parse().expect("a read gave bytes that nobody wrote")))
}

pub(crate) fn name(key: usize) -> Name {
    fixtures::bucket().key(key.to_string())
}
