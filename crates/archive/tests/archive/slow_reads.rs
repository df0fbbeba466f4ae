//! Reading segments of `production`'s size from nodes that are behind a slow link.

use std::time::Instant;

use futures::future::join_all;
use rig::Cable;
use standin::Conduct;

use super::*;

const MIB: usize = 1 << 20;
/// 20 Mbit/s.
const LINK_BYTES_PER_S: u32 = 2_500_000;

/// Saves a file, and then puts each of its nodes behind the cable of its seat.
async fn saved_behind(bytes: &[u8], cables: [&Cable; 3]) -> (Rig, Receipt) {
    let rig = Rig::on(StandIn::with_segments(3, 16 * MIB).await, None);
    until(|| rig.archive.ready()).await;
    let receipt = rig.save("file", bytes).await.unwrap();
    let nodes = rig.standin.world.borrow().nodes.clone();
    for (node, cable) in nodes.iter().zip(cables) {
        let address = cable.lead_to(node.address.parse().unwrap()).await.to_string();
        rig.standin.change(|world| {
            let seats = world.sectors.values_mut().flat_map(|sector| &mut sector.nodes);
            seats.filter(|seat| seat.key == node.key).for_each(|it| it.address = address.clone());
        });
    }
    (rig, receipt)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_file_is_read_over_a_slow_link_and_its_bytes_are_sent_about_once() {
    let (bytes, cable) = (random_bytes(48 * MIB), Cable::with_uplink(LINK_BYTES_PER_S));
    let (rig, receipt) = saved_behind(&bytes, [&cable; 3]).await;
    assert!(read(&rig.stranger(), &receipt, 0..bytes.len()).await.unwrap() == bytes);
    let carried_bytes = cable.uplink_bytes();
    assert!(carried_bytes < bytes.len() * 5 / 4, "{carried_bytes} bytes were sent");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_whose_reads_fill_its_link_finishes_them() {
    let (bytes, cable) = (random_bytes(48 * MIB), Cable::with_uplink(LINK_BYTES_PER_S));
    let (rig, receipt) = saved_behind(&bytes, [&cable; 3]).await;
    let owner = Network::new(rig.standin.genesis.clone(), &SecretKey::from_seed([7; 32]));
    let reader = Reader::new(owner);
    let ranges = (0..6).map(|part| part * 8 * MIB..(part + 1) * 8 * MIB);
    let reads = join_all(ranges.map(|range| read(&reader, &receipt, range))).await;
    assert!(reads.into_iter().map(Result::unwrap).collect::<Vec<_>>().concat() == bytes);
    let carried_bytes = cable.uplink_bytes();
    assert!(carried_bytes < bytes.len() * 3 / 2, "{carried_bytes} bytes were sent");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_nodes_that_dribble_do_not_hold_a_read_that_the_third_would_serve() {
    let bytes = random_bytes(12 * MIB);
    let reads = (0..3).map(async |quick_seat| {
        let mut cables = [(); 3].map(|()| Cable::with_uplink(100_000));
        cables[quick_seat] = Cable::default();
        let (rig, receipt) = saved_behind(&bytes, cables.each_ref()).await;
        let began = Instant::now();
        assert!(read(&rig.stranger(), &receipt, 0..bytes.len()).await.unwrap() == bytes);
        // Either of the slow ones would take two minutes.
        assert!(began.elapsed() < Duration::from_secs(60));
    });
    join_all(reads).await;
}

/// Runs `work` on a clock that moves in small steps, and stands still while the test gets no processor.
pub(crate) async fn on_own_clock<T>(work: impl Future<Output = T>) -> T {
    // While a blocking task runs, a paused clock moves only when it is told to.
    let (_hold_clock, held) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || held.recv());
    tokio::time::pause();
    let tick = async {
        loop {
            std::thread::sleep(Duration::from_millis(1));
            tokio::time::advance(Duration::from_millis(4)).await;
        }
    };
    tokio::select! {
        done = work => done,
        never = tick => never,
    }
}

/// Each of four verifiers sends the segment, so the first has arrived after about 17 s.
#[tokio::test]
async fn a_demanded_segment_is_waited_for_while_it_arrives_and_is_paid_for_once() {
    let (bytes, cable) = (random_bytes(1000), Cable::with_uplink(LINK_BYTES_PER_S / 5));
    let rig = Rig::on(StandIn::with_segments(3, 2 * MIB).await, None);
    until(|| rig.archive.ready()).await;
    let receipt = rig.save("file", &bytes).await.unwrap();
    rig.nodes_of(&receipt).iter().for_each(|node| rig.standin.direct(node, Conduct::Hoarding));
    let mut genesis = rig.standin.genesis.clone();
    for verifier in &mut genesis.committee.verifiers {
        let address = &mut verifier.peer.address;
        *address = cable.lead_to(address.parse().unwrap()).await.to_string();
    }
    rig.standin.change(|world| {
        world.committee = genesis.committee.clone();
        world.serves_demands = true;
    });
    let owner = Reader::new(Network::new(genesis, &SecretKey::from_seed([7; 32])));
    assert!(on_own_clock(read(&owner, &receipt, 0..bytes.len())).await.unwrap() == bytes);
    assert!(cable.uplink_bytes() > 6 * MIB, "the segment came too soon");
    assert_eq!(rig.standin.world.borrow().demands.len(), 1);
}

/// Each read's share is under the least rate, and each frame of its reply takes over 5 s.
#[tokio::test]
async fn reads_that_share_a_very_slow_link_wait_for_each_other_and_are_sent_about_once() {
    let (bytes, cable) = (random_bytes(6 * MIB), Cable::with_uplink(72_000));
    let (rig, receipt) = saved_behind(&bytes, [&cable; 3]).await;
    let reader = rig.stranger();
    let ranges = (0..6).map(|part| part * MIB..(part + 1) * MIB);
    let reads = on_own_clock(join_all(ranges.map(|range| read(&reader, &receipt, range)))).await;
    assert!(reads.into_iter().map(Result::unwrap).collect::<Vec<_>>().concat() == bytes);
    let carried_bytes = cable.uplink_bytes();
    assert!(carried_bytes < bytes.len() * 3 / 2, "{carried_bytes} bytes were sent");
}

/// The reader knows no rate yet, and the file would take nearly 80 s to arrive as one slice.
#[tokio::test]
async fn a_first_read_over_a_slow_link_is_never_silent_for_as_long_as_an_s3_client_waits() {
    let (bytes, cable) = (random_bytes(3 * MIB), Cable::with_uplink(40_000));
    let (rig, receipt) = saved_behind(&bytes, [&cable; 3]).await;
    let read = on_own_clock(async {
        let mut slices = Box::pin(rig.stranger().read(&receipt.claim, 0..bytes.len() as u64));
        let (mut read, patience) = (Vec::new(), Duration::from_secs(60));
        while read.len() < MIB {
            let next = tokio::time::timeout(patience, futures::StreamExt::next(&mut slices));
            read.extend(next.await.expect("a minute of silence").unwrap().unwrap());
        }
        read
    });
    assert!(bytes.starts_with(&read.await));
}

#[tokio::test]
async fn a_read_finishes_however_slowly_its_bytes_arrive() {
    let (bytes, cable) = (random_bytes(MIB / 4), Cable::with_uplink(2000));
    let (rig, receipt) = saved_behind(&bytes, [&cable; 3]).await;
    let read = on_own_clock(read(&rig.stranger(), &receipt, 0..bytes.len())).await;
    assert!(read.is_ok_and(|read| read == bytes), "a read that was moving failed");
}

#[tokio::test]
async fn a_slow_read_that_loses_its_node_goes_on_from_what_it_has_checked() {
    let (bytes, cables) = (random_bytes(3 * MIB), [(); 3].map(|()| Cable::with_uplink(100_000)));
    let (rig, receipt) = saved_behind(&bytes, cables.each_ref()).await;
    let read = on_own_clock(async {
        // It starts within a chunk, so that the parts must be joined with care.
        let mut slices = Box::pin(rig.stranger().read(&receipt.claim, 777..bytes.len() as u64));
        let (mut read, mut lost) = (Vec::new(), None);
        while let Some(slice) = futures::StreamExt::next(&mut slices).await {
            read.extend(slice.unwrap());
            if lost.is_none() && read.len() > MIB {
                lost = cables.iter().max_by_key(|cable| cable.uplink_bytes());
                lost.unwrap().cut();
                assert!(read.len() < bytes.len() - 777, "nothing was passed on early");
            }
        }
        (read, lost.unwrap().uplink_bytes())
    });
    let (read, first_node_s_bytes) = read.await;
    assert!(read == bytes[777..]);
    let sent = cables.iter().map(Cable::uplink_bytes).filter(|sent| *sent != first_node_s_bytes);
    assert!(sent.max().unwrap() < bytes.len() - MIB / 8, "another node sent it all again");
}
