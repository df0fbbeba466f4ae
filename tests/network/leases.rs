//! A gateway that has lost its key to another catalogue, and cannot hear of that.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use client::Network;
use futures::future::join_all;
use net::Router;
use protocol::calls::history::{HasBlock, ShowStamp, Stamp};
use protocol::calls::question::{ConfirmLease, Currency, LeaseConfirmation, LeaseOf, Leeway};
use protocol::{Peer, Signed};
use rig::{BUCKET, PATIENCE, Process, Ran, Rig, Setup, random_bytes, wait_for, wait_for_some};
use tokio::time::timeout;

use crate::damage::three_nodes;
use crate::gateway_faults::{copy_files, halt_ledger};
use crate::gateways::{first_answer, s3api_at};
use crate::s3::{assert_refused, config};

/// The second gateway is left stopped, and with a catalogue of its own.
pub(crate) async fn apart(postgres: bool) -> Rig {
    let rig = Setup { gateways: 2, postgres, ..Setup::default() }.start().await;
    let second = &rig.gateways()[1];
    second.stop().await;
    second.write_config(&gateway::Config { shared_dir: None, postgres: None, ..second.config() });
    rig.save("key", &random_bytes(1000)).await;
    rig.read("key").await.unwrap();
    rig
}

/// The first gateway is paused, and the second is starting.
async fn no_stale_answer_is_given(rig: &Rig) {
    let (first, late) = (&rig.gateways()[0], random_bytes(1000));
    let (ours, theirs) = (rig.s3_at(0), rig.s3_at(1));
    for key in ["new", "key"] {
        wait_for("a save", async || theirs.put(BUCKET, key, late.clone()).await.is_ok()).await;
    }
    rig.verifiers().iter().for_each(Process::pause);
    first.resume();
    let (old, new, listed) =
        tokio::join!(ours.get(BUCKET, "key"), ours.get(BUCKET, "new"), ours.list(BUCKET, ""));
    for answer in [old.map(drop), new.map(drop), listed.map(drop)] {
        assert!(answer.as_ref().is_err_and(|error| !error.is_not_found()), "{answer:?}");
    }

    rig.verifiers().iter().for_each(Process::resume);
    assert_eq!(first_answer(&theirs, "key").await.unwrap(), late);
}

#[tokio::test]
async fn a_gateway_that_wakes_without_its_lease_gives_no_stale_answer() {
    for postgres in [false, true] {
        let rig = apart(postgres).await;
        rig.gateways()[0].pause();
        rig.gateways()[1].restart().await;
        no_stale_answer_is_given(&rig).await;
    }
}

/// A copy knows the lease, and so takes it while the verifiers' last word to the original is fresh.
#[tokio::test]
async fn nor_does_one_that_is_displaced_by_a_copy_of_its_own_disk() {
    let rig = apart(false).await;
    let ([original, copy], network) = (<[_; 2]>::try_from(rig.gateways()).unwrap(), rig.network());
    let lease = async || network.ask(&LeaseOf(original.id), PATIENCE).await.unwrap();
    let before = lease().await;
    original.while_frozen(|| copy_files(&config(&rig).shared_dir.unwrap(), &copy.data_dir)).await;
    fs::remove_file(copy.data_dir.join("catalogue.sqlite-shm")).unwrap();
    copy.restart().await;
    wait_for("the lease to pass", async || lease().await != before).await;
    original.pause();
    no_stale_answer_is_given(&rig).await;
}

/// Answers in the place of a verifier that has been killed.
async fn impersonate<F>(
    rig: &Rig,
    verifier: &Process,
    answer: impl Fn(Network, ConfirmLease) -> F + Send + Sync + 'static,
) where
    F: Future<Output = Option<LeaseConfirmation>> + Send + 'static,
{
    let router = Router::new(rig.network()).route(move |network, _, asked| answer(network, asked));
    serve_in_place_of(verifier, router).await;
}

fn agreeing_on_history<S: Clone + Send + Sync + 'static>(router: Router<S>) -> Router<S> {
    router
        .route(|_, _, _: HasBlock| async { Some(true) })
        .route(|_, _, ShowStamp(shown)| async { Some(shown) })
}

pub(crate) async fn serve_in_place_of<S: Clone + Send + Sync + 'static>(
    verifier: &Process,
    router: Router<S>,
) -> tokio::task::AbortHandle {
    let config: verifier::Config = verifier.config();
    let listener = tokio::net::TcpListener::bind(config.listen).await.unwrap();
    let key = daemon::load_key(&config.key_file).unwrap();
    tokio::spawn(net::serve(listener, &key, agreeing_on_history(router), <_>::default()))
        .abort_handle()
}

fn peer_of(verifier: &Process) -> Peer {
    Peer { key: verifier.id, address: verifier.config::<verifier::Config>().listen.to_string() }
}

async fn cut_off(verifier: &Process) {
    verifier.pause();
    // Its links must have closed, or blocks that lay in their sockets would bring it the news.
    let link_timeout_ms = verifier.config::<verifier::Config>().timing.link_timeout_ms;
    tokio::time::sleep(Duration::from_millis(link_timeout_ms.into()) * 3).await;
}

/// The first gateway and the first verifier are paused. They wake once the second gateway has saved
/// a file, and are then alone with a liar that says whatever that verifier says.
async fn a_liar_gets_no_stale_answer(rig: &Rig) {
    let [behind, liar, ..] = <[_; 4]>::try_from(rig.verifiers()).unwrap();
    let peer = peer_of(&behind);
    save_at_the_successor_and_end_its_side(rig).await;
    behind.resume();
    let echo = move |network: Network, question: ConfirmLease| {
        let peer = peer.clone();
        async move { network.client().call(&peer, &question, PATIENCE).await.ok()? }
    };
    impersonate(rig, &liar, echo).await;
    the_first_gateway_gives_no_stale_answer(rig).await;
}

/// The nodes go too, since their marks would tell the first verifier that it is behind.
async fn save_at_the_successor_and_end_its_side(rig: &Rig) {
    let theirs = rig.s3_at(1);
    wait_for("a save", async || theirs.put(BUCKET, "new", random_bytes(1000)).await.is_ok()).await;
    for process in rig.gateways()[1..].iter().chain(&rig.verifiers()[1..]).chain(&rig.nodes()) {
        process.kill().await;
    }
}

async fn the_first_gateway_gives_no_stale_answer(rig: &Rig) {
    rig.gateways()[0].resume();
    let answer = rig.s3_at(0).get(BUCKET, "new").await;
    assert!(!answer.is_err_and(|error| error.is_not_found()), "a stale answer");
}

/// The old gateway cannot tell this from a halted ledger. See `journal/bug-liar-confirms-a-lost-lease.md`.
#[tokio::test]
async fn a_liar_and_a_verifier_that_is_cut_off_cannot_keep_a_deposed_gateway_answering() {
    let rig = apart(false).await;
    rig.gateways()[0].pause();
    cut_off(&rig.verifiers()[0]).await;
    rig.gateways()[1].restart().await;
    a_liar_gets_no_stale_answer(&rig).await;
}

/// Waits until the verifier says that the gateways have leeway, or that they have none.
async fn wait_for_leeway(rig: &Rig, verifier: &Process, has_any: bool) -> LeaseConfirmation {
    let (network, question) = (rig.network(), ConfirmLease(rig.gateways()[0].id));
    wait_for_some("a change of leeway", async || {
        let said = network.client().call(&peer_of(verifier), &question, PATIENCE).await.ok()??;
        (said.leeway.is_some() == has_any).then_some(said)
    })
    .await
}

/// The price of the test above. See `journal/bug-long-halt-stops-reads.md`.
#[tokio::test]
async fn reads_outlast_a_halt_by_the_leeway_and_are_then_refused_until_it_ends() {
    let (rig, bytes) = (Setup::default().start().await, random_bytes(1000));
    rig.save("key", &bytes).await;
    for verifier in &rig.verifiers() {
        wait_for_leeway(&rig, verifier, true).await;
    }
    let (paused, slot) = (halt_ledger(&rig), rig::small_profile().slot());
    tokio::time::sleep(slot * (Leeway::SLOTS - 40)).await;
    assert_eq!(rig.read("key").await.unwrap(), bytes);
    tokio::time::sleep(slot * (40 + 30)).await;
    assert_refused(rig.read("key").await, (503, "ServiceUnavailable"));
    paused.iter().for_each(Process::resume);
    assert_eq!(first_answer(&rig.s3(), "key").await.unwrap(), bytes);
}

/// See the same page. The slots are short, so that 300 of them pass quickly.
#[tokio::test]
#[should_panic(expected = "reads have stopped")]
async fn reads_outlast_any_halt() {
    let profile = protocol::Profile { slot_ms: 100, window_slots: 60, ..rig::small_profile() };
    let halt = profile.slot() * Leeway::SLOTS + LeaseConfirmation::CURRENT_FOR * 2;
    let rig = Setup { profile, ..crate::damage::three_nodes() }.start().await;
    rig.save("key", &random_bytes(1000)).await;
    join_all(rig.verifiers()[..2].iter().map(Process::kill)).await;
    tokio::time::sleep(halt).await;
    rig.s3().get(BUCKET, "key").await.expect("reads have stopped");
}

/// A snapshot of a machine with its memory has the witness too. The halt keeps the gateway from
/// catching up first. See `journal/bug-snapshot-with-memory.md`.
#[tokio::test]
async fn a_gateway_whose_memory_is_put_back_with_its_disk_gives_no_stale_answer() {
    let rig = Setup::default().start().await;
    let (gateway, snapshot) = (&rig.gateways()[0], rig.path("snapshot"));
    rig.save("key", &random_bytes(1000)).await;
    let witness = witness_of(gateway);
    let copy = || {
        copy_files(&gateway.data_dir, &snapshot);
        fs::read(&witness).unwrap()
    };
    let memory = gateway.while_frozen(copy).await;
    rig.save("new", &random_bytes(1000)).await;
    for verifier in &rig.verifiers() {
        wait_for_leeway(&rig, verifier, true).await;
    }
    let paused = halt_ledger(&rig);
    rig.restart_gateway(|gateway| {
        gateway.empty_data_dir();
        copy_files(&snapshot, &gateway.data_dir);
        fs::write(&witness, memory).unwrap();
    })
    .await;
    let has_decided =
        async || gateway.log().contains("put back to a snapshot") || rig.read("key").await.is_ok();
    wait_for("the gateway to answer, or to refuse", has_decided).await;
    the_first_gateway_gives_no_stale_answer(&rig).await;
    paused.iter().for_each(Process::resume);
    assert!(first_answer(&rig.s3(), "new").await.is_some(), "a stale answer");
}

/// A process cannot be put back here, so the test shows the verifiers a stamp from its future.
#[tokio::test]
async fn a_gateway_that_has_been_further_than_it_remembers_catches_up_before_it_answers() {
    let rig = three_nodes().start().await;
    let (gateway, bytes) = (&rig.gateways()[0], random_bytes(1000));
    rig.save("key", &bytes).await;
    let config: gateway::Config = gateway.config();
    let network = Network::open(&config.network_file, &daemon::load_key(&config.key_file).unwrap());
    let run = u64::from_le_bytes(fs::read(witness_of(gateway)).unwrap()[8..16].try_into().unwrap());
    let (network, stamp) = (network.unwrap(), Stamp { run, count: 1 << 40, nonce: 0 });
    let call = ShowStamp(Signed::new(stamp, &network.genesis().key, network.key()));
    gateway.freeze().await;
    for verifier in &rig.verifiers() {
        network.client().call(&peer_of(verifier), &call, PATIENCE).await.unwrap();
    }
    gateway.resume();
    assert_eq!(first_answer(&rig.s3(), "key").await.unwrap(), bytes);
    let log = gateway.log();
    let (_, since) = log.split_once("starting again: its machine").expect("it answered at once");
    assert!(since.contains("reading back") && !since.contains("so reads are served"));
}

#[tokio::test]
async fn a_gateway_that_is_put_back_notices_although_every_verifier_has_restarted() {
    let rig = three_nodes().start().await;
    let (gateway, snapshot) = (&rig.gateways()[0], rig.path("snapshot"));
    rig.save("key", &random_bytes(1000)).await;
    let witness = witness_of(gateway);
    let copy = || (copy_files(&gateway.data_dir, &snapshot), fs::read(&witness).unwrap()).1;
    let memory = gateway.while_frozen(copy).await;
    rig.save("new", &random_bytes(1000)).await;
    join_all(rig.verifiers().iter().chain([gateway]).map(Process::kill)).await;
    join_all(rig.verifiers().iter().map(Process::restart)).await;
    gateway.empty_data_dir();
    copy_files(&snapshot, &gateway.data_dir);
    fs::write(&witness, memory).unwrap();
    gateway.restart().await;
    first_answer(&rig.s3(), "key").await.unwrap();
    assert!(!gateway.log().contains("so reads are served"), "an old catalogue is taken for whole");
}

#[tokio::test]
async fn a_catalogue_that_is_put_back_is_not_taken_for_a_snapshot_of_the_machine() {
    let rig = three_nodes().start().await;
    let (backup, bytes) = (rig.path("backup"), random_bytes(1000));
    rig.restart_gateway(|gateway| copy_files(&gateway.data_dir, &backup)).await;
    rig.wait_for_gateway().await;
    rig.save("key", &bytes).await;
    rig.restart_gateway(|gateway| {
        gateway.empty_data_dir();
        copy_files(&backup, &gateway.data_dir);
    })
    .await;
    assert_eq!(first_answer(&rig.s3(), "key").await.unwrap(), bytes);
    assert!(!rig.gateways()[0].log().contains("put back to a snapshot"), "a false alarm");
}

fn witness_of(gateway: &Process) -> PathBuf {
    let open_files = fs::read_dir(format!("/proc/{}/fd", gateway.pid().unwrap().as_raw_nonzero()));
    let mut paths = open_files.unwrap().filter_map(|it| it.ok()?.path().read_link().ok());
    paths.find(|path| path.to_string_lossy().starts_with("/dev/shm/lanternvault-")).unwrap()
}

/// The other price: a known rival takes over without waiting for a verifier that it cannot reach.
#[tokio::test]
async fn once_a_standby_has_waited_a_halt_stops_reads_until_it_ends() {
    let (rig, bytes) = (apart(false).await, random_bytes(1000));
    rig.save("key", &bytes).await;
    wait_for_leeway(&rig, &rig.verifiers()[3], true).await;
    rig.gateways()[1].restart().await;
    wait_for_leeway(&rig, &rig.verifiers()[3], false).await;
    let paused = halt_ledger(&rig);
    let refusal = wait_for_some("a refusal", async || rig.read("key").await.err()).await;
    assert_refused(Err::<(), _>(refusal), (503, "ServiceUnavailable"));
    rig.gateways()[1].kill().await;
    paused.iter().for_each(Process::resume);
    assert_eq!(first_answer(&rig.s3(), "key").await.unwrap(), bytes);
}

/// Each gateway saves a version of one key, and `between` comes before the second.
async fn save_at_both_and_halt(rig: &Rig, between: impl AsyncFnOnce()) -> (Bytes, Vec<Process>) {
    let late = random_bytes(1000);
    rig.save("key", &random_bytes(1000)).await;
    between().await;
    wait_for("a save", async || rig.s3_at(1).put(BUCKET, "key", late.clone()).await.is_ok()).await;
    for verifier in &rig.verifiers() {
        wait_for_leeway(rig, verifier, true).await;
    }
    (late, halt_ledger(rig))
}

#[tokio::test]
async fn gateways_that_share_a_catalogue_serve_reads_however_often_all_restart_in_a_halt() {
    let rig = Setup { gateways: 2, postgres: true, ..Setup::default() }.start().await;
    let (gateways, (late, paused)) =
        (rig.gateways(), save_at_both_and_halt(&rig, async || ()).await);
    for _ in 0..2 {
        join_all(gateways.iter().map(Process::kill)).await;
        join_all(gateways.iter().map(Process::restart)).await;
        for at in [0, 1] {
            assert_eq!(first_answer(&rig.s3_at(at), "key").await.unwrap(), late);
        }
    }
    assert_refused(rig.s3().put(BUCKET, "new", late.clone()).await, (503, "ServiceUnavailable"));
    paused.iter().for_each(Process::resume);
    wait_for("a save", async || rig.s3().put(BUCKET, "new", late.clone()).await.is_ok()).await;
}

#[tokio::test]
async fn but_they_serve_none_from_an_old_copy_of_it() {
    let rig = Setup { gateways: 2, ..Setup::default() }.start().await;
    let (gateways, shared, old) =
        (rig.gateways(), config(&rig).shared_dir.unwrap(), rig.path("old"));
    let back_up = async || {
        join_all(gateways.iter().map(Process::freeze)).await;
        copy_files(&shared, &old);
        gateways.iter().for_each(Process::resume);
    };
    let (late, paused) = save_at_both_and_halt(&rig, back_up).await;
    join_all(gateways.iter().map(Process::kill)).await;
    fs::remove_dir_all(&shared).unwrap();
    copy_files(&old, &shared);
    let complaints = || gateways.iter().map(|it| it.log().matches("cannot catch up").count()).sum();
    let (s3, before): (_, usize) = (rig.s3(), complaints());
    join_all(gateways.iter().map(Process::restart)).await;
    let (answer, ()) = tokio::join!(first_answer(&s3, "key"), async {
        wait_for("a gateway to find the ledger halted", async || complaints() > before).await;
        paused.iter().for_each(Process::resume);
    });
    assert_eq!(answer.unwrap(), late);
}

#[tokio::test]
async fn nor_from_one_that_ran_on_a_fork() {
    let rig = Setup { gateways: 2, ..three_nodes() }.start().await;
    let (gateways, _halt) = (rig.gateways(), save_at_both_and_halt(&rig, async || ()).await);
    join_all(gateways.iter().map(Process::kill)).await;
    let blocks = Vec::from_iter((0..4).map(|_| HasBlock { height: 1, block: [1; 32] }));
    let sql = format!("UPDATE head SET last_blocks = x'{}'", hex::encode(codec::encode(&blocks)));
    gateway::run_sql(&config(&rig), &sql).unwrap();
    join_all(gateways.iter().map(Process::restart)).await;
    let count = |words| gateways.iter().map(|it| it.log().matches(words).count()).sum::<usize>();
    let goes_on_refusing = async || {
        assert_eq!(count("so reads are served"), 0, "it serves from the fork's catalogue");
        count("this catalogue ran on a fork") >= 12
    };
    wait_for("refusals", goes_on_refusing).await;
}

const WAITING: &str = "writes wait until that has run out";

/// The original runs on, cut off with the verifier that was down and a liar.
#[tokio::test]
async fn a_copy_need_not_wait_for_a_verifier_that_its_original_no_longer_heeds() {
    let rig = apart(false).await;
    let ([original, copy], verifiers) =
        (<[_; 2]>::try_from(rig.gateways()).unwrap(), rig.verifiers());
    wait_for_leeway(&rig, &verifiers[0], true).await;
    verifiers[0].kill().await;
    wait_for("it to be missed", async || original.log().contains("a restart will not wait")).await;
    original.freeze().await;
    let last = wait_for_leeway(&rig, &verifiers[1], true).await;
    copy_files(&config(&rig).shared_dir.unwrap(), &copy.data_dir);
    fs::remove_file(copy.data_dir.join("catalogue.sqlite-shm")).unwrap();
    copy.restart().await;
    let leeway = rig::small_profile().slot() * Leeway::SLOTS;
    timeout(leeway, save_at_the_successor_and_end_its_side(&rig)).await.expect("it waited");
    two_that_confirm_the_old_lease_get_no_stale_answer(&rig, last).await;
}

/// Each successor has an empty disk on another machine. The first runs on, cut off as above.
#[tokio::test]
async fn nor_need_a_successor_whose_catalogue_is_empty_or_the_one_after_it() {
    let rig = apart(false).await;
    let ([first, second], verifiers) =
        (<[_; 2]>::try_from(rig.gateways()).unwrap(), rig.verifiers());
    wait_for_leeway(&rig, &verifiers[0], true).await;
    verifiers[0].kill().await;
    let has_told = |it: &Process| it.log().matches("no successor will wait").count();
    wait_for("it to be missed", async || has_told(&first) > 0).await;
    first.freeze().await;
    let last = wait_for_leeway(&rig, &verifiers[1], true).await;
    second.restart().await;
    save_without_outwaiting_a_leeway(&rig, 1).await;

    wait_for("the successor to say so too", async || has_told(&second) > 0).await;
    second.kill().await;
    second.write_config(&gateway::Config { data_dir: rig.path("third"), ..second.config() });
    second.restart().await;
    save_without_outwaiting_a_leeway(&rig, 1).await;
    save_at_the_successor_and_end_its_side(&rig).await;
    two_that_confirm_the_old_lease_get_no_stale_answer(&rig, last).await;
}

async fn two_that_confirm_the_old_lease_get_no_stale_answer(rig: &Rig, last: LeaseConfirmation) {
    let aged = LeaseConfirmation { currency: Currency::Aged, ..last };
    for verifier in &rig.verifiers()[..2] {
        impersonate(rig, verifier, move |_, _| std::future::ready(Some(aged))).await;
    }
    the_first_gateway_gives_no_stale_answer(rig).await;
}

#[tokio::test]
async fn a_site_that_crashed_with_a_verifier_serves_reads_while_its_writes_wait_for_that() {
    let rig = Setup { gateways: 2, ..Setup::default() }.start().await;
    let (gateways, verifier, bytes) = (rig.gateways(), &rig.verifiers()[0], random_bytes(1000));
    rig.save("key", &bytes).await;
    wait_for_leeway(&rig, verifier, true).await;
    for process in gateways.iter().chain([verifier]) {
        process.kill().await;
    }
    gateways[0].restart().await;
    assert_eq!(first_answer(&rig.s3(), "key").await.unwrap(), bytes);
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), ["key"]);
    assert_refused(rig.s3().delete(BUCKET, "key").await, (503, "ServiceUnavailable"));
    wait_for("it to say why", async || gateways[0].log().contains(WAITING)).await;
    verifier.restart().await;
    wait_for("a write", async || rig.s3().delete(BUCKET, "key").await.is_ok()).await;
}

#[tokio::test]
async fn a_gateway_that_loses_its_catalogue_as_a_verifier_dies_outwaits_nobody() {
    let (rig, bytes) = (Setup::default().start().await, random_bytes(1000));
    let (gateway, verifier) = (&rig.gateways()[0], &rig.verifiers()[0]);
    rig.save("key", &bytes).await;
    wait_for_leeway(&rig, verifier, true).await;
    gateway.freeze().await;
    verifier.kill().await;
    for _ in 0..2 {
        rig.restart_gateway(Process::empty_data_dir).await;
        save_without_outwaiting_a_leeway(&rig, 0).await;
        assert_eq!(first_answer(&rig.s3(), "key").await.unwrap(), bytes);
    }
}

async fn save_without_outwaiting_a_leeway(rig: &Rig, at: usize) {
    let (gateway, s3) = (&rig.gateways()[at], rig.s3_at(at));
    let saves = async || {
        let is_saved = s3.put(BUCKET, "new", random_bytes(1000)).await.is_ok();
        assert!(!gateway.log().contains(WAITING), "writes wait for a dead verifier");
        is_saved
    };
    wait_for("a save", saves).await;
}

/// No protocol can pass this as well as the first test of a liar above, and that of reads in a halt.
/// See `journal/bug-lost-catalogue-and-a-dead-verifier.md`.
#[tokio::test]
#[should_panic(expected = "writes wait for a dead verifier")]
async fn another_machine_writes_at_once_although_a_verifier_died_with_the_first() {
    let rig = apart(false).await;
    wait_for_leeway(&rig, &rig.verifiers()[0], true).await;
    rig.gateways()[0].kill().await;
    rig.verifiers()[0].kill().await;
    rig.gateways()[1].restart().await;
    save_without_outwaiting_a_leeway(&rig, 1).await;
}

#[tokio::test]
async fn a_rival_that_was_known_takes_over_while_a_verifier_still_confirms_the_old_lease() {
    let rig = apart(false).await;
    let verifiers = rig.verifiers();
    let last = wait_for_leeway(&rig, &verifiers[0], true).await;
    cut_off(&verifiers[0]).await;
    rig.gateways()[1].restart().await;
    let old = wait_for_leeway(&rig, &verifiers[1], false).await;
    rig.gateways()[0].pause();
    save_at_the_successor_and_end_its_side(&rig).await;

    // The real verifier would fall silent at the gateway's mark, so we say what it would until then.
    assert_eq!(last.lease, old.lease);
    let aged = LeaseConfirmation { currency: Currency::Aged, ..last };
    verifiers[0].kill().await;
    for verifier in &verifiers[..2] {
        impersonate(&rig, verifier, move |_, _| std::future::ready(Some(aged))).await;
    }
    the_first_gateway_gives_no_stale_answer(&rig).await;
}

#[tokio::test]
async fn a_gateway_answers_on_no_confirmation_that_a_successor_need_not_outwait() {
    let rig = Setup::default().start().await;
    rig.save("key", &random_bytes(1000)).await;
    let (verifiers, s3) = (rig.verifiers(), rig.s3_at(0));
    let last = wait_for_leeway(&rig, &verifiers[0], true).await;
    for verifier in &verifiers {
        verifier.kill().await;
    }
    let aged = LeaseConfirmation { currency: Currency::Aged, ..last };
    let (say, said) = tokio::sync::watch::channel(aged);
    for verifier in &verifiers[..2] {
        let said = said.clone();
        impersonate(&rig, verifier, move |_, _| std::future::ready(Some(*said.borrow()))).await;
    }
    let answers = async || s3.get(BUCKET, "absent").await.is_err_and(|error| error.is_not_found());

    let of_another_committee = LeaseConfirmation { epoch: aged.epoch + 1, ..aged };
    let during_a_handover = LeaseConfirmation { currency: Currency::Unknown, ..aged };
    for too_weak in [of_another_committee, during_a_handover] {
        say.send_replace(aged);
        wait_for("an answer", answers).await;
        say.send_replace(too_weak);
        assert!(!answers().await, "{too_weak:?}");
    }
}

/// None of these needs a receipt, so only the lease can hold its answer back.
#[tokio::test]
async fn a_404_a_412_and_a_needless_delete_all_wait_for_the_lease() {
    let rig = Setup::default().start().await;
    rig.save("key", &random_bytes(1000)).await;
    let (verifiers, s3) = (rig.verifiers(), rig.s3());
    for verifier in &verifiers {
        verifier.freeze().await;
    }
    let mut delete = Box::pin(s3.delete(BUCKET, "absent"));
    let lock = s3api_at(&rig, 0, &["put-object", "--key=key", "--if-none-match=*"]);
    let (read, lock, early) =
        tokio::join!(s3.get(BUCKET, "absent"), lock, timeout(Duration::from_secs(5), &mut delete));
    assert_refused(read, (503, "ServiceUnavailable"));
    lock.fails_with("ServiceUnavailable");
    assert!(!early.is_ok_and(|deleted| deleted.is_ok()), "a delete was answered unconfirmed");
}

#[tokio::test]
async fn a_gateway_is_not_ready_from_the_moment_that_too_many_verifiers_have_died() {
    let rig = Setup::default().start().await;
    rig.wait_for_gateway().await;
    join_all(rig.verifiers()[..2].iter().map(Process::kill)).await;
    assert!(!rig.s3().is_ready().await, "it is ready in a halt");
}

/// Such verifiers say that they were last in step with 2f+1 some time ago.
#[tokio::test]
async fn a_gateway_is_not_ready_while_the_verifiers_answer_it_but_not_each_other() {
    let rig = Setup::default().start().await;
    rig.save("key", &random_bytes(1000)).await;
    let (verifiers, s3) = (rig.verifiers(), rig.s3_at(0));
    let last = wait_for_leeway(&rig, &verifiers[0], true).await;
    let lease = rig.network().ask(&LeaseOf(rig.gateways()[0].id), PATIENCE).await.unwrap();
    let (say, said) = tokio::sync::watch::channel(Currency::Current);
    for verifier in &verifiers {
        verifier.kill().await;
        let (config, said): (verifier::Config, _) = (verifier.config(), said.clone());
        let listener = tokio::net::TcpListener::bind(config.listen).await.unwrap();
        let confirm = move |(), _, _: ConfirmLease| {
            std::future::ready(Some(LeaseConfirmation { currency: *said.borrow(), ..last }))
        };
        let router = Router::new(()).route(confirm);
        let router = router.route(move |(), _, _: LeaseOf| std::future::ready(Some(lease)));
        let key = daemon::load_key(&config.key_file).unwrap();
        tokio::spawn(net::serve(listener, &key, agreeing_on_history(router), <_>::default()));
    }
    rig.wait_for_gateway().await;
    say.send_replace(Currency::Aged);
    let only_reads = async || {
        let is_absent = s3.get(BUCKET, "absent").await.is_err_and(|error| error.is_not_found());
        is_absent && !s3.is_ready().await
    };
    wait_for("it to say so", only_reads).await;
    say.send_replace(Currency::Current);
    rig.wait_for_gateway().await;
}

/// No time has passed for the old gateway. See `journal/bug-frozen-clocks.md`.
#[tokio::test]
async fn a_gateway_that_is_frozen_with_both_its_clocks_gives_no_stale_answer() {
    let rig = apart(false).await;
    let (source, library, flag) = (rig.path("clocks.c"), rig.path("clocks.so"), rig.path("stop"));
    fs::write(&source, include_str!("stopped_clocks.c")).unwrap();
    let mut compile = rig.command("cc");
    Ran::of(compile.args(["-shared", "-fPIC", "-o"]).args([&library, &source])).await.ok();
    let mut first = rig.gateways().remove(0);
    let settings = [("LD_PRELOAD", &rig::preload_list(&library)), ("STOP_CLOCKS", &flag)];
    let settings = settings.map(|(name, path)| format!("{name}={}", path.display()));
    first.argv.splice(..0, ["env".into()].into_iter().chain(settings));
    first.kill().await;
    first.restart().await;
    rig.wait_for_gateway().await;

    // The clocks must stop at a moment when the verifiers' last yes is good.
    let (ours, theirs) = (rig.s3_at(0), rig.s3_at(1));
    let answers_with_stopped_clocks = async || {
        fs::write(&flag, "").unwrap();
        let answer = timeout(Duration::from_secs(10), ours.get(BUCKET, "new")).await;
        let has_answered = answer.is_ok_and(|it| it.is_err_and(|error| error.is_not_found()));
        if !has_answered {
            fs::remove_file(&flag).unwrap();
        }
        has_answered
    };
    wait_for("an answer", answers_with_stopped_clocks).await;
    first.pause();
    rig.gateways()[1].restart().await;
    wait_for("a save", async || theirs.put(BUCKET, "new", random_bytes(1000)).await.is_ok()).await;
    rig.verifiers().iter().for_each(Process::pause);
    first.resume();
    // With no clock the gateway cannot give up on a request, so its silence is no answer either.
    let answer = timeout(Duration::from_secs(15), ours.get(BUCKET, "new")).await;
    assert!(!answer.is_ok_and(|it| it.is_err_and(|error| error.is_not_found())), "a stale answer");
}
