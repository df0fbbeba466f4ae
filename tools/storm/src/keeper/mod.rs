//! One verifier's life in a storm.
//!
//! The first is killed halfway through the window, and the second loses its disk before that, a
//! fifth of the way in. Once the window has closed, all are starved.

mod gauge;
mod harm;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use client::Network;
use protocol::Window;
use protocol::calls::question::{Now, Time};
use rig::Role;
use tokio::process::Command;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use gauge::Gauge;

use crate::figures::Figures;
use crate::member::Member;
use crate::news::{self, News, PATIENCE};
use crate::plan::{Part, Plan, Port, key_of};

const PAUSE: Duration = Duration::from_millis(250);

pub(crate) async fn play(plan: &Plan, seat: usize, home: &Path) -> Result<()> {
    let news = watch::Sender::new(News::default());
    news::publish(plan, Part::Keeper(seat), news.subscribe()).await?;
    let verifier = Member::lay_out(Role::Verifier, seat, &key_of("verifier", seat), home)?;
    let seeded =
        Command::from(plan.command(Part::Seeder(seat), home)?).kill_on_drop(true).status().await?;
    ensure!(seeded.success(), "the verifier was not seeded");
    let genesis = daemon::read_genesis(&verifier.config::<verifier::Config>().network_file)?;
    eprintln!("verifier {seat} is seeded");
    news::wait_for(plan, plan.swarms(), Some).await?;
    news.send_modify(|news| news.genesis = Some(genesis));
    let network = Network::new(news::genesis(plan).await?, &key_of("keeper", seat));
    verifier.restart().await;
    let metrics = format!("http://{}/metrics", plan.address(Port::Metrics, seat));
    let life =
        Life { plan, seat, network, gauge: Gauge::new(&verifier, metrics), verifier: &verifier };
    let figures = life.live(&news).await?;
    news.send_modify(|news| news.figures = Some(figures));
    std::future::pending().await
}

struct Life<'a> {
    plan: &'a Plan,
    seat: usize,
    network: Network,
    verifier: &'a Member,
    gauge: Gauge<'a>,
}

impl Life<'_> {
    async fn live(&self, news: &watch::Sender<News>) -> Result<Figures> {
        self.back_at_work().await?;
        let tell = |cost| news.send_modify(|news| news.lately = Some(cost));
        let mut figures = tokio::select! {
            figures = self.through_the_window() => figures?,
            never = self.gauge.watch(tell) => match never {},
        };
        figures.cost = self.gauge.cost();
        news.send_modify(|news| news.lately = None);
        if self.plan.sample.is_none() {
            harm::starve(self.verifier, self.seat, Duration::from_secs(self.plan.starve_s)).await?;
            self.back_at_work().await?;
            figures.cost.peak_gib = figures.cost.peak_gib.max(self.gauge.peak_gib()?);
        }
        Ok(figures)
    }

    async fn through_the_window(&self) -> Result<Figures> {
        let (profile, mut figures) = (self.plan.profile(), Figures::default());
        let slots = u64::from(profile.window_slots);
        if let Some(sample) = self.plan.sample {
            self.wait_until(|time| time.tick.0 >= u64::from(sample)).await;
            return Ok(figures);
        }
        if self.seat == 0 {
            self.wait_until(|time| time.tick.0 >= slots / 2).await;
            figures.restart_s = Some(self.time_return(harm::crash(self.verifier)).await?);
        } else if self.seat == 1 && !self.plan.no_disk_loss {
            self.wait_until(|time| time.tick.0 >= slots / 5).await;
            figures.rejoin_s = Some(self.time_return(harm::lose_disk(self.verifier)).await?);
        }
        self.wait_until(|time| time.window > Window(0)).await;
        // Receipts that were on their way at the close are measured undisturbed.
        sleep(profile.grace()).await;
        Ok(figures)
    }

    async fn time_return(&self, harm: impl Future<Output = Result<()>>) -> Result<f64> {
        let began = Instant::now();
        harm.await?;
        self.verifier.restart().await;
        self.back_at_work().await?;
        Ok(began.elapsed().as_secs_f64())
    }

    /// Waits until the verifier judges a slot, and does not abstain.
    async fn back_at_work(&self) -> Result<()> {
        let before = self.gauge.slots_judged().await;
        let judges = async {
            while self.gauge.slots_judged().await <= before {
                sleep(PAUSE).await;
            }
        };
        timeout(PATIENCE, judges).await.context("the verifier judges nothing")
    }

    async fn wait_until(&self, is_time: impl Fn(Time) -> bool) {
        while !self.network.ask(&Now, PATIENCE).await.is_ok_and(&is_time) {
            sleep(PAUSE).await;
        }
    }
}
