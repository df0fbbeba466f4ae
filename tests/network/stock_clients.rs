//! The clients that labs already have, as installed, over HTTP and HTTPS. Their scripts are in
//! `tests/clients`.

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::time::Duration;

use futures::StreamExt;
use gateway::{Access, Scope, Tenants};
use rig::{BUCKET, Process, Ran, Rig, Setup, random_bytes, wait_for};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::damage::three_nodes;
use crate::gateway_faults::{halt_ledger, s3api};
use crate::s3::{config, python};
use crate::tls;

const SCRIPTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/clients");
const FOLDER: [(&str, usize); 4] =
    [("empty", 0), ("small", 1), ("deep/er/100% ü+&?#.dat", 5000), ("large", 1_300_001)];
/// Each client has its own way to be told of a root.
const ROOT_VARIABLES: [&str; 3] = ["AWS_CA_BUNDLE", "CURL_CA_BUNDLE", "SSL_CERT_FILE"];
const UNREAD: &str = "is not whole";
/// Three quarters of this are more than the AWS CLI reads at a time.
const FILE_BYTES: usize = 400_000;
/// s5cmd uses up two retries within 3 s.
const S5CMD_RETRIES: Duration = Duration::from_secs(8);

/// Clients sign and frame their bodies in other ways over TLS, so each script runs twice.
async fn try_out(client: &str) {
    let rig = Setup::default().start().await;
    let root = tls::certify(&rig, "gateway").await.certificate_file;
    run_script(&rig, client, "http", &rig.s3_endpoint(0), &root).await;
    let endpoint = tls::serve(&rig, "gateway").await;
    run_script(&rig, client, "https", &endpoint, &root).await;
}

async fn run_script(rig: &Rig, client: &str, bucket: &str, endpoint: &str, root: &Path) {
    let home = rig.path(bucket);
    for (name, size_bytes) in FOLDER {
        let path = home.join("in").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, random_bytes(size_bytes)).unwrap();
    }
    let mut bash = rig.command("bash");
    bash.args(["-c", r#". "$0/common.sh"; . "$0/$1.sh""#, SCRIPTS, client]).current_dir(&home);
    bash.env("XDG_CACHE_HOME", &home).env("XDG_CONFIG_HOME", &home);
    bash.env("AWS_CONFIG_FILE", "/dev/null").env_remove("AWS_PROFILE");
    bash.env("AWS_EC2_METADATA_DISABLED", "true");
    bash.env("LANTERNVAULT", rig::binary());
    bash.env("BUCKET", bucket).env("AWS_ENDPOINT_URL", endpoint);
    Ran::of(bash.envs(ROOT_VARIABLES.map(|name| (name, root)))).await.ok();
}

#[tokio::test]
async fn the_aws_cli_syncs_shares_and_restores_versions() {
    try_out("aws").await;
}

#[tokio::test]
async fn version_2_of_the_aws_cli_syncs_copies_and_moves_within_the_store() {
    try_out("aws2").await;
}

#[tokio::test]
async fn s5cmd_copies_and_moves_names_with_spaces_and_pluses() {
    try_out("s5cmd").await;
}

#[tokio::test]
async fn mc_mirrors_shares_and_rewinds_a_folder() {
    try_out("mc").await;
}

/// The copy of an older file must read it, and so fails only after its early 200.
async fn with_a_file_whose_copy_fails_late() -> Rig {
    let mut setup = three_nodes();
    setup.profile.open_windows = 2;
    let rig = setup.start().await;
    rig.save("old", &random_bytes(1000)).await;
    rig.wait_for_windows(4).await;
    rig.nodes().iter().for_each(Process::pause);
    rig
}

#[tokio::test]
async fn version_2_of_the_aws_cli_notices_a_copy_that_fails_late() {
    let rig = with_a_file_whose_copy_fails_late().await;
    let mut aws = rig.command("aws2");
    aws.env("AWS_CONFIG_FILE", "/dev/null").env_remove("AWS_PROFILE");
    aws.env("AWS_MAX_ATTEMPTS", "1").env("AWS_EC2_METADATA_DISABLED", "true");
    let copied = Ran::of(aws.args(["s3", "cp", "s3://lab/old", "s3://lab/new"])).await;
    assert!(!copied.succeeded && copied.stderr.contains("copy failed"), "{copied:?}");
    assert!(copied.stderr.contains("(ServiceUnavailable)"), "it cannot parse that: {copied:?}");
}

#[tokio::test]
async fn mc_keeps_the_source_of_a_move_whose_copy_fails_late() {
    let rig = with_a_file_whose_copy_fails_late().await;
    let moved = mc(&rig, ["mv", "gateway/lab/old", "gateway/lab/new"]).await;
    assert!(!moved.succeeded, "{moved:?}");
    assert_eq!(s3api(&rig, "list-objects-v2", &[]).await["Contents"][0]["Key"], "old");
}

async fn mc(rig: &Rig, arguments: [&str; 3]) -> Ran {
    let key = rig.credentials();
    let signer = format!("//{}:{}@", key.key(), key.secret());
    let mut mc = rig.command("mc");
    mc.env("MC_HOST_gateway", rig.s3_endpoint(0).replace("//", &signer));
    mc.env("MC_CONFIG_DIR", rig.path("mc")).env("MC_UPDATE", "off");
    Ran::of(mc.args(arguments)).await
}

/// A network with one file, whose gateway is down. A local folder has another.
async fn with_the_gateway_down() -> Rig {
    let rig = three_nodes().start().await;
    rig.save("saved", &random_bytes(1)).await;
    fs::create_dir(rig.path("folder")).unwrap();
    fs::write(rig.path("folder/file"), "bytes").unwrap();
    rig.gateways()[0].kill().await;
    rig
}

/// Has the gateway answer 503 until these verifiers are resumed.
async fn begin_catching_up(rig: &Rig) -> Vec<Process> {
    let paused = halt_ledger(rig);
    rig.gateways()[0].empty_data_dir();
    rig.gateways()[0].restart().await;
    let is_refused = async || rig.s3().list(BUCKET, "").await.is_err_and(|it| it.is_refusal());
    wait_for("a refusal", is_refused).await;
    paused
}

/// As installed it tries eleven times, which takes ten minutes and ends in the same way.
fn s5cmd_sync(rig: &Rig, retries: u32) -> Command {
    let mut s5cmd = rig.command("s5cmd");
    s5cmd.env("AWS_CONFIG_FILE", "/dev/null").env_remove("AWS_PROFILE").env_remove("AWS_CA_BUNDLE");
    s5cmd.args([&format!("--retry-count={retries}"), "--endpoint-url", &rig.s3_endpoint(0)]);
    s5cmd.args(["sync", "--delete", "s3://lab/*", "folder/"]).kill_on_drop(true);
    s5cmd
}

async fn assert_s5cmd_fails_to_sync(rig: &Rig, mut s5cmd: Command) {
    let synced = Ran::of(&mut s5cmd).await;
    assert!(rig.path("folder/file").exists(), "the local file is deleted");
    assert!(!synced.succeeded, "{synced:?}");
}

#[tokio::test]
async fn s5cmd_deletes_nothing_until_a_gateway_has_caught_up() {
    let rig = with_the_gateway_down().await;
    let (paused, mut s5cmd) = (begin_catching_up(&rig).await, s5cmd_sync(&rig, 2));
    let (synced, was_kept) = tokio::join!(Ran::of(&mut s5cmd), async {
        tokio::time::sleep(S5CMD_RETRIES).await;
        let was_kept = rig.path("folder/file").exists();
        paused.iter().for_each(Process::resume);
        was_kept
    });
    assert!(was_kept, "the local file is deleted");
    assert!(synced.succeeded && rig.path("folder/saved").exists(), "{synced:?}");
}

#[tokio::test]
async fn only_a_listing_that_s5cmd_has_signed_is_kept_waiting() {
    let rig = three_nodes().start().await;
    let run = async |case| Ran::of(python(&rig).args(["-m", "unittest", case])).await.ok();
    run("waiting.UnknownHost").await;
    let (file, aside) = (config(&rig).tenants_file, rig.path("tenants.toml"));
    fs::rename(&file, &aside).unwrap();
    run("waiting.CannotList").await;
    fs::rename(&aside, &file).unwrap();
    rig.gateways()[0].kill().await;
    begin_catching_up(&rig).await;
    run("waiting.CannotList").await;
}

#[tokio::test]
#[should_panic(expected = "the local file is deleted")]
async fn s5cmd_deletes_nothing_after_a_refused_listing() {
    let rig = three_nodes().start().await;
    fs::create_dir(rig.path("folder")).unwrap();
    fs::write(rig.path("folder/file"), "bytes").unwrap();
    let mut s5cmd = s5cmd_sync(&rig, 0);
    s5cmd.env("AWS_ACCESS_KEY_ID", "REVOKED");
    assert_s5cmd_fails_to_sync(&rig, s5cmd).await;
}

#[tokio::test]
#[should_panic(expected = "the local file is deleted")]
async fn s5cmd_deletes_nothing_while_the_gateway_is_down() {
    let rig = with_the_gateway_down().await;
    assert_s5cmd_fails_to_sync(&rig, s5cmd_sync(&rig, 0)).await;
}

/// It is in read-only mode, and the local file may be the last copy of one in that sector.
async fn with_an_unread_sector() -> Rig {
    let rig = with_the_gateway_down().await;
    gateway::run_sql(&config(&rig), "INSERT INTO gaps VALUES (1000, 0, 1, 0, 1, NULL)").unwrap();
    let (gateway, s3) = (&rig.gateways()[0], rig.s3());
    gateway.write_config(&gateway::Config { read_only: true, ..config(&rig) });
    gateway.restart().await;
    let is_refused =
        async || s3.list(BUCKET, "").await.is_err_and(|it| it.to_string().contains(UNREAD));
    wait_for("the gateway to open", is_refused).await;
    rig
}

#[tokio::test]
async fn s3cmd_and_s5cmd_delete_nothing_while_a_sector_is_unread() {
    let rig = with_an_unread_sector().await;
    let (host, log) = (rig.s3_endpoint(0).replace("http://", ""), rig.path("s3cmd.log"));
    let mut s3cmd = rig.command("s3cmd");
    s3cmd.args(["--config=/dev/null", "--no-ssl", "--host", &host, "--host-bucket", &host]);
    s3cmd.args(["sync", "--delete-removed", "s3://lab/", "folder/"]);
    let _retrying = s3cmd.stderr(fs::File::create(&log).unwrap()).kill_on_drop(true).spawn();
    wait_for("a refusal", async || {
        assert!(rig.path("folder/file").exists(), "s3cmd has deleted the local file");
        fs::read_to_string(&log).unwrap().contains(UNREAD)
    })
    .await;

    let waiting = tokio::time::timeout(S5CMD_RETRIES, Ran::of(&mut s5cmd_sync(&rig, 2))).await;
    assert!(rig.path("folder/file").exists() && waiting.is_err(), "{waiting:?}");
}

#[tokio::test]
async fn rclone_gets_no_short_list_of_versions_or_of_buckets() {
    let rig = with_an_unread_sector().await;
    for command in ["sync :s3:lab folder --s3-version-at=2100-01-01", "lsd :s3:"] {
        let mut rclone = rig.command("rclone");
        rclone.env_remove("AWS_CA_BUNDLE").args(command.split(' '));
        rclone.args(["--config=/dev/null", "--retries=1", "--low-level-retries=1"]);
        rclone.args(["--s3-provider=Other", "--s3-env-auth", "--s3-endpoint", &rig.s3_endpoint(0)]);
        let ran = Ran::of(&mut rclone).await;
        assert!(rig.path("folder/file").exists(), "rclone has deleted the local file");
        assert!(!ran.succeeded && ran.stderr.contains(UNREAD), "{ran:?}");
    }
}

#[tokio::test]
async fn no_client_gets_a_short_listing_whatever_it_asks_or_is_called() {
    let rig = with_an_unread_sector().await;
    Ran::of(python(&rig).args(["-m", "unittest", "short_listings"])).await.ok();
}

#[tokio::test]
async fn mc_mirror_outlasts_a_short_catching_up() {
    let rig = with_the_gateway_down().await;
    let paused = begin_catching_up(&rig).await;
    let (mirrored, ()) = tokio::join!(mc(&rig, ["mirror", "folder", "gateway/lab/run"]), async {
        tokio::time::sleep(Duration::from_secs(15)).await;
        paused.iter().for_each(Process::resume);
        rig.wait_for_gateway().await;
    });
    assert_eq!(rig.read("run/file").await.is_ok(), mirrored.succeeded, "{mirrored:?}");
}

#[tokio::test]
async fn mc_mirror_fails_if_the_gateway_refuses_or_its_key_has_ended() {
    let rig = with_the_gateway_down().await;
    let assert_fails = async |id: &str, secret: &str, why| {
        let mut mc = rig.command("mc");
        mc.env("MC_HOST_gateway", rig.s3_endpoint(0).replace("//", &format!("//{id}:{secret}@")));
        mc.env("MC_CONFIG_DIR", rig.path("mc")).env("MC_UPDATE", "off");
        // With a region it would first try ten times, for two minutes.
        mc.env_remove("AWS_REGION").env_remove("AWS_DEFAULT_REGION");
        let mirrored = Ran::of(mc.args(["mirror", "folder", "gateway/lab/run"])).await;
        assert!(!mirrored.succeeded && mirrored.stderr.contains(why), "{mirrored:?}");
    };
    let (paused, key) = (begin_catching_up(&rig).await, rig.credentials());
    assert_fails(key.key(), key.secret(), "catching up").await;
    paused.iter().for_each(Process::resume);
    rig.wait_for_gateway().await;
    assert_fails("REVOKED", key.secret(), "no such access key").await;
    let scope = Scope { expires: Scope::parse_expiry("2001-01-01").ok(), ..Scope::default() };
    let old = Tenants::edit(&config(&rig).tenants_file, |it| it.issue_key("lab", scope)).unwrap();
    assert_fails(&old.id, old.secret.expose(), "has expired").await;
}

#[tokio::test]
#[should_panic(expected = "mc reports success")]
async fn mc_mirror_fails_while_the_gateway_is_down() {
    let mirrored =
        mc(&with_the_gateway_down().await, ["mirror", "folder", "gateway/lab/run"]).await;
    assert!(!mirrored.succeeded, "mc reports success");
}

/// Mirrors a folder of one file with a key that has only this access.
async fn mirror_with(access: Access) -> Ran {
    let rig = three_nodes().start().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    fs::create_dir(rig.path("folder")).unwrap();
    fs::write(rig.path("folder/file"), "bytes").unwrap();
    let scope = Scope { access, ..Scope::default() };
    let key = Tenants::edit(&config(&rig).tenants_file, |it| it.issue_key("lab", scope)).unwrap();
    let signer = format!("//{}:{}@", key.id, key.secret.expose());
    let mut mc = rig.command("mc");
    mc.env("MC_HOST_gateway", rig.s3_endpoint(0).replace("//", &signer));
    mc.env("MC_CONFIG_DIR", rig.path("mc")).env("MC_UPDATE", "off");
    Ran::of(mc.args(["mirror", "folder", "gateway/lab/run"])).await
}

#[tokio::test]
async fn mc_mirror_fails_if_its_uploads_are_denied() {
    let mirrored = mirror_with(Access::ReadOnly).await;
    assert!(!mirrored.succeeded && mirrored.stderr.contains("Failed to copy"), "{mirrored:?}");
}

#[tokio::test]
#[should_panic(expected = "mc reports success")]
async fn mc_mirror_fails_if_its_key_may_not_list() {
    assert!(!mirror_with(Access::WriteOnly).await.succeeded, "mc reports success");
}

/// Runs a client over a link that breaks once, when it has carried most of a file of `FILE_BYTES`.
/// See `journal/open-clients-resume-wrongly.md`.
async fn over_a_break(
    rig: &Rig,
    client: impl AsyncFnOnce(String) -> Ran,
    before_the_break: impl AsyncFn(),
) -> Ran {
    let (listener, has_broken) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Cell::new(false));
    let carry = async |mut lab: TcpStream| {
        let mut gateway = TcpStream::connect(&rig.s3_endpoint(0)["http://".len()..]).await.unwrap();
        let ((mut from_lab, mut to_lab), (from_gateway, mut to_gateway)) =
            (lab.split(), gateway.split());
        let most_bytes = if has_broken.get() { u64::MAX } else { FILE_BYTES as u64 / 4 * 3 };
        let mut down = from_gateway.take(most_bytes);
        tokio::select! {
            _ = copy(&mut from_lab, &mut to_gateway) => {}
            _ = copy(&mut down, &mut to_lab) => {}
        }
        if down.limit() == 0 && !has_broken.replace(true) {
            before_the_break().await;
        }
    };
    let connections = futures::stream::repeat(()).then(async |()| listener.accept().await.unwrap());
    let serve = connections.for_each_concurrent(None, async |(lab, _)| carry(lab).await);
    tokio::select! {
        ran = client(listener.local_addr().unwrap().to_string()) => ran,
        () = serve => unreachable!(),
    }
}

#[tokio::test]
#[should_panic(expected = "the pipe got bytes twice")]
async fn the_aws_cli_pipes_a_file_once_although_its_download_breaks() {
    let rig = three_nodes().start().await;
    rig.save("file", &vec![b'a'; FILE_BYTES].into()).await;
    let aws = async |host| {
        rig.aws(["--endpoint-url", &format!("http://{host}"), "s3", "cp", "s3://lab/file", "-"])
            .await
    };
    let piped = over_a_break(&rig, aws, async || ()).await;
    assert!(!piped.succeeded || piped.stdout.len() <= FILE_BYTES, "the pipe got bytes twice");
}

#[tokio::test]
#[should_panic(expected = "s3cmd has joined two versions")]
async fn s3cmd_gets_one_version_although_its_download_breaks_after_an_overwrite() {
    let rig = three_nodes().start().await;
    let save = async |byte: u8| _ = rig.save("file", &vec![byte; FILE_BYTES].into()).await;
    save(b'a').await;
    let s3cmd = async |host: String| {
        let mut s3cmd = rig.command("s3cmd");
        s3cmd.args(["--config=/dev/null", "--no-ssl", "--host", &host, "--host-bucket", &host]);
        Ran::of(s3cmd.args(["get", "s3://lab/file", "out"])).await
    };
    let ran = over_a_break(&rig, s3cmd, async || save(b'b').await).await;
    let got = fs::read(rig.path("out")).unwrap_or_default();
    assert!(!ran.succeeded || got.first() == got.last(), "s3cmd has joined two versions");
}

/// With no nodes the completion is refused, and so is the abort that follows.
#[tokio::test]
async fn samtools_fails_if_its_upload_is_refused() {
    let mut setup = three_nodes();
    setup.profile.append_ticks = 60;
    let rig = setup.start().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    for node in rig.nodes() {
        node.kill().await;
    }
    fs::write(rig.path("reads.sam"), "@HD\tVN:1.6\n").unwrap();
    let mut samtools = rig.command("samtools");
    samtools.env("HTS_S3_HOST", rig.s3_endpoint(0).replace("http://", ""));
    samtools.env("HTS_S3_ADDRESS_STYLE", "path");
    let write = ["view", "--bam", "--output", "s3+http://lab/reads.bam", "reads.sam"];
    let written = Ran::of(samtools.args(write)).await;
    assert!(!written.succeeded && written.stderr.contains("error closing"), "{written:?}");
}

#[tokio::test]
async fn s3cmd_syncs_copies_moves_and_modifies() {
    try_out("s3cmd").await;
}

#[tokio::test]
async fn samtools_writes_indexes_and_reads_a_region() {
    try_out("samtools").await;
}

#[tokio::test]
async fn boto3_saves_shares_and_restores_a_version() {
    try_out("boto3").await;
}

#[tokio::test]
async fn rclone_syncs_checks_and_restores_a_folder_as_it_was() {
    try_out("rclone").await;
}

#[tokio::test]
async fn rclones_crypt_keeps_names_and_contents_from_the_gateway() {
    try_out("rclone-crypt").await;
}

#[tokio::test]
async fn times_and_modes_pass_between_our_commands_rclone_and_s3fs() {
    try_out("attributes").await;
}

#[tokio::test]
async fn restic_backs_up_prunes_checks_and_restores() {
    try_out("restic").await;
}

#[tokio::test]
async fn s3fs_mounts_writes_renames_and_reads() {
    try_out("s3fs").await;
}

/// See `journal/bug-s3fs-replaces-a-file.md`.
#[tokio::test]
#[should_panic(expected = "s3fs has saved zeros")]
async fn s3fs_keeps_the_start_of_a_file_that_it_truncates() {
    let (rig, bytes) = (three_nodes().start().await, random_bytes(1000));
    rig.save("file", &bytes).await;
    run_script(&rig, "s3fs-truncate", BUCKET, &rig.s3_endpoint(0), Path::new("/dev/null")).await;
    let kept = rig.read("file").await.unwrap();
    assert!(kept[..] != [0; 100], "s3fs has saved zeros");
    assert_eq!(kept[..], bytes[..100]);
}
