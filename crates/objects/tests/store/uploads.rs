//! Multipart uploads.

use std::time::Duration;

use archive::planner::MAX_WAIT_FOR_PADS;
use catalogue::fixtures;
use metadata::names::{Name, Serial};
use metadata::{File, Kind};
use objects::{Content, Failure, Part, Plan, Store, Write};
use tenants::Authority;

use crate::{contents, run, start, write};

fn name() -> Name {
    fixtures::bucket().key("file")
}

async fn begin(store: &Store) -> Serial {
    store.writes.begin_upload(name(), Plan::default(), &Authority::default()).await.unwrap()
}

/// Every part has the same time, so that no clock can be what orders them.
async fn send(store: &Store, place: (Serial, i32), bytes: &[u8]) {
    let (size_bytes, owner) = (bytes.len() as u64, Authority::default());
    let mut body = store.writes.stage_part(&name(), place, size_bytes, &owner).await.unwrap();
    body.write(bytes).unwrap();
    let (body, (md5, checksum, modified_ms, encryption)) = (body.finish(), Default::default());
    let part = Part { size_bytes, blake3: body.blake3, md5, checksum, modified_ms, encryption };
    store.writes.add_part(&name(), place, part, body, &owner).await.unwrap();
}

async fn complete(store: &Store, upload: Serial) -> Result<(), Failure> {
    let parts = store.reads.parts(upload).await.unwrap();
    let size_bytes = parts.values().map(|part| part.size_bytes).sum();
    let bodies = parts.iter().map(|(number, part)| store.writes.part_body(upload, *number, part));
    let kind = Kind::File(File { size_bytes, upload: Some(upload), ..File::default() });
    let write = Write { content: Content::Staged(bodies.collect()), ..Write::bare(name(), kind) };
    store.writes.write(write, &Authority::default()).await?.outcome().await.unwrap().map(drop)
}

#[tokio::test]
async fn the_completion_of_a_small_upload_waits_for_pads() {
    let (standin, folder) = start(3).await;
    let data_dir = folder.path().join("gateway");
    run(&standin, &data_dir, async |store| write(store, "", Kind::Bucket, None).await).await;
    let free_pads = standin.world.borrow().free_pads;
    standin.change(|world| world.free_pads = 0);
    run(&standin, &data_dir, async |store| {
        let upload = begin(store).await;
        send(store, (upload, 1), b"some bytes").await;
        let (outcome, ()) = tokio::join!(complete(store, upload), async {
            tokio::time::sleep(MAX_WAIT_FOR_PADS + Duration::from_secs(2)).await;
            standin.change(|world| world.free_pads = free_pads);
        });
        outcome.unwrap();
        assert_eq!(contents(store, &["file"]).await.0, [Some(b"some bytes".to_vec())]);
    })
    .await;
}
