//! Reading segments of `production`'s size from nodes that are behind a slow link.

use std::time::Instant;

use futures::future::join_all;
use rig::Cable;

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
