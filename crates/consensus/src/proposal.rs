//! A block as consensus votes on it and stores it.

use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error, RangeCfg, Read, ReadExt, Write};
use commonware_consensus::types::Height;
use commonware_cryptography::Digestible;
use protocol::PublicKey;

use crate::attestation::Attestation;
use crate::types::Digest;
use crate::{MAX_BLOCK_BYTES, MAX_TRANSACTION_BYTES};

pub(crate) const MAX_BLOCK_TRANSACTIONS: usize = 16_384;
const MAX_DEALER_LOG_BYTES: usize = 8 << 10;
const MAX_ATTESTATION_BYTES: usize = 128;

/// A transaction, with the hash by which it is known.
#[derive(Debug, Clone)]
pub(crate) struct Transaction {
    pub id: blake3::Hash,
    pub bytes: Bytes,
}

impl From<Bytes> for Transaction {
    fn from(bytes: Bytes) -> Self {
        Self { id: blake3::hash(&bytes), bytes }
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Proposal {
    pub parent: Digest,
    /// The block's place in its era's chain.
    pub index: u64,
    pub view: u64,
    /// The leader's part in a resharing, or empty.
    pub dealer_log: Bytes,
    /// The leader's key and its attestation to an earlier block's state, encoded, or empty.
    pub attestation: Bytes,
    pub transactions: Vec<Transaction>,
}

impl Proposal {
    pub(crate) fn root(parent: Digest) -> Self {
        Self {
            parent,
            index: 0,
            view: 0,
            dealer_log: Bytes::new(),
            attestation: Bytes::new(),
            transactions: Vec::new(),
        }
    }

    pub(crate) fn attested(&self) -> Option<(PublicKey, Attestation)> {
        codec::decode(&self.attestation).ok()
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = blake3::Hash> {
        self.transactions.iter().map(|transaction| transaction.id)
    }

    fn header(&self) -> (Digest, u64, u64, Bytes, Bytes, u32) {
        let count = self.transactions.len() as u32;
        (
            self.parent,
            self.index,
            self.view,
            self.dealer_log.clone(),
            self.attestation.clone(),
            count,
        )
    }
}

impl Write for Proposal {
    fn write(&self, buf: &mut impl BufMut) {
        self.header().write(buf);
        self.transactions.iter().for_each(|transaction| transaction.bytes.write(buf));
    }
}

impl EncodeSize for Proposal {
    fn encode_size(&self) -> usize {
        let body: usize = self.transactions.iter().map(|t| t.bytes.encode_size()).sum();
        self.header().encode_size() + body
    }
}

impl Read for Proposal {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, Error> {
        let (parent, index, view) = (Digest::read(buf)?, u64::read(buf)?, u64::read(buf)?);
        let dealer_log = Bytes::read_cfg(buf, &RangeCfg::new(..=MAX_DEALER_LOG_BYTES))?;
        let attestation = Bytes::read_cfg(buf, &RangeCfg::new(..=MAX_ATTESTATION_BYTES))?;
        let count = u32::read(buf)? as usize;
        if count > MAX_BLOCK_TRANSACTIONS {
            return Err(Error::InvalidLength(count));
        }
        let mut room = MAX_BLOCK_BYTES;
        let next = |_| {
            let bytes = Bytes::read_cfg(buf, &RangeCfg::new(..=room.min(MAX_TRANSACTION_BYTES)))?;
            room -= bytes.len();
            Ok(bytes.into())
        };
        let transactions = (0..count).map(next).collect::<Result<_, Error>>()?;
        Ok(Self { parent, index, view, dealer_log, attestation, transactions })
    }
}

impl Digestible for Proposal {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        let mut hasher = blake3::Hasher::new_derive_key("lanternvault block 1");
        hasher.update(&commonware_codec::Encode::encode(&self.header()));
        for id in self.ids() {
            hasher.update(id.as_bytes());
        }
        Digest(hasher.finalize().into())
    }
}

impl commonware_consensus::Heightable for Proposal {
    fn height(&self) -> Height {
        Height::new(self.index)
    }
}

impl commonware_consensus::Block for Proposal {
    fn parent(&self) -> Digest {
        self.parent
    }
}

#[cfg(test)]
mod tests {
    use commonware_codec::{DecodeExt, Encode};

    use super::*;

    fn block(sizes: impl IntoIterator<Item = usize>) -> Proposal {
        let transactions =
            sizes.into_iter().map(|size| Bytes::from(vec![7; size]).into()).collect();
        Proposal { index: 2, view: 3, transactions, ..Proposal::root(Digest([1; 32])) }
    }

    #[test]
    fn a_block_over_any_limit_does_not_decode() {
        let decodes = |block: Proposal| Proposal::decode(block.encode()).is_ok();
        assert!(decodes(block([MAX_TRANSACTION_BYTES; 4])));
        assert!(!decodes(block([MAX_TRANSACTION_BYTES + 1])));
        assert!(!decodes(block([MAX_TRANSACTION_BYTES; 4].into_iter().chain([1]))));
        assert!(!decodes(block([0; MAX_BLOCK_TRANSACTIONS + 1])));
    }

    #[test]
    fn every_byte_of_a_block_is_under_its_digest() {
        let block =
            Proposal { dealer_log: "log".into(), attestation: "state".into(), ..block([3, 0, 2]) };
        for at in 0..block.encode_size() {
            let mut changed = block.encode().to_vec();
            changed[at] ^= 1;
            let changed = Proposal::decode(Bytes::from(changed));
            assert!(!changed.is_ok_and(|changed| changed.digest() == block.digest()), "byte {at}");
        }
    }
}
