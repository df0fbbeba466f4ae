//! Checking the certificates that callers show, many with one pairing.
//!
//! A check takes 0.8 ms alone, and 0.2 ms in a group of sixteen. So one thread makes them all, and
//! rests after each group. A certificate that comes to an idle verifier is checked at once.

use std::time::Duration;
use std::{io, thread};

use ledger::{Certificate, Ledger};
use protocol::Statement;
use protocol::threshold::NetworkSignature;
use tokio::sync::{mpsc, oneshot};

/// The longest that grouping delays a certificate. At a peak hour it makes groups of six.
const REST: Duration = Duration::from_millis(5);
/// One forgery makes its whole group be checked singly, so this also bounds that delay.
const LARGEST_GROUP: usize = 64;
/// Further callers wait for a place.
const QUEUED: usize = 1024;

struct Asked {
    ledger: Ledger,
    certificate: Certificate,
    is_genuine: oneshot::Sender<bool>,
}

pub(crate) struct Certificates(mpsc::Sender<Asked>);

impl Certificates {
    pub(crate) fn start() -> io::Result<Self> {
        let (queue, mut queued) = mpsc::channel::<Asked>(QUEUED);
        thread::Builder::new().name("certificates".into()).spawn(move || {
            let mut group = Vec::new();
            while queued.blocking_recv_many(&mut group, LARGEST_GROUP) > 0 {
                let all = Vec::from_iter(group.iter().map(|it| it.certificate.clone()));
                let found = group[0].ledger.are_certified(&all);
                let is_full = group.len() == LARGEST_GROUP;
                group.drain(..).zip(found).for_each(|(it, found)| _ = it.is_genuine.send(found));
                if !is_full {
                    thread::sleep(REST);
                }
            }
        })?;
        Ok(Self(queue))
    }

    /// [`Ledger::is_certified`], without blocking.
    pub(crate) async fn check(
        &self,
        ledger: &Ledger,
        statement: &impl Statement,
        signature: NetworkSignature,
    ) -> bool {
        let certificate = Certificate::new(&ledger.genesis().key, statement, signature);
        if ledger.remembers(&certificate) {
            return true;
        }
        let (is_genuine, found) = oneshot::channel();
        _ = self.0.send(Asked { ledger: ledger.clone(), certificate, is_genuine }).await;
        found.await.expect("the thread answers for as long as there is a queue")
    }
}
