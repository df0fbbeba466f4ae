//! The gateway's own renewal of files, on terms of 24 windows: a file falls due 6 windows before its
//! term ends, a renewal adds 12, and the grace period is 3.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use client::s3::S3;
use futures::future::join_all;
use gateway::{AccessKey, Tenants};
use protocol::calls::question::Locate;
use protocol::{Credits, Profile, SectorId, UnixTime, Window};
use rig::{
    BUCKET, PATIENCE, Process, Ran, Rig, Setup, binary, random_bytes, small_profile, wait_for,
    wait_for_some,
};
use serde_json::Value;

use crate::backups::{back_up, hurry_checkpoints, restore_all};
use crate::endings::{close_sectors, lose_the_catalogue, sectors_of};
use crate::s3::{assert_refused, is_admitted, usage};

const TERM: u32 = 24;
const FILE_BYTES: usize = 100_000;

async fn start(postgres: bool) -> Rig {
    let profile = Profile { open_windows: 1, term_windows: TERM, ..small_profile() };
    Setup { profile, postgres, ..Setup::default() }.start().await
}

/// The first of these sectors' ends, unless one has ended.
async fn end_of(rig: &Rig, sectors: &BTreeSet<SectorId>) -> Option<Window> {
    let (network, mut ends) = (rig.network(), Vec::new());
    for &sector in sectors {
        ends.push(network.ask(&Locate(sector), PATIENCE).await.unwrap()?.ends);
    }
    ends.into_iter().min()
}

async fn wait_until_past(rig: &Rig, window: Window) {
    wait_for("a window to close", async || rig.status().await.window > window).await;
}

/// Checks a date against the window that it stands for.
async fn assert_is_date_of(rig: &Rig, date: jiff::Timestamp, ends: Window) {
    let window = rig.profile().window();
    let left = window * (ends.0 - rig.status().await.window.0);
    let expected = UnixTime::from(SystemTime::now() + left).0;
    let error = Duration::from_millis(expected.abs_diff(date.as_millisecond() as u64));
    assert!(error < window * 4, "{date} is {error:?} from the end of window {ends}");
}

async fn assert_dates_are_shown(rig: &Rig, key: &str, ends: Window) {
    let listed: Value = rig.cli(["ls", &format!("s3://{BUCKET}/{key}"), "--json"]).await.json();
    assert_is_date_of(rig, listed["ends"].as_str().unwrap().parse().unwrap(), ends).await;
    let head: Value =
        rig.aws(["s3api", "head-object", "--bucket", BUCKET, "--key", key]).await.json();
    let date = head["Expiration"].as_str().unwrap().split('"').nth(1).unwrap();
    assert_is_date_of(rig, jiff::fmt::rfc2822::parse(date).unwrap().timestamp(), ends).await;
}

async fn files_outlive_their_term_for_one_charge_through_kills_and_rebuilds(postgres: bool) {
    let (rig, bytes) = (start(postgres).await, random_bytes(FILE_BYTES));
    let (s3, began) = (rig.s3(), rig.status().await.window);
    let small = random_bytes(1000);
    let (_, neighbour) = rig.add_tenant("neighbour", Credits(1 << 40));
    neighbour.ensure_bucket(BUCKET).await.unwrap();
    s3.ensure_bucket(BUCKET).await.unwrap();
    let save = async |s3: &S3, key, bytes: &Bytes| {
        is_admitted(s3.put(BUCKET, key, bytes.clone()).await).then_some(())?;
        let receipt = s3.receipt(BUCKET, key).await.unwrap();
        client::verify_with_data(&receipt, &rig.network().genesis().key, &bytes[..]).unwrap();
        Some(receipt)
    };
    // Sectors close in every window, so it may take so many tries to share one that pads run short.
    let share_sectors = async || {
        let left = random_bytes(1000);
        let (ours, hidden, theirs) = tokio::join!(
            save(&s3, "kept", &bytes),
            save(&s3, "deleted", &small),
            save(&neighbour, "left", &left),
        );
        let others = [hidden?, theirs?];
        ours.filter(|ours| others.iter().all(|it| sectors_of(it).is_subset(&sectors_of(ours))))
    };
    let receipt = wait_for_some("three files in the same sectors", share_sectors).await;
    close_sectors(&rig).await;
    s3.delete(BUCKET, "deleted").await.unwrap();
    neighbour.delete(BUCKET, "left").await.unwrap();
    s3.ensure_bucket("empty").await.unwrap();
    let last_first_term = rig.status().await.window.after(TERM + 2);
    let (sectors, uploaded) = (sectors_of(&receipt), usage(&rig).spent);
    let left_with = neighbour.account().await.unwrap().balance;
    let price = s3.quote(&[FILE_BYTES as u64]).await.unwrap().price.0.div_ceil(2);
    assert_eq!(s3.account().await.unwrap().outlook.renewal_price, Credits(price));
    assert_dates_are_shown(&rig, "kept", receipt.ends()).await;

    let gateway = &rig.gateways()[0];
    let is_renewed = async || end_of(&rig, &sectors).await.unwrap() > receipt.ends();
    wait_for("the ledger to renew the sectors", is_renewed).await;
    rig.restart_gateway(|_| ()).await;
    wait_for("a charge", async || gateway.log().contains("charging for a renewal")).await;
    close_sectors(&rig).await;
    wait_for("the charge to be recorded", async || usage(&rig).spent > uploaded).await;

    let assert_charged_once_each_time = async || {
        let charged = (usage(&rig).spent - uploaded).0;
        let most = u64::from(rig.status().await.window.0 - began.0 - 6) / 12;
        assert!(
            (1..=most).any(|times| charged == times * price),
            "{charged} for {most} of {price}"
        );
    };
    assert_charged_once_each_time().await;
    lose_the_catalogue(&rig).await;
    assert_dates_are_shown(&rig, "kept", end_of(&rig, &sectors).await.unwrap()).await;
    rig.wait_for_windows(2).await;
    assert_charged_once_each_time().await;

    wait_until_past(&rig, last_first_term).await;
    lose_the_catalogue(&rig).await;
    assert_charged_once_each_time().await;
    assert_eq!(s3.buckets().await.unwrap(), ["empty", BUCKET]);
    assert_eq!(s3.list(BUCKET, "").await.unwrap(), ["kept"]);
    assert!(rig.read("kept").await.unwrap() == bytes);
    assert_eq!(sectors_of(&s3.receipt(BUCKET, "kept").await.unwrap()), sectors);
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
    assert!(neighbour.list(BUCKET, "").await.unwrap().is_empty());
    assert_eq!(neighbour.account().await.unwrap().balance, left_with);
}

#[tokio::test]
async fn files_in_sqlite_outlive_their_term_for_one_charge_through_kills_and_rebuilds() {
    files_outlive_their_term_for_one_charge_through_kills_and_rebuilds(false).await;
}

#[tokio::test]
async fn files_in_postgres_outlive_their_term_for_one_charge_through_kills_and_rebuilds() {
    files_outlive_their_term_for_one_charge_through_kills_and_rebuilds(true).await;
}

/// A tenant that has spent all its credit on one file, in sectors that hold no other.
struct Broke {
    name: &'static str,
    key: AccessKey,
    s3: S3,
    sectors: BTreeSet<SectorId>,
    first_end: Window,
}

impl Broke {
    async fn new(rig: &Rig, name: &'static str) -> Self {
        let price = rig.s3().quote(&[FILE_BYTES as u64]).await.unwrap().price;
        let (key, s3) = rig.add_tenant(name, price);
        s3.ensure_bucket(BUCKET).await.unwrap();
        s3.put(BUCKET, "file", random_bytes(FILE_BYTES)).await.unwrap();
        let receipt = s3.receipt(BUCKET, "file").await.unwrap();
        close_sectors(rig).await;
        Self { name, key, s3, sectors: sectors_of(&receipt), first_end: receipt.ends() }
    }

    async fn cli(&self, rig: &Rig, args: &[&str]) -> Ran {
        let mut command = rig.command(binary());
        command.env("AWS_ACCESS_KEY_ID", &self.key.id);
        Ran::of(command.env("AWS_SECRET_ACCESS_KEY", self.key.secret.expose()).args(args)).await
    }

    async fn pay_for_one_renewal(&self, rig: &Rig) {
        let price = self.s3.account().await.unwrap().outlook.renewal_price;
        let config: gateway::Config = rig.gateways()[0].config();
        Tenants::edit(&config.tenants_file, |tenants| tenants.credit(self.name, price)).unwrap();
    }

    async fn balance(&self) -> Credits {
        self.s3.account().await.unwrap().balance
    }
}

#[tokio::test]
async fn a_lab_without_credit_is_warned_and_can_rescue_its_file_in_the_grace_period() {
    let (rig, now) = (start(false).await, ["renewal", "s3://lab", "now"]);
    let gone = Broke::new(&rig, "gone").await;
    let rescued = Broke::new(&rig, "rescued").await;
    let prompt = Broke::new(&rig, "prompt").await;
    let off = sectors_of(&rig.save("file", &random_bytes(FILE_BYTES)).await);
    let (off_end, spent) = (end_of(&rig, &off).await, usage(&rig).spent);
    assert!(rig.cli(["renewal", "s3://lab"]).await.ok().contains("is on"));
    rig.cli(["renewal", "s3://lab/file", "off"]).await.fails_with("a whole bucket");
    rig.cli(["renewal", "s3://absent", "off"]).await.fails_with("NoSuchBucket");
    rig.cli(["renewal", "s3://lab", "off"]).await.ok();
    lose_the_catalogue(&rig).await;
    assert!(rig.cli(["renewal", "s3://lab"]).await.ok().contains("is off"));
    assert_eq!(rig.s3().account().await.unwrap().outlook.limit, None);

    let is_warned = async || rescued.cli(&rig, &["ls", "s3://lab"]).await.stderr.contains("credit");
    wait_until_past(&rig, Window(rescued.first_end.0 - 12)).await;
    assert!(is_warned().await, "there was no warning half a term ahead");
    for lab in [&rescued, &prompt] {
        let has_grace = async || end_of(&rig, &lab.sectors).await.unwrap() > lab.first_end;
        wait_for("a grace period", has_grace).await;
    }
    let grace_end = end_of(&rig, &rescued.sectors).await;
    rescued.cli(&rig, &now).await.fails_with("and you have 0");
    assert_eq!(end_of(&rig, &rescued.sectors).await, grace_end);

    prompt.pay_for_one_renewal(&rig).await;
    wait_for("a renewal from new credit", async || prompt.balance().await == Credits::ZERO).await;
    assert!(end_of(&rig, &prompt.sectors).await > Some(prompt.first_end.after(9)));

    wait_until_past(&rig, rescued.first_end).await;
    rescued.pay_for_one_renewal(&rig).await;
    rescued.cli(&rig, &now).await.ok();
    assert_eq!(rescued.balance().await, Credits::ZERO);

    wait_until_past(&rig, grace_end.max(off_end).unwrap().after(1)).await;
    assert_eq!(rescued.s3.get(BUCKET, "file").await.unwrap().len(), FILE_BYTES);
    assert_refused(gone.s3.get(BUCKET, "file").await, (404, "NoSuchKey"));
    assert_refused(rig.read("file").await, (404, "NoSuchKey"));
    assert_eq!(usage(&rig).spent, spent);
}

/// A file falls due 4 windows before its term ends, and a renewal adds 8.
async fn start_with_shorter_terms() -> Rig {
    let profile = Profile { open_windows: 1, term_windows: 16, ..small_profile() };
    Setup { profile, ..Setup::default() }.start().await
}

#[tokio::test]
async fn a_gateway_renews_what_is_due_as_soon_as_it_starts() {
    let rig = start(false).await;
    let receipt = rig.save("file", &random_bytes(FILE_BYTES)).await;
    let (sectors, gateway) = (sectors_of(&receipt), &rig.gateways()[0]);
    gateway.kill().await;
    let first_end = end_of(&rig, &sectors).await.unwrap();
    wait_until_past(&rig, Window(first_end.0 - TERM / 4)).await;
    gateway.restart().await;
    rig.wait_for_gateway().await;
    // The next run is a window later, and a gateway may never be up for so long.
    let runs = r#"job_runs_total{job="renewals",outcome="ok"}"#;
    wait_for("the job's first run", async || gateway.metric(runs).await > 0.0).await;
    gateway.kill().await;
    assert!(end_of(&rig, &sectors).await > Some(first_end), "nothing was renewed");
}

#[tokio::test]
async fn a_renewal_s_credit_goes_to_no_upload_and_to_no_sector_of_deleted_files() {
    let rig = start_with_shorter_terms().await;
    let deleted = rig.save("deleted", &random_bytes(FILE_BYTES)).await;
    rig.s3().delete(BUCKET, "deleted").await.unwrap();
    close_sectors(&rig).await;
    let lab = Broke::new(&rig, "thrifty").await;
    lab.cli(&rig, &["receipt", "s3://lab/file", "--out", "first.receipt"]).await.ok();
    let upload = async || lab.s3.put(BUCKET, "more", random_bytes(10)).await;
    wait_until_past(&rig, Window(lab.first_end.0 - 7)).await;
    lab.pay_for_one_renewal(&rig).await;
    assert_refused(upload().await, (403, "AccountProblem"));
    wait_for("the renewal", async || lab.balance().await == Credits::ZERO).await;
    assert!(end_of(&rig, &sectors_of(&deleted)).await <= Some(deleted.ends()));
    let renewed_until = async || {
        let verdict: Value = rig.cli(["verify", "first.receipt", "--json"]).await.json();
        verdict["renewed_until"].as_str().map(|date| date.parse().unwrap())
    };
    let date = wait_for_some("`verify` to show the renewal", renewed_until).await;
    assert_is_date_of(&rig, date, end_of(&rig, &lab.sectors).await.unwrap()).await;

    // A file that is deleted needs no reserve, from that moment.
    lab.pay_for_one_renewal(&rig).await;
    lab.s3.delete(BUCKET, "file").await.unwrap();
    upload().await.unwrap();
}

#[tokio::test]
async fn a_renewal_from_after_a_backup_outlasts_the_restore_and_is_charged_once() {
    let rig = start_with_shorter_terms().await;
    let (verifiers, gateway) = (rig.verifiers(), &rig.gateways()[0]);
    hurry_checkpoints(&rig, |_| ()).await;
    let lab = Broke::new(&rig, "renewed").await;
    back_up(&rig).await;
    lab.pay_for_one_renewal(&rig).await;
    wait_until_past(&rig, Window(lab.first_end.0 - 5)).await;
    wait_for("a renewal", async || lab.balance().await == Credits::ZERO).await;
    let renewed = end_of(&rig, &lab.sectors).await.unwrap();
    assert!(renewed > lab.first_end.after(6));

    gateway.kill().await;
    join_all(verifiers.iter().map(Process::kill)).await;
    restore_all(&rig).await;
    assert_eq!(end_of(&rig, &lab.sectors).await, Some(renewed));
    gateway.restart().await;

    lose_the_catalogue(&rig).await;
    let account = lab.s3.account().await.unwrap();
    assert_eq!(account.balance, Credits::ZERO);
    let paid_until = account.outlook.limit.unwrap().lasts_until.0.cast_signed();
    assert_is_date_of(&rig, jiff::Timestamp::from_millisecond(paid_until).unwrap(), renewed).await;
}

#[tokio::test]
async fn a_renewal_that_goes_on_is_not_said_to_be_refused() {
    let rig = start(false).await;
    rig.make_bucket_without_renewal(BUCKET).await;
    let ends = rig.save("file", &random_bytes(1)).await.ends();
    let spent = usage(&rig).spent;
    wait_until_past(&rig, Window(ends.0 - TERM / 4)).await;
    let paused = crate::gateway_faults::halt_ledger(&rig);
    assert_refused(rig.s3().renew_now(BUCKET).await, (504, "RequestTimeout"));
    paused.iter().for_each(rig::Process::resume);
    wait_for("the charge", async || usage(&rig).spent > spent).await;
}
