//! Any bytes as what consensus reads from its peers and its disk.

#![no_main]

use arbitrary::Arbitrary;
use consensus::laboratory::DECODERS;
use fuzz::receipt;

/// Chance would not hit on a point of a curve.
#[derive(Arbitrary, Debug)]
enum Piece<'a> {
    Bytes(&'a [u8]),
    Identity,
    Signature,
    NetworkKey,
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Piece>)| {
    let (network, receipt) = &*receipt::SAVED;
    let bytes = input.1.iter().flat_map(|piece| match piece {
        Piece::Bytes(bytes) => bytes,
        Piece::Identity => &receipt.certificates[0].statement.owner.0[..],
        Piece::Signature => &receipt.certificates[0].signature.0,
        Piece::NetworkKey => &network.0,
    });
    DECODERS[usize::from(input.0) % DECODERS.len()](&bytes.copied().collect::<Vec<_>>());
});
