//! This verifier's part in handing the network key to the next committee.
//!
//! Every member of the old committee deals from its share. A player saves a deal before it
//! acknowledges it. A dealer whom all players have answered puts its log in the next block that it
//! proposes, and the block with the 2f+1st sound log ends the era, unless the application holds it.

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_cryptography::Signer as _;
use commonware_cryptography::bls12381::primitives::variant::MinSig;

use crate::Error;
use crate::dealing::{Dealer, Player};
use crate::links::Channel;
use crate::membership::{Change, Membership};
use crate::message::{Deal, Message};
use crate::secrets::{Secret, Secrets};
use crate::types::{Ack, Key, Share, Signer, Wire};

pub(crate) struct Reshare {
    pub round: u64,
    secrets: Secrets,
    dealer: Option<Dealer>,
    player: Option<Player>,
}

impl Reshare {
    pub(crate) fn join(secrets: &Secrets, me: &Signer, change: &Change) -> Result<Self, Error> {
        let (round, info, key) = (change.round, change.info()?, me.public_key());
        let deal = |Wire(share): Wire<Share>| {
            // The same after a restart, and gone for good when the share is erased.
            let material = codec::encode(&(share.encode(), round, &change.next));
            Dealer::new(
                &info,
                me,
                blake3::derive_key("lanternvault reshare 1", &material),
                Some(share),
            )
        };
        let mut dealer = secrets.load(Secret::Share(change.from.number))?.map(deal).transpose()?;
        let dealings = secrets.load(Secret::Dealings(round))?.unwrap_or_default();
        let mut player =
            change.next.contains(&Wire(key.clone())).then(|| Player::new(&info, me, dealings));
        if let (Some(dealer), Some(player)) = (&mut dealer, &mut player)
            && let Some(ack) = player.accept_own(dealer)
        {
            secrets.save(Secret::Dealings(round), player.dealings())?;
            dealer.acknowledged(key, ack);
        }
        Ok(Self { round, secrets: secrets.clone(), dealer, player })
    }

    pub(crate) fn send_deals(&self, channel: &mut Channel) {
        self.dealer.iter().for_each(|dealer| dealer.send_deals(channel));
    }

    pub(crate) fn dealt(
        &mut self,
        channel: &mut Channel,
        from: &Key,
        deal: Deal,
    ) -> Result<(), Error> {
        let Some(player) = &mut self.player else { return Ok(()) };
        let before = player.dealings().len();
        let Some(ack) = player.accept(from, deal) else { return Ok(()) };
        if player.dealings().len() > before {
            self.secrets.save(Secret::Dealings(self.round), player.dealings())?;
        }
        channel.send(from, &Message::Ack { round: self.round, ack: Wire(ack) });
        Ok(())
    }

    pub(crate) fn acknowledged(&mut self, from: Key, ack: Ack) {
        if let Some(dealer) = &mut self.dealer {
            dealer.acknowledged(from, ack);
        }
    }

    /// The players that our dealing is waiting for.
    pub(crate) fn unanswered(&self) -> impl Iterator<Item = &Key> {
        self.dealer.iter().flat_map(|dealer| dealer.unanswered().keys())
    }

    /// Our log as it goes into a block, once it is complete.
    pub(crate) fn log(&self) -> Option<Bytes> {
        Some(codec::encode(&Wire(self.dealer.as_ref()?.log()?.clone())).into())
    }
}

/// Our share for the current era as the dealings add up to it, if we have those.
fn make_share(
    secrets: &Secrets,
    me: &Signer,
    membership: &Membership,
) -> Result<Option<Share>, Error> {
    let Some(origin) = &membership.origin else { return Ok(None) };
    let Some(dealings) = secrets.load(Secret::Dealings(origin.round))? else { return Ok(None) };
    let made = Player::new(&origin.info()?, me, dealings).share(&origin.logs);
    let failed = |error: &_| tracing::error!(%error, "no share until the key is reshared");
    Ok(made.inspect_err(failed).ok().map(|(_, share)| share))
}

/// Finds our share for the current era, and then erases everything that came before it.
pub(crate) fn take_up_share(
    secrets: &Secrets,
    me: &Signer,
    membership: &Membership,
) -> Result<Option<Share>, Error> {
    let era = &membership.era;
    let mut share = secrets.load(Secret::Share(era.number))?.map(|Wire::<Share>(share)| share);
    if let Some(origin) = &membership.origin {
        if share.is_none()
            && let Some(made) = make_share(secrets, me, membership)?
        {
            secrets.save(Secret::Share(era.number), &Wire(share.insert(made).clone()))?;
        }
        let older =
            (0..era.number).map(Secret::Share).chain((1..=origin.round).map(Secret::Dealings));
        older.into_iter().try_for_each(|secret| secrets.erase(secret))?;
    }
    let sharing = era.output.0.public();
    match &share {
        Some(share)
            if sharing.partial_public(share.index).ok() != Some(share.public::<MinSig>()) =>
        {
            Err(Error::Invalid("key share: it is not of this network".into()))
        }
        _ => Ok(share),
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal;
    use commonware_cryptography::bls12381::primitives::sharing::Mode;
    use commonware_utils::N3f1;
    use commonware_utils::ordered::Set;
    use protocol::SecretKey;

    use super::*;
    use crate::Member;
    use crate::types::{from_key, to_signer};

    #[test]
    fn a_member_that_slept_through_a_handover_finds_its_share() {
        let identities = [(); 4].map(|()| SecretKey::generate());
        let signers = identities.each_ref().map(to_signer);
        let keys = Set::from_iter_dedup(signers.iter().map(Signer::public_key));
        let (output, shares) =
            deal::<_, _, N3f1>(rand::rng(), Mode::NonZeroCounter, keys.clone()).unwrap();
        let mut membership = Membership::founded(output);
        let member = |key| Member { key: from_key(key), address: "host:1".into() };
        membership.name(&Vec::from_iter(keys.iter().map(member))).unwrap();
        let info = membership.change.as_ref().unwrap().info().unwrap();
        let mut players = signers.each_ref().map(|me| Player::new(&info, me, Vec::new()));
        for me in &signers[1..] {
            let share = shares.get_value(&me.public_key()).cloned();
            let mut dealer = Dealer::new(&info, me, rand::random(), share).unwrap();
            for (player, to) in players.iter_mut().zip(signers.iter().map(Signer::public_key)) {
                let ack = player.accept(&me.public_key(), dealer.unanswered()[&to].clone());
                dealer.acknowledged(to, ack.unwrap());
            }
            membership.record(dealer.log().unwrap().clone());
        }
        membership.hand_over(membership.outcome().unwrap(), 3);
        assert_eq!(membership.era.number, 1);

        let folder = tempfile::tempdir().unwrap();
        let secrets = Secrets::at(folder.path());
        let old = shares.get_value(&signers[0].public_key()).unwrap().clone();
        secrets.save(Secret::Share(0), &Wire(old)).unwrap();
        secrets.save(Secret::Dealings(1), players[0].dealings()).unwrap();
        let share = take_up_share(&secrets, &signers[0], &membership).unwrap();
        assert!(share.is_some(), "it has no share");
        assert!(secrets.load::<Wire<Share>>(Secret::Share(0)).unwrap().is_none());
    }
}
