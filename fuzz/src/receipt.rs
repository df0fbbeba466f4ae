//! An honest receipt, and the key of the network that certified it.

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use archive::DirectoryKey;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::{sharing::Mode, variant::MinSig};
use commonware_utils::{N3f1, NZU32};
use proof::{Batch, BatchPath, Commitment, DataRoot, DataTree, Layout, PAGE_BYTES, SectorRoot};
use protocol::threshold::SignatureShare;
use protocol::*;
use rand::{SeedableRng, rngs::StdRng};

const SEGMENT_BYTES: usize = 16 << 10;
const SECTOR: SectorId = SectorId(3);
const FILE: [u8; 1500] = [7; _];

/// The three ways in which a receipt ties its batch to a certificate.
#[derive(Arbitrary, Debug, Clone, Copy)]
pub enum Tie {
    /// The batch fills a sealed segment.
    Full,
    /// It shares a sealed segment with another.
    Shared,
    /// It has a certificate of its own.
    Masked,
}

pub static SAVED: LazyLock<(NetworkKey, Receipt)> = LazyLock::new(|| saved(Tie::Full));

impl Tie {
    pub fn honest(self) -> &'static (NetworkKey, Receipt) {
        static OTHERS: LazyLock<[(NetworkKey, Receipt); 2]> =
            LazyLock::new(|| [Tie::Shared, Tie::Masked].map(saved));
        match self {
            Self::Full => &SAVED,
            Self::Shared => &OTHERS[0],
            Self::Masked => &OTHERS[1],
        }
    }

    fn batch_bytes(self) -> usize {
        if matches!(self, Self::Full) { SEGMENT_BYTES } else { PAGE_BYTES }
    }

    /// The place of the batch with this hash, and what its certificate covers.
    fn place(self, hash: DataRoot) -> (Place, Contents) {
        let layout = Layout::new(SEGMENT_BYTES).unwrap();
        let batch = Batch { first_page: 1, pages: 1, hash };
        let batches = match self {
            Self::Full => vec![Batch::full(SEGMENT_BYTES, hash)],
            Self::Shared => vec![Batch::of(0, &[0; PAGE_BYTES]).unwrap(), batch],
            Self::Masked => {
                let placed = PlacedBatch { segment: 0, batch };
                return (Place::of_batch(SECTOR, placed), Contents::Batch(placed));
            }
        };
        let roots = [layout.data_root(&batches)];
        let path = BatchPath::for_each(&layout, &batches).pop().unwrap();
        let contents = Contents::Segments { count: 1, data_root: SectorRoot::of(&roots) };
        (Place::in_segments(SECTOR, &roots, 0, path).unwrap(), contents)
    }
}

fn saved(tie: Tie) -> (NetworkKey, Receipt) {
    let dealer = StdRng::seed_from_u64(1);
    let (sharing, shares) = deal_anonymous::<MinSig, N3f1>(dealer, Mode::NonZeroCounter, NZU32!(1));
    let network = NetworkKey::from(sharing.public());
    let claim = claim(&network, tie);
    let replica = |number: u8| SavedReplica {
        node: PublicKey([number; 32]),
        number: number.into(),
        commitment: Commitment([number; 32]),
        form: if matches!(tie, Tie::Masked) { Form::Masked } else { Form::Sealed },
    };
    let statement = Saved {
        sector: claim.record.place.sector,
        owner: owner().public(),
        segment_bytes: SEGMENT_BYTES as u32,
        contents: tie.place(claim.record.batch).1,
        replicas: [0, 1, 2].map(replica),
        ends: Window(9),
        contacts: Vec::new(),
    };
    let signature = SignatureShare::new(&statement, &network, &shares[0]).signature;
    let receipt = Receipt { claim, certificates: vec![Certified { statement, signature }] };
    client::verify_with_data(&receipt, &network, &FILE[..]).unwrap();
    (network, receipt)
}

pub fn owner() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

fn claim(network: &NetworkKey, tie: Tie) -> Claim {
    let (key, checksum) = (FileKey([2; 32]), Checksum(blake3::hash(&FILE).into()));
    let piece = Piece { batch: None, first_chunk: 0, size_bytes: FILE.len() as u32 };
    let [tenant, bucket, name] = ["lab", "bucket", "file"].map(String::from);
    let label = Label { tenant, bucket, key: name, version: 1, sha256: None, metadata: vec![1] };
    let entry = Entry { label, content: Some(vec![Part { key, checksum, pieces: vec![piece] }]) };

    let mut segment = key.encrypt_piece(0, FILE.into());
    segment.resize(tie.batch_bytes(), 0);
    let records = [Record::Entry(entry.clone())];
    let filed = DirectoryKey::of(&owner()).write(&records, &mut segment);
    let (tree, chunks) = (DataTree::build(&segment).unwrap(), piece.chunks());
    let place = tie.place(tree.root()).0;
    let (digest, proof) =
        (tree.digest(chunks.clone()).unwrap(), tree.prove(chunks.clone()).unwrap());
    let grant = Signed::new(Grant { batch: tree.root(), chunks }, network, &owner()).signature;
    let record = filed[0].edges(&segment, &tree).placed(tree.root(), place.clone());
    let pieces = vec![PieceProof { place, within: Some(Within { digest, proof }), grant }];
    Claim { entry, spill: None, record, pieces }
}
