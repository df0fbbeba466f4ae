//! What a run leaves behind.

use std::sync::Arc;

use catalogue::fixtures;
use metadata::Kind;
use tokio::runtime::Runtime;

use crate::{contents, run, start, write};

/// A gateway starts afresh in the same process, and each run has a runtime of its own.
#[test]
fn a_run_that_has_ended_frees_all_of_its_parts() {
    let network = Runtime::new().unwrap();
    let (standin, folder) = network.block_on(start(3));
    let runtime = Runtime::new().unwrap();
    let parts = runtime.block_on(run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        write(store, "file", fixtures::file(), Some(b"some bytes")).await;
        contents(store, &["file"]).await;
        // Every other part owns one of these.
        (Arc::downgrade(&store.leadership), Arc::downgrade(&store.roster))
    }));
    drop(runtime);
    assert_eq!((parts.0.strong_count(), parts.1.strong_count()), (0, 0));
}
