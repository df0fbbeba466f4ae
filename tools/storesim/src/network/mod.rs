//! The real ledger behind a sequencer, with verifiers and nodes that do all that they owe at once.

mod lanes;
mod nodes;
mod verifiers;

use ledger::{Answers, Ledger};
use protocol::calls::question::{Question, SectorsOf};
use protocol::{
    Action, Call, Profile, PublicKey, SecretKey, SectorId, Signed, Transaction, Window,
};
use sim::founding::{self, NODES};

use self::lanes::Lanes;
use self::nodes::Nodes;
use self::verifiers::Verifiers;
use crate::{Millis, host};

const BLOCK_MS: Millis = 100;

pub(crate) struct Network {
    pub(crate) ledger: Ledger,
    /// No block is made before then.
    pub(crate) halted_until: Millis,
    /// While it does, renewals stay in the pool.
    pub(crate) delays_renewals: bool,
    pool: Pool,
    verifiers: Verifiers,
    pub(crate) nodes: Nodes,
    pub(crate) lanes: Lanes,
}

/// The transactions of the next block.
#[derive(Default)]
struct Pool(Vec<Signed<Transaction>>);

/// An encoded reply, or `None` if the peer has none yet.
type Reply = Option<Vec<u8>>;

impl Network {
    pub(crate) fn new(profile: Profile) -> Self {
        let ledger = founding::with_nodes(profile, verifiers::SEATS);
        let (nodes, verifiers) = (Nodes::new(NODES), Verifiers::new());
        Self {
            ledger,
            halted_until: 0,
            delays_renewals: false,
            pool: Pool::default(),
            verifiers,
            nodes,
            lanes: Lanes::default(),
        }
    }

    pub(crate) fn step(&mut self) {
        let now = host::now();
        if now < self.halted_until || !now.is_multiple_of(BLOCK_MS) {
            return;
        }
        self.verifiers.vote(&self.ledger, &self.lanes, &mut self.pool);
        self.nodes.work(&self.ledger, self.lanes.misses > 0.0, &mut self.pool);
        let is_due = |it: &mut Signed<Transaction>| !(self.delays_renewals && is_renewal(it));
        let block = Vec::from_iter(self.pool.0.extract_if(.., is_due));
        if !block.is_empty() {
            self.ledger.apply_unchecked(self.ledger.height() + 1, block);
            self.nodes.learn(&self.ledger);
        }
    }

    pub(crate) fn has_delayed_renewals(&self) -> bool {
        self.pool.0.iter().any(is_renewal)
    }

    pub(crate) fn answer(&mut self, peer: PublicKey, name: &str, request: &[u8]) -> Reply {
        let request = Request { name, bytes: request };
        let reply = match self
            .ledger
            .committee()
            .verifiers
            .iter()
            .position(|it| it.peer.key == peer)
        {
            Some(seat) => {
                let locate = || verifiers::locate(&self.ledger, &self.nodes.lost, request);
                locate().or_else(|| {
                    self.verifiers.answer(seat, &self.ledger, &self.lanes, &mut self.pool, request)
                })
            }
            None => self.nodes.answer(peer, &self.ledger, &mut self.lanes, request),
        };
        reply.unwrap_or_else(|| panic!("no model answers {name}"))
    }

    /// Anyone may renew any sector, and its owner is not told. The gateway's key is only the payer.
    /// If batches miss their challenges, only the sectors with such copies are renewed.
    pub(crate) fn renew_all(&mut self, owner: &SecretKey, ends: Window) {
        let question = SectorsOf { owner: owner.public(), from: SectorId(0) };
        for sector in ask(&self.ledger, question).sectors {
            if self.lanes.misses == 0.0 || self.lanes.has_unproven(sector) {
                self.pool.add(&self.ledger, owner, Action::Renew { sector, ends });
            }
        }
    }
}

fn is_renewal(transaction: &Signed<Transaction>) -> bool {
    matches!(transaction.statement.action, Action::Renew { .. })
}

impl Pool {
    fn add(&mut self, ledger: &Ledger, author: &SecretKey, action: Action) {
        let expires = ledger.time().tick.after(Transaction::MAX_LIFE_TICKS / 2);
        let transaction = Transaction { expires, salt: rand::random(), action };
        // The sequencer checks no signature, and making these would take most of a run's time.
        let signature = protocol::Signature([0; 64]);
        self.0.push(Signed { author: author.public(), statement: transaction, signature });
    }
}

#[derive(Clone, Copy)]
struct Request<'a> {
    name: &'a str,
    bytes: &'a [u8],
}

impl Request<'_> {
    /// `None` unless it is this call.
    fn serve<C: Call>(self, answer: impl FnOnce(C) -> C::Reply) -> Option<Reply> {
        self.hold(|call| Some(answer(call)))
    }

    /// The same, for a call that waits until there is an answer.
    fn hold<C: Call>(self, answer: impl FnOnce(C) -> Option<C::Reply>) -> Option<Reply> {
        let call = || codec::decode(self.bytes).expect("the real client encoded it");
        (self.name == C::NAME).then(|| answer(call()).map(|reply| codec::encode(&reply)))
    }
}

fn ask<Q: Question>(ledger: &Ledger, question: Q) -> Q::Answer
where
    Ledger: Answers<Q>,
{
    ledger.answer(&question).expect("the ledger has an answer")
}
