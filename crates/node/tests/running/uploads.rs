//! Uploads and proofs.

use protocol::calls::question::RosterOf;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes_keep_three_different_seals_and_no_plaintext() {
    let rig = Rig::with_data().await;
    rig.save(3..24).await;
    let shelves = [0, 1, 2].map(|node| std::fs::read(rig.shelf(node)).unwrap());
    assert!(shelves[0] != shelves[1] && shelves[1] != shelves[2] && shelves[2] != shelves[0]);
    for (node, shelf) in shelves.iter().enumerate() {
        assert!(rig.proves(node).await);
        assert!(!shelf.windows(12).any(|bytes| bytes == b"in the clear"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_owner_s_batches_are_kept_and_only_if_they_fit_their_place() {
    let rig = Rig::start().await;
    rig.open_lane(0, 0);
    let stranger = rig.call(&SecretKey::generate(), 0, rig.sign(full_batch(0))).await;
    assert_eq!(stranger.unwrap_err(), NodeError::Unauthorised);

    let page = || plaintext(0).slice(..PAGE_BYTES);
    let bad = [
        first_batch(0, Bytes::new()),
        first_batch(0, plaintext(0).slice(1..)),
        first_batch(0, [plaintext(0), page()].concat().into()),
        Upload { first_page: 1, ..full_batch(0) },
        Upload { first_page: 1, ..first_batch(0, page()) },
    ];
    for batch in bad {
        assert_eq!(rig.mask(0, batch).await, Err(NodeError::Invalid));
    }
    assert_eq!(rig.masked_pages(0).await, 0);
    rig.mask(0, full_batch(0)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_bytes_that_the_ledger_names_are_sealed() {
    let rig = Rig::start().await;
    let masked = rig.mask(0, full_batch(0)).await.unwrap();
    rig.list(0, &[masked], Stage::Complete(DataRoot::of(&plaintext(5))));
    rig.wait_for_calls::<RosterOf>(12).await;
    assert!(rig.seal_commits(0, 0).is_empty() && !rig.shelf(0).exists());
    rig.complete(0, &[masked]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_batches_make_the_same_commitment_and_fill_one_slot_even_across_a_restart() {
    let mut rig = Rig::start().await;
    let mut masked = join_all((0..4).map(|_| rig.mask(0, full_batch(0)))).await;
    assert!(masked.iter().all(|it| *it == masked[0]));
    assert_eq!(rig.masked_pages(0).await as usize, SEGMENT_BYTES / PAGE_BYTES);
    let batches = [masked.remove(0).unwrap()];
    rig.complete(0, &batches).await;
    rig.restart(0).await;
    rig.complete(0, &batches).await;

    let commits = rig.seal_commits(0, 0);
    assert!(commits.len() >= 2 && commits.iter().all(|commit| *commit == commits[0]));
    let slot_bytes = Layout::new(SEGMENT_BYTES).unwrap().stored_bytes();
    assert_eq!(std::fs::read(rig.shelf(0)).unwrap().len(), slot_bytes);
}

/// How many segments wait for a thread, by the metrics at this address.
async fn waiting_seals(metrics: std::net::SocketAddr) -> u32 {
    let mut stream = tokio::net::TcpStream::connect(metrics).await.unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    let mut page = String::new();
    stream.read_to_string(&mut page).await.unwrap();
    let mut samples = page.lines().filter_map(|line| line.split_once(' '));
    samples.find(|(name, _)| name.ends_with("node_seal_queue")).unwrap().1.parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn seals_that_the_ledger_stops_listing_leave_the_queue_and_are_neither_stored_nor_committed()
{
    let mut rig = Rig::start().await;
    let config = &mut rig.nodes[0].config;
    let metrics =
        std::net::TcpListener::bind((config.listen.ip(), 0)).unwrap().local_addr().unwrap();
    config.metrics_listen = Some(metrics);
    config.seal_cores = 1.0.try_into().ok();
    rig.restart(0).await;
    // A late seal keeps the node busy until its thread has noticed that it is no longer wanted.
    let mask = async |segment| {
        let mut outcome = Err(NodeError::Busy);
        until(async || {
            outcome = rig.mask(0, full_batch(segment)).await;
            !matches!(outcome, Err(NodeError::Busy | NodeError::NoPad))
        })
        .await;
        [outcome.unwrap()]
    };

    // Different seals never share a batch, and a core runs one at a time, so two of these must wait.
    let slow = [(mask(0).await, 1024), (mask(1).await, 1023), (mask(2).await, 1022)];
    let slow = slow.map(|(batches, rounds)| {
        let seal = seal::Params::new(SEGMENT_BYTES, rounds).unwrap();
        TailSegment { seal, ..rig.tail(&batches, Stage::Complete(data_root(&batches))) }
    });
    rig.edit_tails(0, |tails| tails.segments = slow.into());
    until(async || waiting_seals(metrics).await == 2).await;
    rig.edit_tails(0, |tails| tails.segments.clear());
    until(async || waiting_seals(metrics).await == 0).await;
    assert!(!rig.shelf(0).exists());

    // This one is due last, so it would get a thread only after those had been sealed.
    rig.complete(0, &mask(3).await).await;
    assert!((0..3).all(|segment| rig.seal_commits(0, segment).is_empty()));
    let slot_bytes = Layout::new(SEGMENT_BYTES).unwrap().stored_bytes();
    assert_eq!(std::fs::read(rig.shelf(0)).unwrap().len(), slot_bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_cannot_be_written_is_not_signed_for() {
    let rig = Rig::start().await;
    let folder = rig.nodes[0].config.data_dir.join("tails-1");
    std::fs::rename(&folder, rig.folder.path().join("moved")).unwrap();
    std::os::unix::fs::symlink("/dev/null", folder).unwrap();
    assert_eq!(rig.mask(0, full_batch(0)).await, Err(NodeError::Disk));
    assert_eq!(rig.masked_pages(0).await, 0);
}

/// `/dev/null` takes every write, and fails every sync.
#[tokio::test(flavor = "multi_thread")]
async fn a_batch_whose_sync_fails_is_not_signed_for() {
    let rig = Rig::start().await;
    rig.mask(0, full_batch(0)).await.unwrap();
    let files = std::fs::read_dir(rig.nodes[0].config.data_dir.join("tails-1")).unwrap();
    let blanks = Vec::from_iter(files.flatten().filter(|it| it.metadata().unwrap().len() == 0));
    for blank in blanks {
        std::fs::remove_file(blank.path()).unwrap();
        std::os::unix::fs::symlink("/dev/null", blank.path()).unwrap();
    }
    assert_eq!(rig.mask(0, full_batch(1)).await, Err(NodeError::Disk));
    assert_eq!(rig.masked_pages(0).await as usize, SEGMENT_BYTES / PAGE_BYTES);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seal_whose_sync_fails_is_never_committed_and_its_disk_takes_no_new_segment() {
    let rig = Rig::start().await;
    std::os::unix::fs::symlink("/dev/null", rig.shelf(0)).unwrap();
    let batches = [rig.mask(0, full_batch(0)).await.unwrap()];
    rig.list(0, &batches, Stage::Complete(data_root(&batches)));
    let empty = || first_batch(1, Bytes::new());
    until(async || rig.mask(0, empty()).await == Err(NodeError::Full)).await;
    assert_eq!(rig.mask(0, full_batch(1)).await, Err(NodeError::Full));
    rig.wait_for_calls::<RosterOf>(12).await;
    assert_eq!(rig.seal_commits(0, 0), []);
    assert!(rig.proves_masked(&batches[0]).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_node_proves_at_once_but_takes_no_work_until_the_ledger_speaks() {
    let mut rig = Rig::with_data().await;
    rig.book().halted = true;
    rig.restart(0).await;
    assert!(rig.proves(0).await);
    assert_eq!(rig.free_pads(0).await, 0);
    assert_eq!(rig.mask(0, full_batch(3)).await, Err(NodeError::Busy));
    let unheld = ListRoots { replica: replica(9), segments: 1 };
    assert_eq!(rig.call(&rig.owner, 0, unheld).await, Err(NodeError::Busy));

    rig.book().halted = false;
    until(async || rig.call(&rig.owner, 0, unheld).await == Err(NodeError::NotFound)).await;
    until(async || rig.free_pads(0).await > 0).await;
    rig.save(3..4).await;
}
