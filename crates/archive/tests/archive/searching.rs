//! Reading when the ledger cannot say where a sector is.

use std::net::TcpListener;

use protocol::calls::directory::MAX_LISTED_NODES;
use standin::{Conduct, SEGMENT_BYTES};

use super::slow_reads::on_own_clock;
use super::*;

impl Rig {
    fn searcher(&self, receipt: &Receipt) -> Reader {
        let reader = self.stranger();
        reader.allow_search(receipt);
        reader
    }

    async fn kill_verifiers(&self) {
        for verifier in &self.standin.genesis.committee.verifiers {
            self.standin.kill(&verifier.peer).await;
        }
    }

    /// Moves a file's one sector to three nodes that its receipt does not name, and returns them.
    fn move_sector(&self, receipt: &Receipt) -> [Peer; 3] {
        let old = self.nodes_of(receipt);
        self.standin.change(|world| {
            let others = world.nodes.iter().filter(|node| !old.contains(node));
            let others: Vec<_> = others.take(3).cloned().collect();
            let sector = world.sectors.get_mut(&receipt.claim.record.place.sector).unwrap();
            sector.nodes = others.try_into().unwrap();
        });
        self.nodes_of(receipt)
    }

    fn inquiries(&self) -> usize {
        self.standin.world.borrow().inquiries
    }
}

/// Others are rightly asked if the ledger or the holders are slow, so a busy machine must not make them so.
#[tokio::test]
async fn no_node_is_asked_while_the_ledger_works_and_only_the_holders_while_they_last() {
    let (rig, bytes) = (Rig::ready(30).await, random_bytes(20 * SEGMENT_BYTES));
    let receipt = rig.save("file", &bytes).await.unwrap();
    on_own_clock(async {
        assert!(read(&rig.searcher(&receipt), &receipt, 0..bytes.len()).await.unwrap() == bytes);
        assert_eq!(rig.inquiries(), 0);

        rig.kill_verifiers().await;
        assert!(read(&rig.searcher(&receipt), &receipt, 0..bytes.len()).await.unwrap() == bytes);
    })
    .await;
    assert!(rig.inquiries() <= receipt.replicas().count(), "{}", rig.inquiries());
}

#[tokio::test]
async fn a_sector_that_the_ledger_has_forgotten_is_read_from_its_new_nodes() {
    let rig = Rig::ready(12).await;
    let receipt = rig.save("file", b"bytes").await.unwrap();
    rig.move_sector(&receipt);
    let sector = receipt.claim.record.place.sector;
    rig.standin.change(|world| _ = world.forgotten.insert(sector));
    assert_eq!(read(&rig.stranger(), &receipt, 0..5).await, Err(ReadError::Gone(sector)));
    assert_eq!(read(&rig.searcher(&receipt), &receipt, 0..5).await.unwrap(), b"bytes");
}

#[tokio::test]
async fn lying_nodes_neither_hide_the_last_holder_nor_pass_off_other_bytes() {
    let rig = Rig::ready(200).await;
    let receipt = rig.save("file", b"bytes").await.unwrap();
    let [first_liar, second_liar, _honest] = rig.nodes_of(&receipt);
    let [lying_holder, dead_holder, last_holder] = rig.move_sector(&receipt);
    rig.kill_verifiers().await;
    rig.standin.kill(&dead_holder).await;

    // Calls to these take their whole timeout, so asking them all would take over five minutes.
    let black_hole = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = black_hole.local_addr().unwrap().to_string();
    let invent = |_| Peer { key: protocol::PublicKey(rand::random()), address: address.clone() };
    rig.standin.change(|world| world.false_nodes = (0..MAX_LISTED_NODES).map(invent).collect());
    for liar in [&first_liar, &second_liar, &lying_holder] {
        rig.standin.direct(liar, Conduct::Lying);
    }
    let reader = rig.searcher(&receipt);
    let found = tokio::time::timeout(Duration::from_secs(60), read(&reader, &receipt, 0..5));
    assert_eq!(found.await.unwrap().unwrap(), b"bytes");

    let inquiries = rig.inquiries();
    assert!(inquiries <= 200, "a node was asked twice");
    rig.standin.change(|world| world.false_nodes.clear());
    rig.standin.direct(&last_holder, Conduct::Lying);
    let read = read(&rig.searcher(&receipt), &receipt, 0..5).await;
    assert!(matches!(read, Err(ReadError::Unavailable { .. })), "{read:?}");
}
