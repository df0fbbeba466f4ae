use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::{sharing::Mode, variant::MinSig};
use commonware_utils::{N3f1, NZU32};
use futures::future::join_all;
use protocol::threshold::SignatureShare;
use protocol::{Committee, Genesis, Profile, PublicKey};

use super::*;

#[tokio::test]
async fn a_forgery_fails_alone_however_many_come_with_it() {
    let (sharing, shares) =
        deal_anonymous::<MinSig, N3f1>(&mut rand::rng(), Mode::NonZeroCounter, NZU32!(1));
    let (key, committee) =
        (sharing.public().into(), |epoch| Committee { epoch, verifiers: vec![] });
    let (treasury, profile) = (PublicKey([0; 32]), Profile::production());
    let ledger = Ledger::new(Genesis { key, treasury, profile, committee: committee(0) });
    let is_genuine = |epoch: u32| epoch % 100 != 7;
    let shown = Vec::from_iter((0..3 * LARGEST_GROUP as u32).map(|epoch| {
        let signed = committee(if is_genuine(epoch) { epoch } else { 0 });
        let signature = SignatureShare::new(&signed, &key, &shares[0]).signature;
        Certified { statement: committee(epoch), signature }
    }));

    let certificates = Certificates::start().unwrap();
    for _twice in 0..2 {
        let found = join_all(shown.iter().map(|it| certificates.check(&ledger, it))).await;
        assert_eq!(found, Vec::from_iter(shown.iter().map(|it| is_genuine(it.statement.epoch))));
    }
}
