//! Keys, and the ledgers that runs start from.

use std::sync::LazyLock;

use bytes::Bytes;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::{group::Share, sharing::Mode, variant::MinSig};
use commonware_utils::{N3f1, NZU32};
use ledger::Ledger;
use protocol::threshold::{NetworkSignature, SignatureShare};
use protocol::*;
use rand::{SeedableRng, rngs::StdRng};

/// How many nodes a ledger starts with.
pub const NODES: usize = 9;
const REGIONS: usize = 4;
const FUNDS: Credits = Credits(1 << 40);

/// The network's key, whole. A beacon is the same whichever shares make it, so it is signed once.
static WHOLE_KEY: LazyLock<(NetworkKey, Share)> = LazyLock::new(|| {
    let dealer = StdRng::seed_from_u64(1);
    let (sharing, mut shares) =
        deal_anonymous::<MinSig, N3f1>(dealer, Mode::NonZeroCounter, NZU32!(1));
    (sharing.public().into(), shares.remove(0))
});

/// The size of a committee, and its times.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Shape {
    pub(crate) verifiers: usize,
    pub(crate) slot_ms: u32,
    pub(crate) deadline_ms: u32,
}

impl Shape {
    /// The times of `rig`, and times in which slots overlap as they do in `production`.
    pub(crate) const ALL: [Self; 4] = [
        Self { verifiers: 4, slot_ms: 1000, deadline_ms: 500 },
        Self { verifiers: 7, slot_ms: 1000, deadline_ms: 500 },
        Self { verifiers: 4, slot_ms: 800, deadline_ms: 1200 },
        Self { verifiers: 7, slot_ms: 800, deadline_ms: 1200 },
    ];

    fn profile(self) -> Profile {
        Profile {
            insecure: true,
            slot_ms: self.slot_ms,
            deadline_ms: self.deadline_ms,
            sector_segments: 4,
            max_pads: 8,
            // A node has half a window to seal a segment that was slow to fill.
            window_slots: 10,
            repair_after: 2,
            append_ticks: 8,
            repair_ticks: 8,
            ..Profile::rig()
        }
    }
}

/// The same key each time, for a `verifier`, `node` or `gateway` of this number.
pub fn key(role: &str, index: usize) -> SecretKey {
    SecretKey::from_seed(proof::Seed::of(format!("{role} {index}").as_bytes()).0)
}

pub(crate) fn network() -> &'static NetworkKey {
    &WHOLE_KEY.0
}

/// What 2f+1 verifiers' shares would make.
pub fn network_signature(statement: &impl Statement) -> NetworkSignature {
    SignatureShare::new(statement, &WHOLE_KEY.0, &WHOLE_KEY.1).signature
}

pub(crate) fn beacon(opened: &RoundOpened) -> NetworkSignature {
    network_signature(opened)
}

/// A stand-in for a share of any beacon. No liar is let make another seat's.
pub(crate) fn share_of(seat: usize) -> SignatureShare {
    SignatureShare { index: seat as u32, signature: NetworkSignature([1; 48]) }
}

/// As with a real vote, asking twice at one height gives the same bytes.
pub(crate) fn sign(ledger: &Ledger, author: &SecretKey, action: Action) -> Bytes {
    let expires = ledger.time().tick.after(Transaction::MAX_LIFE_TICKS / 2);
    let transaction = Transaction { expires, salt: ledger.height(), action };
    codec::encode(&Signed::new(transaction, &ledger.genesis().key, author)).into()
}

pub(crate) fn genesis(profile: Profile, verifiers: usize) -> Genesis {
    let seat = |seat| Verifier {
        peer: Peer { key: key("verifier", seat).public(), address: "here:1".into() },
        consensus_address: "here:2".into(),
    };
    let committee = Committee { epoch: 0, verifiers: (0..verifiers).map(seat).collect() };
    Genesis { key: WHOLE_KEY.0, treasury: key("treasury", 0).public(), profile, committee }
}

pub(crate) fn empty(shape: Shape) -> Ledger {
    with_nodes(shape.profile(), shape.verifiers)
}

/// A ledger with no sector, whose nodes are registered and whose first gateway has credit.
pub fn with_nodes(profile: Profile, verifiers: usize) -> Ledger {
    let (network, treasury) = (WHOLE_KEY.0, key("treasury", 0));
    let mut ledger = Ledger::new(genesis(profile, verifiers));
    let fund = |to| sign(&ledger, &treasury, Action::Issue { to, amount: FUNDS });
    let mut block = vec![fund(key("gateway", 0).public())];
    for node in 0..NODES {
        let operator = key("operator", node).public();
        let region = format!("region {}", node % REGIONS);
        let admission = Action::AdmitOperator {
            operator,
            name: "someone".into(),
            region: region.clone(),
            nodes: 1,
        };
        let registration = Action::RegisterNode {
            consent: Signed::new(Consent { operator }, &network, &key("node", node)),
            region,
            offer: NodeOffer { address: "there:1".into(), capacity_segments: 1000 },
            stake: FUNDS,
        };
        block.push(fund(operator));
        block.push(sign(&ledger, &treasury, admission));
        block.push(sign(&ledger, &key("operator", node), registration));
    }
    ledger.apply(1, [1; 32], &block);
    ledger
}
