//! Our side of the shim. `shim/control.h` has the layout of the file that steers it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::{Ailment, Harm, Member, Trouble};

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));
const MEMBERS: usize = 64;
/// More than the shim maps.
const FILE_BYTES: u64 = 1 << 20;

pub(super) struct Control {
    folder: PathBuf,
    file: File,
    members: Vec<Member>,
}

impl Control {
    pub(super) fn create(folder: &Path, members: Vec<Member>) -> io::Result<Self> {
        assert!(members.len() <= MEMBERS, "the shim knows {MEMBERS} members");
        fs::write(folder.join("shim.so"), SHIM)?;
        let file = File::create(folder.join("control"))?;
        file.set_len(FILE_BYTES)?;
        Ok(Self { folder: folder.into(), file, members })
    }

    /// Makes `command` start `member`, whose folder is `home`, behind the shim.
    pub(super) fn preload(&self, command: &mut Command, member: Member, home: &Path) {
        let number = self.members.iter().position(|&known| known == member).expect("a member");
        command.env("LD_PRELOAD", rig::preload_list(&self.folder.join("shim.so")));
        command.env("CHAOS_CONTROL", self.folder.join("control"));
        command.env("CHAOS_MEMBER", number.to_string()).env("CHAOS_HOME", home);
    }

    /// From now on just these harms are in force.
    pub(super) fn set(&self, harms: &[&Harm]) -> io::Result<()> {
        let mut machines = [[0; 5]; MEMBERS];
        let mut links = vec![[[0; 3]; MEMBERS]; MEMBERS];
        for (harm, (number, &member)) in
            itertools::iproduct!(harms, self.members.iter().enumerate())
        {
            let [clock_s, disk_full, sync_fails, disk_delay_ms, uplink_bytes_s] =
                &mut machines[number];
            match harm.ailment_of(member) {
                Some(Ailment::ClockJump(by_s)) => *clock_s += by_s,
                Some(Ailment::DiskFull | Ailment::Hollowed) => *disk_full = 1,
                Some(Ailment::SyncFails) => *sync_fails = 1,
                Some(Ailment::SlowDisk(ms)) => *disk_delay_ms += ms as i32,
                Some(Ailment::NarrowUplink(bytes_s)) => *uplink_bytes_s = bytes_s as i32,
                _ => {}
            }
            for ([cut, delay_ms, loss_percent], &to) in links[number].iter_mut().zip(&self.members)
            {
                match harm.trouble_between(member, to) {
                    Some(Trouble::Cut) => *cut = 1,
                    Some(Trouble::Delay(ms)) => *delay_ms += ms as i32,
                    Some(Trouble::Lossy(percent)) => *loss_percent = percent as i32,
                    None => {}
                }
            }
        }
        let words = machines.as_flattened().iter().chain(links.as_flattened().as_flattened());
        self.file
            .write_all_at(&words.flat_map(|word: &i32| word.to_ne_bytes()).collect::<Vec<_>>(), 0)
    }
}
