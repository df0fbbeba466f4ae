//! Who the verifiers are, and who they are about to be. This is a pure function of the finalized
//! blocks and of the committees that the ledger names, so it is the same everywhere.

use std::collections::BTreeMap;

use commonware_codec::Encode;
use commonware_cryptography::Digestible;
use commonware_utils::N3f1;
use commonware_utils::ordered::{Quorum, Set};
use protocol::PublicKey;
use serde::{Deserialize, Serialize};

use crate::proposal::Proposal;
use crate::types::{Digest, Info, Key, Output, Scheme, SignedLog, Signer, Wire, from_key, to_key};
use crate::{Error, Member, dealing};

/// One committee's time in office. It has a chain of its own, which counts its blocks from 1.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Era {
    pub number: u64,
    /// Part of the chain's name, in its root and its folders. It is 0 in a new network, and every
    /// era inherits it.
    pub lineage: u8,
    /// The height of the last block before this era.
    pub base: u64,
    pub output: Wire<Output>,
}

impl Era {
    pub(crate) fn members(&self) -> &Set<Key> {
        self.output.0.players()
    }

    /// 2f+1.
    pub(crate) fn quorum(&self) -> usize {
        self.members().quorum::<N3f1>() as usize
    }

    /// f.
    pub(crate) fn faults(&self) -> usize {
        self.members().len() - self.quorum()
    }

    /// Names the network, in every era alike.
    pub(crate) fn network(&self) -> [u8; 32] {
        blake3::derive_key(
            "lanternvault consensus network 1",
            &self.output.0.public().public().encode(),
        )
    }

    /// The empty block on which this era's chain grows.
    pub(crate) fn root(&self) -> Proposal {
        Proposal::root(Digest(blake3::derive_key("lanternvault era 1", &codec::encode(self))))
    }

    /// Every vote signs this too, so that it is void in any other era or network.
    pub(crate) fn root_digest(&self) -> Digest {
        self.root().digest()
    }

    /// Checks this era's votes.
    pub(crate) fn verifier(&self) -> Scheme {
        Scheme::verifier(&self.root_digest(), self.members().clone())
    }

    /// Signs this era's votes, if `me` is a member.
    pub(crate) fn signer(&self, me: &Signer) -> Option<Scheme> {
        Scheme::signer(&self.root_digest(), self.members().clone(), me.clone())
    }
}

/// A resharing of the network key from one committee to the next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Change {
    pub from: Era,
    pub round: u64,
    pub next: Vec<Wire<Key>>,
    /// The dealers' logs that have been finalized, and who signed each.
    pub logs: Vec<Wire<SignedLog>>,
    pub dealers: Vec<Wire<Key>>,
}

impl Change {
    pub(crate) fn info(&self) -> Result<Info, Error> {
        let players = Set::from_iter_dedup(self.next.iter().map(|key| key.0.clone()));
        dealing::round(self.round, Some(&self.from.output.0), players)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub era: Era,
    /// The change that began this era. A member who slept through its end finds its share from it.
    pub origin: Option<Change>,
    /// The change that is under way.
    pub change: Option<Change>,
    rounds: u64,
    addresses: BTreeMap<PublicKey, String>,
}

impl Membership {
    pub(crate) fn founded(output: Output) -> Self {
        let era = Era { number: 0, lineage: 0, base: 0, output: Wire(output) };
        Self { era, origin: None, change: None, rounds: 0, addresses: BTreeMap::new() }
    }

    /// Begins a change, in place of any that is under way.
    pub(crate) fn name(&mut self, next: &[Member]) -> Result<(), Error> {
        Member::check_committee(next)?;
        let keys = next.iter().map(|member| to_key(&member.key).map(Wire));
        let keys = keys.collect::<Result<_, _>>()?;
        self.rounds += 1;
        let (from, round) = (self.era.clone(), self.rounds);
        self.change = Some(Change { from, round, next: keys, logs: vec![], dealers: vec![] });
        self.addresses.extend(next.iter().map(|member| (member.key, member.address.clone())));
        let needed: Vec<_> = self.everyone(true).iter().map(from_key).collect();
        self.addresses.retain(|key, _| needed.contains(key));
        Ok(())
    }

    /// Takes in a dealer's log from a finalized block.
    pub(crate) fn record(&mut self, log: SignedLog) {
        let Some(change) = &mut self.change else { return };
        let Ok(round) = change.info() else { return };
        let Some(dealer) = dealing::dealer_of(&round, &log).map(Wire) else { return };
        if self.era.members().position(&dealer.0).is_none() || change.dealers.contains(&dealer) {
            return;
        }
        change.dealers.push(dealer);
        change.logs.push(Wire(log));
    }

    /// The next committee's sharing, once enough sound logs are in.
    pub(crate) fn outcome(&self) -> Option<Output> {
        let change = self.change.as_ref().filter(|it| it.logs.len() >= self.era.quorum())?;
        dealing::outcome(&change.info().ok()?, &change.logs)
    }

    /// Ends the era with the block at `height`.
    pub(crate) fn hand_over(&mut self, output: Output, height: u64) {
        let Era { number, lineage, .. } = self.era;
        self.era = Era { number: number + 1, lineage, base: height, output: Wire(output) };
        self.origin = self.change.take();
    }

    /// The era that handed over to this one, if this chain continues its blocks.
    pub(crate) fn last_era(&self) -> Option<&Era> {
        self.origin.as_ref().map(|it| &it.from).filter(|last| last.lineage == self.era.lineage)
    }

    /// The members of this committee and the next, and of the last one if asked.
    pub(crate) fn everyone(&self, with_last: bool) -> Set<Key> {
        let last = self.last_era().filter(|_| with_last).into_iter().flat_map(Era::members);
        let next = self.change.iter().flat_map(|change| &change.next).map(|key| &key.0);
        Set::from_iter_dedup(self.era.members().iter().chain(last).chain(next).cloned())
    }

    /// Where a verifier is: the ledger's word if there is one, or else our configuration's.
    pub(crate) fn locate(&self, key: &Key, configured: &[Member]) -> Option<Member> {
        let key = from_key(key);
        let named =
            self.addresses.get(&key).map(|address| Member { key, address: address.clone() });
        named.or_else(|| configured.iter().find(|member| member.key == key).cloned())
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer as _;
    use commonware_cryptography::bls12381::dkg::feldman_desmedt::{Dealer, deal};
    use commonware_cryptography::bls12381::primitives::sharing::Mode;
    use protocol::SecretKey;

    use super::*;
    use crate::dealing::Player;
    use crate::message::Deal;
    use crate::types::to_signer;

    #[test]
    fn an_era_ends_on_three_dealers_logs_that_make_no_secret_public() {
        let signers = [(); 4].map(|()| to_signer(&SecretKey::generate()));
        let keys = Set::from_iter_dedup(signers.iter().map(Signer::public_key));
        let (output, shares) =
            deal::<_, _, N3f1>(rand::rng(), Mode::NonZeroCounter, keys.clone()).unwrap();
        let mut membership = Membership::founded(output);
        let member = |key| Member { key: from_key(key), address: "host:1".into() };
        membership.name(&Vec::from_iter(keys.iter().map(member))).unwrap();
        let round = membership.change.as_ref().unwrap().info().unwrap();
        let log = |by: usize, answers: usize| {
            let (me, key) = (signers[by].clone(), signers[by].public_key());
            let share = shares.get_value(&key).cloned();
            let (mut dealer, commitment, secrets) =
                Dealer::start::<N3f1>(rand::rng(), round.clone(), me, share).unwrap();
            for (to, secret) in secrets.into_iter().take(answers) {
                let player = signers.iter().find(|signer| signer.public_key() == to).unwrap();
                let deal = Deal { commitment: Wire(commitment.clone()), secret: Wire(secret) };
                let ack = Player::new(&round, player, vec![]).accept(&key, deal).unwrap();
                dealer.receive_player_ack(to, ack).unwrap();
            }
            dealer.finalize::<N3f1>()
        };
        for log in [log(0, 4), log(1, 4), log(1, 4), log(2, 3)] {
            membership.record(log);
            assert!(membership.outcome().is_none());
        }
        let network = membership.era.network();
        membership.record(log(3, 4));
        membership.hand_over(membership.outcome().unwrap(), 9);
        assert_eq!((membership.era.number, membership.era.base), (1, 9));
        assert_eq!(membership.era.network(), network);
    }
}
