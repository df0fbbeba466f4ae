//! Checking a pad.
//!
//! As with a sealed segment, only bytes under a root that the node committed to can be a forgery.
//! Anything else may be a bad disk or link, and counts as not delivered.

use bytes::Bytes;
use proof::DataRoot;
use protocol::calls::node::Warrant;
use protocol::calls::tails::FetchPad;
use protocol::{Call, NetworkKey, Peer, Signed};
use serde::{Deserialize, Serialize};

use super::order::{Undelivered, is_zeros};

/// Who holds a pad, and what it must be.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct PadOrder {
    pub(super) network: NetworkKey,
    pub(super) node: Peer,
    pub(super) seal: seal::Params,
    pub(super) root: DataRoot,
}

/// A verifier has a decoder fetch and decode a pad. The reply is whether it was seen to be sound.
#[derive(Debug, Serialize, Deserialize)]
pub struct DecodePad {
    pub(super) order: PadOrder,
    pub(super) warrant: Signed<Warrant<FetchPad>>,
}

impl Call for DecodePad {
    const NAME: &'static str = "decoder/decode-pad/1";
    type Reply = bool;
}

impl PadOrder {
    pub(super) fn decodes(&self, FetchPad(id): FetchPad, pad: Bytes) -> Result<bool, Undelivered> {
        let key = id.seal_key(&self.seal, &self.network, &self.node.key);
        pad_decodes(&self.seal, &key, self.root, pad)
    }
}

/// Whether a pad is the seal of zeros under its key.
fn pad_decodes(
    seal: &seal::Params,
    key: &seal::Key,
    root: DataRoot,
    pad: Bytes,
) -> Result<bool, Undelivered> {
    if DataRoot::of(&pad) != root {
        return Err(Undelivered::Uncommitted);
    }
    let mut pad = Vec::from(pad);
    Ok(seal::unseal(seal, key, &mut pad).is_ok() && is_zeros(&pad))
}

#[cfg(test)]
mod tests {
    use proof::PAGE_BYTES;

    use super::*;

    const SEGMENT_BYTES: usize = 8 * PAGE_BYTES;

    fn params() -> seal::Params {
        seal::Params::new(SEGMENT_BYTES, 2).unwrap()
    }

    fn pad(name: &[u8], plain: [u8; SEGMENT_BYTES]) -> Vec<u8> {
        let mut pad = plain.to_vec();
        seal::seal(&params(), &seal::Key::for_pad(&params(), name), &mut pad).unwrap();
        pad
    }

    #[test]
    fn a_pad_must_be_zeros_sealed_under_its_own_key() {
        let key = seal::Key::for_pad(&params(), b"mine");
        let check =
            |pad: Vec<u8>| pad_decodes(&params(), &key, DataRoot::of(&pad), pad.into()).ok();
        let honest = pad(b"mine", [0; _]);
        assert_eq!(check(honest.clone()), Some(true));
        assert_eq!(check(pad(b"another's", [0; _])), Some(false));
        assert_eq!(check(pad(b"mine", [1; _])), Some(false));
        let mut one_false_label = honest.clone();
        one_false_label[5000] ^= 1;
        assert_eq!(check(one_false_label.clone()), Some(false));
        assert!(
            pad_decodes(&params(), &key, DataRoot::of(&honest), one_false_label.into()).is_err()
        );
    }
}
