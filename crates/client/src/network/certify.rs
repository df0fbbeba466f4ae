//! Making certificates out of the verifiers' shares.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use protocol::calls::question::FateOf;
use protocol::calls::tails::{CertifyBatch, Uncertified};
use protocol::calls::verifier::{Certify, CertifyFates, Endorsed, Fates, Refused};
use protocol::{Certified, Contents, PlacedBatch, ReplicaId, Saved, SectorId, Statement};
use tokio::sync::SetOnce;

use super::canvass::Heard;
use super::{Network, NoAnswer};

type BatchAnswer = Result<Endorsed<Saved>, Uncertified>;

/// Says whether all 3f+1 verifiers have signed for a batch, so that any 2f+1 can sign again.
pub type Unanimity<'a> = BoxFuture<'a, bool>;

/// Why there is no certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CertifyError {
    /// There never will be one.
    #[error(transparent)]
    Refused(#[from] Refused),
    /// There may yet be one: ask again.
    #[error(transparent)]
    Unknown(#[from] NoAnswer),
}

/// Why a batch has no certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CertifyBatchError {
    /// It never will have one of its own.
    #[error(transparent)]
    Uncertified(#[from] Uncertified),
    /// It may yet: ask again.
    #[error(transparent)]
    Unknown(#[from] NoAnswer),
}

impl Network {
    /// Waits for the certificate that a sector has at least so many segments. It may show more.
    pub async fn certify(
        &self,
        sector: SectorId,
        segments: u32,
    ) -> Result<Certified<Saved>, CertifyError> {
        let call = Certify { sector, segments };
        let settled = || {
            self.canvass(&call, self.patience(), |heard, newest| match newest {
                Ok(Endorsed { statement, .. }) => {
                    // The network has signed many statements, and a liar could replay its shares.
                    if statement.sector != sector
                        || statement.data_root().is_none()
                        || statement.segments() < segments
                    {
                        return None;
                    }
                    let same =
                        heard.one_each(|a| a.as_ref().is_ok_and(|a| a.statement == *statement));
                    self.combine(statement, same.flatten(), heard.committee.quorum()).map(Ok)
                }
                Err(Refused) => {
                    let refusing = heard.one_each(Result::is_err).count();
                    (refusing >= heard.committee.one_honest()).then_some(Err(Refused))
                }
            })
        };
        Ok(self.witnessed(settled).await??)
    }

    /// Waits for a batch's certificate, or for the final word that it will never have one.
    pub async fn certify_batch(
        &self,
        sector: SectorId,
        placed: PlacedBatch,
    ) -> Result<Certified<Saved>, CertifyBatchError> {
        self.witnessed(|| self.fetch_batch_certificate(sector, placed)).await
    }

    /// Like [`Network::certify_batch`], and calls `on_share` whenever a verifier sends a share. The
    /// future that comes with the certificate goes on, and says whether every verifier has sent one.
    pub async fn watch_batch<'a>(
        &'a self,
        sector: SectorId,
        placed: PlacedBatch,
        on_share: &'a (dyn Fn() + Sync),
    ) -> Result<(Certified<Saved>, Unanimity<'a>), CertifyBatchError> {
        let until_settled = || async move {
            let (call, settled) = (CertifyBatch { sector, placed }, Arc::new(SetOnce::new()));
            let outcome = settled.clone();
            let is_unanimous = move |heard: &Heard<BatchAnswer>, newest: &BatchAnswer| {
                if !settled.initialized() {
                    _ = settled.set(self.settle_batch(call, heard, newest, on_share)?);
                }
                let Some(Ok(Certified { statement, .. })) = settled.get() else {
                    return Some(false);
                };
                // A share that is junk comes from one of the f that may fail, so none is checked.
                (shares_of(statement, heard).count() == heard.committee.verifiers.len())
                    .then_some(true)
            };
            let all = async move { self.canvass(&call, self.patience(), is_unanimous).await };
            let all = all.boxed().shared();
            let certificate = tokio::select! {
                biased;
                outcome = outcome.wait() => outcome.clone()?,
                Err(why) = all.clone() => return Err(CertifyBatchError::Unknown(why)),
            };
            Ok((certificate, all.map(|it| it == Ok(true)).boxed()))
        };
        self.witnessed(until_settled).await
    }

    /// Like [`Network::certify_batch`], without waiting for our marks to be safe, for a caller that
    /// acknowledges nothing.
    pub async fn fetch_batch_certificate(
        &self,
        sector: SectorId,
        placed: PlacedBatch,
    ) -> Result<Certified<Saved>, CertifyBatchError> {
        let call = CertifyBatch { sector, placed };
        let settle = |heard: &_, newest: &_| self.settle_batch(call, heard, newest, &|| {});
        Ok(self.canvass(&call, self.patience(), settle).await??)
    }

    fn settle_batch(
        &self,
        CertifyBatch { sector, placed }: CertifyBatch,
        heard: &Heard<BatchAnswer>,
        newest: &BatchAnswer,
        on_share: &dyn Fn(),
    ) -> Option<Result<Certified<Saved>, Uncertified>> {
        match newest {
            Ok(Endorsed { statement, .. }) => {
                // The network has signed many statements, and a liar could replay its shares.
                if statement.sector != sector || statement.contents != Contents::Batch(placed) {
                    return None;
                }
                on_share();
                self.combine(statement, shares_of(statement, heard), heard.committee.quorum())
                    .map(Ok)
            }
            Err(reason) => {
                let agreeing = heard.one_each(|a| a.as_ref().err() == Some(reason)).count();
                (agreeing >= heard.committee.one_honest()).then_some(Err(*reason))
            }
        }
    }

    /// The word of 2f+1 current verifiers, given after this call began, on what may be deleted of
    /// these replicas.
    pub async fn certify_fates(
        &self,
        replicas: Vec<ReplicaId>,
    ) -> Result<Certified<Fates>, NoAnswer> {
        // Retired verifiers still have shares of the key, so look for their successors first.
        while self.check_committee().await {}
        let call = CertifyFates { question: FateOf(replicas), nonce: rand::random() };
        let certified =
            self.canvass(&call, self.patience(), |heard, Endorsed { statement, .. }| {
                let is_the_answer = statement.nonce == call.nonce
                    && statement.epoch == heard.committee.epoch
                    && statement.fates.iter().map(|(replica, _)| replica).eq(&call.question.0);
                let same = heard.one_each(|endorsed| endorsed.statement == *statement);
                is_the_answer.then(|| self.combine(statement, same, heard.committee.quorum()))?
            });
        certified.await
    }

    pub(super) fn combine<'a, T: Statement + Clone + 'a>(
        &self,
        statement: &T,
        endorsements: impl Iterator<Item = &'a Endorsed<T>>,
        quorum: usize,
    ) -> Option<Certified<T>> {
        let shares: Vec<_> = endorsements.map(|endorsed| endorsed.share).collect();
        let signature = self.genesis().key.combine(statement, &shares, quorum)?;
        Some(Certified { statement: statement.clone(), signature })
    }
}

fn shares_of<'a>(
    saved: &'a Saved,
    heard: &'a Heard<BatchAnswer>,
) -> impl Iterator<Item = &'a Endorsed<Saved>> {
    heard.one_each(move |answer| answer.as_ref().is_ok_and(|it| it.statement == *saved)).flatten()
}
