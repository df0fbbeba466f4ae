use client::{Network, NodeDirectory};
use protocol::{Genesis, NetworkKey, Peer, Profile, SecretKey, Verifier};

use super::*;
use crate::metrics::Metrics;
use crate::state::Watermark;
use crate::witnesses::Witnesses;
use crate::workers::Workers;

#[tokio::test]
async fn a_verifier_without_a_ledger_vouches_for_remembered_nodes_and_for_no_stranger() {
    let key = |seed| SecretKey::from_seed([seed; 32]);
    let peer = |seed| Peer { key: key(seed).public(), address: "127.0.0.1:1".into() };
    let verifier = |seat| Verifier { peer: peer(seat), consensus_address: String::new() };
    let genesis = Genesis {
        key: NetworkKey([0; 96]),
        treasury: key(0).public(),
        profile: Profile::production(),
        committee: Committee { epoch: 0, verifiers: (0..4).map(verifier).collect() },
    };
    let (node, stranger) = (peer(4), peer(5));
    let secrets = tempfile::tempdir().unwrap();
    std::fs::write(secrets.path().join("nodes.json"), serde_json::to_vec(&[&node]).unwrap())
        .unwrap();
    let lanes = crate::lanes::Lanes::open(secrets.path(), key(0).public(), 0).unwrap();
    let note = secrets.path().join("note");
    let shared = Shared {
        continuity: crate::continuity::Continuity::open(note, secrets.path(), lanes.position(None)),
        witnesses: Witnesses::open(secrets.path(), &genesis.key).unwrap(),
        lanes,
        network: Network::new(genesis, &key(0)),
        head: <_>::default(),
        log: <_>::default(),
        watermark: Watermark::open(secrets.path()).unwrap(),
        fingerprints: crate::state::Fingerprints::in_folder(secrets.path()),
        directory: NodeDirectory::open(secrets.path()),
        absentees: <_>::default(),
        has_lost_history: false.into(),
        health: <_>::default(),
        pulses: tokio::sync::mpsc::channel(1).0,
        shelf: Arc::default(),
        parcels: <_>::default(),
        weights: <_>::default(),
        workers: Workers::start().unwrap(),
        metrics: Metrics::new(&mut <_>::default()),
    };
    let desk = Desk {
        stamps: Stamps::open(secrets.path(), &shared.network.genesis().key).unwrap(),
        shared: shared.into(),
        lanes: <_>::default(),
        rations: Rations::default(),
        prompt_calls: <_>::default(),
        directory: <_>::default(),
        watchlist: Arc::default(),
        committee: Mutex::default(),
    };

    assert!(!desk.vouches_for(stranger.key), "it vouched for a stranger");
    assert!(desk.vouches_for(node.key));
    assert!(desk.vouches_for(key(1).public()));
}
