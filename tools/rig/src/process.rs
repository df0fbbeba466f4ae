//! One process of the network, and what can befall it.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use daemon::PidFile;
use protocol::PublicKey;
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::{random_bytes, wait_for, wait_for_some};

/// What a process does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "the names say it")]
pub enum Role {
    Node,
    Verifier,
    Gateway,
    Decoder,
}

/// A member of the network, running or not. It stays good across restarts.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Process {
    /// What it does.
    pub role: Role,
    /// Its public key.
    pub id: PublicKey,
    /// Where it is said to be.
    pub region: String,
    /// Holds `config.toml`, `identity.key`, `log`, `pid` and a node's `operator.key`.
    pub dir: PathBuf,
    /// Its disk.
    pub data_dir: PathBuf,
    /// Starts it.
    pub argv: Vec<String>,
    /// The URL of its Prometheus metrics.
    pub metrics: String,
}

impl Process {
    /// Its process id, while it runs.
    pub fn pid(&self) -> Option<Pid> {
        PidFile::holder(&self.dir.join("pid"))
    }

    /// The path of a file in its folder, for a command line.
    pub fn file(&self, name: &str) -> String {
        self.dir.join(name).to_string_lossy().into_owned()
    }

    /// Sends SIGKILL, and waits until it is gone.
    pub async fn kill(&self) {
        gone(self.signal(Signal::KILL)).await;
    }

    /// Sends SIGTERM, and waits until it is gone.
    pub async fn stop(&self) {
        gone(self.signal(Signal::TERM)).await;
    }

    /// Freezes it, with its sockets open.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
    }

    /// Wakes it.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Runs `work` while it is frozen.
    pub async fn while_frozen<T>(&self, work: impl FnOnce() -> T) -> T {
        self.freeze().await;
        let result = work();
        self.resume();
        result
    }

    /// Pauses it, and waits until every thread has stopped. After the signal alone, a thread can
    /// still write a file or take a lock.
    pub async fn freeze(&self) {
        let threads = format!("/proc/{}/task", self.signal(Signal::STOP).as_raw_nonzero());
        let is_running = |thread: fs::DirEntry| {
            let status = fs::read_to_string(thread.path().join("status"));
            status.is_ok_and(|status| !status.contains("State:\tT"))
        };
        let is_frozen =
            async || !fs::read_dir(&threads).expect("its threads").flatten().any(is_running);
        wait_for("a process to freeze", is_frozen).await;
    }

    /// Copies its `data_dir` as it is at one moment, to a folder that does not exist yet.
    pub async fn snapshot(&self, to: &Path) {
        let copy = || Command::new("cp").arg("-a").arg(&self.data_dir).arg(to).status();
        assert!(self.while_frozen(copy).await.expect("cp can be run").success(), "cp failed");
    }

    /// Starts it from its `argv`. It is running on return, but may not be ready.
    pub async fn restart(&self) {
        let mut command = Command::new(&self.argv[0]);
        command.args(&self.argv[1..]).current_dir("/").stdin(Stdio::null()).stdout(Stdio::null());
        let mut child = command.spawn().expect("argv can be run");
        let pid = Pid::from_child(&child);
        let reaper = std::thread::spawn(move || child.wait());
        let settled = async || self.pid() == Some(pid) || reaper.is_finished();
        wait_for("a process to start", settled).await;
        assert!(!reaper.is_finished(), "{} ended at once", self.dir.display());
    }

    /// Its role's `Config`.
    pub fn config<C: DeserializeOwned>(&self) -> C {
        daemon::read_config(&self.dir.join("config.toml")).expect("its role's configuration")
    }

    /// Replaces its `config.toml`.
    pub fn write_config(&self, config: &impl Serialize) {
        let text = toml::to_string(config).expect("plain data");
        fs::write(self.dir.join("config.toml"), text).expect("a writable folder");
    }

    /// Stops it, changes its role's `Config`, and starts it again.
    pub async fn reconfigure<C: Serialize + DeserializeOwned>(&self, change: impl FnOnce(&mut C)) {
        self.stop().await;
        let mut config = self.config();
        change(&mut config);
        self.write_config(&config);
        self.restart().await;
    }

    /// Deletes all that is in its `data_dir`, whether or not it is running.
    pub fn empty_data_dir(&self) {
        for entry in fs::read_dir(&self.data_dir).expect("a data_dir") {
            let path = entry.expect("a readable data_dir").path();
            // A running process may rename a file away, or add one to a folder that is being removed.
            let remove =
                || if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            while let Err(error) = remove() {
                match error.kind() {
                    ErrorKind::NotFound => break,
                    ErrorKind::DirectoryNotEmpty => {}
                    _ => panic!("cannot remove {}: {error}", path.display()),
                }
            }
        }
    }

    /// Deletes a stopped verifier's checkpoint, blocks and local backup, and leaves its keys and votes.
    pub fn lose_ledger(&self) {
        self.empty_data_dir();
        for folder in ["secrets/blocks", "secrets/backup"] {
            fs::remove_dir_all(self.dir.join(folder)).expect("a verifier's folder");
        }
    }

    /// Overwrites with noise, in place, every file in its `data_dir` whose name starts so. A node's
    /// sealed bytes are in `shelf-*`.
    pub fn corrupt(&self, name_prefix: &str) {
        let entries = WalkDir::new(&self.data_dir).into_iter().flatten();
        let files: Vec<_> = entries
            .filter(|entry| entry.file_type().is_file())
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(name_prefix))
            .collect();
        assert!(!files.is_empty(), "no `{name_prefix}*` in {}", self.data_dir.display());
        for entry in files {
            let file = match File::options().write(true).open(entry.path()) {
                // The process has deleted it meanwhile.
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                opened => opened.expect("a writable file"),
            };
            let size_bytes = file.metadata().expect("a size").len();
            file.write_all_at(&random_bytes(size_bytes as usize), 0).expect("a writable file");
        }
    }

    /// All of its metrics, as Prometheus would get them. If it is starting, this waits until it listens.
    pub async fn metrics_page(&self) -> String {
        let answer = async || match reqwest::get(&self.metrics).await {
            Err(error) if error.is_connect() && self.pid().is_some() => None,
            answer => Some(answer),
        };
        let page = async { wait_for_some("a process to listen", answer).await?.text().await };
        page.await.expect("a page of metrics")
    }

    /// One of its metrics, named with its labels. One that it does not have yet is zero.
    pub async fn metric(&self, name: &str) -> f64 {
        let page = self.metrics_page().await;
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.map_or(0.0, |value| value.parse().expect("a number"))
    }

    /// Everything that it has logged, in all its lives.
    pub fn log(&self) -> String {
        fs::read_to_string(self.dir.join("log")).unwrap_or_default()
    }

    pub(crate) fn signal(&self, signal: Signal) -> Pid {
        let pid = self.pid().unwrap_or_else(|| panic!("{} is not running", self.dir.display()));
        kill_process(pid, signal).expect("our own process");
        pid
    }
}

/// What a file, or all the files in a folder, take up on disk.
pub fn allocated_bytes(path: impl AsRef<Path>) -> u64 {
    let files = WalkDir::new(path).into_iter().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.blocks() * 512).sum()
}

/// On a busy machine its id may soon be another process's or thread's, which began later.
pub(crate) async fn gone(pid: Pid) {
    let began = start_time(pid);
    let is_gone = async || test_kill_process(pid).is_err() || start_time(pid) != began;
    wait_for("a process to end", is_gone).await;
}

fn start_time(pid: Pid) -> Option<String> {
    /// Among the fields that follow the program's name.
    const FIELD: usize = 19;
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
    Some(stat.rsplit_once(')')?.1.split_whitespace().nth(FIELD)?.to_owned())
}
