//! A network's members, and the folder in which their files are laid out.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use itertools::Itertools;
use protocol::Profile;

use super::member::{Member, Role};
use super::shard::Shard;

pub(super) struct Plan {
    pub(super) dir: PathBuf,
    pub(super) profile: Profile,
    pub(super) read_cache_bytes: Option<usize>,
    /// The cores of each machine that several nodes share.
    pub(super) cores: NonZeroUsize,
    base_port: u16,
    members: Vec<Member>,
}

impl Plan {
    pub(super) fn new(dir: PathBuf, profile: Profile, base_port: u16) -> Self {
        let cores = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self { dir, profile, read_cache_bytes: None, cores, base_port, members: Vec::new() }
    }

    /// Adds a member, on the next ports of its machine.
    pub(super) fn add(&mut self, role: Role, host: Option<String>) -> &mut Member {
        let dir = self.dir.join(format!("{role}-{}", self.members_in(role).len()));
        let neighbours = self.members.iter().filter(|member| member.host == host);
        let first_port =
            neighbours.map(|member| member.role.ports()).fold(self.base_port, u16::saturating_add);
        let (region, shard) = (String::new(), Shard::at(self.dir.clone()));
        self.members.push_mut(Member {
            role,
            region,
            dir,
            host,
            first_port,
            works_for: None,
            shard,
        })
    }

    pub(super) fn members(&self) -> Vec<Member> {
        self.members.clone()
    }

    pub(super) fn members_in(&self, role: Role) -> Vec<Member> {
        self.members.iter().filter(|member| member.role == role).cloned().collect()
    }

    /// The ledger keeps a sector's replicas apart by operator, so the nodes of a machine have one.
    /// A sector needs three, so of only two machines the larger has two, and every sector is on both.
    /// On a single machine nothing can be kept apart, and each node has its own.
    pub(super) fn nodes_by_operator(&self) -> Vec<Vec<Member>> {
        let machines =
            self.members_in(Role::Node).into_iter().into_group_map_by(|it| it.host.clone());
        let machines = Vec::from_iter(machines.into_values().sorted_by_key(Vec::len));
        match &machines[..] {
            [only] => only.chunks(1).map(Vec::from).collect(),
            [smaller, larger] => {
                let (one, other) = larger.split_at(larger.len() / 2);
                [smaller, one, other].map(Vec::from).into()
            }
            _ => machines,
        }
    }

    pub(super) fn network_file(&self) -> PathBuf {
        self.dir.join("network.json")
    }

    pub(super) fn treasury_key_file(&self) -> PathBuf {
        self.dir.join("treasury.key")
    }

    /// The first gateway of each shard.
    pub(super) fn first_gateways(&self) -> Vec<Member> {
        let mut gateways = self.members_in(Role::Gateway);
        gateways.dedup_by(|a, b| a.shard == b.shard);
        gateways
    }

    pub(super) fn env_file(&self) -> PathBuf {
        self.dir.join("env")
    }
}
