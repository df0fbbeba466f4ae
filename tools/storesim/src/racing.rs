//! Writes that rest on a read, and race each other at two gateways. Each that is acknowledged must
//! have the effect that it would have if it ran alone at its serial.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use metadata::names::Serial;
use metadata::{File, Kind, Tags};
use objects::{Basis, Condition, Content, Failure, Store, Write};

use crate::run::{LONG_TERM_WINDOWS, Pace, Run, new_folder};
use crate::{clients, host};

const KEYS: usize = 2;
const ROUNDS: usize = 100;

/// An acknowledged write, with the version that it read.
#[derive(Debug)]
enum Done {
    /// It replaced that version, on the condition that it was the newest.
    Swap(Serial),
    /// It copied that version onto its own key, with the tags that it saw.
    Copy(Serial, Tags),
    /// It gave that version these tags, as its key's newest.
    Retag(Serial, Tags),
}

/// By serial, each with its key.
type Record = BTreeMap<Serial, (usize, Done)>;

/// Gives what the run reached, or the promise that it broke.
pub(crate) fn run(is_traced: bool) -> Result<String, String> {
    let (folder, record) = (new_folder(), Rc::<RefCell<Record>>::default());
    let mut run = Run::new(folder.path(), LONG_TERM_WINDOWS, true);
    run.open(is_traced)?;
    for key in 0..KEYS {
        run.request_of_all(|store, history| clients::put(store, history, key));
    }
    run.go_on(20_000, Pace::quiet(None));
    for _ in 0..ROUNDS {
        run.request_of_all(|store, history| {
            let (record, key) = (record.clone(), rand::random_range(0..KEYS));
            async move {
                match Box::pin(read_and_write(&store, key)).await {
                    Ok(Some((version, done))) => {
                        history.borrow_mut().note(done.name(), (version, &done));
                        record.borrow_mut().insert(version, (key, done));
                    }
                    refusal => history.borrow_mut().note("races lost", refusal),
                }
            }
        });
        // No gateway is silent for long enough to be taken for dead, so every write is answered.
        let machine = &mut run.machines[rand::random_range(0..2)];
        if machine.idle_until + 3000 < host::now() {
            machine.idle_until = host::now() + rand::random_range(0..1000);
        }
        run.go_on(rand::random_range(0..1000), Pace::quiet(None));
    }
    run.until("every answer", |_| Rc::strong_count(&record) == 1)?;
    replay(&record.borrow())?;
    Ok(run.history.borrow().to_string())
}

async fn read_and_write(store: &Store, key: usize) -> Result<Option<(Serial, Done)>, Failure> {
    let name = clients::name(key);
    let Some(seen) = store.reads.version(&name, None).await? else { return Ok(None) };
    let Some(file) = seen.file() else { return Ok(None) };
    let content = Content::Copy(Box::new(store.reads.receipt(seen.claim.clone()).await?));
    tokio::time::sleep(Duration::from_millis(rand::random_range(0..1000))).await;

    // With this, no write is taken for the retry of another.
    let unique = rand::random::<u64>().to_string();
    let new_file = |tags| {
        let kind = Kind::File(File { etag: unique.clone(), tags, ..file.clone() });
        Write { content, ..Write::bare(name.clone(), kind) }
    };
    let basis = |tags| Some(Basis { version: seen.id, is_newest: true, tags });
    let (write, done) = match rand::random_range(0..3) {
        0 => {
            let condition = Some(Condition::Version(seen.id));
            (Write { condition, ..new_file(Tags::default()) }, Done::Swap(seen.id))
        }
        1 => {
            let basis = basis(Some(file.tags.clone()));
            (Write { basis, ..new_file(file.tags.clone()) }, Done::Copy(seen.id, file.tags.clone()))
        }
        _ => {
            let tags = Tags::from_iter([("run".into(), unique.clone())]);
            let kind = Kind::Tags { file: seen.id, tags: tags.clone() };
            (
                Write { basis: basis(None), ..Write::bare(name.clone(), kind) },
                Done::Retag(seen.id, tags),
            )
        }
    };
    Ok(clients::send(store, write).await?.map(|version| (version, done)))
}

/// Runs the writes one at a time, in the order of their serials.
fn replay(record: &Record) -> Result<(), String> {
    let mut keys = BTreeMap::new();
    for (&version, (key, done)) in record {
        let (Done::Swap(seen) | Done::Copy(seen, _) | Done::Retag(seen, _)) = *done;
        let (newest, tags) = keys.entry(key).or_insert((seen, Tags::default()));
        match done {
            Done::Swap(_) if seen == *newest => (*newest, *tags) = (version, Tags::default()),
            Done::Copy(_, carried) if seen == *newest && carried == tags => *newest = version,
            Done::Retag(_, new) if seen == *newest => tags.clone_from(new),
            _ => {
                return Err(format!(
                    "AsIfAlone: {done:?} was saved as {version}, over {newest} with {tags:?}"
                ));
            }
        }
    }
    Ok(())
}

impl Done {
    fn name(&self) -> &'static str {
        match self {
            Self::Swap(_) => "swaps",
            Self::Copy(..) => "copies onto themselves",
            Self::Retag(..) => "changes of tags",
        }
    }
}
