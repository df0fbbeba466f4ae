//! A process of the shipped binary, and its files.

use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};

use anyhow::Result;
use protocol::{Genesis, SecretKey};
use rig::{Process, Role};
use rustix::process::{Signal, kill_process};

/// It is killed when this is dropped.
pub(crate) struct Member(Process);

impl Member {
    /// Makes its folder and key file. The caller writes its configuration, and starts it.
    pub(crate) fn lay_out(role: Role, index: usize, key: &SecretKey, home: &Path) -> Result<Self> {
        let name = format!("{role:?}").to_lowercase();
        let dir = home.join(format!("{name}-{index}"));
        fs::create_dir_all(dir.join("data"))?;
        fs::write(dir.join("identity.key"), codec::byte_string::print(&key.seed()))?;
        let text = |path: PathBuf| path.to_string_lossy().into_owned();
        let mut argv = vec![text(rig::binary()), name, "run".into()];
        for (option, file) in [("--config", "config.toml"), ("--log", "log"), ("--pid-file", "pid")]
        {
            argv.extend([option.into(), text(dir.join(file))]);
        }
        let (region, metrics) = Default::default();
        let data_dir = dir.join("data");
        Ok(Self(Process { role, id: key.public(), region, dir, data_dir, argv, metrics }))
    }

    pub(crate) fn key_file(&self) -> PathBuf {
        self.dir.join("identity.key")
    }

    /// Writes the genesis, and says where.
    pub(crate) fn network_file(&self, genesis: &Genesis) -> Result<PathBuf> {
        let file = self.dir.join("network.json");
        fs::write(&file, serde_json::to_vec(genesis)?)?;
        Ok(file)
    }
}

impl Deref for Member {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.0
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.pid().inspect(|&pid| _ = kill_process(pid, Signal::KILL));
    }
}
