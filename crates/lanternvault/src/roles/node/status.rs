//! `node status`: the ledger's word on a node, and the node's own if it is running here.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use client::Network;
use client::health::discount_if_stale;
use client::operator::{DAY, bandwidth, reasons};
use daemon::words::{clock_time, grouped, span};
use itertools::Itertools;
use node::fitness::round_trip;
use node::prover::Missing;
use node::{GetVitals, ProofTimes, Vitals};
use protocol::calls::faults::{Faults, FaultsOf};
use protocol::calls::question::Now;
use protocol::calls::report::{HistoryOf, NodeStatus, PaySlip, Standing, StatusOf};
use protocol::calls::traffic::{GetTraffic, Traffic};
use protocol::{Committee, Credits, Peer, Profile, SecretKey, Window};
use serde::Serialize;

use crate::options::{ASK_TIMEOUT, warn_if_insecure};
use crate::output::{Output, count, size};

const VITALS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub(crate) struct ShowStatus {
    /// The node's configuration.
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    node: NodeStatus,
    /// The one that is open.
    window: Window,
    /// What it earns in a day if it proves all that it holds now.
    daily_pay: Credits,
    history: Vec<PaySlip>,
    faults: Vec<Trouble>,
    /// Unless it does not answer on this machine.
    vitals: Option<Vitals>,
    traffic: Option<Traffic>,
    round_trip_ms: Option<f64>,
    deadline_ms: u32,
    #[serde(skip)]
    profile: Profile,
}

#[derive(Serialize)]
struct Trouble {
    window: Window,
    #[serde(flatten)]
    faults: Faults,
    reasons: Vec<String>,
}

impl ShowStatus {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let config: node::Config = daemon::read_config(&self.config)?;
        let key = daemon::load_key(&config.key_file)?;
        let (id, here) = (key.public(), config.listen.to_string());
        let network = crate::options::open_network(&config.network_file, &SecretKey::generate())?;
        let profile = network.genesis().profile.clone();
        warn_if_insecure(&profile);

        let node = match network.ask(&StatusOf(id), ASK_TIMEOUT).await? {
            // Those who lag may not have seen a registration of a moment ago.
            None => network.ask_until(Committee::quorum, &StatusOf(id), ASK_TIMEOUT).await?,
            found => found,
        };
        let mut node =
            node.with_context(|| format!("the ledger has no node {id}: `node register` it"))?;
        discount_if_stale(&mut node, network.wall_clock(ASK_TIMEOUT).await?, &profile);
        let history = network.ask(&HistoryOf(id), ASK_TIMEOUT).await?;
        let faults = network.ask(&FaultsOf(id), ASK_TIMEOUT).await?;
        let faults = faults.into_iter().map(trouble).collect();
        let window = network.ask(&Now, ASK_TIMEOUT).await?.window;
        let (itself, peer) =
            (Network::new(network.genesis().clone(), &key), Peer { key: id, address: here });
        let vitals = itself.client().call(&peer, &GetVitals, VITALS_TIMEOUT).await.ok();
        let traffic = match vitals {
            Some(_) => itself.client().call(&peer, &GetTraffic, VITALS_TIMEOUT).await.ok(),
            None => None,
        };
        let round_trip_ms = round_trip(&network).await.map(|time| time.as_secs_f64() * 1e3);
        let report = Report {
            daily_pay: profile.pay(node.segments, DAY),
            deadline_ms: profile.deadline_ms,
            node,
            window,
            history,
            faults,
            vitals,
            traffic,
            round_trip_ms,
            profile,
        };
        out.show(&report, &report)
    }
}

fn trouble((window, faults): (Window, Faults)) -> Trouble {
    Trouble { window, faults, reasons: reasons(faults).collect() }
}

impl Report {
    fn state(&self) -> String {
        let NodeStatus { address, region, .. } = &self.node;
        let is_silent = !self.node.present && !matches!(self.node.standing, Standing::Left(_));
        let aside = match (self.node.maintenance_until, self.vitals.is_some()) {
            (Some(until), _) => {
                let left = span(self.profile.window() * until.0.saturating_sub(self.window.0));
                format!(": that lasts for at least {left} more")
            }
            _ if !is_silent => String::new(),
            (_, true) => ": it runs here, but the verifiers hear nothing at that address".into(),
            (_, false) => ": it does not answer here either, so start it".into(),
        };
        format!("{} in {region}, at {address}{aside}", self.node.state())
    }

    fn earnings(&self) -> String {
        let [balance, withheld] = [self.node.balance, self.node.withheld].map(|it| it.0);
        let (windows, earned) = (self.history.len() as u32, self.history.iter().map(|it| it.pay.0));
        let mut words = format!("{} to withdraw", count(balance, "credit"));
        if windows > 0 {
            let time = span(self.profile.window() * windows);
            words += &format!("; {} paid for its proofs in the last {time}", grouped(earned.sum()));
        }
        words += &format!("; {} a day for what it holds now", grouped(self.daily_pay.0));
        if withheld > 0 {
            words += &format!("; {} more once its repairs are checked", grouped(withheld));
        }
        words
    }

    fn collateral(&self) -> String {
        let (staked, each) = (self.node.collateral.0, self.profile.prices.segment_collateral);
        let suspended = self.node.suspended.0;
        let to_fill = super::stake_to_fill(&self.profile, self.node.capacity_segments);
        let short = to_fill.0.saturating_sub(staked.saturating_add(suspended));
        let at_stake = each.times(self.node.segments).0.min(staked);
        let mut words = format!("{}, with {} at stake", count(staked, "credit"), grouped(at_stake));
        if suspended > 0 {
            let amount = grouped(suspended);
            words += &format!("; {amount} more is suspended until it proves its replaced copies");
        }
        if short > 0 && self.node.standing == Standing::Active {
            words += &format!("; `node stake` {} more to use all the room", grouped(short));
        }
        words
    }

    fn space(&self) -> String {
        let bytes =
            |segments: u64| size(segments.saturating_mul(self.profile.segment_bytes() as u64));
        let NodeStatus { segments, capacity_segments, replicas, faulty_replicas, .. } = self.node;
        let (used, all) = (bytes(segments), bytes(capacity_segments));
        format!(
            "{used} of {all}, in {}; {faulty_replicas} faulty now",
            count(replicas.into(), "replica")
        )
    }

    fn proofs(&self) -> String {
        let Some(vitals) = &self.vitals else { return "unknown: it does not answer here".into() };
        let Some(ProofTimes { count, median_ms, slowest_ms }) = vitals.proofs else {
            return "none asked for since it started".into();
        };
        let (deadline_ms, way_ms) = (self.deadline_ms, self.round_trip_ms.unwrap_or_default());
        let percent = 100. * (slowest_ms + way_ms) / f64::from(deadline_ms);
        format!(
            "at worst {percent:.0}% of the {deadline_ms} ms deadline: the last {count} took \
             {median_ms:.1} ms typically and {slowest_ms:.1} at most, and the way takes {way_ms:.1}"
        )
    }

    fn disks(&self) -> Option<String> {
        let Vitals { missing_openings, absent_disks, wounded_replicas, .. } =
            self.vitals.as_ref()?;
        let missing = missing_openings.iter().map(|&(reason, openings)| {
            let why = match reason {
                Missing::NotHeld => "missed since it started: the data was not there",
                Missing::Rotten => "missed since it started: the data had rotted",
                Missing::Unreadable => "missed since it started: the disk gave an error",
                Missing::Late => "missed since it started: the disk was too slow",
            };
            (openings, "opening", why)
        });
        let now =
            [(*absent_disks, "disk", "absent"), (*wounded_replicas, "replica", "being healed")];
        let all = now.into_iter().chain(missing).filter(|(number, ..)| *number > 0);
        let words =
            all.map(|(number, noun, why)| format!("{} {why}", count(number, noun))).join("; ");
        (!words.is_empty()).then_some(words)
    }

    fn pads(&self) -> Option<String> {
        let tails = self.vitals.as_ref()?.tails;
        if tails.pad_ration == 0 {
            return Some("none can be lent, so it takes no uploads: `pads` is 0, or a seal takes over a quarter of a window".into());
        }
        let states =
            [(tails.unchecked_pads, "being checked"), (tails.damaged_pads, "being sealed again")];
        let others = states.into_iter().filter(|(pads, _)| *pads > 0);
        Some(format!(
            "{} free, {} lent{}; it can lend {} at once",
            tails.free_pads,
            tails.lent_pads,
            others.map(|(pads, state)| format!(", {pads} {state}")).join(""),
            tails.pad_ration
        ))
    }

    fn tails(&self) -> Option<String> {
        let tails = Some(self.vitals.as_ref()?.tails).filter(|tails| tails.masked_bytes > 0)?;
        Some(format!(
            "{} masked: {} filling, {} waiting for a seal, {} sealed and being checked",
            size(tails.masked_bytes),
            count(tails.filling_segments.into(), "segment"),
            tails.complete_segments,
            tails.committed_segments
        ))
    }

    fn trash(&self) -> Option<String> {
        let trash = Some(self.vitals.as_ref()?.trash).filter(|trash| trash.segments > 0)?;
        let bytes = |segments: u64| size(segments * self.profile.segment_bytes() as u64);
        let period = span(self.profile.window() * self.profile.trash_windows);
        let mut words =
            format!("{} that the ledger has released, kept for {period}", bytes(trash.segments));
        if trash.in_term_segments > 0 {
            words += &format!(
                "; {} of it is still in its term, and stays until that ends or it is replaced",
                bytes(trash.in_term_segments)
            );
        }
        Some(words)
    }

    /// Windows in a row that went the same way are told together.
    fn faults(&self) -> impl Iterator<Item = String> {
        let runs =
            self.faults.chunk_by(|a, b| a.window.after(1) == b.window && a.reasons == b.reasons);
        runs.flat_map(|run| {
            let (first, last) = (run[0].window, run[run.len() - 1].window);
            let when = match first == last {
                true => format!("window {first}"),
                false => format!("each of windows {first}-{last}"),
            };
            let slip = self.history.iter().find(|slip| slip.window == last);
            let ended =
                slip.map_or("now".into(), |it| format!("until {}", clock_time(it.closed_at)));
            run[0].reasons.iter().map(move |reason| format!("{when} ({ended}): {reason}"))
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node        {}", self.node.id)?;
        let faults = self.faults().pad_using(1, |_| "none on record".into());
        let lines = [
            ("state", self.state()),
            ("earnings", self.earnings()),
            ("collateral", self.collateral()),
            ("space", self.space()),
            ("proofs", self.proofs()),
        ];
        let lines = lines.into_iter().chain(self.disks().map(|words| ("disks", words)));
        let lines = lines.chain(self.traffic.map(|traffic| ("bandwidth", bandwidth(traffic))));
        let lines = lines.chain(self.pads().map(|words| ("pads", words)));
        let lines = lines.chain(self.tails().map(|words| ("tails", words)));
        let lines = lines.chain(self.trash().map(|words| ("trash", words)));
        let mut lines = lines.chain(faults.map(|words| ("faults", words)));
        lines.try_for_each(|(name, words)| write!(f, "\n{name:10}  {words}"))
    }
}
