//! What a node does unasked: repair for the network, and care of its own replicas and disks.

mod audit;
mod disks;
mod heal;
mod masked_pages;
mod offer;
mod quarantine;
mod reconcile;
mod redeem;
mod release;
mod repair;
mod restore;
mod reuse;
mod wounds;

use std::sync::Arc;
use std::time::Duration;

use daemon::Jobs;

pub(crate) use repair::refusal_timeout;
pub(crate) use wounds::Wounds;

use crate::Node;
use crate::error::Setback;

impl Node {
    /// Starts sealing, and everything that the node does unasked.
    pub fn start_jobs(self: &Arc<Self>, jobs: &mut Jobs) {
        let slot = self.profile().slot();
        jobs.spawn("seal", self.seal_queue.clone().run());
        jobs.spawn("disks", self.clone().watch_disks());
        jobs.spawn("old tails", self.clone().copy_in_old_tails());
        jobs.spawn("unsealed", self.clone().sweep_unsealed());
        jobs.spawn("traffic", self.clone().meter_traffic());
        jobs.spawn("scrub", self.clone().scrub());
        jobs.spawn("repair", self.clone().take_repairs());
        jobs.spawn("directory", self.discovery.directory.clone().follow(self.network.clone()));
        jobs.spawn("witness", self.witness.clone().follow(self.network.clone()));
        self.repeat(jobs, "offer", slot, Self::keep_offer_true);
        self.repeat(jobs, "release", slot, Self::announce_release);
        self.repeat(jobs, "audit", Duration::ZERO, Self::audit);
        self.repeat(jobs, "redeem", Duration::ZERO, Self::redeem_copies);
        self.repeat(jobs, "heal", Duration::ZERO, Self::heal_some);
        self.repeat(jobs, "quarantine", Duration::ZERO, Self::search_quarantine);
        jobs.spawn("standby", self.clone().offer_standby_copies());
        jobs.spawn("reclaim", self.clone().reclaim_masked());
        self.tails.start_jobs(jobs);
    }

    fn repeat<F: Future<Output = Result<(), Setback>> + Send + 'static>(
        self: &Arc<Self>,
        jobs: &mut Jobs,
        name: &'static str,
        pause: Duration,
        job: fn(Arc<Self>) -> F,
    ) {
        let node = self.clone();
        jobs.repeat(name, pause, move || job(node.clone()));
    }
}
