//! Nodes that take on work, and do not do it.

use std::future::pending;

use async_trait::async_trait;
use bytes::Bytes;
use protocol::calls::node::{FetchSealed, Store};
use protocol::calls::tails::MaskBatch;
use protocol::{Masked, PublicKey, Signed};

use super::{Reply, Trick};
use crate::{Masker, Rogue};

/// Its commitment is to what it really keeps, so it can open any leaf.
pub(super) struct Faker;

#[async_trait]
impl Trick for Faker {
    async fn append(&self, rogue: &Rogue, call: Store) -> Reply<()> {
        rogue.take(call, |_| 0).await
    }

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
    async fn append(&self, rogue: &Rogue, call: Store) -> Reply<()> {
        rogue.take(call, |all| all - 1).await
    }

    async fn unasked(&self, rogue: &Rogue) {
        rogue.take_repairs(|all| all - 1).await;
    }

    fn falsify_sealed(&self, index: u32, sealed: &mut [u8]) {
        if index == 1 {
            sealed[sealed.len() - seal::LABEL_BYTES] ^= 1;
        }
    }
}

pub(super) struct Staller;

#[async_trait]
impl Trick for Staller {
    async fn append(&self, _: &Rogue, _: Store) -> Reply<()> {
        pending().await
    }

    async fn mask(&self, _: &Rogue, _: MaskBatch) -> Reply<Signed<Masked>> {
        pending().await
    }
}

pub(super) struct Shirker;

#[async_trait]
impl Trick for Shirker {
    async fn append(&self, _: &Rogue, _: Store) -> Reply<()> {
        Ok(())
    }

    fn keeper<'a>(&'a self, _: &'a Rogue) -> Option<&'a Masker> {
        None
    }
}

pub(super) struct Hider;

#[async_trait]
impl Trick for Hider {
    async fn append(&self, rogue: &Rogue, call: Store) -> Reply<()> {
        rogue.take(call, |_| 0).await
    }

    fn shows_masked(&self) -> bool {
        false
    }

    async fn fetch_sealed(&self, _: &Rogue, _: PublicKey, _: FetchSealed) -> Reply<Bytes> {
        pending().await
    }
}
