//! Waiting for a sealed receipt.

use futures::future::try_join;
use metadata::names::Serial;

use super::renewals::{claim_of, until};
use super::*;

#[tokio::test]
async fn a_file_behind_a_placeholder_is_saved_again_for_its_sealed_receipt() {
    let (standin, folder) = start(3).await;
    standin.change(|world| world.holds_seals = true);
    run(&standin, &folder.path().join("gateway"), async |store| {
        write(store, "", Kind::Bucket, None).await;
        let mut bytes = vec![0; standin::SEGMENT_BYTES / 2];
        let masked = loop {
            bytes[0] += 1;
            write(store, "file", fixtures::file(), Some(&bytes)).await;
            let claim = claim_of(store, "file").await;
            if claim.record.place.index > 0 {
                break claim;
            }
        };
        standin.change(|world| {
            let sector = world.sectors.get_mut(&masked.record.place.sector).unwrap();
            (sector.has_placeholder, world.holds_seals) = (true, false);
        });
    })
    .await;
    run(&standin, &folder.path().join("gateway"), async |store| {
        let (masked, before) = (claim_of(store, "file").await, contents(store, &["file"]).await);
        let version = Serial(masked.entry.label.version.cast_signed());
        let ask = || store.retention.sealed_receipt(masked.clone());
        let is_sealed = async || {
            let place = store.reads.claim(version).await.unwrap().unwrap().record.place;
            standin.world.borrow().locate(place.sector).unwrap().sealed_segments > place.index
        };
        // The stand-in has no proofs, for which the requests go on waiting.
        tokio::select! {
            outcome = Box::pin(try_join(ask(), ask())) => panic!("{:?}", outcome.err()),
            () = until("a sealed copy", is_sealed) => {}
        }
        let site = Site::Sqlite(folder.path().join("gateway/catalogue.sqlite"));
        assert_eq!(site.count("copies"), Some(2));
        assert!(contents(store, &["file"]).await == before);
    })
    .await;
}
