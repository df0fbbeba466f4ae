//! Remembers how each member last voted, to tell one that may have forgotten.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use commonware_actor::Feedback;
use commonware_consensus::simplex::types::Attributable;
use commonware_consensus::{Reporter, Viewable};
use daemon::lock;

use crate::message::Testimony;
use crate::types::{Activity, Certificate, Vote, Wire};

/// What this verifier has seen of one era's voting. Members go by their place in the committee.
#[derive(Clone, Default)]
pub(crate) struct Witness(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    latest: Option<Certificate>,
    votes: BTreeMap<usize, Vote>,
    certificates: BTreeMap<usize, Certificate>,
    double_votes: u64,
}

/// The members whose votes make up a certificate.
pub(crate) fn signers(certificate: &Certificate) -> impl Iterator<Item = usize> {
    let signatures = match certificate {
        Certificate::Notarization(notarization) => &notarization.certificate,
        Certificate::Nullification(nullification) => &nullification.certificate,
        Certificate::Finalization(finalization) => &finalization.certificate,
    };
    signatures.signers.iter().map(usize::from)
}

pub(crate) fn signer(vote: &Vote) -> usize {
    usize::from(match vote {
        Vote::Notarize(notarize) => notarize.signer(),
        Vote::Nullify(nullify) => nullify.signer(),
        Vote::Finalize(finalize) => finalize.signer(),
    })
}

impl Witness {
    fn seen(&self) -> MutexGuard<'_, Seen> {
        lock(&self.0)
    }

    pub(crate) fn saw_vote(&self, vote: Vote) {
        self.seen().votes.insert(signer(&vote), vote);
    }

    pub(crate) fn saw_certificate(&self, certificate: Certificate) {
        let mut seen = self.seen();
        let is_later =
            |old: Option<&Certificate>| old.is_none_or(|c| c.view() <= certificate.view());
        for member in signers(&certificate) {
            if is_later(seen.certificates.get(&member)) {
                seen.certificates.insert(member, certificate.clone());
            }
        }
        if is_later(seen.latest.as_ref()) {
            seen.latest = Some(certificate);
        }
    }

    pub(crate) fn testimony(&self, member: usize) -> Testimony {
        let seen = self.seen();
        Testimony {
            latest: seen.latest.clone().map(Wire),
            your_vote: seen.votes.get(&member).cloned().map(Wire),
            your_certificate: seen.certificates.get(&member).cloned().map(Wire),
        }
    }

    pub(crate) fn double_votes(&self) -> u64 {
        self.seen().double_votes
    }
}

impl Reporter for Witness {
    type Activity = Activity;

    fn report(&mut self, activity: Activity) -> Feedback {
        match activity {
            Activity::Notarize(vote) => self.saw_vote(Vote::Notarize(vote)),
            Activity::Nullify(vote) => self.saw_vote(Vote::Nullify(vote)),
            Activity::Finalize(vote) => self.saw_vote(Vote::Finalize(vote)),
            Activity::Notarization(c) => self.saw_certificate(Certificate::Notarization(c)),
            Activity::Nullification(c) => self.saw_certificate(Certificate::Nullification(c)),
            Activity::Finalization(c) => self.saw_certificate(Certificate::Finalization(c)),
            Activity::Certification(_) => {}
            Activity::ConflictingNotarize(_)
            | Activity::ConflictingFinalize(_)
            | Activity::NullifyFinalize(_) => {
                tracing::error!(?activity, "a verifier voted twice");
                self.seen().double_votes += 1;
            }
        }
        Feedback::Ok
    }
}
