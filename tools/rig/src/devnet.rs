//! The network as a whole: starting it, stopping it, and cleaning up.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use daemon::{PidFile, lock};
use database::Postgres;
use itertools::Itertools;
use protocol::Profile;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tempfile::TempDir;

use crate::process::gone;
use crate::{Process, Setup, binary, timeline, wait_for, wait_for_some};

/// `.config/nextest.toml` has a test killed after 20 minutes, and it can then print nothing.
const HUNG_AFTER: Duration = Duration::from_secs(15 * 60);

/// A running network. See the crate's documentation.
pub struct Rig {
    pub(crate) setup: Setup,
    home: TempDir,
    postgres: Option<Postgres>,
    devnet: Mutex<Option<Child>>,
    /// The devnet's claim on its ports, while it is not running.
    twins: Mutex<Vec<UdpSocket>>,
    pub(crate) described: Mutex<Description>,
    _hang_watch: Option<mpsc::Sender<()>>,
}

/// What a ready devnet says of itself, with the members that have been added since.
#[derive(Default, Deserialize)]
pub(crate) struct Description {
    pub(crate) s3_endpoints: Vec<String>,
    pub(crate) processes: Vec<Process>,
    #[serde(skip)]
    pub(crate) env: BTreeMap<String, String>,
}

impl Setup {
    /// Starts the network, and waits until an upload would succeed.
    pub async fn start(self) -> Rig {
        let rig = self.launch();
        rig.wait_until_ready().await;
        rig
    }

    /// Starts the network, and does not wait.
    pub fn launch(self) -> Rig {
        let rig = self.prepare();
        rig.launch();
        rig
    }

    /// Makes the folder, and starts only the database.
    pub(crate) fn prepare(self) -> Rig {
        let mut home = tempfile::Builder::new().prefix("rig-").tempdir().expect("a folder");
        // `RIG_KEEP` keeps the network's logs and disks. No reason for the default is recorded, but
        // every test would leave a folder behind. Set it to look into a run. The gain was not
        // measured. No journal entry discusses it, but journal/catalogue.md has a use of it.
        home.disable_cleanup(std::env::var_os("RIG_KEEP").is_some());
        let profile = toml::to_string(&self.profile).expect("a profile is plain data");
        fs::write(home.path().join("profile.toml"), profile).expect("a writable folder");
        let (postgres, (devnet, twins, described)) =
            (self.postgres.then(Postgres::start), Default::default());
        let _hang_watch = std::env::var_os("NEXTEST").map(|_| watch_for_a_hang(home.path().into()));
        Rig { setup: self, home, postgres, devnet, twins, described, _hang_watch }
    }
}

impl Rig {
    /// The network's profile.
    pub fn profile(&self) -> &Profile {
        &self.setup.profile
    }

    /// The gateways' database, if it is not SQLite.
    pub fn postgres(&self) -> Option<&Postgres> {
        self.postgres.as_ref()
    }

    /// A path in the folder where commands run. The network is in `devnet`, beside `devnet.log`.
    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.home.path().join(name)
    }

    /// Sends SIGKILL to every member at once, and then to the devnet.
    pub async fn kill_everything(&self) {
        // Held still, the devnet can neither start more nor react. It must then reap them.
        self.signal_devnet(Signal::STOP);
        let pids = self.kill_members();
        self.signal_devnet(Signal::CONT);
        for pid in pids {
            gone(pid).await;
        }
        self.signal_and_wait(Signal::KILL).await;
    }

    /// Sends SIGKILL to the devnet alone, which leaves its members running.
    pub async fn kill_devnet(&self) {
        self.signal_and_wait(Signal::KILL).await;
    }

    /// Sends SIGTERM to the devnet, and waits for it to end.
    pub async fn stop(&self) -> ExitStatus {
        self.signal_and_wait(Signal::TERM).await
    }

    /// Starts the devnet again in the same folder, and waits until an upload would succeed.
    pub async fn start_again(&self) {
        let never_ran = lock(&self.devnet).is_none();
        assert!(never_ran || self.exit_status().is_some(), "the devnet is still running");
        // One that was killed has left its description behind.
        _ = fs::remove_file(self.path("devnet/devnet.json"));
        self.launch();
        self.wait_until_ready().await;
    }

    /// How the devnet ended, if it has.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        lock(&self.devnet).as_mut()?.try_wait().expect("our own child")
    }

    fn launch(&self) {
        lock(&self.twins).clear();
        let log = File::options().create(true).append(true).open(self.path("devnet.log"));
        let log = log.expect("a writable folder");
        let mut command = Command::new(binary());
        command.args(["devnet", "--profile=profile.toml"]).args(self.setup.options());
        command.args(self.postgres().map(|postgres| format!("--postgres={}", postgres.url())));
        command.envs(self.setup.log_filter.map(|filter| ("RUST_LOG", filter)));
        command.current_dir(self.home.path()).stdout(log.try_clone().expect("a file")).stderr(log);
        *lock(&self.devnet) = Some(command.spawn().expect("the binary can be run"));
    }

    /// Waits until a network that was [launched](Setup::launch) would take an upload.
    pub async fn wait_until_ready(&self) {
        let file = self.path("devnet/devnet.json");
        let settled = async || file.exists() || self.exit_status().is_some();
        wait_for("the devnet to be ready", settled).await;
        self.read_description();
    }

    pub(crate) fn read_description(&self) {
        let json = fs::read(self.path("devnet/devnet.json"))
            .expect("the devnet ended before it was ready");
        let env = fs::read_to_string(self.path("devnet/env")).expect("`env` comes first");
        let exports = env.lines().filter_map(|line| line.strip_prefix("export ")?.split_once('='));
        let mut described = lock(&self.described);
        if described.processes.is_empty() {
            *described = serde_json::from_slice(&json).expect("a description");
        }
        described.env = exports.map(|(name, value)| (name.into(), value.into())).collect();
    }

    async fn signal_and_wait(&self, signal: Signal) -> ExitStatus {
        self.signal_devnet(signal);
        let status = wait_for_some("the devnet to end", async || self.exit_status()).await;
        self.claim_ports();
        status
    }

    /// Otherwise another test's devnet could take them, and answer in this one's place.
    fn claim_ports(&self) {
        let port = |url: &String| reqwest::Url::parse(url).ok()?.port();
        let described = lock(&self.described);
        let Some(first) = described.s3_endpoints.first().and_then(port) else { return };
        let last = described.processes.iter().filter_map(|it| port(&it.metrics)).max();
        let twin = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok();
        lock(&self.twins).extend((first..=last.unwrap_or(first)).filter_map(twin));
    }

    fn signal_devnet(&self, signal: Signal) {
        if let (None, Some(devnet)) = (self.exit_status(), &*lock(&self.devnet)) {
            kill_process(Pid::from_child(devnet), signal).expect("our own child");
        }
    }

    fn kill_members(&self) -> Vec<Pid> {
        let pids = member_dirs(self.home.path())
            .into_iter()
            .filter_map(|dir| PidFile::holder(&dir.join("pid")));
        pids.filter(|&pid| kill_process(pid, Signal::KILL).is_ok()).collect()
    }

    /// Prints a [`timeline`] of all logs to stderr, and copies them whole to a folder beside this program.
    pub fn print_logs(&self) {
        print_logs(self.home.path());
    }
}

/// From the disk, since a devnet that failed to start has described nothing.
fn member_dirs(home: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(home.join("devnet")).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).sorted().collect()
}

fn print_logs(home: &Path) {
    let name = |dir: &Path| dir.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let files = member_dirs(home).into_iter().map(|dir| (name(&dir), dir.join("log")));
    let read = |(name, file)| Some((name, String::from_utf8_lossy(&fs::read(file).ok()?).into()));
    let files = files.chain([("devnet".into(), home.join("devnet.log"))]);
    let logs: Vec<(String, String)> = files.filter_map(read).collect();

    let this = std::env::current_exe().unwrap_or_default();
    let kept = this.with_file_name("failed-networks").join(name(home));
    _ = fs::create_dir_all(&kept);
    for (name, log) in &logs {
        _ = fs::write(kept.join(name).with_extension("log"), log);
    }
    eprintln!("{}\nThe whole logs are in {}", timeline(logs), kept.display());
}

/// Prints the logs after [`HUNG_AFTER`], unless what this returns has been dropped.
fn watch_for_a_hang(home: PathBuf) -> mpsc::Sender<()> {
    let (alive, ended) = mpsc::channel();
    std::thread::spawn(move || {
        if ended.recv_timeout(HUNG_AFTER) == Err(RecvTimeoutError::Timeout) {
            print_logs(&home);
        }
    });
    alive
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
        }
        self.kill_members();
        self.signal_devnet(Signal::TERM);
        if let Some(devnet) = lock(&self.devnet).as_mut() {
            _ = devnet.wait();
        }
    }
}
