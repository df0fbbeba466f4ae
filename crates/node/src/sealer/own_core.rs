//! A core of its own for each seal that a receipt waits for.
//!
//! With no core idle, the kernel can leave two such seals on one core for seconds, while others run
//! only what could wait. So a seal claims a core and stays on it. The claim is a socket's name, which
//! every process on the machine sees, and which is free again however its holder ends.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// Keeps other seals off the core until it is dropped.
pub(super) struct OwnCore {
    _claim: UnixDatagram,
}

impl OwnCore {
    /// Binds the calling thread, for good, to the core that the kernel chose or the next that is
    /// unclaimed. If there is none, the kernel goes on choosing.
    pub(super) fn claim() -> Option<Self> {
        Self::claim_as("lanternvault-core")
    }

    fn claim_as(prefix: &str) -> Option<Self> {
        let (allowed, here) = (sched_getaffinity(None).ok()?, sched_getcpu());
        let cores = (here..CpuSet::MAX_CPU).chain(0..here);
        cores.filter(|&core| allowed.is_set(core)).find_map(|core| {
            let name = SocketAddr::from_abstract_name(format!("{prefix}-{core}")).ok()?;
            let claim = UnixDatagram::bind_addr(&name).ok()?;
            let mut only = CpuSet::new();
            only.set(core);
            sched_setaffinity(None, &only).ok().map(|()| Self { _claim: claim })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn no_two_seals_have_the_same_core_and_one_too_many_has_none() {
        let prefix = format!("lanternvault-test-{}", std::process::id());
        let claim = || {
            let claim = || Some((OwnCore::claim_as(&prefix)?, sched_getcpu()));
            std::thread::scope(|scope| scope.spawn(claim).join().unwrap())
        };
        let cores = sched_getaffinity(None).unwrap().count() as usize;
        let mut claims: Vec<_> = (0..cores).map(|_| claim().unwrap()).collect();
        assert_eq!(claims.iter().map(|(_, core)| core).collect::<HashSet<_>>().len(), cores);
        assert!(claim().is_none());

        let freed = claims.pop().unwrap().1;
        assert_eq!(claim().unwrap().1, freed);
    }
}
