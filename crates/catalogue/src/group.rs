//! Writes of one kind to different keys, which share their statements.
//!
//! A statement costs far more than a row, and all of a tenant's uploads change the same few totals.

use std::any::Any;

use metadata::names::Name;
use tokio::sync::oneshot;

use super::Result;
use super::sql::Db;
use super::writer::{Job, Work, all_or_none};

pub(crate) trait Groupable: Send + Sized + 'static {
    type Outcome: Send;

    /// The one key that it bears on, or `None` if it must be written alone.
    fn key(&self) -> Option<&Name>;

    /// Gives an outcome for each, in order.
    fn write_all(db: Db, all: &[Self]) -> Result<Vec<Self::Outcome>>;
}

struct Group<W: Groupable> {
    writes: Vec<W>,
    replies: Vec<oneshot::Sender<Result<W::Outcome>>>,
    outcomes: Vec<Result<W::Outcome>>,
}

pub(crate) fn job<W: Groupable>(write: W) -> (Job, oneshot::Receiver<Result<W::Outcome>>) {
    let (reply, replied) = oneshot::channel();
    (Box::new(Group { writes: vec![write], replies: vec![reply], outcomes: Vec::new() }), replied)
}

impl<W: Groupable> Work for Group<W> {
    fn absorb(&mut self, other: &mut dyn Any) -> bool {
        let Some(other) = other.downcast_mut::<Self>() else { return false };
        let are_apart = |a: &W, b: &W| a.key().zip(b.key()).is_some_and(|(a, b)| a != b);
        let fits = other.writes.iter().all(|new| self.writes.iter().all(|it| are_apart(it, new)));
        if fits {
            self.writes.append(&mut other.writes);
            self.replies.append(&mut other.replies);
        }
        fits
    }

    /// If the group fails, each write is tried alone, so that one cannot fail the others.
    fn attempt(&mut self, db: Db) {
        let write = |some| all_or_none(db, |db| W::write_all(db, some));
        self.outcomes = match write(&self.writes) {
            Ok(outcomes) => outcomes.into_iter().map(Ok).collect(),
            Err(error) if self.writes.len() == 1 => vec![Err(error)],
            Err(_) => self.writes.chunks(1).map(|one| Ok(write(one)?.remove(0))).collect(),
        };
    }

    fn reply(self: Box<Self>, committed: Result<()>) {
        let outcomes = match committed {
            Ok(()) => self.outcomes,
            Err(error) => self.writes.iter().map(|_| Err(error.clone())).collect(),
        };
        self.replies.into_iter().zip(outcomes).for_each(|(reply, outcome)| _ = reply.send(outcome));
    }
}
