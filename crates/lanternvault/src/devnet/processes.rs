//! Starting, watching and stopping a devnet's processes. Nothing here restarts one.

use std::collections::BTreeSet;
use std::fs::File;
use std::future::pending;
use std::io;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use daemon::PidFile;
use futures::future::select_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

use super::member::Member;
use super::plan::Plan;
use super::shape::Settled;

/// How long a process gets to heed a signal.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_PAUSE: Duration = Duration::from_millis(20);

pub(super) struct Processes {
    members: Vec<Member>,
    /// Every child has this file as its stdin, so a lock on it lasts while any of them does.
    tether: File,
    children: Vec<(Member, Child)>,
    started: Vec<(Member, u32)>,
}

impl Processes {
    pub(super) fn new(plan: &Plan) -> Result<Self> {
        let path = plan.dir.join("tether");
        let tether = File::options().read(true).append(true).create(true).open(&path);
        let tether = tether.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { members: plan.members(), tether, children: Vec::new(), started: Vec::new() })
    }

    /// Stops whatever outlived the last devnet here, and waits for its ports. One that was just
    /// starting holds no pid file yet, and one that is just ending no longer does.
    pub(super) async fn take_over(&mut self, settled: &Settled) -> Result<()> {
        let deadline = Instant::now() + 2 * STOP_TIMEOUT;
        loop {
            self.stop().await;
            let alone = self.tether.try_lock().context("a process of the last start will not stop");
            match alone.and_then(|()| settled.check_ports()) {
                Err(_) if Instant::now() < deadline => sleep(POLL_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    pub(super) fn start(&mut self, member: &Member, verb: &str) -> Result<()> {
        let argv = member.argv(verb)?;
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).stdin(self.tether.try_clone()?);
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        let child = command.spawn().with_context(|| format!("cannot run {}", argv[0]))?;
        self.started.extend(child.id().map(|pid| (member.clone(), pid)));
        self.children.push((member.clone(), child));
        Ok(())
    }

    /// What was started since the last [`Processes::finish`], whether or not it is still running.
    pub(super) fn started(&self) -> &[(Member, u32)] {
        &self.started
    }

    /// Waits for a child to succeed, and for the others a while longer. It stops any that are left
    /// then, and returns the one thing that the rest printed.
    pub(super) async fn finish(&mut self, patience: Duration) -> Result<String> {
        let mut printed = BTreeSet::new();
        while !self.children.is_empty() {
            let patience = if printed.is_empty() { Duration::MAX } else { patience };
            let Ok((member, mut child, status)) = timeout(patience, self.next_exit()).await else {
                self.stop().await;
                break;
            };
            let succeeded = status.as_ref().is_ok_and(ExitStatus::success);
            ensure!(succeeded, obituary(&member, child, status).await);
            printed.insert(read_all(child.stdout.take()).await);
        }
        self.started.clear();
        ensure!(printed.len() == 1, "the processes disagree: start again");
        Ok(printed.into_iter().collect())
    }

    /// Waits for a child to end, and says so in one line.
    pub(super) async fn next_death(&mut self) -> String {
        let (member, child, status) = self.next_exit().await;
        obituary(&member, child, status).await
    }

    async fn next_exit(&mut self) -> (Member, Child, io::Result<ExitStatus>) {
        if self.children.is_empty() {
            return pending().await;
        }
        let exits = self.children.iter_mut().map(|(_, child)| Box::pin(child.wait()));
        let (status, index, _) = select_all(exits).await;
        let (member, child) = self.children.swap_remove(index);
        (member, child, status)
    }

    /// Stops every member, also those that someone else has started from their `argv`.
    pub(super) async fn stop(&mut self) {
        for signal in [Signal::TERM, Signal::KILL] {
            let deadline = Instant::now() + STOP_TIMEOUT;
            while self.signal_all(signal) && Instant::now() < deadline {
                sleep(POLL_PAUSE).await;
            }
        }
    }

    /// Says whether any was running. A gateway that is told twice does not wait for its uploads.
    fn signal_all(&mut self, signal: Signal) -> bool {
        let running = self.running();
        for &pid in &running {
            // It may have ended since we looked. If it is paused, it must wake to hear us.
            _ = kill_process(pid, signal).and_then(|()| kill_process(pid, Signal::CONT));
        }
        !running.is_empty()
    }

    fn running(&mut self) -> Vec<Pid> {
        self.children.retain_mut(|(_, child)| matches!(child.try_wait(), Ok(None)));
        let ours = self.children.iter().filter_map(|(_, child)| Pid::from_raw(child.id()? as i32));
        let mut pids: Vec<_> = ours.collect();
        let holders = self.members.iter().filter_map(|member| PidFile::holder(&member.pid_file()));
        pids.extend(holders.filter(|pid| !pids.contains(pid)).collect::<Vec<_>>());
        pids
    }
}

async fn obituary(member: &Member, mut child: Child, status: io::Result<ExitStatus>) -> String {
    let last_words = read_all(child.stderr.take()).await;
    let why = match last_words.lines().last() {
        Some(line) => line.trim_start_matches("error: ").to_owned(),
        None => status.map_or_else(|error| error.to_string(), |status| status.to_string()),
    };
    format!("a {} has stopped ({why}): see {}", member.role, member.log_file().display())
}

/// A process writes at most a line to these pipes, since its log goes to a file.
async fn read_all(pipe: Option<impl AsyncReadExt + Unpin>) -> String {
    let mut text = String::new();
    if let Some(mut pipe) = pipe {
        _ = pipe.read_to_string(&mut text).await;
    }
    text
}
