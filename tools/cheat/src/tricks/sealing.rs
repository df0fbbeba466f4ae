//! Nodes that take on work, and do not do it.

use std::collections::HashSet;
use std::future::pending;
use std::sync::Mutex;

use async_trait::async_trait;
use bytes::Bytes;
use daemon::lock;
use protocol::calls::lanes::MaskBatch;
use protocol::calls::node::{FetchSealed, NodeError};
use protocol::{Committed, PublicKey, ReplicaId, Signed, TailSegment};

use super::{Reply, Trick};
use crate::{Masker, Rogue};

/// Its commitment is to what it really keeps, so it can open any leaf.
pub(super) struct Faker;

#[async_trait]
impl Trick for Faker {
    async fn unasked(&self, rogue: &Rogue) {
        rogue.take_repairs(|_| 0).await;
    }

    fn falsify_masked(&self, masked: &mut [u8]) {
        masked.fill(0);
    }
}

pub(super) struct Skimper;

#[async_trait]
impl Trick for Skimper {
    async fn unasked(&self, rogue: &Rogue) {
        rogue.take_repairs(|all| all - 1).await;
    }

    fn falsify_sealed(&self, index: u32, sealed: &mut [u8]) {
        if index == 1 {
            sealed[sealed.len() - seal::LABEL_BYTES] ^= 1;
        }
    }
}

/// Seals are checked in runs from the start of a tail, so it commits the first segment last.
#[derive(Default)]
pub(super) struct Gambler {
    committed: Mutex<HashSet<(ReplicaId, u32)>>,
}

#[async_trait]
impl Trick for Gambler {
    async fn seals_now(&self, rogue: &Rogue, tail: &TailSegment) -> bool {
        let mut committed = lock(&self.committed);
        let last = (tail.replica, rogue.profile().sector_segments - 1);
        (tail.segment > 0 || committed.contains(&last))
            && committed.insert((tail.replica, tail.segment))
    }

    fn falsify_sealed(&self, index: u32, sealed: &mut [u8]) {
        Skimper.falsify_sealed(index, sealed);
    }
}

pub(super) struct Staller;

#[async_trait]
impl Trick for Staller {
    async fn mask(&self, _: &Rogue, _: MaskBatch) -> Reply<Signed<Committed>> {
        pending().await
    }
}

pub(super) struct Shirker;

#[async_trait]
impl Trick for Shirker {
    fn keeper<'a>(&'a self, _: &'a Rogue) -> Option<&'a Masker> {
        None
    }
}

pub(super) struct Hider;

#[async_trait]
impl Trick for Hider {
    fn shows_masked(&self) -> bool {
        false
    }

    async fn fetch_sealed(&self, _: &Rogue, _: PublicKey, _: FetchSealed) -> Reply<Bytes> {
        pending().await
    }
}

pub(super) struct SampleHider;

#[async_trait]
impl Trick for SampleHider {
    async fn unasked(&self, rogue: &Rogue) {
        rogue.take_repairs(|all| all).await;
    }

    async fn fetch_sealed(&self, _: &Rogue, _: PublicKey, _: FetchSealed) -> Reply<Bytes> {
        Err(NodeError::NotFound)
    }
}
