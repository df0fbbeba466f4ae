//! Times a full block of transactions that would be rejected, in a crowded slot, with 3,000 nodes.
//!
//! `cargo run -p ledger --example trials`

use std::time::Instant;

use ledger::{Ledger, synthetic};
use protocol::*;

const BLOCK_TRANSACTIONS: u64 = 16_384;
const NETWORK: NetworkKey = NetworkKey([0; 96]);

fn main() {
    let (treasury, pest) = (SecretKey::generate(), SecretKey::generate());
    let (mut ledger, to) = (crowded_network(&treasury), pest.public());
    // Enough for the toll and for a sector's plain fee, but not for what crowding makes of that.
    let credit = Action::Issue { to, amount: Credits(30_000) };
    let filler = Action::GiveUp(vec![ReplicaId { sector: SectorId(0), number: 9 }; 255 * 512]);
    ledger.apply(1, [0; 32], &[sign(&treasury, 0, credit), sign(&pest, 0, filler)]);

    let too_much = Action::Transfer { to, amount: Credits(1_000_000) };
    for action in [too_much, Action::OpenSector { term_windows: 1 }] {
        let block: Vec<_> =
            (0..BLOCK_TRANSACTIONS).map(|salt| sign(&pest, salt, action.clone())).collect();
        let first = codec::decode(&block[0]).expect("it was just encoded");
        let began = Instant::now();
        assert!((0..100).all(|_| ledger.screen(&first) == Err(Rejection::Busy)));
        let (one, began) = (began.elapsed() / 100, Instant::now());
        ledger.apply(ledger.height() + 1, [0; 32], &block);
        println!("one {one:.0?}, a block {:.2?}: {action:?}", began.elapsed());
    }
}

fn crowded_network(treasury: &SecretKey) -> Ledger {
    let profile = Profile { node_replicas: 125, ..Profile::production() };
    let committee = Committee { epoch: 0, verifiers: Vec::new() };
    let genesis = Genesis { key: NETWORK, treasury: treasury.public(), profile, committee };
    synthetic::filled(genesis, 3000, 100)
}

fn sign(author: &SecretKey, salt: u64, action: Action) -> bytes::Bytes {
    let transaction = Transaction { expires: Tick(1), salt, action };
    codec::encode(&Signed::new(transaction, &NETWORK, author)).into()
}
