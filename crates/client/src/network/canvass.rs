//! Putting one call to every verifier, again and again, until their answers settle it.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt, stream};
use net::{Encoded, Patience};
use protocol::{Call, Committee, Peer};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Network, NoAnswer};

/// Longer than a verifier waits for an answer before it replies that it has none.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const LEAST_BYTES_PER_S: u32 = 16 << 10;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_millis(800);
/// Verifiers are asked at different moments, so an answer that changes may match an older one.
const ANSWERS_KEPT: usize = 4;

/// Which verifiers are called.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Whom {
    All,
    /// See [`super::floor`].
    AboveFloor,
}

/// The latest answers of each verifier.
pub(super) struct Heard<A> {
    pub(super) committee: Committee,
    by_seat: Vec<VecDeque<A>>,
}

impl<A> Heard<A> {
    fn new(committee: Committee) -> Self {
        Self { by_seat: committee.verifiers.iter().map(|_| VecDeque::new()).collect(), committee }
    }

    fn record(&mut self, seat: usize, answer: A) {
        self.by_seat[seat].truncate(ANSWERS_KEPT - 1);
        self.by_seat[seat].push_front(answer);
    }

    /// The answers that are `wanted`, at most one from each verifier.
    pub(super) fn one_each(&self, wanted: impl Fn(&A) -> bool) -> impl Iterator<Item = &A> {
        self.by_seat.iter().filter_map(move |answers| answers.iter().find(|answer| wanted(answer)))
    }
}

impl Network {
    /// Shows `settle` each new answer, with all that was heard, until it returns something.
    pub(super) async fn canvass<A, T>(
        &self,
        call: &impl Call<Reply = Option<A>>,
        wait: Duration,
        settle: impl Fn(&Heard<A>, &A) -> Option<T>,
    ) -> Result<T, NoAnswer> {
        self.canvass_some(Whom::All, call, wait, settle).await
    }

    pub(super) async fn canvass_some<A, T>(
        &self,
        whom: Whom,
        call: &impl Call<Reply = Option<A>>,
        wait: Duration,
        settle: impl Fn(&Heard<A>, &A) -> Option<T>,
    ) -> Result<T, NoAnswer> {
        let mut committees = self.committee();
        let until_settled = async {
            if whom == Whom::AboveFloor {
                self.floor().boxed().await;
            }
            self.confirm_committee().await;
            loop {
                let committee = committees.borrow_and_update().clone();
                tokio::select! {
                    Some(settled) = self.canvass_among(committee, whom, call, &settle) => break settled,
                    _ = committees.changed() => {}
                }
            }
        };
        timeout(wait, until_settled).await.map_err(|_| self.why_no_answer())
    }

    /// Like [`Network::canvass`], but of one committee and with no end of its own.
    pub(super) async fn canvass_among<A, T>(
        &self,
        committee: Committee,
        whom: Whom,
        call: &impl Call<Reply = Option<A>>,
        settle: impl Fn(&Heard<A>, &A) -> Option<T>,
    ) -> Option<T> {
        let mut replies = pin!(self.keep_calling_some(&committee, whom, call, FIRST_PAUSE));
        let mut heard = Heard::new(committee);
        while let Some((seat, reply)) = replies.next().await {
            let Some(answer) = reply else { continue };
            heard.record(seat, answer);
            if let Some(settled) = settle(&heard, &heard.by_seat[seat][0]) {
                return Some(settled);
            }
        }
        None
    }

    /// Every answer of every verifier, with its seat. Any of them may be a liar's.
    pub fn keep_asking<'a, A, C: Call<Reply = Option<A>>>(
        &'a self,
        committee: &Committee,
        question: &'a C,
    ) -> impl Stream<Item = (usize, A)> + use<'a, A, C> {
        let replies = self.keep_calling_all(committee, question, FIRST_PAUSE);
        replies.filter_map(|(seat, reply)| std::future::ready(reply.map(|answer| (seat, answer))))
    }

    /// Every reply of every verifier, with its seat. No verifier waits for another.
    pub(super) fn keep_calling_all<'a, C: Call>(
        &'a self,
        committee: &Committee,
        call: &'a C,
        first_pause: Duration,
    ) -> impl Stream<Item = (usize, C::Reply)> + use<'a, C> {
        self.keep_calling_some(committee, Whom::All, call, first_pause)
    }

    fn keep_calling_some<'a, C: Call>(
        &'a self,
        committee: &Committee,
        whom: Whom,
        call: &'a C,
        first_pause: Duration,
    ) -> impl Stream<Item = (usize, C::Reply)> + use<'a, C> {
        let mut all = stream::SelectAll::new();
        for (seat, verifier) in committee.verifiers.iter().enumerate() {
            let replies = self.keep_calling(verifier.peer.clone(), whom, call, first_pause);
            all.push(replies.map(move |reply| (seat, reply)).boxed());
        }
        all
    }

    /// Calls one verifier, as a witness if we are one.
    pub async fn call_verifier<C: Call>(
        &self,
        peer: &Peer,
        call: &C,
    ) -> Result<C::Reply, net::Error> {
        let through = |client: net::Client| async move {
            let Some(progress) = &self.1 else {
                return client.call(peer, call, CALL_TIMEOUT).await;
            };
            let patience = Patience { silence: CALL_TIMEOUT, least_bytes_per_s: LEAST_BYTES_PER_S };
            client.call_patiently(peer, &Encoded::new(call), patience, progress).await
        };
        match self.0.witness.get() {
            Some(log) => log.witness(peer.key, |it| through(self.client().with_cookies(it))).await,
            None => through(self.client().clone()).await,
        }
    }

    /// The pause counts from the start of a call, so a long wait is followed at once by the next.
    fn keep_calling<'a, C: Call>(
        &'a self,
        peer: Peer,
        whom: Whom,
        call: &'a C,
        first_pause: Duration,
    ) -> impl Stream<Item = C::Reply> + Send + use<'a, C> {
        stream::unfold((peer, None, first_pause), move |(peer, mut due, mut pause)| async move {
            loop {
                if let Some(due) = due {
                    sleep_until(due).await;
                }
                due = Some(Instant::now() + pause);
                pause = (pause * 2).min(LONGEST_PAUSE);
                if whom == Whom::AboveFloor && !self.is_above_floor(&peer).boxed().await {
                    self.suspect_a_new_committee();
                    continue;
                }
                match self.call_verifier(&peer, call).await {
                    Ok(reply) => break Some((reply, (peer, due, pause))),
                    Err(error) => {
                        tracing::debug!(verifier = peer.address, call = C::NAME, %error, "no reply");
                        self.suspect_a_new_committee();
                    }
                }
            }
        })
    }
}
