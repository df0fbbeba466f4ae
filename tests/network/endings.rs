//! What a gateway shows once terms are over, before and after it loses its catalogue.

use std::collections::BTreeSet;

use futures::future::join_all;
use prometheus_client::registry::Registry;
use protocol::calls::question::{LeaseOf, Locate, SectorsOf};
use protocol::{Action, Committee, Credits, Profile, Receipt, SectorId, Window};
use rig::{
    BUCKET, PATIENCE, Process, Rig, Setup, random_bytes, small_profile, wait_for, wait_for_some,
};

use crate::access::status;
use crate::damage::three_nodes;
use crate::gateways::first_answer;
use crate::keeping::move_to_new_nodes;
use crate::s3::{assert_refused, config, usage};

async fn with_short_terms(postgres: bool) -> Rig {
    let profile = Profile { open_windows: 3, term_windows: 8, ..small_profile() };
    Setup { profile, postgres, ..Setup::default() }.start().await
}

pub(crate) fn sectors_of(receipt: &Receipt) -> BTreeSet<SectorId> {
    receipt.replicas().map(|(sector, _)| sector).collect()
}

/// A sector may also have a bucket's settings, so a gateway that is late in saving those again
/// keeps it beyond the receipt's date. Only the ledger can say when the term is over.
pub(crate) async fn wait_for_end_of_term(rig: &Rig, receipt: &Receipt) {
    let network = rig.network();
    for sector in sectors_of(receipt) {
        let has_ended = async || {
            network.ask_until(Committee::quorum, &Locate(sector), PATIENCE).await == Ok(None)
        };
        wait_for("its term to end", has_ended).await;
    }
}

/// A restart closes the gateway's sectors, so what follows has terms of its own.
pub(crate) async fn close_sectors(rig: &Rig) {
    rig.restart_gateway(|_| ()).await;
    rig.wait_for_gateway().await;
}

/// A stranger does this, and the gateway is not told.
pub(crate) async fn renew(rig: &Rig, sectors: impl IntoIterator<Item = SectorId>) {
    let network = rig.network();
    let (to, amount) = (network.key().public(), Credits(1 << 40));
    network.submit(Action::Issue { to, amount }).await.unwrap();
    for sector in sectors {
        network.renew(sector, Window(1000)).await.unwrap();
    }
}

pub(crate) async fn renew_all(rig: &Rig) {
    let network = rig.network();
    let asked = SectorsOf { owner: rig.gateways()[0].id, from: SectorId(0) };
    for sector in network.ask(&asked, PATIENCE).await.unwrap().sectors {
        let found = network.ask(&Locate(sector), PATIENCE).await.unwrap();
        renew(rig, found.filter(|it| it.segments > 0).map(|it| it.id)).await;
    }
}

pub(crate) async fn lose_the_catalogue(rig: &Rig) {
    rig.restart_gateway(|gateway: &Process| {
        gateway.empty_data_dir();
        rig.postgres().inspect(|postgres| postgres.replace_disk(None));
    })
    .await;
    rig.wait_for_gateway().await;
}

async fn a_file_is_gone_when_any_of_its_sectors_is(postgres: bool) {
    let (rig, bytes) = (with_short_terms(postgres).await, random_bytes(1000));
    let (s3, network) = (rig.s3(), rig.network());
    rig.make_bucket_without_renewal(BUCKET).await;
    let mut renewed = sectors_of(&rig.save("renewed", &bytes).await);
    renewed.extend(sectors_of(&rig.save("overwritten", &bytes).await));
    close_sectors(&rig).await;
    renew(&rig, renewed).await;
    let long = random_bytes(9 * rig.profile().segment_bytes());
    let mut spanned = sectors_of(&rig.save("spanning", &long).await);
    let mut ending = BTreeSet::from([spanned.pop_last().unwrap()]);
    close_sectors(&rig).await;
    renew(&rig, spanned).await;
    for key in ["overwritten", "folder/ended"] {
        ending.extend(sectors_of(&rig.save(key, &random_bytes(1000)).await));
    }
    assert!(s3.list(BUCKET, "").await.unwrap().contains(&"folder/ended".into()));

    for &sector in &ending {
        let has_ended = async || {
            network.ask_until(Committee::quorum, &Locate(sector), PATIENCE).await == Ok(None)
        };
        wait_for("a term to end", has_ended).await;
    }
    // This fails for as long as the catalogue has a certificate of that sector.
    let none_is_left = format!(
        "CREATE TEMP TABLE found (certificates BIGINT CHECK (certificates = 0));
         INSERT INTO found SELECT count(*) FROM certificates WHERE sector = {}",
        ending.first().unwrap().0
    );
    let is_forgotten = async || gateway::run_sql(&config(&rig), &none_is_left).is_ok();
    wait_for("an ended sector's certificates to be forgotten", is_forgotten).await;
    let charged = usage(&rig);
    for is_rebuilt in [false, true] {
        assert_eq!(usage(&rig), charged, "files whose terms have ended were refunded");
        assert_eq!(s3.list(BUCKET, "").await.unwrap(), ["renewed"], "rebuilt: {is_rebuilt}");
        assert_eq!(s3.survey(BUCKET, "", Some("/")).await.unwrap().len(), 1);
        for key in ["overwritten", "spanning", "folder/ended"] {
            assert_refused(s3.receipt(BUCKET, key).await, (404, "NoSuchKey"));
        }
        assert!(rig.read("renewed").await.unwrap() == bytes);
        if !is_rebuilt {
            lose_the_catalogue(&rig).await;
        }
    }
}

#[tokio::test]
async fn a_file_is_gone_from_sqlite_when_any_of_its_sectors_is() {
    a_file_is_gone_when_any_of_its_sectors_is(false).await;
}

#[tokio::test]
async fn a_file_is_gone_from_postgres_when_any_of_its_sectors_is() {
    a_file_is_gone_when_any_of_its_sectors_is(true).await;
}

async fn a_deleted_bucket_stays_so_though_its_making_is_renewed(postgres: bool) {
    let rig = with_short_terms(postgres).await;
    let s3 = rig.s3();
    for bucket in ["kept", "deleted"] {
        s3.ensure_bucket(bucket).await.unwrap();
    }
    close_sectors(&rig).await;
    renew_all(&rig).await;
    rig.aws(["s3", "rb", "s3://deleted"]).await.ok();
    rig.wait_for_windows(rig.profile().open_windows + rig.profile().term_windows + 1).await;

    lose_the_catalogue(&rig).await;
    assert!(s3.list("kept", "").await.unwrap().is_empty());
    assert_refused(s3.list("deleted", "").await, (404, "NoSuchBucket"));
}

#[tokio::test]
async fn a_bucket_deleted_from_sqlite_stays_so_though_its_making_is_renewed() {
    a_deleted_bucket_stays_so_though_its_making_is_renewed(false).await;
}

#[tokio::test]
async fn a_bucket_deleted_from_postgres_stays_so_though_its_making_is_renewed() {
    a_deleted_bucket_stays_so_though_its_making_is_renewed(true).await;
}

#[tokio::test]
async fn tags_last_as_long_as_their_renewed_file() {
    let rig = with_short_terms(true).await;
    let tagging = async |call: &str, key: &str, more: &[&str]| {
        let words = ["s3api", call, "--bucket", BUCKET, "--key", key, "--output=text"];
        rig.aws(words.iter().chain(more)).await.ok()
    };
    let tag = async |key, value: &str| {
        let tags = format!("--tagging=TagSet=[{{Key=state,Value={value}}}]");
        tagging("put-object-tagging", key, &[&tags]).await
    };
    rig.make_bucket_without_renewal(BUCKET).await;
    for key in ["changed", "cleared"] {
        rig.save(key, &random_bytes(1000)).await;
    }
    // These outlast the entries that replace them.
    tokio::join!(tag("changed", "raw"), tag("cleared", "raw"));
    close_sectors(&rig).await;
    renew_all(&rig).await;
    tokio::join!(tag("changed", "reduced"), tagging("delete-object-tagging", "cleared", &[]));
    let charged = usage(&rig);
    tag("changed", "reduced").await;
    rig.wait_for_windows(rig.profile().open_windows + rig.profile().term_windows + 1).await;

    lose_the_catalogue(&rig).await;
    let tags = async |key| tagging("get-object-tagging", key, &["--query=TagSet"]).await;
    assert_eq!(tags("changed").await.trim(), "state\treduced");
    assert_eq!(tags("cleared").await.trim(), "");
    assert_eq!(usage(&rig), charged, "tags were charged for again");
}

/// No gateway runs from a file's deletion until that has ended, and a stranger keeps the file.
async fn outlive_a_deletion() -> (Rig, Receipt, bytes::Bytes) {
    let profile = Profile { open_windows: 1, term_windows: 4, ..small_profile() };
    let (rig, bytes) = (Setup { profile, ..three_nodes() }.start().await, random_bytes(1000));
    let deleted = rig.save("deleted", &bytes).await;
    rig.save("live", &bytes).await;
    close_sectors(&rig).await;
    renew_all(&rig).await;
    rig.s3().delete(BUCKET, "deleted").await.unwrap();
    rig.gateways()[0].kill().await;
    rig.wait_for_windows(rig.profile().open_windows + rig.profile().term_windows + 2).await;
    (rig, deleted, bytes)
}

#[tokio::test]
async fn a_rebuild_gives_an_error_for_a_file_whose_deletion_may_have_ended() {
    let (rig, deleted, bytes) = outlive_a_deletion().await;
    let (s3, version) = (rig.s3(), protocol::VersionId(deleted.claim.entry.label.version));
    let is_doubted = |error: client::s3::S3Error| error.to_string().contains(&version.to_string());
    // The first gateway to come back vouches for later deletions, which must not lift the doubt.
    for _ in 0..2 {
        rig.gateways()[0].empty_data_dir();
        rig.gateways()[0].restart().await;
        rig.wait_for_gateway().await;
        assert!(s3.get(BUCKET, "deleted").await.is_err_and(is_doubted), "a deleted file is back");
        assert!(s3.list(BUCKET, "del").await.is_err_and(is_doubted));
        rig.wait_for_windows(1).await;
        rig.gateways()[0].kill().await;
    }
    rig.gateways()[0].restart().await;
    rig.wait_for_gateway().await;

    let live = ["--prefix=live", "--query=Versions[0].VersionId", "--output=text"];
    let list = ["s3api", "list-object-versions", "--bucket", BUCKET];
    let id = rig.aws(list.iter().chain(&live)).await.ok();
    let source = format!("--copy-source={BUCKET}/live?versionId={}", id.trim());
    rig.aws(["s3api", "copy-object", "--bucket", BUCKET, "--key=live", &source]).await.ok();
    s3.delete(BUCKET, "deleted").await.unwrap();
    assert_eq!(s3.list(BUCKET, "").await.unwrap(), ["live"]);
    assert!(rig.read("live").await.unwrap() == bytes);
}

#[tokio::test]
async fn a_file_in_doubt_is_kept_after_its_sectors_would_have_ended() {
    let profile = Profile { open_windows: 1, term_windows: 8, ..small_profile() };
    let (rig, bytes) = (Setup { profile, ..three_nodes() }.start().await, random_bytes(1000));
    let (receipt, gateway) = (rig.save("live", &bytes).await, &rig.gateways()[0]);
    close_sectors(&rig).await;
    gateway.kill().await;
    let (network, sector) = (rig.network(), receipt.certificates[0].statement.sector);
    let now = async || network.time().await.unwrap().window;
    let (outlived, ends) = (now().await.after(12), now().await.after(16));
    let (to, amount) = (network.key().public(), Credits(1 << 40));
    network.submit(Action::Issue { to, amount }).await.unwrap();
    network.renew(sector, ends).await.unwrap();
    wait_for("the paid time to be over", async || now().await >= outlived).await;

    gateway.empty_data_dir();
    gateway.restart().await;
    rig.wait_for_gateway().await;
    let doubt = rig.s3().get(BUCKET, "live").await.unwrap_err().to_string();
    assert!(doubt.contains("by its version id"), "{doubt}");
    wait_for("the sector's first end", async || now().await > ends.after(1)).await;
    let found = network.ask(&Locate(sector), PATIENCE).await.unwrap();
    assert!(found.is_some(), "a live file was left to end");
    assert!(rig.read_by_receipt(&receipt).await.unwrap() == bytes);
}

#[tokio::test]
async fn a_gateway_that_kept_its_catalogue_doubts_no_file_however_long_it_was_down() {
    let (rig, _, bytes) = outlive_a_deletion().await;
    rig.gateways()[0].restart().await;
    rig.wait_for_gateway().await;
    assert_eq!(rig.s3().list(BUCKET, "").await.unwrap(), ["live"]);
    assert!(rig.read("live").await.unwrap() == bytes);
}

/// A stranger keeps all that `first` saved, no gateway runs from `then` until its entries have ended,
/// and the catalogue is lost.
async fn rebuild_after_outliving(first: &[&[&str]], then: &[&str]) -> Rig {
    let profile = Profile { open_windows: 1, term_windows: 4, ..small_profile() };
    let rig = Setup { profile, ..three_nodes() }.start().await;
    rig.save("file", &random_bytes(1000)).await;
    for &words in first {
        rig.aws(words).await.ok();
    }
    close_sectors(&rig).await;
    renew_all(&rig).await;
    rig.aws(then).await.ok();
    rig.gateways()[0].kill().await;
    rig.wait_for_windows(rig.profile().open_windows + rig.profile().term_windows + 2).await;
    rig.gateways()[0].empty_data_dir();
    rig.gateways()[0].restart().await;
    rig.wait_for_gateway().await;
    rig
}

#[tokio::test]
async fn a_rebuild_does_not_reopen_a_bucket_whose_closing_has_ended() {
    let acl = |acl| ["s3api", "put-bucket-acl", "--bucket", BUCKET, acl];
    let rig = rebuild_after_outliving(&[&acl("--acl=public-read")], &acl("--acl=private")).await;
    let show = async || rig.aws(["s3api", "get-bucket-acl", "--bucket", BUCKET]).await;
    let is_closed = async || {
        assert_eq!(status(&rig, 0, "/lab/new").await, Some(403), "a closed bucket is open again");
        show().await.fails_with("cannot be sure of this bucket's settings");
    };
    rig.save("new", &random_bytes(1000)).await;
    is_closed().await;
    // The gateway saves the old settings again and vouches for later changes. Neither lifts the doubt.
    rig.wait_for_windows(1).await;
    lose_the_catalogue(&rig).await;
    is_closed().await;

    rig.aws(acl("--acl=public-read")).await.ok();
    assert!(show().await.ok().contains("AllUsers"));
    assert_eq!(status(&rig, 0, "/lab/new").await, Some(200));
}

#[tokio::test]
async fn nor_does_it_show_a_bucket_whose_deletion_has_ended() {
    let rig =
        rebuild_after_outliving(&[&["s3", "mb", "s3://old"]], &["s3", "rb", "s3://old"]).await;
    let (s3, unavailable) = (rig.s3(), (503, "ServiceUnavailable"));
    let (listed, buckets) = tokio::join!(s3.list("old", ""), s3.buckets());
    assert!(listed.is_err(), "a deleted bucket is back");
    assert_refused(listed, unavailable);
    assert_refused(buckets, unavailable);

    rig.aws(["s3", "mb", "s3://old"]).await.ok();
    assert!(s3.list("old", "").await.unwrap().is_empty());
    rig.save("new", &random_bytes(1000)).await;
    assert_eq!(s3.buckets().await.unwrap(), [BUCKET, "old"]);
}

#[tokio::test]
async fn nor_tags_whose_replacement_has_ended() {
    let file = |call, last| ["s3api", call, "--bucket", BUCKET, "--key=file", last];
    let [raw, reduced] = [
        "--tagging=TagSet=[{Key=state,Value=raw}]",
        "--tagging=TagSet=[{Key=state,Value=reduced}]",
    ]
    .map(|tags| file("put-object-tagging", tags));
    let rig = rebuild_after_outliving(&[&raw], &reduced).await;
    let version = only_version(&rig).await;
    let shown = rig.aws(file("get-object-tagging", &version)).await;
    assert!(!shown.stdout.contains("raw"), "old tags are back");
    shown.fails_with("cannot be sure of this file's tags");

    rig.aws(raw.iter().chain([&&*version])).await.ok();
    assert!(rig.aws(file("get-object-tagging", &version)).await.ok().contains("raw"));
}

#[tokio::test]
async fn nor_a_legal_hold_whose_removal_has_ended() {
    let enabled = "--object-lock-configuration=ObjectLockEnabled=Enabled";
    let enable = ["s3api", "put-object-lock-configuration", "--bucket", BUCKET, enabled];
    let file = |call, last| ["s3api", call, "--bucket", BUCKET, "--key=file", last];
    let [on, off] = ["--legal-hold=Status=ON", "--legal-hold=Status=OFF"]
        .map(|hold| file("put-object-legal-hold", hold));
    let rig = rebuild_after_outliving(&[&enable, &on], &off).await;
    let version = only_version(&rig).await;
    let shown = rig.aws(file("get-object-legal-hold", &version)).await;
    assert!(!shown.stdout.contains("ON"), "a removed hold is back");
    shown.fails_with("cannot be sure of the lock");
    rig.aws(file("head-object", &version)).await.fails_with("503");
    assert_refused(rig.s3().locked_versions(BUCKET, "").await, (503, "ServiceUnavailable"));

    rig.aws(on.iter().chain([&&*version])).await.ok();
    assert!(rig.aws(file("get-object-legal-hold", &version)).await.ok().contains("ON"));
    assert!(rig.aws(file("head-object", &version)).await.ok().contains("LegalHold"));
    assert!(rig.s3().locked_versions(BUCKET, "").await.unwrap()[0].legal_hold);
}

/// The AWS CLI's option that names the bucket's one version.
async fn only_version(rig: &Rig) -> String {
    let list = ["s3api", "list-object-versions", "--bucket", BUCKET, "--output=text"];
    let id = rig.aws(list.iter().chain(&["--query=Versions[0].VersionId"])).await.ok();
    format!("--version-id={}", id.trim())
}

/// Saves a version a second time under the gateway's key, behind its catalogue's back.
async fn save_a_second_copy(rig: &Rig, first: &Receipt, bytes: &[u8]) -> Receipt {
    let (config, mut registry) = (config(rig), Registry::default());
    let key = daemon::load_key(&config.key_file).unwrap();
    let network = client::Network::open(&config.network_file, &key).unwrap();
    let mut jobs = daemon::Jobs::new(&mut registry);
    let archive = archive::Archive::start(network, None, &mut registry, &mut jobs);
    let lease = rig.network().ask(&LeaseOf(key.public()), PATIENCE).await.unwrap();
    archive.open_sectors(lease, |_| async { true });
    let label = &first.claim.entry.label;
    let save = async || {
        let mut writer = archive.writer(&label.tenant, bytes.len() as u64).ok()?;
        writer.write(bytes).await.ok()?;
        archive.save(label.clone(), Some(vec![writer.finish().ok()?])).await.ok()
    };
    wait_for_some("a second copy", save).await
}

/// Once the gateway has read both copies of a file, `then` is done to it.
async fn delete_a_file_that_was_saved_twice(then: impl AsyncFn(&Rig)) {
    let profile = Profile { open_windows: 1, term_windows: 8, ..small_profile() };
    let (rig, bytes) = (Setup { profile, ..three_nodes() }.start().await, random_bytes(1000));
    let (s3, network) = (rig.s3(), rig.network());
    rig.make_bucket_without_renewal(BUCKET).await;
    let first = rig.save("file", &bytes).await;
    rig.gateways()[0].kill().await;
    let second = save_a_second_copy(&rig, &first, &bytes).await;
    rig.gateways()[0].restart().await;
    rig.wait_for_gateway().await;
    then(&rig).await;

    let listed = sectors_of(&s3.receipt(BUCKET, "file").await.unwrap());
    let other = [first, second].iter().map(sectors_of).find(|it| *it != listed).unwrap();
    renew(&rig, other).await;
    for sector in listed {
        let has_ended = async || {
            network.ask_until(Committee::quorum, &Locate(sector), PATIENCE).await == Ok(None)
        };
        wait_for("a term to end", has_ended).await;
    }
    // This has the gateway look at the file's term.
    first_answer(&s3, "file").await;
    wait_for("a deletion", async || s3.delete(BUCKET, "file").await.is_ok()).await;
    lose_the_catalogue(&rig).await;
    assert!(first_answer(&s3, "file").await.is_none(), "a deleted file has come back");
}

#[tokio::test]
async fn a_file_that_was_saved_twice_stays_deleted_though_its_other_copy_is_renewed() {
    delete_a_file_that_was_saved_twice(async |_| ()).await;
}

#[tokio::test]
async fn so_does_one_whose_other_copy_an_earlier_build_did_not_note() {
    // The schema of b1aef5fb, whose last tables were made after the catalogue had rows.
    let mut sql = "DELETE FROM copies; DROP TABLE duplicates; PRAGMA user_version = 24;".to_owned();
    sql += "DROP TABLE charges; DROP TABLE locks;";
    sql += "ALTER TABLE head RENAME doubted_below TO history;";
    // These name the newer columns. The migration makes them again.
    for table in ["head", "runs", "versions", "gaps", "intents"] {
        for event in ["insert", "update", "delete"] {
            sql += &format!("DROP TRIGGER tally_{event}_{table};");
        }
    }
    sql += "ALTER TABLE intents DROP source; ALTER TABLE gaps DROP own_root;";
    sql += "DROP INDEX gaps_that_failed; ALTER TABLE gaps RENAME failed TO horizon;";
    sql += "CREATE INDEX gaps_by_horizon ON gaps (horizon);";
    sql += "ALTER TABLE runs DROP vouched;";
    sql += "ALTER TABLE runs DROP commits; ALTER TABLE versions DROP checksum;";
    let later = "log_marks unheeded outwaited files_doubted_below unlocked_from reviewed_through \
        served_in doubted_before last_blocks";
    for column in later.split(' ') {
        sql += &format!("ALTER TABLE head DROP {column};");
    }
    for column in "unchecked_from settled_through was_current bookmark_history".split(' ') {
        sql += &format!("ALTER TABLE head ADD {column} INTEGER NOT NULL DEFAULT 0;");
    }
    for table in "lost_entries undone_entries refusals past_bookmarks inherited_sectors".split(' ')
    {
        sql += &format!("CREATE TABLE {table} (version INTEGER PRIMARY KEY);");
    }
    let upgrade = async |rig: &Rig| {
        rig.restart_gateway(|_| gateway::run_sql(&config(rig), &sql).unwrap()).await;
        rig.wait_for_gateway().await;
    };
    delete_a_file_that_was_saved_twice(upgrade).await;
}

#[tokio::test]
async fn a_file_is_not_given_up_while_an_unread_sector_may_hold_another_copy() {
    let profile = Profile { open_windows: 1, term_windows: 4, ..small_profile() };
    let (rig, bytes) = (Setup { profile, ..three_nodes() }.start().await, random_bytes(1000));
    let gateway = &rig.gateways()[0];
    let first = rig.save("file", &bytes).await;
    gateway.kill().await;
    let (old_nodes, new_nodes) = move_to_new_nodes(&rig).await;
    renew(&rig, sectors_of(&save_a_second_copy(&rig, &first, &bytes).await)).await;
    join_all(new_nodes.iter().map(Process::kill)).await;
    join_all(old_nodes.iter().map(Process::restart)).await;
    wait_for_end_of_term(&rig, &first).await;

    gateway.restart().await;
    let is_closed = async || {
        rig.read("file").await.is_err_and(|it| it.to_string().contains("cannot be read yet"))
    };
    wait_for("the gateway to close", is_closed).await;
    rig.wait_for_windows(2).await;
    join_all(new_nodes.iter().map(Process::restart)).await;
    // No gateway ran when its paid time ended, so by name it is in doubt.
    let version = format!("--version-id={}", first.claim.entry.label.version_id());
    let get = ["get-object", "--key=file", &version, "out"];
    rig.wait_for_gateway().await;
    crate::gateways::s3api_at(&rig, 0, &get).await.ok();
    assert!(std::fs::read(rig.path("out")).unwrap() == bytes);
}
