//! Each slip, against each command where it can arise: one line that says what to do, a non-zero
//! exit, and nothing lost.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;

use futures::{StreamExt, stream};
use protocol::calls::question::BalanceOf;
use protocol::{Credits, PublicKey, SecretKey};
use rig::{PATIENCE, Ran, Rig, Role, Setup, binary, free_address, random_bytes};
use tokio::time::timeout;

/// Some commands, each with `@` where a slip goes; and the slips, each with the advice that it gets.
/// `$NAME` is one of the words of [`Stage`], and a leading `NAME=` sets a variable.
type Table = (&'static [&'static str], &'static [(&'static str, &'static str)]);

const LONGEST_LINE: usize = 400;
const AT_ONCE: usize = 24;

const AT_A_GATEWAY: &[&str] = &[
    "@ put file s3://lab/new",
    "@ get s3://lab/file out",
    "@ quote file s3://lab/new",
    "@ ls",
    "@ ls s3://lab/",
    "@ renewal s3://lab off",
    "@ receipt s3://lab/file --out=out",
    "@ audit s3://lab/file --out=out",
    "@ renew s3://lab/file",
    "@ renew s3://lab/file --days=1",
    "@ balance --lab",
];

#[rustfmt::skip]
const COMMANDS: &[Table] = &[
    (AT_A_GATEWAY, &[
        ("AWS_ACCESS_KEY_ID=LVTYPO", "check its id"),
        ("AWS_SECRET_ACCESS_KEY=typo", "check the secret access key"),
        ("AWS_ENDPOINT_URL=http://$CLOSED", "check that it is up"),
        ("AWS_ENDPOINT_URL=http://$METRICS", "check the endpoint"),
        ("AWS_ENDPOINT_URL=gateway:9000", "such as http://"),
    ]),
    (&[
        "balance @", "transfer @ 5 --first", "verdicts --verifier=@", "treasury issue @ 5",
        "treasury admit @ --name=n --region=r", "treasury rotate @", "node stake @ 5", "node withdraw @", "node leave @",
        "node maintenance @ --for=1m", "treasury evict @",
        "treasury replace-verifier @ $STRANGER --address=a:1 --consensus-address=a:2",
        "treasury replace-verifier $VERIFIER @ --address=a:1 --consensus-address=a:2",
        "genesis --treasury=@ --network-key=$NETWORK --founders=$verifier --profile=rig --out=out",
    ], &[("abc123", "64 hex digits"), ("$MISTYPED", "copy it again")]),
    // One slip in sixteen makes another key.
    (&["transfer @ 5"], &[("$STRANGER", "check it, and add --first")]),
    (&["node stake @ 5", "node withdraw @", "node leave @", "node maintenance @ --for=1m", "treasury evict @", "verdicts --verifier=@"],
        &[("$STRANGER", "`lanternvault status` lists")]),
    (&["treasury replace-verifier $VERIFIER $STRANGER --consensus-address=a:2 --address=@"],
        &[("$CLOSED", "start it first"), ("nowhere", "HOST:PORT")]),
    (&[
        "verify receipt --network-key=@", "put file s3://lab/new --network-key=@",
        "get receipt out --network-key=@", "receipt s3://lab/file --out=out --network-key=@",
        "genesis --network-key=@ --treasury=$STRANGER --founders=$verifier --profile=rig --out=out",
    ], &[("abc123", "192 hex digits"), ("$MISTYPED_NETWORK", "copy it again")]),
    (&[
        "key show @", "balance --key=@", "transfer $VERIFIER 5 --key=@", "node leave $STRANGER --key=@",
        "treasury change-seal --rounds=9 --key=@", "renew receipt --days=1 --key=@",
        "node register --config=$node --region=r --key=@",
    ], &[("missing", "check the path"), ("file", "restore the key")]),
    (&[
        "@ status", "@ verdicts", "@ dashboard", "@ balance", "@ verify receipt", "@ get receipt out",
        "@ put file s3://lab/new", "@ get s3://lab/file out", "@ quote file s3://lab/new",
        "@ receipt s3://lab/file --out=out", "@ audit s3://lab/file --out=out", "@ renew s3://lab/file",
        "@ treasury admit $STRANGER --name=n --region=r", "@ transfer $VERIFIER 5", "@ node init --dir=disk --size=4MB",
    ], &[
        ("LANTERNVAULT_NETWORK=missing", "name the network's genesis"),
        ("LANTERNVAULT_NETWORK=file", "name the network's genesis"),
    ]),
    (&[
        "@ verify receipt", "@ get receipt out", "@ get s3://lab/file out", "@ renew s3://lab/file",
        "@ receipt s3://lab/file --out=out", "@ put file s3://lab/new", "@ quote file s3://lab/new",
    ], &[("LANTERNVAULT_NETWORK=$STOPPED", "the genesis is the right one")]),
    (&[
        "@ status", "@ verdicts", "@ balance", "@ treasury issue $STRANGER 5", "@ transfer $VERIFIER 5",
        "@ node withdraw $STRANGER", "@ node status --config=$node",
        "@ node init --dir=disk --size=4MB --config=far.toml --listen=127.0.0.1:0 --metrics-listen=127.0.0.1:0",
    ], &[("LANTERNVAULT_NETWORK=$STOPPED", "check that they are up")]),
    (&["node register --config=@ --region=r"], &[("$node", "for another network")]),
    (&[
        "put @ s3://lab/", "quote @ s3://lab/", "verify @", "verify receipt --data=@", "get @ out",
        "renew @ --days=1", "layout write @ --dir=out", "layout open @ --dir=out",
    ], &[("missing", "check the path")]),
    (&["get @ out", "ls @", "receipt @ --out=out", "audit @ --out=out", "renew @"],
        &[("s3://lab/missing", "check the name"), ("s3://missing/file", "check the name")]),
    (&["receipt s3://lab/file --out=@", "audit s3://lab/file --out=@", "node run --config=$node --log=@"],
        &[("missing/out", "check that its folder exists")]),
    (&[
        "node run --config=@", "node status --config=@", "node register --region=r --config=@",
        "verifier run --config=@", "verifier ceremony --config=@", "decoder run --config=@",
        "gateway run --config=@", "gateway tenant list --config=@", "gateway tenant add a --config=@",
        "genesis --founders=@ --network-key=$NETWORK --treasury=$STRANGER --profile=rig --out=out",
    ], &[("missing", "check the path"), ("profile.toml", "correct the file")]),
    (&["profile @", "calibrate --profile=@", "devnet --dir=one --profile=@"], &[("missing", "name rig, production or a file")]),
    (&["profile @", "calibrate --profile=@", "devnet --dir=two --profile=@"], &[("$node", "correct the file")]),
    (&["gateway tenant @"], &[
        ("add lab", "choose another name"), ("add Cryo", "lower-case"), ("credit lap 5", "add it first"),
        ("issue-key lap", "add it first"), ("revoke-key LVTYPO", "give its id"),
    ]),
    (&[
        "dashboard --listen=127.0.0.1:@", "node init --dir=disk --size=4MB --listen=127.0.0.1:@",
        "node init --dir=disk --size=4MB --listen=127.0.0.1:0 --metrics-listen=127.0.0.1:@",
    ], &[("$BUSY", "stop what is using it")]),
    (&["devnet --dir=busy --base-port=@"], &[("$BUSY", "another --base-port")]),
    (&["node init --listen=127.0.0.1:0 --metrics-listen=127.0.0.1:0 @"], &[
        ("--dir=disk --size=4", "with its unit"), ("--size=4MB", "pass --dir"),
        ("--dir=. --size=4MB", "outside that folder"),
        ("--dir=$FOLDER --size=4MB --config=a.toml", "choose another folder"),
        ("--dir=file/disk --size=4MB --config=b.toml", "choose another folder"),
    ]),
];

/// Here a slip is settings that replace those of a member of the stopped network.
#[rustfmt::skip]
const CONFIGURATIONS: &[Table] = &[
    (&["node run", "verifier run", "verifier ceremony", "gateway run", "decoder run", "node status"], &[
        ("key_file = 'missing'", "check the path"),
        ("key_file = 'file'", "restore the key"),
        ("listen = 'here'", "`listen`, line"),
        ("lisen = '127.0.0.1:1'", "unknown field `lisen`"),
    ]),
    (&["node run", "verifier run", "gateway run", "decoder run"], &[
        ("listen = '127.0.0.1:$BUSY'", "stop what is using it, or change `listen`"),
        ("metrics_listen = '127.0.0.1:$BUSY'", "stop what is using it, or change `metrics_listen`"),
        ("listen = '192.0.2.1:1'", "; change `listen`"),
    ]),
    (&["node run", "verifier run", "gateway run"], &[
        ("network_file = 'missing'", "name the network's genesis"),
        ("network_file = 'devnet/network.json'", "check"),
        ("key_file = 'devnet/treasury.key'", "choose another folder"),
        ("data_dir = 'file/data'", "choose another folder"),
    ]),
    (&["node run", "node register --region=r --network=$STOPPED"], &[
        ("listen = '0.0.0.0:1'", "set `public_address`"),
        ("public_address = 'node.example.org'", "HOST:PORT"),
        ("capacity_bytes = 4", "in bytes"),
        ("capacity_bytes = '4TB'", "correct the file"),
    ]),
    (&["verifier run"], &[
        ("data_dir = '$FOLDER'", "choose another folder"),
        ("network_file = 'devnet/network.json'\ndata_dir = 'fresh'", "from another network"),
        ("consensus_listen = '127.0.0.1:$BUSY'", "change `consensus_listen`"),
        ("data_dir = 'new'\nsecrets_dir = 'new/secrets'", "move it out"),
        ("decoders = [{ key = '$MISTYPED', address = 'a:1' }]", "copy it again"),
    ]),
    (&["verifier ceremony"], &[
        ("founders = []", "list them all"),
        ("key_file = 'devnet/treasury.key'", "check `key_file`"),
        ("secrets_dir = 'devnet/verifier-0/secrets'", "choose another folder"),
        ("secrets_dir = 'unused'\nconsensus_listen = '127.0.0.1:$BUSY'", "change `consensus_listen`"),
    ]),
    (&["decoder run"], &[("verifier = '$MISTYPED'", "copy it again"), ("verifier = 'abc'", "64 hex digits")]),
    (&["gateway run", "gateway tenant list", "gateway tenant add new"], &[
        ("tenants_file = 'missing/tenants'", "correct it"),
        ("tenants_file = 'file'", "correct it"),
    ]),
    (&["gateway run"], &[
        ("postgres = 'postgresql//db'", "correct it"),
        ("postgres = 'postgresql://db/c?sslmode=disable'", "remove `sslmode=disable`"),
        ("postgres = 'postgresql://db/c'\npostgres_ca_file = 'file'", "correct `postgres_ca_file`"),
        ("tls = { certificate_file = 'missing', key_file = 'file' }", "correct `tls`"),
    ]),
];

/// A running network, in whose folder the commands run, and a stopped one.
struct Stage {
    running: Rig,
    stopped: Rig,
    words: BTreeMap<&'static str, String>,
    stranger: PublicKey,
    _busy: TcpListener,
}

impl Stage {
    async fn set() -> Self {
        let setup = Setup { nodes: 3, ..Setup::default() };
        let stopped = setup.clone().start().await;
        stopped.save("file", &"kept".into()).await;
        stopped.add_decoder(&stopped.verifiers()[0]).await.stop().await;
        stopped.stop().await;
        let running = setup.start().await;
        let bytes = random_bytes(1000);
        fs::write(running.path("file"), &bytes).unwrap();
        let receipt = serde_json::to_vec(&running.save("file", &bytes).await).unwrap();
        fs::write(running.path("receipt"), receipt).unwrap();

        let (busy, stranger) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), SecretKey::generate().public());
        let (network, verifier) = (running.network().genesis().key, &running.verifiers()[0]);
        let (mut mistyped, mut mistyped_network) = (stranger, network);
        while mistyped.is_well_formed() {
            mistyped.0[0] = mistyped.0[0].wrapping_add(1);
        }
        mistyped_network.0[50] ^= 1;
        let metrics = verifier.config::<verifier::Config>().metrics_listen;
        let words = BTreeMap::from([
            ("$BUSY", busy.local_addr().unwrap().port().to_string()),
            ("$CLOSED", free_address().to_string()),
            ("$FOLDER", stopped.nodes()[0].data_dir.display().to_string()),
            ("$METRICS", metrics.to_string()),
            ("$MISTYPED", mistyped.to_string()),
            ("$MISTYPED_NETWORK", mistyped_network.to_string()),
            ("$NETWORK", network.to_string()),
            ("$STOPPED", stopped.path("devnet/network.json").display().to_string()),
            ("$STRANGER", stranger.to_string()),
            ("$VERIFIER", verifier.id.to_string()),
            ("$node", stopped.nodes()[0].file("config.toml")),
            ("$verifier", verifier.file("config.toml")),
        ]);
        Self { running, stopped, words, stranger, _busy: busy }
    }

    fn fill_in(&self, text: &str) -> String {
        self.words.iter().rev().fold(text.into(), |text, (name, word)| text.replace(name, word))
    }

    /// What is wrong with the way that the command fails, if anything.
    async fn complaint(&self, line: &str, advice: &str) -> Option<String> {
        let (line, mut command) = (self.fill_in(line), self.running.command(binary()));
        match line.split_once(' ').and_then(|(first, rest)| Some((first.split_once('=')?, rest))) {
            Some(((name, value), rest)) => command.env(name, value).args(rest.split(' ')),
            None => command.args(line.split(' ')),
        };
        let Ok(ran) = timeout(PATIENCE, Ran::of(command.stdin(std::process::Stdio::null()))).await
        else {
            return Some(format!("{line}\n  did not end"));
        };
        let is_aside = |line: &&str| {
            line.starts_with('{') || line.contains("INSECURE") || line.ends_with("? ")
        };
        let said: Vec<_> = ran.stderr.lines().filter(|line| !is_aside(line)).collect();
        let is_clear = |said: &str| {
            said.starts_with("error: ") && said.contains(advice) && said.len() <= LONGEST_LINE
        };
        let is_right = !ran.succeeded && matches!(said[..], [only] if is_clear(only));
        (!is_right).then(|| format!("{line}\n  wanted `{advice}` in {said:#?}"))
    }

    async fn misconfigured(&self, command: &str, slip: &str, advice: &str) -> Option<String> {
        let is_its = |role: Role| command.starts_with(&format!("{role:?}").to_lowercase());
        let member = self.stopped.processes().into_iter().find(|it| is_its(it.role)).unwrap();
        let mut config: toml::Table = member.config();
        config.extend(self.fill_in(slip).parse::<toml::Table>().unwrap());
        fs::write(self.running.path("slip.toml"), config.to_string()).unwrap();
        let complaint = self.complaint(&format!("{command} --config=slip.toml"), advice).await?;
        Some(format!("with {slip}: {complaint}"))
    }
}

fn cases(tables: &[Table]) -> impl Iterator<Item = (&str, &str, &str)> {
    tables.iter().flat_map(|&(commands, slips)| {
        commands.iter().flat_map(move |&command| {
            slips.iter().map(move |&(slip, advice)| (command, slip, advice))
        })
    })
}

#[tokio::test]
async fn every_slip_gets_one_line_that_says_what_to_do_and_costs_nothing() {
    let stage = Stage::set().await;
    let tried = stream::iter(cases(COMMANDS)).map(async |(command, slip, advice)| {
        stage.complaint(&command.replace('@', slip), advice).await
    });
    let mut complaints: Vec<_> = tried.buffer_unordered(AT_ONCE).collect().await;
    // One at a time, since they share folders and ports.
    for (command, slip, advice) in cases(CONFIGURATIONS) {
        complaints.push(stage.misconfigured(command, slip, advice).await);
    }
    let (count, complaints) = (complaints.len(), Vec::from_iter(complaints.into_iter().flatten()));
    println!("{count} cases");
    assert!(complaints.is_empty(), "{} of them:\n{}", complaints.len(), complaints.join("\n"));

    let Stage { running, stopped, stranger, .. } = &stage;
    assert_eq!(crate::s3::usage(running).versions, 1);
    assert!(["out", "out.html", "fresh"].iter().all(|name| !running.path(name).exists()));
    assert_eq!(running.network().ask(&BalanceOf(*stranger), PATIENCE).await, Ok(Credits::ZERO));
    running.replace_verifier(&running.verifiers()[0]).await;
    running.stop().await;
    stopped.start_again().await;
    assert_eq!(stopped.read("file").await.unwrap(), "kept");
    assert!(stopped.processes().iter().all(|it| it.role == Role::Decoder || it.pid().is_some()));
}
