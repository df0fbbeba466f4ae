//! A verifier that is out of touch, and a gateway that may be cut off together with it and a liar.

use bytes::Bytes;
use ledger::{Answers, Ledger};
use net::Error;
use protocol::calls::question::{ConfirmLease, Currency, LeaseConfirmation, Leeway};
use protocol::{Call, PublicKey};
use sim::founding;

use crate::{Millis, host};

pub(crate) struct Outage {
    /// The gateway that hears only the verifier which is out of touch, and a liar that echoes it.
    pub(crate) cut_off: Option<usize>,
    behind: PublicKey,
    liar: PublicKey,
    last_word: Option<LeaseConfirmation>,
    confirms_until: Millis,
}

impl Outage {
    pub(crate) fn begin(ledger: &Ledger) -> Self {
        let [behind, liar] = [0, 1].map(|seat| ledger.committee().verifiers[seat].peer.key);
        let said = ledger.answer(&ConfirmLease(founding::key("gateway", 0).public()));
        let lasts = LeaseConfirmation::CURRENT_FOR + ledger.profile().slot() * Leeway::SLOTS;
        Self {
            cut_off: None,
            behind,
            liar,
            last_word: said.map(|said| LeaseConfirmation { currency: Currency::Aged, ..said }),
            confirms_until: host::now() + lasts.as_millis() as Millis,
        }
    }

    /// What a call gets in place of its usual reply, if the outage touches it.
    pub(crate) fn reply(
        &self,
        gateway: usize,
        peer: PublicKey,
        call: &str,
    ) -> Option<Result<Bytes, Error>> {
        let is_cut_off = self.cut_off == Some(gateway);
        let confirms = call == ConfirmLease::NAME && host::now() < self.confirms_until;
        if is_cut_off && confirms && [self.behind, self.liar].contains(&peer) {
            return Some(Ok(codec::encode(&self.last_word).into()));
        }
        (is_cut_off || peer == self.behind).then(|| Err(Error::Interrupted("no route".into())))
    }
}
