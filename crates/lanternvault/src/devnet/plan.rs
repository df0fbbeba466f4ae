//! A network's members, and the folder in which their files are laid out.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use protocol::Profile;

use super::member::{Member, Role};

pub(super) struct Plan {
    pub(super) dir: PathBuf,
    pub(super) profile: Profile,
    /// If there is one, the gateways have one key and one catalogue.
    pub(super) shared_dir: Option<PathBuf>,
    pub(super) postgres: Option<String>,
    pub(super) postgres_ca_file: Option<PathBuf>,
    pub(super) read_cache_bytes: Option<usize>,
    /// The cores of each machine that several nodes share.
    pub(super) cores: NonZeroUsize,
    base_port: u16,
    members: Vec<Member>,
}

impl Plan {
    pub(super) fn new(dir: PathBuf, profile: Profile, base_port: u16) -> Self {
        let cores = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self {
            dir,
            profile,
            shared_dir: None,
            postgres: None,
            postgres_ca_file: None,
            read_cache_bytes: None,
            cores,
            base_port,
            members: Vec::new(),
        }
    }

    /// Adds a member, on the next ports of its machine.
    pub(super) fn add(&mut self, role: Role, host: Option<String>) -> &mut Member {
        let dir = self.dir.join(format!("{role}-{}", self.members_in(role).len()));
        let neighbours = self.members.iter().filter(|member| member.host == host);
        let first_port =
            neighbours.map(|member| member.role.ports()).fold(self.base_port, u16::saturating_add);
        let region = String::new();
        self.members.push_mut(Member { role, region, dir, host, first_port, works_for: None })
    }

    pub(super) fn members(&self) -> Vec<Member> {
        self.members.clone()
    }

    pub(super) fn members_in(&self, role: Role) -> Vec<Member> {
        self.members.iter().filter(|member| member.role == role).cloned().collect()
    }

    pub(super) fn network_file(&self) -> PathBuf {
        self.dir.join("network.json")
    }

    pub(super) fn treasury_key_file(&self) -> PathBuf {
        self.dir.join("treasury.key")
    }

    /// All the gateways share it, so that one access key opens each.
    pub(super) fn tenants_file(&self) -> PathBuf {
        self.dir.join("tenants.toml")
    }

    pub(super) fn env_file(&self) -> PathBuf {
        self.dir.join("env")
    }
}
