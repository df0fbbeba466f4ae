//! `verdicts`.

use anyhow::{Context, Result};
use clap::Args;
use client::Network;
use protocol::calls::question::{Now, Question};
use protocol::calls::report::{GetStatus, Verdict, VerdictsOf};
use protocol::{Committee, Peer, PublicKey, Window};
use serde::Serialize;

use crate::options::{ASK_TIMEOUT, NetworkFile};
use crate::output::{Output, count, note};
use crate::values;

#[derive(Args)]
pub(crate) struct ListVerdicts {
    /// Ask this verifier alone, and take its word.
    // It shows one verifier's own record. No reason for the default is recorded, but one verifier
    // may lie or be behind. Use it to compare verifiers. The gain was not measured. No journal
    // entry discusses it.
    #[arg(long, value_name = "ID", value_parser = values::public_key)]
    verifier: Option<PublicKey>,
    /// Start at this window.
    #[arg(long, value_name = "WINDOW", default_value_t = 0)]
    from: u32,
    #[command(flatten)]
    network: NetworkFile,
}

/// A verdict as it is printed. Only one that was given after a restore names its history.
#[derive(Serialize)]
struct Line {
    window: Window,
    node: PublicKey,
    passed: bool,
    faulty_replicas: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    history: Option<u8>,
}

impl ListVerdicts {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let network = self.network.visit()?;
        let alone = match &self.verifier {
            Some(key) => Some(find_verifier(&network, key).await?),
            None => None,
        };
        let until = ask(&network, alone.as_ref(), &Now).await?.window;
        let mut next = Some(Window(self.from));
        while let Some(from) = next.filter(|&from| from < until) {
            let page = ask(&network, alone.as_ref(), &VerdictsOf { from, until }).await?;
            for Verdict { window, node, passed, faulty_replicas, history } in page.verdicts {
                let history = (history > 0).then_some(history);
                let line = Line { window, node, passed, faulty_replicas, history };
                out.show(&line, words(&line))?;
            }
            for (window, node) in page.delayed {
                note(format!("window {window}  {node}  delayed: it has proofs to make up"));
            }
            next = page.next.filter(|&next| next > from);
        }
        Ok(())
    }
}

/// Looks in the genesis first, so that a founder can be asked while all the others are down.
async fn find_verifier(network: &Network, key: &PublicKey) -> Result<Peer> {
    let find =
        |committee: &Committee| Some(committee.verifiers[committee.seat_of(key)?].peer.clone());
    if let Some(founder) = find(&network.genesis().committee) {
        return Ok(founder);
    }
    find(&network.ask(&GetStatus, ASK_TIMEOUT).await?.committee)
        .with_context(|| format!("{key} is no verifier: `lanternvault status` lists them"))
}

async fn ask<Q: Question>(
    network: &Network,
    alone: Option<&Peer>,
    question: &Q,
) -> Result<Q::Answer> {
    let Some(peer) = alone else { return Ok(network.ask(question, ASK_TIMEOUT).await?) };
    let address = &peer.address;
    let reply = network.client().call(peer, question, ASK_TIMEOUT).await;
    reply
        .with_context(|| format!("start the verifier at {address}, or ask another"))?
        .with_context(|| format!("the verifier at {address} is catching up: try again shortly"))
}

fn words(&Line { window, node, passed, faulty_replicas, history }: &Line) -> String {
    let window = match history {
        Some(number) => format!("{window} after restore {number}"),
        None => window.to_string(),
    };
    match passed {
        true => format!("window {window}  {node}  passed"),
        false => format!(
            "window {window}  {node}  FAILED: {}",
            count(faulty_replicas.into(), "faulty replica")
        ),
    }
}
