//! What only the treasury's key may do.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use client::Network;
use futures::future::join_all;
use protocol::calls::verifier::Dial;
use protocol::{Action, Credits, Peer, PublicKey, SectorId, TrafficClass, Verifier};
use tokio::time::sleep;

use super::act;
use crate::options::Signer;
use crate::output::{Output, count};
use crate::values;

/// A newcomer that was started a moment ago may not be listening yet.
const HAILS: u32 = 20;
const HAIL_PAUSE: Duration = Duration::from_millis(500);
const DIALS: u32 = 4;
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Subcommand)]
pub(crate) enum Treasury {
    /// Make new credit, against payment outside the network.
    Issue {
        /// The public key of the account that gets it.
        #[arg(value_parser = values::public_key)]
        to: PublicKey,
        /// How much.
        credits: u64,
        #[command(flatten)]
        signer: Signer,
    },
    /// Let an operator register nodes.
    Admit {
        /// The operator's public key.
        #[arg(value_parser = values::public_key)]
        operator: PublicKey,
        /// Who you have confirmed that it is. Fixity reports give this name, and admitting the
        /// operator again replaces it.
        #[arg(long)]
        name: String,
        /// Where you have confirmed that its nodes are. A sector's replicas are kept in different
        /// regions, so a region should be what can fail together.
        #[arg(long)]
        region: String,
        /// How many nodes it may run in that region in all.
        #[arg(long, default_value_t = 1)]
        nodes: u32,
        #[command(flatten)]
        signer: Signer,
    },
    /// Remove a node that is dead for good. It goes once its replicas are replaced and its time
    /// to redeem them is over, and what is left of its collateral goes to its operator.
    Evict {
        /// The node's public key.
        #[arg(value_parser = values::public_key)]
        node: PublicKey,
        #[command(flatten)]
        signer: Signer,
    },
    /// Close a stranded lane whose nodes disagree, after too many verifiers have lost their journals.
    /// It keeps the batches that two nodes hold, that one shows a lock certificate for, or that the
    /// sector's gateway shows a receipt for. A node that is down may have the only evidence of a
    /// receipt if that gateway has restarted, so start the node first.
    CloseLane {
        /// The sector that its nodes' logs call stranded.
        sector: u64,
        #[command(flatten)]
        signer: Signer,
    },
    /// Name the key that is to replace the treasury's. Name the current key to cancel that.
    Rotate {
        /// The new public key.
        #[arg(value_parser = values::public_key)]
        successor: PublicKey,
        #[command(flatten)]
        signer: Signer,
    },
    /// Take over the treasury's powers and balance, with the key that `rotate` named.
    Accept {
        #[command(flatten)]
        signer: Signer,
    },
    /// Give a verifier's seat to another, which must be running. The network's key stays the same.
    ReplaceVerifier {
        /// The public key of the one that goes.
        #[arg(value_parser = values::public_key)]
        old: PublicKey,
        /// The public key of the one that comes.
        #[arg(value_parser = values::public_key)]
        new: PublicKey,
        /// Where the newcomer answers calls.
        #[arg(long, value_name = "HOST:PORT", value_parser = values::address)]
        address: String,
        /// Where the newcomer takes part in consensus.
        #[arg(long, value_name = "HOST:PORT", value_parser = values::address)]
        consensus_address: String,
        #[command(flatten)]
        signer: Signer,
    },
    /// Keep the verifiers as they are, if a newcomer has yet to take over.
    CancelReplacement {
        #[command(flatten)]
        signer: Signer,
    },
    /// Change the seal for sectors opened from now on. Older ones stay as they are.
    ChangeSeal {
        /// How many times the seal goes round a segment.
        #[arg(long)]
        rounds: u32,
        #[command(flatten)]
        signer: Signer,
    },
}

impl Treasury {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        match self {
            Self::Issue { to, credits, signer } => {
                let done = format!("issued {} to {to}", count(credits, "credit"));
                let action = Action::Issue { to, amount: Credits(credits) };
                act(&signer.connect()?, action, done, out).await
            }
            Self::Admit { operator, name, region, nodes, signer } => {
                let done = format!(
                    "{name} ({operator}) may run {} in {region}",
                    count(nodes.into(), "node")
                );
                let action = Action::AdmitOperator { operator, name, region, nodes };
                act(&signer.connect()?, action, done, out).await
            }
            Self::Evict { node, signer } => {
                let done = "evicted: `status` lists the node until its collateral is settled";
                act(&signer.connect()?, Action::Evict { node }, done, out).await
            }
            Self::CloseLane { sector, signer } => {
                let action = Action::CloseStranded(SectorId(sector));
                act(&signer.connect()?, action, "the lane is closed", out).await
            }
            Self::Rotate { successor, signer } => {
                let done = format!("{successor} takes over once it runs `treasury accept`");
                act(&signer.connect()?, Action::NameTreasury(successor), done, out).await
            }
            Self::Accept { signer } => {
                let done = "this key is now the treasury's, and the old one has no powers left";
                act(&signer.connect()?, Action::AcceptTreasury, done, out).await
            }
            Self::ReplaceVerifier { old, new, address, consensus_address, signer } => {
                let new = Verifier { peer: Peer { key: new, address }, consensus_address };
                let done = "resharing the key: keep the old verifier until `status` lists the new";
                let network = signer.connect()?;
                hail(&network, &new.peer).await?;
                have_verifiers_dial(&network, &new).await?;
                act(&network, Action::ReplaceVerifier { old, new }, done, out).await
            }
            Self::CancelReplacement { signer } => {
                let done =
                    "the verifiers stay as they are: stop any newcomer, and erase its secrets";
                act(&signer.connect()?, Action::CancelReplacement, done, out).await
            }
            Self::ChangeSeal { rounds, signer } => {
                let network = signer.connect()?;
                let seal = seal::Params::new(network.genesis().profile.segment_bytes(), rounds)?;
                let done = format!("new sectors are sealed in {}", count(rounds.into(), "round"));
                act(&network, Action::ChangeSeal(seal), done, out).await
            }
        }
    }
}

/// A slip in the key or the address would otherwise show only as a handover that never comes.
async fn hail(network: &Network, newcomer: &Peer) -> Result<()> {
    let mut why = String::new();
    for _ in 0..HAILS {
        let next_try = sleep(HAIL_PAUSE);
        match network.client().warm(newcomer, TrafficClass::Control, HAIL_PAUSE).await {
            Ok(()) => return Ok(()),
            Err(error) => why = error.to_string(),
        }
        next_try.await;
    }
    let address = &newcomer.address;
    bail!("the newcomer is not at {address} ({why}): start it first, and check its key and address")
}

/// A slip in the consensus address would not show until two verifiers that cannot be dialled need each
/// other. It takes f+1 to refuse it, so that no liar can keep its seat this way.
async fn have_verifiers_dial(network: &Network, newcomer: &Verifier) -> Result<()> {
    let address = &newcomer.consensus_address;
    ensure!(
        *address != newcomer.peer.address,
        "the two addresses are the same: give the port of `consensus_listen` for consensus"
    );
    let (committee, dial) = (network.latest_committee().await, Dial(address.clone()));
    for _ in 0..DIALS {
        let ask = async |it: &Verifier| network.client().call(&it.peer, &dial, DIAL_TIMEOUT).await;
        let replies = join_all(committee.verifiers.iter().map(ask)).await.into_iter().flatten();
        if replies.filter(|is_reached| !is_reached).count() < committee.one_honest() {
            return Ok(());
        }
        sleep(HAIL_PAUSE).await;
    }
    bail!(
        "the verifiers cannot connect to {address}: give the port of the newcomer's \
         `consensus_listen`, and open it to them"
    )
}
