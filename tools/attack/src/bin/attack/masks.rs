//! The attacks on the mask, each beside its control.

use std::fmt;

use anyhow::Result;
use attack::masks::{CHANCE_BITS, Cipher, upload_unmasked_zeros};
use seal::{Key, Params};
use serde::Serialize;

use crate::race::seal_honestly;
use crate::unmet;

/// Grinding masks the whole batch at every try, so it takes a short one.
const GROUND_BYTES: usize = 64 << 10;

/// The share of a masked batch that a node need not store. Each pair is the control, and then the
/// real mask.
#[derive(Serialize)]
pub(crate) struct WeakMasks {
    own_pad: [f64; 2],
    unmasked_zeros: [f64; 2],
    grinding: [f64; 2],
}

impl WeakMasks {
    pub(crate) fn attack(params: &Params) -> Result<Self> {
        let key = Key::for_pad(params, &rand::random::<[u8; 32]>());
        let pad = seal_honestly(params, &key, &vec![0; params.segment_bytes()])?;
        let grind = |cipher: Cipher| cipher.grind(&pad[..GROUND_BYTES]) / share_in_bits(1.0);
        Ok(Self {
            own_pad: [Cipher::Stream, Cipher::Real].map(|cipher| cipher.upload_the_pad(&pad)),
            unmasked_zeros: upload_unmasked_zeros(&pad),
            grinding: [Cipher::PublicTweak, Cipher::Real].map(grind),
        })
    }

    pub(crate) fn failures(&self) -> Vec<String> {
        let checks = [
            (self.own_pad[0] == 1.0, "uploading the pad missed the break of a stream cipher"),
            (self.own_pad[1] == 0.0, "uploading the pad saves space"),
            (self.unmasked_zeros[0] == 1.0, "chosen data missed the break of a fixed key"),
            (self.unmasked_zeros[1] == 0.0, "chosen data masks to zeros"),
            (self.grinding[0] > 0.015, "grinding missed the break of a public tweak"),
            (share_in_bits(self.grinding[1]) < CHANCE_BITS, "grinding saves space"),
        ];
        unmet("mask", &checks)
    }
}

fn share_in_bits(share: f64) -> f64 {
    share * 8.0 * GROUND_BYTES as f64
}

impl fmt::Display for WeakMasks {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "mask: the share of a batch that need not be stored")?;
        for (attack, control, shares) in [
            ("uploading the pad", "a stream cipher", self.own_pad),
            ("uploading unmasked zeros", "keys without the hash", self.unmasked_zeros),
            ("grinding the keys", "a public tweak", self.grinding),
        ] {
            let [weak, real] = shares.map(|share| share * 100.0);
            writeln!(f, "  {attack}: {weak:.3}% with {control}, {real:.3}% with the real mask")?;
        }
        Ok(())
    }
}
