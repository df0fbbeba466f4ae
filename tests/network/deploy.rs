//! The files in `deploy/` are held to the programs that read them.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use rig::{Ran, Setup, binary, random_bytes, wait_for};
use serde::de::DeserializeOwned;
use tokio::process::Command;

use crate::tls;

const DAY_S: f64 = 86_400.;
const UNITS: [(&str, &str); 5] = [
    ("node", "lanternvault-node@.service"),
    ("verifier", "lanternvault-verifier.service"),
    ("gateway", "lanternvault-gateway.service"),
    ("decoder", "lanternvault-decoder.service"),
    ("dashboard", "lanternvault-dashboard.service"),
];

fn deploy() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../deploy")
}

fn text(file: &str) -> String {
    fs::read_to_string(deploy().join(file)).unwrap()
}

/// As it is, and with every optional setting.
fn example<C: DeserializeOwned>(file: &str) -> [C; 2] {
    let text = text(file);
    let setting = |line| str::strip_prefix(line, '#').filter(|rest| !rest.starts_with(' '));
    let full: Vec<_> = text.lines().map(|line| setting(line).unwrap_or(line)).collect();
    [&text, &full.join("\n")].map(|text| toml::from_str(text).unwrap())
}

#[test]
fn the_examples_parse_and_prometheus_scrapes_where_they_listen() {
    let ([node, _], [gateway, _]) =
        (example::<node::Config>("node.toml"), example::<gateway::Config>("gateway.toml"));
    let [verifier, founder] = example::<verifier::Config>("verifier.toml");
    let [decoder, _] = example::<verifier::DecoderConfig>("decoder.toml");
    node.check(&protocol::Profile::production()).unwrap();
    assert_eq!((founder.founders.len(), founder.decoders.len()), (1, 1));

    let listed = [node.metrics_listen, gateway.metrics_listen, decoder.metrics_listen];
    for address in listed.map(Option::unwrap).into_iter().chain([verifier.metrics_listen]) {
        assert!(text("prometheus.yml").contains(&address.to_string()), "{address}");
    }
}

#[tokio::test]
async fn systemd_finds_nothing_to_say_of_the_units() {
    let folder = tempfile::tempdir().unwrap();
    let units = UNITS.iter().map(|(_, name)| *name).chain(["lanternvault.slice"]).map(|name| {
        let unit = text(name)
            .replace("ExecStart=lanternvault", &format!("ExecStart={}", binary().display()));
        fs::write(folder.path().join(name), unit).unwrap();
        folder.path().join(name.replace('@', "@second"))
    });
    let units = Vec::from_iter(units);
    let ran = Ran::of(Command::new("systemd-analyze").arg("verify").args(units)).await;
    // A misspelt setting is only a warning.
    assert!(ran.succeeded && !ran.stderr.contains("lanternvault"), "{ran:?}");
}

#[test]
fn each_role_runs_as_a_user_of_its_own() {
    for (role, file) in UNITS {
        let (unit, user) = (text(file), format!("lanternvault-{role}"));
        let users = Vec::from_iter(unit.lines().filter_map(|it| it.strip_prefix("User=")));
        assert_eq!(users, [&user]);
        assert!(unit.contains(&format!("\nExecStart=lanternvault {role} ")), "{file}");
        if role != "dashboard" {
            let files = unit + &text(&format!("{role}.toml"));
            for folder in ["/etc/", "/var/lib/"] {
                let count = |name| files.matches(&format!("{folder}{name}")).count();
                assert_eq!(count("lanternvault"), count(&user), "{role} uses another's folder");
            }
        }
    }
}

#[tokio::test]
async fn a_role_on_an_older_package_s_unit_stays_enabled_through_the_upgrade() {
    let root = tempfile::tempdir().unwrap();
    let script = r#"
        sh "$0"
        test ! -e etc
        old=usr/lib/systemd/system/lanternvault@.service
        mkdir -p $(dirname $old)
        printf '[Service]\nExecStart=/bin/true\n[Install]\nWantedBy=multi-user.target\n' > $old
        systemctl --root="$DPKG_ROOT" enable lanternvault@node
        sh "$0"
        mv $old removed
        systemctl --root="$DPKG_ROOT" is-enabled lanternvault@node
        cmp removed .$(readlink etc/systemd/system/multi-user.target.wants/lanternvault@node.service)"#;
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).arg(deploy().join("keep-old-unit.sh"));
    Ran::of(shell.current_dir(&root).env("DPKG_ROOT", root.path())).await.ok();
}

#[tokio::test]
async fn promtool_takes_the_alerts_and_they_fire_when_they_should() {
    let cases = Path::new(env!("CARGO_MANIFEST_DIR")).join("alerts.yml");
    Ran::of(
        Command::new("promtool").args(["check", "config"]).arg(deploy().join("prometheus.yml")),
    )
    .await
    .ok();
    Ran::of(Command::new("promtool").args(["test", "rules"]).arg(cases)).await.ok();
}

/// The words of the expressions that are neither functions nor Prometheus's own.
fn metrics_in_alerts() -> BTreeSet<String> {
    let alerts = text("alerts.yml");
    let expressions = alerts.split("expr:").skip(1).map(|rest| rest.split_once(':').unwrap().0);
    let is_break = |c: char| !c.is_ascii_alphanumeric() && c != '_';
    let words = expressions.flat_map(|expression| expression.split_inclusive(is_break));
    let names = words.filter(|word| word.contains('_') && !word.ends_with('('));
    names.map(|name| name.trim_end_matches(is_break).into()).collect()
}

#[tokio::test]
async fn a_healthy_network_serves_every_metric_that_an_alert_names() {
    let rig = Setup { nodes: 3, ..Setup::default() }.start().await;
    rig.save("file", &random_bytes(1000)).await;
    let served = tls::certify(&rig, "served").await;
    tls::serve(&rig, "served").await;
    let gateway = &rig.gateways()[0];
    let mut pages = String::new();
    for process in [gateway, &rig.nodes()[0], &rig.verifiers()[0]] {
        pages += &process.metrics_page().await;
    }
    let names: BTreeSet<_> =
        pages.lines().filter_map(|line| Some(line.split_once([' ', '{'])?.0.to_owned())).collect();
    let named = metrics_in_alerts();
    assert!(named.len() > 15, "{named:?}");
    assert_eq!(&named - &names, BTreeSet::new());

    let days_left = async || {
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
        ((gateway.metric("tls_expiry_timestamp_seconds").await - now_s) / DAY_S).round()
    };
    assert_eq!(days_left().await, 30.);
    let mut renew = rig.command("openssl");
    renew.args("x509 -in served.crt -key served.key -days 90 -out renewed.crt".split(' '));
    Ran::of(&mut renew).await.ok();
    fs::rename(rig.path("renewed.crt"), served.certificate_file).unwrap();
    wait_for("the new date", async || days_left().await == 90.).await;

    rig.nodes()[0].kill().await;
    let verifier = &rig.verifiers()[0];
    wait_for("a shortfall", async || verifier.metric("verifier_under_replicated").await > 0.).await;
}
