//! A node that keeps plaintext in the world.

use codec::AtMost;
use net::Router;
use proof::{Batch, CHUNK_BYTES, Commitment, DataTree, Layout};
use protocol::calls::directory::{DirectoryDigest, FindReplicas, FoundReplicas, ListNodes};
use protocol::calls::lanes::{AwaitEvidence, KeepReceipt, MaskBatch, Open, ShowLock};
use protocol::calls::node::{Chunks, LabRead, ListRoots, NodeError, Read, Roots};
use protocol::calls::tails::{BatchList, CertifyBatch, FreePadsBySeal, ListBatches, ListCertified};
use protocol::{BatchHeader, ChainHash, Committed, Peer, PublicKey, Signed};

use crate::{Conduct, Party, World};

pub(crate) fn router(party: Party) -> Router<Party> {
    Router::new(party)
        .route::<FreePadsBySeal>(|party: Party, _, _| async move {
            party.when(|world| Some(vec![(world.profile.seal, world.free_pads)])).await
        })
        .route::<MaskBatch>(mask)
        .route::<ShowLock>(open)
        .route::<AwaitEvidence>(await_evidence)
        .route::<KeepReceipt>(keep_receipt)
        .route::<Read>(read)
        .route::<LabRead>(|party: Party, caller, call: LabRead| async move {
            if party.conduct().await == Conduct::Overloaded && !call.is_patient {
                party.world.send_modify(|world| *world.reads.entry(party.key).or_default() += 1);
                return Err(NodeError::Overloaded { retry_ms: 1000 });
            }
            read(party, caller, call.read).await
        })
        .route::<FindReplicas>(find_replicas)
        .route::<ListNodes>(|party: Party, _, _| async move {
            Ok(party.when(|world| Some(AtMost(directory(world, &party.key).to_vec()))).await)
        })
        .route::<ListBatches>(list_batches)
        .route::<ListCertified>(|party: Party, _, asked: ListCertified| async move {
            let mut held = party.when(|world| Some(world.certificates.clone())).await;
            held.retain(|it| it.statement.sector == asked.sector);
            Ok(held)
        })
        .route::<ListRoots>(|party: Party, _, asked: ListRoots| async move {
            let roots =
                party.when(|world| Some(world.sectors[&asked.replica.sector].roots.clone()));
            let mut data = roots.await[..asked.segments as usize].to_vec();
            data[0].0[0] ^= u8::from(party.conduct().await == Conduct::Lying);
            Ok(Roots { data, sealed: Vec::new() })
        })
}

fn directory<'a>(world: &'a World, node: &PublicKey) -> &'a [Peer] {
    if world.conduct_of(node) == Conduct::Lying { &world.false_nodes } else { &world.nodes }
}

async fn find_replicas(party: Party, _: PublicKey, call: FindReplicas) -> FoundReplicas {
    party.world.send_modify(|world| world.inquiries += 1);
    let found = party.when(|world| {
        let seat = world.sectors[&call.0].nodes.iter().position(|node| node.key == party.key);
        let claimed = seat.or((world.conduct_of(&party.key) == Conduct::Lying).then_some(0));
        Some(FoundReplicas {
            numbers: AtMost(claimed.map(|seat| seat as u32).into_iter().collect()),
            directory: DirectoryDigest::of(&directory(world, &party.key)),
        })
    });
    found.await
}

async fn list_batches(
    party: Party,
    _: PublicKey,
    call: ListBatches,
) -> Result<BatchList, NodeError> {
    let is_lying = party.conduct().await == Conduct::Lying;
    if party.world.send_if_modified(|it| it.withheld_lists.as_mut().map(|it| *it += 1).is_some()) {
        return Err(NodeError::Disk);
    }
    let sector = &party.world.borrow().sectors[&call.replica.sector];
    let index = call.segment as usize;
    let segment = &sector.segments[index];
    let full = Batch::full(segment.len(), sector.roots[index]);
    if is_lying && call.segment.is_multiple_of(2) {
        Ok(BatchList::Shared(vec![full]))
    } else if is_lying || sector.batches[index] == [full] {
        let (layout, tree) = Layout::new(segment.len())
            .and_then(|layout| Ok((layout, DataTree::build(segment)?)))
            .map_err(|_| NodeError::Disk)?;
        BatchList::full(&layout, &tree).map_err(|_| NodeError::Disk)
    } else {
        Ok(BatchList::Shared(sector.batches[index].clone()))
    }
}

async fn mask(party: Party, _: PublicKey, call: MaskBatch) -> Result<Signed<Committed>, NodeError> {
    let works =
        |world: &World| Some(world.conduct_of(&party.key)).filter(|it| *it != Conduct::Dawdling);
    let mut header = call.header.statement;
    assert!(call.header.is_genuine(&party.network), "a header is not signed");
    assert_eq!(Batch::of(header.batch.first_page, &call.bytes).ok(), Some(header.batch));
    match party.when(works).await {
        Conduct::Lying => header.batch.hash.0[0] ^= 1,
        _ => party.world.send_modify(|world| {
            world.masked.insert(header.batch.hash, call.bytes);
            world.commit(party.key, header);
        }),
    }
    // Only verifiers follow the chain of commitments, and these read it off the world.
    let (parent, commitment) = (ChainHash::START, Commitment(party.key.0));
    let committed = Committed { header: header.hash(), parent, commitment };
    Ok(Signed::new(committed, &party.network, &party.secret))
}

async fn open(party: Party, _: PublicKey, ShowLock(lock): ShowLock) -> Result<Open, NodeError> {
    if party.conduct().await == Conduct::Evasive {
        return Err(NodeError::Disk);
    }
    let nodes = party.world.borrow().sectors[&lock.statement.lane.sector].nodes.clone();
    let is_impostor = |key| party.world.borrow().conduct_of(key) == Conduct::Impostor;
    let other = nodes.iter().position(|node| node.key != party.key && is_impostor(&node.key));
    let own = nodes.iter().position(|node| node.key == party.key);
    let seat = other.filter(|_| is_impostor(&party.key)).or(own).ok_or(NodeError::NotFound)?;
    Ok(Open { lock, seat: seat as u8, openings: Vec::new() })
}

async fn await_evidence(party: Party, _: PublicKey, call: AwaitEvidence) -> Result<(), NodeError> {
    let BatchHeader { lane, batch, .. } = call.header;
    if party.conduct().await == Conduct::Forgetful || !party.world.borrow().nodes_certify {
        return Err(NodeError::NotFound);
    }
    let asked = CertifyBatch { sector: lane.sector, placed: lane.place(batch) };
    party.when(|world| world.saved_batch(asked)).await.map(drop).map_err(|_| NodeError::NotFound)
}

async fn keep_receipt(party: Party, _: PublicKey, call: KeepReceipt) -> Result<(), NodeError> {
    party.when(|world| (!world.withholds_receipts).then_some(())).await;
    if party.conduct().await == Conduct::Forgetful {
        return Err(NodeError::Disk);
    }
    party.world.send_modify(|world| {
        if !world.certificates.contains(&call.certificate) {
            world.certificates.push(call.certificate);
        }
    });
    Ok(())
}

async fn read(party: Party, caller: PublicKey, call: Read) -> Result<Chunks, NodeError> {
    party.world.send_modify(|world| *world.reads.entry(party.key).or_default() += 1);
    let conduct = party.conduct().await;
    if conduct == Conduct::Hoarding || party.world.borrow().lost.contains(&call.replica.sector) {
        return Err(NodeError::Disk);
    }
    let (owner, segment) = {
        let sector = &party.world.borrow().sectors[&call.replica.sector];
        let holds = sector.nodes.iter().any(|node| node.key == party.key);
        (holds || conduct == Conduct::Lying).then_some(()).ok_or(NodeError::NotFound)?;
        let segment = &sector.segments[call.segment as usize];
        (sector.owner, segment.slice(call.batch.map_or(0..segment.len(), |batch| batch.bytes())))
    };
    let tree = DataTree::build(&segment).map_err(|_| NodeError::Disk)?;
    let granted = call.grant.is_some_and(|grant| {
        let chunks = &grant.statement.chunks;
        let covers = chunks.start <= call.chunks.start && call.chunks.end <= chunks.end;
        let is_for_this = grant.author == owner && grant.statement.batch == tree.root();
        covers && is_for_this && grant.is_genuine(&party.network)
    });
    if caller != owner && !granted {
        return Err(NodeError::Unauthorised);
    }
    let proof = tree.prove(call.chunks.clone()).map_err(|_| NodeError::Invalid)?;
    let start = call.chunks.start as usize * CHUNK_BYTES;
    let mut bytes = segment[start..][..call.chunks.len() * CHUNK_BYTES].to_vec();
    bytes[0] ^= u8::from(conduct == Conduct::Lying);
    if conduct == Conduct::Gushing {
        bytes.resize(protocol::calls::node::MAX_PAYLOAD_BYTES, 0);
    }
    Ok(Chunks { bytes: bytes.into(), proof })
}
