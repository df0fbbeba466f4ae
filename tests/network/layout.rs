//! A network laid out from a list of machines.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use protocol::Profile;
use rig::{Ran, binary, free_ports, small_profile};
use tokio::process::Command;

const ONE_GATEWAY: &str = r#"gateways = ["localhost"]"#;
const PLAIN_HTTP: &str = "plain_http = true";
const TLS: &str = r#"tls = { certificate_file = "s3.crt", key_file = "s3.key" }"#;
/// Each verifier has three, and every other member two.
const PORTS: u16 = 4 * 3 + 8 * 2;

async fn shell(dir: &Path, script: &str) -> Ran {
    let path =
        format!("{}:{}", binary().parent().unwrap().display(), std::env::var("PATH").unwrap());
    Ran::of(Command::new("sh").args(["-ec", script]).current_dir(dir).env("PATH", path)).await
}

async fn lay_out(dir: &Path, far: &str, gateways: &str) {
    list_machines(dir, far, gateways);
    shell(dir, "lanternvault layout write machines.toml --dir net").await.ok();
}

fn list_machines(dir: &Path, far: &str, gateways: &str) {
    let machines = format!(
        r#"profile = "profile.toml"
        base_port = {}
        {PLAIN_HTTP}
        {gateways}
        verifiers = [{{ host = "localhost", decoders = ["{far}"] }}, {three}, {three}, {three}]
        nodes = {{ east = ["localhost", "localhost"], west = ["{far}"] }}"#,
        free_ports(PORTS),
        three = r#"{ host = "localhost" }"#,
    );
    fs::write(dir.join("machines.toml"), machines).unwrap();
    fs::write(dir.join("profile.toml"), toml::to_string(&small_profile()).unwrap()).unwrap();
}

/// Writes the layout, with these lines in place of the one that allows plain HTTP.
async fn lay_out_with(dir: &Path, gateways: &str, lines: &str) -> Ran {
    list_machines(dir, "localhost", gateways);
    let file = dir.join("machines.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(PLAIN_HTTP, lines)).unwrap();
    shell(dir, "lanternvault layout write machines.toml --dir net").await
}

#[tokio::test]
async fn a_machine_with_only_its_own_files_starts_and_the_network_saves() {
    let home = tempfile::tempdir().unwrap();
    lay_out_with(home.path(), ONE_GATEWAY, TLS).await.ok();
    let script = "
        mkdir machine && tar c -T net/hosts/localhost.files | tar x -C machine
        openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost \
            -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE \
            -keyout machine/s3.key -out machine/s3.crt
        export SSL_CERT_FILE=machine/s3.crt
        trap 'kill $(cat machine/net/*/pid)' EXIT
        (cd machine && sh net/hosts/localhost.sh)
        lanternvault layout open machines.toml --dir net
        . net/env
        lanternvault put machines.toml s3://lab/
        lanternvault status";
    let printed = shell(home.path(), script).await.ok();
    assert!(printed.contains("receipt checked") && printed.contains("west"), "{printed}");
}

#[tokio::test]
async fn a_gateway_on_another_machine_is_reached_over_tls() {
    let (home, gateways) = (tempfile::tempdir().unwrap(), r#"gateways = ["gateway.invalid"]"#);
    let both = format!("{TLS}\n{PLAIN_HTTP}");
    for (lines, why) in
        [("", "need a certificate"), ("plain_http = false", "need a certificate"), (&both, "both")]
    {
        lay_out_with(home.path(), gateways, lines).await.fails_with(why);
        assert!(!home.path().join("net").exists());
    }
    lay_out_with(home.path(), gateways, TLS).await.ok();
    let config: gateway::Config =
        daemon::read_config(&home.path().join("net/gateway-0/config.toml")).unwrap();
    assert!(config.tls.is_some() && config.host_names == ["gateway.invalid"]);
    let endpoint = fs::read_to_string(home.path().join("net/endpoints")).unwrap();
    assert!(endpoint.starts_with("https://"), "files cross the network in the clear");
}

#[tokio::test]
async fn one_of_four_shards_is_lost_and_rebuilt_while_the_others_are_untouched() {
    let home = tempfile::tempdir().unwrap();
    let shards = ["a", "b", "c", "d"].map(|name| format!("shards.{name}.{ONE_GATEWAY}\n"));
    lay_out(home.path(), "localhost", &shards.concat()).await;
    let script = r#"
        trap 'kill $(cat net/*/pid)' EXIT
        at() ( . net/shards/$1/env; shift; lanternvault "$@" )
        sh net/hosts/localhost.sh
        lanternvault layout open machines.toml --dir net
        for shard in a b c d; do echo $shard > $shard; at $shard put $shard s3://lab/file; done
        kill -9 $(cat net/gateway-0/pid)
        for shard in b c d; do at $shard put $shard s3://lab/later; done
        rm -r net/gateway-0/data
        grep gateway-0 net/hosts/localhost.sh | sh
        lanternvault layout open machines.toml --dir net
        for shard in a b c d; do at $shard get s3://lab/file got-$shard; cmp got-$shard $shard; done
        test $(cat net/gateway-[123]/log | grep -c 'caught up') = 3"#;
    shell(home.path(), script).await.ok();
}

#[tokio::test]
async fn shards_that_cannot_work_are_refused() {
    let home = tempfile::tempdir().unwrap();
    let on_one_database = r#"shards.a = { gateways = ["a.invalid"], postgres = "host=db.invalid" }
        shards.b = { gateways = ["b.invalid"], postgres = "host=db.invalid" }"#;
    for (shards, why) in [
        (r#"shards.a.gateways = ["one.invalid", "two.invalid"]"#, "need `postgres`"),
        (r#"shards."../a".gateways = ["localhost"]"#, "name it with letters"),
        ("shards.a.gateways = []", "at least one machine"),
        (on_one_database, "a database of its own"),
    ] {
        list_machines(home.path(), "localhost", shards);
        shell(home.path(), "lanternvault layout write machines.toml --dir net")
            .await
            .fails_with(why);
        assert!(!home.path().join("net").exists());
    }
}

#[tokio::test]
async fn no_machine_is_given_another_s_secrets_and_no_key_is_replaced() {
    let home = tempfile::tempdir().unwrap();
    lay_out(home.path(), "far.invalid", ONE_GATEWAY).await;
    let files = fs::read_to_string(home.path().join("net/hosts/far.invalid.files")).unwrap();
    let own = ["net/hosts/far.invalid.sh", "net/network.json", "net/decoder-0", "net/node-2"];
    assert_eq!(Vec::from_iter(files.lines()), own);
    let again = shell(home.path(), "lanternvault layout write machines.toml --dir net").await;
    again.fails_with("keys are never replaced");
}

#[tokio::test]
async fn gateways_that_are_given_a_database_share_it_and_one_key() {
    let home = tempfile::tempdir().unwrap();
    let gateways = r#"gateways = ["one.invalid", "two.invalid"]
        postgres = "postgresql://db.invalid/catalogue"
        postgres_ca_file = "/root.pem""#;
    lay_out(home.path(), "far.invalid", gateways).await;
    let [first, second] = ["net/gateway-0", "net/gateway-1"].map(|dir| {
        let config: gateway::Config =
            daemon::read_config(&home.path().join(dir).join("config.toml")).unwrap();
        assert_eq!(config.postgres.unwrap(), "postgresql://db.invalid/catalogue");
        assert_eq!(config.postgres_ca_file.unwrap(), Path::new("/root.pem"));
        (fs::read(home.path().join(config.key_file)).unwrap(), config.shared_dir.unwrap())
    });
    assert_eq!(first, second);
}

#[tokio::test]
async fn a_host_that_nobody_can_call_is_refused_before_anything_is_written() {
    let home = tempfile::tempdir().unwrap();
    let hosts = ["127.0.0.2:7000", "::1", "[::1]", "0.0.0.0", "127.0.0.256", "a..b", "a/b", ""];
    for host in hosts {
        list_machines(home.path(), host, ONE_GATEWAY);
        let ran = shell(home.path(), "lanternvault layout write machines.toml --dir net").await;
        ran.fails_with(&format!("nobody can call a machine at `{host}`"));
        assert!(!home.path().join("net").exists());
    }
    lay_out(home.path(), " Far.invalid ", ONE_GATEWAY).await;
    assert!(home.path().join("net/hosts/far.invalid.sh").exists());
}

#[tokio::test]
async fn a_tilde_that_no_shell_expanded_makes_no_folder() {
    let home = tempfile::tempdir().unwrap();
    list_machines(home.path(), "localhost", ONE_GATEWAY);
    for command in ["layout write machines.toml --dir=~/net", "key new '~/key'"] {
        let ran = shell(home.path(), &format!("lanternvault {command}")).await;
        ran.fails_with("only a shell knows `~`");
        assert!(!home.path().join("~").exists());
    }
}

/// The ledger gives a sector three operators, and knows nothing of machines.
#[tokio::test]
async fn no_machine_has_enough_operators_to_hold_every_copy() {
    for (hosts, operators) in [("aaaabc", "a b c"), ("aaaabbb", "a a b")] {
        let home = tempfile::tempdir().unwrap();
        list_machines(home.path(), "localhost", ONE_GATEWAY);
        let file = home.path().join("machines.toml");
        let mut machines: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
        let site = Vec::from_iter(hosts.chars().map(|host| format!("{host}.invalid")));
        machines["nodes"] = toml::Table::from_iter([("site".into(), site.into())]).into();
        fs::write(file, machines.to_string()).unwrap();
        shell(home.path(), "lanternvault layout write machines.toml --dir net").await.ok();
        let key =
            |node| fs::read(home.path().join(format!("net/node-{node}/operator.key"))).unwrap();
        let found = BTreeSet::from_iter(hosts.chars().zip((0..).map(key)));
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.0.to_string())).join(" "), operators);
    }
}

/// Runs a script once a lab has saved `file` at its old shard, and then other bytes at its new one.
async fn after_a_move(script: &str) -> String {
    after_a_move_among(["old", "new"], script).await
}

async fn after_a_move_among<const N: usize>(names: [&str; N], script: &str) -> String {
    let home = tempfile::tempdir().unwrap();
    let shards = names.map(|name| format!("shards.{name}.{ONE_GATEWAY}\n"));
    lay_out(home.path(), "localhost", &shards.concat()).await;
    // The new shard's gateway starts again, so that it numbers its versions after the old one's.
    let start = r#"
        trap 'kill $(cat net/*/pid)' EXIT
        at() ( . net/shards/$1/env; shift; lanternvault "$@" --receipts kept --tenant lab )
        sh net/hosts/localhost.sh
        lanternvault layout open machines.toml --dir net
        kill -9 $(cat net/gateway-0/pid)
        echo old > file; at old put file s3://lab/
        grep gateway-0 net/hosts/localhost.sh | sh
        lanternvault layout open machines.toml --dir net
        echo new > file; at new put file s3://lab/"#;
    shell(home.path(), &format!("{start}{script}")).await.ok()
}

#[tokio::test]
async fn deletions_at_one_shard_leave_the_receipts_of_a_namesake_at_another() {
    let script = "
        at old rm s3://lab/file
        for command in audit receipts; do at old $command s3://lab --accept-deletions || :; done
        at new get kept/lab out
        cmp out/file file";
    after_a_move(script).await;
}

#[tokio::test]
async fn nor_do_they_if_both_gave_one_version_or_the_key_is_not_told_its_shard() {
    let script = r#"
        cp -r kept both
        mv $(ls -r kept/lab/file.*.receipt)
        at old rm s3://lab/file
        at new get kept/lab out
        cmp out/file file

        . net/shards/old/env
        eval "$(lanternvault access-key issue s3://lab --read-only --for=1d | grep AWS_)"
        export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
        lanternvault receipts s3://lab --accept-deletions --receipts both --tenant lab || :
        lanternvault get both/lab again --tenant lab
        cmp again/file file"#;
    after_a_move(script).await;
}

#[tokio::test]
async fn a_file_that_is_deleted_at_a_new_shard_is_not_restored_from_the_old() {
    let script = "
        at new put file s3://lab/stays
        at new rm s3://lab/file
        at new get kept/lab unsure || touch unsure/failed
        at new audit s3://lab --accept-deletions --moved || :
        at new get kept/lab out
        echo restored: $(ls unsure) and $(ls out)";
    let printed = after_a_move(script).await;
    assert!(printed.ends_with("restored: failed stays and stays"), "{printed}");
}

/// See `journal/bug-shards-number-versions-apart.md`.
#[tokio::test]
async fn a_file_is_saved_at_a_new_shard_just_after_the_old() {
    let home = tempfile::tempdir().unwrap();
    let shards = ["old", "new"].map(|name| format!("shards.{name}.{ONE_GATEWAY}\n"));
    list_machines(home.path(), "localhost", &shards.concat());
    // No window ends during the test, so each gateway numbers from its start.
    let profile = Profile { window_slots: 900, ..small_profile() };
    fs::write(home.path().join("profile.toml"), toml::to_string(&profile).unwrap()).unwrap();
    let script = r#"
        lanternvault layout write machines.toml --dir net
        trap 'kill $(cat net/*/pid)' EXIT
        at() ( . net/shards/$1/env; shift; lanternvault "$@" --receipts kept --tenant lab )
        sh net/hosts/localhost.sh
        lanternvault layout open machines.toml --dir net
        kill -9 $(cat net/gateway-1/pid)
        at new put profile.toml s3://lab/
        grep gateway-1 net/hosts/localhost.sh | sh
        lanternvault layout open machines.toml --dir net
        for shard in old new; do at $shard put machines.toml s3://lab/; done"#;
    shell(home.path(), script).await.ok();
}

/// See `journal/bug-rm-marked-another-shards-receipt.md`.
#[tokio::test]
async fn a_read_only_key_marks_nothing_in_a_folder_that_has_only_another_shard_s_receipts() {
    let script = r#"
        ( . net/shards/new/env; lanternvault put file s3://lab/ --receipts moved --tenant lab )
        at old rm s3://lab/file
        . net/shards/old/env
        eval "$(lanternvault access-key issue s3://lab --read-only --for=1d | grep AWS_)"
        export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
        lanternvault receipts s3://lab --accept-deletions --receipts moved --tenant lab 2>&1 || :"#;
    let printed = after_a_move(script).await;
    assert!(!printed.contains("recorded the deletion"), "it has marked another shard's receipt");
}

/// The old shard is still the lab's home here. See `journal/bug-trial-copy.md`.
#[tokio::test]
async fn accepting_the_deletion_of_a_trial_copy_leaves_the_live_file_in_restores() {
    let script = "
        at new put file s3://lab/stays
        at new rm s3://lab/file
        for command in audit receipts; do at new $command s3://lab --accept-deletions 2>&1 || :; done
        at new get kept/lab out || touch out/failed
        echo restored: $(ls out)";
    let printed = after_a_move(script).await;
    assert!(!printed.ends_with("restored: stays"), "the restore lacks the live file");
    assert!(!printed.contains("recorded the deletion"), "{printed}");
    assert_eq!(printed.matches("--accept-deletions --moved").count(), 2, "{printed}");
}

#[tokio::test]
async fn a_move_to_a_third_shard_does_not_accept_the_deletion_of_a_trial_copy() {
    let script = "
        at new rm s3://lab/file
        at third put file s3://lab/stays
        at third audit s3://lab --accept-deletions --moved 2>&1 || echo the audit failed";
    let printed = after_a_move_among(["old", "new", "third"], script).await;
    assert!(!printed.contains("recorded the deletion"), "{printed}");
    assert!(printed.contains("you deleted its last version at one shard"), "{printed}");
    assert!(printed.ends_with("the audit failed"), "{printed}");
}
