//! Debian's PostgreSQL in a temporary folder, on a socket in that folder and no port.
//!
//! Whatever it cannot do is a panic. Dropping it ends the server and removes the folder.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

const RELEASES: &str = "/usr/lib/postgresql";
/// The server will not run as root.
const NOBODY: u32 = 65_534;
const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_PAUSE: Duration = Duration::from_millis(20);

/// One server, running or not.
pub struct Postgres {
    home: TempDir,
    server: Mutex<Option<Child>>,
}

/// The folder of the server's programs, if it is installed.
pub fn programs() -> Option<PathBuf> {
    let releases = fs::read_dir(RELEASES).ok()?.flatten();
    releases
        .map(|release| release.path().join("bin"))
        .filter(|bin| bin.join("initdb").exists())
        .max()
}

impl Postgres {
    /// Starts an empty one, and waits until it answers.
    pub fn start() -> Self {
        let home = tempfile::Builder::new().prefix("postgres-").tempdir().expect("a folder");
        if geteuid().is_root() {
            std::os::unix::fs::chown(home.path(), Some(NOBODY), None).expect("our own folder");
        }
        let postgres = Self { home, server: Mutex::default() };
        postgres.replace_disk(None);
        postgres
    }

    /// For a gateway's configuration.
    pub fn url(&self) -> String {
        format!("postgresql:///postgres?user=gateway&host={}", self.home.path().display())
    }

    /// Its data.
    pub fn data_dir(&self) -> PathBuf {
        self.home.path().join("data")
    }

    /// Ends it with no checkpoint, as a crash would.
    pub fn kill(&self) {
        if let Some(mut server) = self.server().take() {
            _ = kill_process(Pid::from_child(&server), Signal::QUIT);
            _ = server.wait();
        }
    }

    /// Starts it on the data that it has, and waits until it answers.
    pub fn restart(&self) {
        let mut server = self.command("postgres");
        server.args(["-D", "data", "-h", "", "-k"]).arg(self.home.path());
        *self.server() = Some(server.spawn().expect("the server can be run"));
        let began = Instant::now();
        while !succeeds(self.command("pg_isready").args(["-qUgateway", "-h"]).arg(self.home.path()))
        {
            assert!(began.elapsed() < START_TIMEOUT, "PostgreSQL did not start: {}", self.log());
            std::thread::sleep(POLL_PAUSE);
        }
    }

    /// Copies its data while it runs, and says where to.
    pub fn back_up(&self) -> PathBuf {
        let mut backup = self.command("pg_basebackup");
        backup.args(["--pgdata=backup", "--checkpoint=fast", "--no-sync", "-d", &self.url()]);
        assert!(succeeds(&mut backup), "no backup: {}", self.log());
        self.home.path().join("backup")
    }

    /// Kills it, and starts it on a backup, or else on an empty disk.
    pub fn replace_disk(&self, backup: Option<&Path>) {
        self.kill();
        _ = fs::remove_dir_all(self.data_dir());
        if let Some(backup) = backup {
            fs::rename(backup, self.data_dir()).expect("a backup");
        } else {
            let options = ["-Ddata", "-Ugateway", "--auth=trust", "--no-sync", "--data-checksums"];
            assert!(succeeds(self.command("initdb").args(options)), "no disk: {}", self.log());
        }
        self.restart();
    }

    fn command(&self, program: &str) -> Command {
        let programs = programs().expect("PostgreSQL is installed, as by `cargo xtask test`");
        let log = File::options().create(true).append(true).open(self.home.path().join("log"));
        let log = log.expect("a writable folder");
        let mut command = Command::new(programs.join(program));
        command.current_dir(self.home.path()).env("LC_ALL", "C.UTF-8");
        command.stdout(log.try_clone().expect("a file")).stderr(log);
        if geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    fn log(&self) -> String {
        fs::read_to_string(self.home.path().join("log")).unwrap_or_default()
    }

    fn server(&self) -> MutexGuard<'_, Option<Child>> {
        self.server.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.kill();
    }
}

fn succeeds(command: &mut Command) -> bool {
    command.status().is_ok_and(|status| status.success())
}
