//! Checking a pad, and a batch that is masked with one.
//!
//! As with a sealed segment, only bytes under a root that the node committed to can be a forgery.
//! Anything else may be a bad disk or link, and counts as not delivered.

use bytes::Bytes;
use proof::{Batch, Commitment, DataRoot, Mask, PageRoots};
use protocol::calls::tails::MaskedPages;

use super::order::Undelivered;

/// Whether a pad is the seal of zeros under its key.
pub(super) fn pad_decodes(
    seal: &seal::Params,
    key: &seal::Key,
    root: DataRoot,
    pad: Bytes,
) -> Result<bool, Undelivered> {
    if DataRoot::of(&pad) != root {
        return Err(Undelivered::Uncommitted);
    }
    let mut pad = Vec::from(pad);
    Ok(seal::unseal(seal, key, &mut pad).is_ok() && pad.iter().all(|&byte| byte == 0))
}

/// What a masked batch must be.
pub(super) struct MaskedBatch {
    pub(super) batch: Batch,
    pub(super) mask: Mask,
    pub(super) commitment: Commitment,
    pub(super) pad_root: DataRoot,
    pub(super) segment_bytes: usize,
}

impl MaskedBatch {
    /// Whether every committed page is the batch, masked with the pad.
    pub(super) fn unmasks(&self, pages: MaskedPages) -> Result<bool, Undelivered> {
        let MaskedPages { masked, pad, pad_proof } = pages;
        let is_committed = masked.len() == self.batch.size_bytes()
            && PageRoots::of(&masked).commitment() == self.commitment
            && pad_proof
                .verify(&self.pad_root, self.segment_bytes, self.batch.chunks(), &pad)
                .is_ok();
        if !is_committed {
            return Err(Undelivered::Uncommitted);
        }
        let mut bytes = Vec::from(masked);
        Ok(self.mask.remove(&pad, &mut bytes).is_ok() && DataRoot::of(&bytes) == self.batch.hash)
    }
}

#[cfg(test)]
mod tests {
    use proof::{DataTree, PAGE_BYTES};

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

    #[test]
    fn one_wrong_page_is_a_forgery_if_it_was_committed_to_and_otherwise_undelivered() {
        let pad = pad(b"mine", [0; _]);
        let tree = DataTree::build(&pad).unwrap();
        let plain = vec![7; 3 * PAGE_BYTES];
        let batch = Batch::of(2, &plain).unwrap();
        let mut honest = plain;
        Mask::new(b"here", &batch).apply(&pad[batch.bytes()], &mut honest).unwrap();
        let check = |committed: &[u8], sent: &[u8], pad: &[u8]| {
            let expected = MaskedBatch {
                batch,
                mask: Mask::new(b"here", &batch),
                commitment: PageRoots::of(committed).commitment(),
                pad_root: tree.root(),
                segment_bytes: SEGMENT_BYTES,
            };
            let pages = MaskedPages {
                masked: sent.to_vec().into(),
                pad: pad[batch.bytes()].to_vec().into(),
                pad_proof: tree.prove(batch.chunks()).unwrap(),
            };
            expected.unmasks(pages).ok()
        };
        let mut wrong = honest.clone();
        wrong[PAGE_BYTES] ^= 1;
        assert_eq!(check(&honest, &honest, &pad), Some(true));
        assert_eq!(check(&wrong, &wrong, &pad), Some(false));
        assert_eq!(check(&honest, &wrong, &pad), None);

        // A node that masked with zeros instead of its pad cannot show them as its pad's pages.
        let mut padless = vec![7; 3 * PAGE_BYTES];
        Mask::new(b"here", &batch).apply(&[0; 3 * PAGE_BYTES], &mut padless).unwrap();
        assert_eq!(check(&padless, &padless, &[0; SEGMENT_BYTES]), None);
        assert_eq!(check(&padless, &padless, &pad), Some(false));
    }
}
