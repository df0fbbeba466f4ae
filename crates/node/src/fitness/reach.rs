//! Whether the verifiers could challenge a node here, by their own trial.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use client::{Network, NoAnswer};
use futures::future::join_all;
use itertools::Itertools;
use net::{Limits, Router};
use protocol::calls::question::Now;
use protocol::calls::verifier::{CallBack, CalledBack};
use protocol::{Committee, Peer, Profile};
use tokio::net::TcpListener;
use tokio::time::sleep;

use super::{Finding, Grade};
use crate::prover::patience;

const CALL_BACK_TIMEOUT: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
const BUSY_PAUSE: Duration = Duration::from_secs(1);
const TRIES: usize = 4;

/// What the verifiers found when they called back.
pub struct Reach {
    /// Where most of them, and at least one that is honest, see this machine.
    pub address: IpAddr,
    port: u16,
    reached_by: usize,
    committee: Committee,
    round_trip: Duration,
}

impl Reach {
    /// Answers on `listener` under the network's key, and has the verifiers try `port` from outside.
    pub async fn find(node: &Network, listener: TcpListener, port: u16) -> Result<Self, NoAnswer> {
        let committee = node.committee().borrow().clone();
        let answering = net::serve(listener, node.key(), Router::new(()), Limits::default());
        let calls = join_all(committee.verifiers.iter().map(|it| call_back(node, &it.peer, port)));
        let answers: Vec<_> = tokio::select! {
            () = answering => Vec::new(),
            answers = calls => answers.into_iter().flatten().collect(),
        };
        let seen = answers.iter().map(|answer| answer.address).counts().into_iter();
        let seen = seen.filter(|&(_, by)| by >= committee.one_honest()).max_by_key(|&(_, by)| by);
        let (address, _) =
            seen.filter(|_| answers.len() >= committee.quorum()).ok_or(NoAnswer::Timeout)?;
        let reached_by = answers.iter().filter(|it| it.reached && it.address == address).count();
        let round_trip = round_trip(node).await.ok_or(NoAnswer::Timeout)?;
        Ok(Self { address, port, reached_by, committee, round_trip })
    }

    /// `named` is what the address that the node will give out resolves to.
    pub fn judge(&self, profile: &Profile, named: &[IpAddr]) -> [Finding; 2] {
        let Self { address, port, reached_by, ref committee, round_trip } = *self;
        let all = committee.verifiers.len();
        let reached = format!("{reached_by} of {all} verifiers reached port {port} at {address}");
        let elsewhere = "that is where they see this machine, and --address leads elsewhere";
        let closed = "open that port in the firewall, and forward it if there is a router";
        let allowed = profile.deadline() - patience(profile.deadline());
        let far = format!("a round trip to the verifiers takes {round_trip:.1?}, of {allowed:?}");
        [
            Finding::good("reach", reached)
                .unless(!named.contains(&address), Grade::Unfit, elsewhere)
                .unless(reached_by < committee.quorum(), Grade::Unfit, closed),
            Finding::good("distance", far).unless(
                round_trip > allowed,
                Grade::Unfit,
                "proofs would be late from here",
            ),
        ]
    }
}

async fn call_back(node: &Network, verifier: &Peer, port: u16) -> Option<CalledBack> {
    for _ in 0..TRIES {
        match node.client().call(verifier, &CallBack { port }, CALL_BACK_TIMEOUT).await.ok()? {
            Some(answer) => return Some(answer),
            None => sleep(BUSY_PAUSE).await,
        }
    }
    None
}

/// The time there and back to the furthest of the nearest 2f+1 verifiers, if so many answer.
pub async fn round_trip(network: &Network) -> Option<Duration> {
    let committee = network.committee().borrow().clone();
    let quickest = async |verifier: &Peer| {
        let mut times = Vec::new();
        for _ in 0..TRIES {
            let began = Instant::now();
            let answered = network.client().call(verifier, &Now, PING_TIMEOUT).await;
            times.extend(answered.ok().map(|_| began.elapsed()));
        }
        times.into_iter().min()
    };
    let times = join_all(committee.verifiers.iter().map(|verifier| quickest(&verifier.peer))).await;
    times.into_iter().flatten().sorted().nth(committee.quorum() - 1)
}
