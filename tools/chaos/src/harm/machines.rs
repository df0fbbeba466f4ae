//! Runs every member behind the shim, harms it, and starts it again as a service manager would.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rig::{Process, Rig};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::time::sleep;

use super::control::Control;
use super::{Ailment, Harm, Loss, Member, disks};
use crate::Recorder;
use crate::record::{Exit, Harmed};

const TEND_PAUSE: Duration = Duration::from_millis(20);
/// Before a process that ended by itself is started again.
const RESTART_PAUSE: Duration = Duration::from_secs(1);
/// Between SIGTERM and SIGKILL.
const STOP_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct Machines {
    machines: BTreeMap<Member, Machine>,
    control: Control,
    /// By their places in the record.
    in_force: BTreeMap<usize, Harm>,
    recorder: Recorder,
    dice: ChaCha8Rng,
}

struct Machine {
    process: Process,
    /// What a verifier keeps in its machine's memory.
    note: Option<PathBuf>,
    child: Option<Child>,
    started_ms: u64,
    paused: bool,
    asked_to_stop: Option<Instant>,
    next_start: Instant,
}

impl Machines {
    /// Replaces the rig's processes with our own.
    pub(crate) async fn take_over(rig: &Rig, recorder: Recorder, seed: u64) -> Result<Self> {
        let nodes = (0..).map(Member::Node).zip(rig.nodes());
        let verifiers = (0..).map(Member::Verifier).zip(rig.verifiers());
        let gateways = (0..).map(Member::Gateway).zip(gateways_of(rig));
        let mut machines = BTreeMap::new();
        for (member, process) in gateways.chain(verifiers).chain(nodes) {
            process.kill().await;
            let (child, started_ms, paused, asked_to_stop) = Default::default();
            let next_start = Instant::now();
            let note = matches!(member, Member::Verifier(_))
                .then(|| verifier::note_file(&rig.network().genesis().key, process.id));
            machines.insert(
                member,
                Machine { process, note, child, started_ms, paused, asked_to_stop, next_start },
            );
        }
        let control = Control::create(&rig.path(""), machines.keys().copied().collect())?;
        let dice = ChaCha8Rng::seed_from_u64(seed);
        let mut all = Self { machines, control, in_force: BTreeMap::new(), recorder, dice };
        all.tend()?;
        Ok(all)
    }

    /// Looks after the processes until `work` is done.
    pub(crate) async fn during<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        tokio::pin!(work);
        loop {
            tokio::select! {
                done = &mut work => return Ok(done),
                () = sleep(TEND_PAUSE) => self.tend()?,
            }
        }
    }

    /// Each panic in any member's log, with the file that it came from.
    pub(crate) fn panics(&self) -> Vec<(Member, String)> {
        let mut panics = Vec::new();
        for (&member, machine) in &self.machines {
            let log = machine.process.log();
            let files = log.lines().filter_map(|line| line.split_once(" panicked at "));
            panics.extend(files.map(|(_, file)| (member, file.into())));
        }
        panics
    }

    /// Returns what [`Machines::lift`] takes.
    pub(crate) fn inflict(&mut self, harm: Harm) -> Result<usize> {
        let harmed = Harmed { during: self.recorder.now_ms()..u64::MAX, harm: harm.clone() };
        let id = self.recorder.with(|record| {
            record.harms.push(harmed);
            record.harms.len() - 1
        });
        self.in_force.insert(id, harm.clone());
        self.control.set(&Vec::from_iter(self.in_force.values()))?;
        for (&member, machine) in &mut self.machines {
            if let Some(ailment) = harm.ailment_of(member) {
                machine.fall_ill(member, ailment, &mut self.dice)?;
                // Only a reboot makes verifiers wait for witnesses. A draw here would change each seed's run.
                if ailment == Ailment::Killed && id.is_multiple_of(2) {
                    machine.clear_memory();
                }
            }
        }
        self.tend().map(|()| id)
    }

    pub(crate) fn lift(&mut self, id: usize) -> Result<()> {
        let harm = self.in_force.remove(&id).expect("a harm in force");
        for (&member, machine) in &mut self.machines {
            if let Some(ailment) = harm.ailment_of(member) {
                machine.recover(member, ailment)?;
            }
        }
        self.recorder.with(|record| record.harms[id].during.end = self.recorder.now_ms());
        self.control.set(&Vec::from_iter(self.in_force.values()))?;
        self.tend()
    }

    /// Kills a member, lets `change` alter its command line or its files, and starts it again.
    pub(crate) fn restart(
        &mut self,
        member: Member,
        change: impl FnOnce(&mut Process),
    ) -> Result<()> {
        let machine = self.machines.get_mut(&member).expect("a member");
        machine.kill()?;
        change(&mut machine.process);
        self.tend()
    }

    /// Whether a harm that is in force keeps this member dead.
    pub(crate) fn is_dead(&self, member: Member) -> bool {
        self.in_force.values().any(|harm| harm.ailment_of(member) == Some(Ailment::Killed))
    }

    fn tend(&mut self) -> Result<()> {
        for (&member, machine) in &mut self.machines {
            let is =
                |ailment| self.in_force.values().any(|h| h.ailment_of(member) == Some(ailment));
            if let Some(status) = machine.reap()? {
                let exit =
                    Exit { during: machine.started_ms..self.recorder.now_ms(), member, status };
                self.recorder.with(|record| record.exits.push(exit));
            }
            let is_due = machine.child.is_none() && machine.next_start <= Instant::now();
            if is_due && !is(Ailment::Killed) {
                machine.started_ms = self.recorder.now_ms();
                machine.start(member, &self.control)?;
            }
            machine.hold_still(is(Ailment::Paused))?;
        }
        Ok(())
    }
}

/// A shared catalogue counts as the last gateway's disk: by the time that is harmed, the others have
/// been stopped. It lies outside their folders, so the shim never makes it slow or full.
fn gateways_of(rig: &Rig) -> Vec<Process> {
    let mut gateways = rig.gateways();
    if let [_, .., last] = &mut gateways[..] {
        last.data_dir = last.config::<gateway::Config>().shared_dir.expect("a shared catalogue");
    }
    gateways
}

impl Machine {
    fn fall_ill(&mut self, member: Member, ailment: Ailment, dice: &mut ChaCha8Rng) -> Result<()> {
        match ailment {
            Ailment::Killed | Ailment::NarrowUplink(_) => self.kill(),
            Ailment::Restarted => {
                self.asked_to_stop = self.child.is_some().then(Instant::now);
                self.signal(Signal::TERM)
            }
            Ailment::Emptied(loss) => self.kill().and_then(|()| disks::empty(&self.process, loss)),
            Ailment::RolledBack(loss) => {
                self.hold_still(true)?;
                disks::back_up(&self.process, loss)
            }
            Ailment::Flipped => {
                if matches!(member, Member::Node(_)) {
                    self.hold_still(true)
                } else {
                    self.kill()
                }?;
                let folders = disks::folders(&self.process, all_data(member));
                folders.iter().try_for_each(|folder| disks::flip_bits(folder, dice))
            }
            Ailment::Rotten(files) => {
                self.hold_still(true)?;
                disks::flip_bits(&files.folder(&self.process), dice)
            }
            Ailment::Deleted(files) => {
                self.hold_still(true)?;
                disks::delete(&self.process, files)
            }
            Ailment::Hollowed => self.hold_still(true).map(|()| disks::hollow(&self.process)),
            _ => Ok(()),
        }
    }

    fn recover(&mut self, member: Member, ailment: Ailment) -> Result<()> {
        match ailment {
            Ailment::RolledBack(loss) => {
                self.kill()?;
                // Otherwise a verifier's note would show the rollback, and no witness would have to.
                self.clear_memory();
                disks::restore(&self.process, loss)
            }
            Ailment::Flipped if !matches!(member, Member::Node(_)) => {
                self.kill().and_then(|()| disks::empty(&self.process, all_data(member)))
            }
            _ => Ok(()),
        }
    }

    fn start(&mut self, member: Member, control: &Control) -> Result<()> {
        let mut command = Command::new(&self.process.argv[0]);
        command.args(&self.process.argv[1..]).stdin(Stdio::null());
        command.stdout(Stdio::null()).stderr(Stdio::null());
        control.preload(&mut command, member, &self.process.dir);
        (self.child, self.paused, self.asked_to_stop) = (Some(command.spawn()?), false, None);
        Ok(())
    }

    /// How it ended, if it has done so unasked.
    fn reap(&mut self) -> Result<Option<String>> {
        if self.asked_to_stop.is_some_and(|asked| asked.elapsed() > STOP_PATIENCE) {
            self.kill()?;
        }
        let ended = self.child.as_mut().map(Child::try_wait).transpose()?.flatten();
        let Some(status) = ended else { return Ok(None) };
        self.child = None;
        if self.asked_to_stop.is_some() {
            return Ok(None);
        }
        self.next_start = Instant::now() + RESTART_PAUSE;
        Ok(Some(status.to_string()))
    }

    fn kill(&mut self) -> Result<()> {
        if let Some(mut child) = self.child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    fn clear_memory(&self) {
        if let Some(note) = &self.note {
            _ = std::fs::remove_file(note);
        }
    }

    /// Returns only once every thread has stopped, so that its disk can be copied.
    fn hold_still(&mut self, still: bool) -> Result<()> {
        if std::mem::replace(&mut self.paused, still) == still {
            return Ok(());
        }
        self.signal(if still { Signal::STOP } else { Signal::CONT })?;
        if let (true, Some(child)) = (still, &self.child) {
            let events = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(child)), events)?;
        }
        Ok(())
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.child.iter().try_for_each(|child| kill_process(Pid::from_child(child), signal))?)
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        _ = self.kill();
    }
}

/// All that a member stores, but for its keys and votes.
fn all_data(member: Member) -> Loss {
    if matches!(member, Member::Verifier(_)) { Loss::Ledger } else { Loss::Data }
}
