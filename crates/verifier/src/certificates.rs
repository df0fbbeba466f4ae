//! Checking the certificates that callers show, many with one pairing.
//!
//! A check takes 0.8 ms alone, and 0.2 ms in a group of sixteen. So one thread makes them all, and
//! rests after each group. A certificate that comes to an idle verifier is checked at once.
//! If a group has a forgery, each of its callers checks its own certificate on another thread.

use std::time::Duration;
use std::{io, thread};

use ledger::{Certificate, Ledger};
use protocol::{Certified, Statement};
use tokio::sync::{mpsc, oneshot};

use crate::workers::{Pool, threads};

/// The longest that grouping delays a certificate. At a peak hour it makes groups of six.
const REST: Duration = Duration::from_millis(5);
/// It takes 10 ms, and a larger one would save little.
const LARGEST_GROUP: usize = 64;
/// Further callers wait for a place.
const QUEUED: usize = 1024;

struct Asked {
    ledger: Ledger,
    certificate: Certificate,
    group_is_genuine: oneshot::Sender<bool>,
}

pub(crate) struct Certificates {
    queue: mpsc::Sender<Asked>,
    singly: Pool,
}

impl Certificates {
    pub(crate) fn start() -> io::Result<Self> {
        let (queue, mut queued) = mpsc::channel::<Asked>(QUEUED);
        thread::Builder::new().name("certificates".into()).spawn(move || {
            let mut group = Vec::new();
            while queued.blocking_recv_many(&mut group, LARGEST_GROUP) > 0 {
                let all = Vec::from_iter(group.iter().map(|it| it.certificate.clone()));
                let found = group[0].ledger.are_all_certified(&all);
                let is_full = group.len() == LARGEST_GROUP;
                group.drain(..).for_each(|it| _ = it.group_is_genuine.send(found));
                if !is_full {
                    thread::sleep(REST);
                }
            }
        })?;
        Ok(Self { queue, singly: Pool::start("certificates", threads(4), None)? })
    }

    /// [`Ledger::is_certified`], without blocking.
    pub(crate) async fn check(
        &self,
        ledger: &Ledger,
        certified: &Certified<impl Statement>,
    ) -> bool {
        let Certified { statement, signature } = certified;
        let certificate = Certificate::new(&ledger.genesis().key, statement, *signature);
        if ledger.remembers(&certificate) {
            return true;
        }
        let ((group_is_genuine, found), ledger) = (oneshot::channel(), ledger.clone());
        let asked =
            Asked { ledger: ledger.clone(), certificate: certificate.clone(), group_is_genuine };
        _ = self.queue.send(asked).await;
        found.await == Ok(true)
            || self.singly.run(move || ledger.are_all_certified(&[certificate])).await
    }
}

#[cfg(test)]
mod tests;
