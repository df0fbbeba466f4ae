//! Making certificates out of the verifiers' shares.

use protocol::calls::question::FateOf;
use protocol::calls::tails::{CertifyBatch, Uncertified};
use protocol::calls::verifier::{Certify, CertifyFates, Endorsed, Fates, Refused};
use protocol::{Certified, Contents, PlacedBatch, ReplicaId, Saved, SectorId, Statement};

use super::{Network, NoAnswer};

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
        self.watch_batch(sector, placed, || {}).await
    }

    /// Like [`Network::certify_batch`], and calls `on_share` whenever a verifier sends a share.
    pub async fn watch_batch(
        &self,
        sector: SectorId,
        placed: PlacedBatch,
        on_share: impl Fn(),
    ) -> Result<Certified<Saved>, CertifyBatchError> {
        self.witnessed(|| self.fetch_batch_certificate(sector, placed, &on_share)).await
    }

    /// The same without waiting for our marks to be safe, for a caller that acknowledges nothing.
    pub async fn fetch_batch_certificate(
        &self,
        sector: SectorId,
        placed: PlacedBatch,
        on_share: impl Fn(),
    ) -> Result<Certified<Saved>, CertifyBatchError> {
        let call = CertifyBatch { sector, placed };
        let settled = self.canvass(&call, self.patience(), |heard, newest| match newest {
            Ok(Endorsed { statement, .. }) => {
                // The network has signed many statements, and a liar could replay its shares.
                if statement.sector != sector || statement.contents != Contents::Batch(placed) {
                    return None;
                }
                on_share();
                let same = heard.one_each(|a| a.as_ref().is_ok_and(|a| a.statement == *statement));
                self.combine(statement, same.flatten(), heard.committee.quorum()).map(Ok)
            }
            Err(reason) => {
                let agreeing = heard.one_each(|a| a.as_ref().err() == Some(reason)).count();
                (agreeing >= heard.committee.one_honest()).then_some(Err(*reason))
            }
        });
        Ok(settled.await??)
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
