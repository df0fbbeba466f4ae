//! Comparing what a gateway remembers with what the verifiers do.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::calls::history::{HasBlock, ShowStamp, Stamp};
use protocol::calls::witness::LogMark;
use protocol::{Call, Peer, Signed};
use tokio::time::{sleep, timeout};

use super::{Network, NoAnswer};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Network {
    /// The last block from which each verifier has answered us, if we are a witness.
    pub fn last_blocks(&self) -> Vec<HasBlock> {
        let Some(witness) = self.0.witness.get() else { return Vec::new() };
        let committee = self.0.committee.borrow();
        let marks = committee.verifiers.iter().filter_map(|it| witness.mark_of(it.peer.key));
        let block = |LogMark { height, block, .. }| HasBlock { height, block };
        marks.map(|mark| block(mark.statement)).collect()
    }

    /// Whether earlier [`Network::last_blocks`] are from a fork. Up to f of them may be made up.
    pub async fn are_of_a_fork(
        &self,
        blocks: Vec<HasBlock>,
        wait: Duration,
    ) -> Result<bool, NoAnswer> {
        let too_many = self.0.committee.borrow().one_honest();
        let agreed = |said: &[bool], one_honest: usize| {
            [false, true]
                .into_iter()
                .find(|it| said.iter().filter(|s| *s == it).count() >= one_honest)
        };
        let ask = |block| async move { self.gather(&block, wait, agreed).await };
        let (mut open, mut contradicted) =
            (FuturesUnordered::from_iter(blocks.into_iter().map(ask)), 0);
        while (contradicted + 1..=contradicted + open.len()).contains(&too_many) {
            contradicted += usize::from(open.next().await.transpose()? == Some(false));
        }
        Ok(contradicted >= too_many)
    }

    /// Shows every verifier a stamp. Gives any others of ours, from that run, which the first f+1 hold.
    pub async fn show_stamp(&self, stamp: Stamp, wait: Duration) -> Result<Vec<Stamp>, NoAnswer> {
        let call = ShowStamp(Signed::new(stamp, &self.genesis().key, self.key()));
        let is_another = |it: &&Signed<Stamp>| {
            it.statement != stamp
                && (it.author, it.statement.run) == (call.0.author, stamp.run)
                && it.is_genuine(&self.genesis().key)
        };
        let others = |held: &[Signed<Stamp>], one_honest: usize| {
            let others = held.iter().filter(is_another).map(|it| it.statement);
            (held.len() >= one_honest).then(|| others.collect())
        };
        self.gather(&call, wait, others).await
    }

    /// Shows `settle` one answer from each verifier, and f+1, until it returns something.
    async fn gather<A, T>(
        &self,
        call: &impl Call<Reply = Option<A>>,
        wait: Duration,
        settle: impl Fn(&[A], usize) -> Option<T>,
    ) -> Result<T, NoAnswer> {
        let mut committees = self.committee();
        let until_settled = async {
            self.confirm_committee().await;
            loop {
                let (committee, mut heard) = (committees.borrow_and_update().clone(), Vec::new());
                let mut answers = FuturesUnordered::new();
                for verifier in &committee.verifiers {
                    answers.push(self.until_answered(&verifier.peer, call));
                }
                loop {
                    tokio::select! {
                        Some(it) = answers.next() => heard.push(it),
                        _ = committees.changed() => break,
                    }
                    if let Some(settled) = settle(&heard, committee.one_honest()) {
                        return settled;
                    }
                }
            }
        };
        timeout(wait, Box::pin(until_settled)).await.map_err(|_| self.why_no_answer())
    }

    async fn until_answered<A>(&self, peer: &Peer, call: &impl Call<Reply = Option<A>>) -> A {
        loop {
            match self.client().call(peer, call, self.patience()).await {
                Ok(Some(answer)) => return answer,
                Ok(None) => {}
                Err(_) => self.suspect_a_new_committee(),
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
