//! Nodes that prove honestly, and fail those who read.

use async_trait::async_trait;
use bytes::Bytes;
use proof::{CHUNK_BYTES, DataTree};
use protocol::PublicKey;
use protocol::calls::node::{Chunks, FetchSealed, NodeError, Read};

use super::{Honest, Reply, Trick};
use crate::Rogue;

pub(super) struct Garbler;

#[async_trait]
impl Trick for Garbler {
    async fn read(&self, rogue: &Rogue, caller: PublicKey, call: Read) -> Reply<Chunks> {
        let Chunks { bytes, proof } = Honest.read(rogue, caller, call).await?;
        let mut bytes = Vec::from(bytes);
        bytes[0] ^= 1;
        Ok(Chunks { bytes: bytes.into(), proof })
    }
}

pub(super) struct Bluffer;

#[async_trait]
impl Trick for Bluffer {
    async fn read(&self, rogue: &Rogue, caller: PublicKey, call: Read) -> Reply<Chunks> {
        let proof = codec::decode(&[0]).expect("a list of no hashes");
        Ok(Chunks { proof, ..Garbler.read(rogue, caller, call).await? })
    }
}

pub(super) struct Swapper;

#[async_trait]
impl Trick for Swapper {
    async fn read(&self, rogue: &Rogue, caller: PublicKey, call: Read) -> Reply<Chunks> {
        let store = rogue.node.store();
        let owner = store.replica_of(call.replica.sector).map(|replica| replica.owner);
        let truth = Honest.read(rogue, caller, call.clone()).await.ok().map(|it| it.bytes);
        if let Some(((replica, segment), owner)) =
            store.segment_after(call.replica, call.segment).zip(owner)
            && let Ok(chunks) =
                Honest.read(rogue, owner, Read { replica, segment, ..call.clone() }).await
            // The next segment is this one if it has sealed no other, and two may be alike.
            && (replica, segment) != (call.replica, call.segment)
            && truth.as_ref() != Some(&chunks.bytes)
        {
            return Ok(chunks);
        }
        // No other segment has a batch in that place, so it makes one up.
        let size_bytes = call.batch.map_or(rogue.profile().segment_bytes(), |it| it.size_bytes());
        let other = Bytes::from(vec![1; size_bytes]);
        let proof = DataTree::build(&other).and_then(|tree| tree.prove(call.chunks.clone()));
        let proof = proof.map_err(|_| NodeError::Invalid)?;
        Ok(Chunks { bytes: other.slice(..call.chunks.len() * CHUNK_BYTES), proof })
    }
}

pub(super) struct Withholder;

#[async_trait]
impl Trick for Withholder {
    async fn read(&self, _: &Rogue, _: PublicKey, _: Read) -> Reply<Chunks> {
        std::future::pending().await
    }
}

pub(super) struct Snob;

#[async_trait]
impl Trick for Snob {
    async fn read(&self, rogue: &Rogue, caller: PublicKey, call: Read) -> Reply<Chunks> {
        if !rogue.node.is_verifier(&caller) {
            return Err(NodeError::Unauthorised);
        }
        Honest.read(rogue, caller, call).await
    }
}

pub(super) struct PlainServer;

#[async_trait]
impl Trick for PlainServer {
    async fn fetch_sealed(&self, _: &Rogue, _: PublicKey, _: FetchSealed) -> Reply<Bytes> {
        Err(NodeError::NotFound)
    }
}
