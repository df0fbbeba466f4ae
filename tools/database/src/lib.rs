//! Debian's PostgreSQL in a temporary folder, on a socket in that folder, and on no port unless asked.
//!
//! Whatever it cannot do is a panic. Dropping it ends the server and removes the folder.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

const RELEASES: &str = "/usr/lib/postgresql";
/// The server will not run as root.
const NOBODY: u32 = 65_534;
const DEFAULT_PORT: u16 = 5432;
const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_PAUSE: Duration = Duration::from_millis(20);

/// One server, running or not.
pub struct Postgres {
    home: TempDir,
    server: Mutex<Option<Child>>,
    /// It is part of the name of the socket too.
    port: AtomicU16,
    /// Further arguments for the server.
    options: Mutex<Vec<String>>,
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
        hand_over(home.path());
        let postgres = Self {
            home,
            port: DEFAULT_PORT.into(),
            server: Mutex::default(),
            options: Mutex::default(),
        };
        postgres.replace_disk(None);
        postgres
    }

    /// For a gateway's configuration.
    pub fn url(&self) -> String {
        let (socket, port) = (self.home.path().display(), self.port.load(Ordering::Relaxed));
        format!("postgresql:///postgres?user=gateway&host={socket}&port={port}")
    }

    /// Restarts it on a loopback port as well as its socket, whose [`Postgres::url`] changes. Given a
    /// certificate and its key, it offers TLS there. It always accepts plaintext.
    pub fn listen_on(&self, port: u16, certificate_and_key: Option<[&Path; 2]>) {
        self.stop();
        let mut options = vec!["-h127.0.0.1".to_owned(), format!("-p{port}")];
        for (file, setting) in certificate_and_key.iter().flatten().zip(["cert", "key"]) {
            let copy = self.home.path().join(setting);
            fs::copy(file, &copy).expect("a readable file");
            hand_over(&copy);
            options.extend(["--ssl=on".into(), format!("--ssl_{setting}_file={}", copy.display())]);
        }
        *lock(&self.options) = options;
        self.port.store(port, Ordering::Relaxed);
        self.restart();
    }

    /// Its data.
    pub fn data_dir(&self) -> PathBuf {
        self.home.path().join("data")
    }

    /// Ends it with no checkpoint, as a crash would.
    pub fn kill(&self) {
        self.end(Signal::QUIT);
    }

    /// Ends it in good order.
    pub fn stop(&self) {
        self.end(Signal::INT);
    }

    /// Runs one statement, and gives what it printed.
    pub fn run(&self, sql: &str) -> String {
        let mut psql = self.command("psql");
        let output =
            psql.args(["-XAt", "-d", &self.url(), "-c", sql]).stdout(Stdio::piped()).output();
        let output = output.ok().filter(|output| output.status.success());
        let output = output.unwrap_or_else(|| panic!("`{sql}` failed: {}", self.log()));
        String::from_utf8_lossy(&output.stdout).into_owned()
    }

    /// Makes a tablespace in a new folder, which is left behind.
    pub fn add_disk(&self, name: &str, folder: &Path) {
        fs::create_dir_all(folder).expect("a writable disk");
        hand_over(folder);
        self.run(&format!("CREATE TABLESPACE {name} LOCATION '{}'", folder.display()));
    }

    /// Starts it on the data that it has, and waits until it answers.
    pub fn restart(&self) {
        let mut server = self.command("postgres");
        server.args(["-D", "data", "-h", "", "-k"]).arg(self.home.path());
        server.args(&*lock(&self.options));
        *lock(&self.server) = Some(server.spawn().expect("the server can be run"));
        let began = Instant::now();
        while !succeeds(self.command("pg_isready").args(["-qd", &self.url()])) {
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

    /// Dumps its database, and restores that on an empty disk.
    pub fn dump_and_restore(&self) {
        let mut dump = self.command("pg_dump");
        assert!(succeeds(dump.args(["-Fc", "-fdump", "-d", &self.url()])), "{}", self.log());
        self.replace_disk(None);
        let mut restore = self.command("pg_restore");
        assert!(succeeds(restore.args(["-d", &self.url(), "dump"])), "{}", self.log());
    }

    /// Its database as SQL, with a statement for each row.
    pub fn dump_as_inserts(&self) -> String {
        let mut dump = self.command("pg_dump");
        assert!(
            succeeds(dump.args(["--inserts", "-fdump.sql", "-d", &self.url()])),
            "{}",
            self.log()
        );
        fs::read_to_string(self.home.path().join("dump.sql")).expect("a dump")
    }

    /// Runs a dump's statements in an emptied database, and goes on after any error.
    pub fn restore_from(&self, statements: &str) {
        self.run("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
        fs::write(self.home.path().join("restore.sql"), statements).expect("a writable disk");
        let mut psql = self.command("psql");
        assert!(succeeds(psql.args(["-Xq", "-frestore.sql", "-d", &self.url()])), "{}", self.log());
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

    fn end(&self, signal: Signal) {
        if let Some(mut server) = lock(&self.server).take() {
            _ = kill_process(Pid::from_child(&server), signal);
            _ = server.wait();
        }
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
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.kill();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn hand_over(folder: &Path) {
    if geteuid().is_root() {
        std::os::unix::fs::chown(folder, Some(NOBODY), None).expect("our own folder");
    }
}

fn succeeds(command: &mut Command) -> bool {
    command.status().is_ok_and(|status| status.success())
}
