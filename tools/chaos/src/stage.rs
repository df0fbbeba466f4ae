//! A network under test, with the clients and the observer that a run keeps throughout.

use std::time::Duration;

use anyhow::Result;
use client::Network;
use protocol::Profile;
use rig::{PATIENCE, Rig};
use tokio::time::timeout;

use crate::harm::Machines;
use crate::record::{Goal, Wait};
use crate::sealed::read_sealed_sectors;
use crate::{Clients, Lab, Recorder, Watch};

pub(crate) struct Stage {
    pub(crate) machines: Machines,
    pub(crate) clients: Clients,
    pub(crate) watch: Watch,
    pub(crate) recorder: Recorder,
    pub(crate) profile: Profile,
    /// The network under the gateways' key, which owns every sector.
    owner: Network,
}

impl Stage {
    pub(crate) async fn set(rig: &Rig, seed: u64) -> Result<Self> {
        let (network, profile) = (rig.network(), rig.profile().clone());
        let mut labs = Vec::new();
        let mut race_labs = Vec::new();
        for endpoint in (0..rig.gateways().len()).map(|gateway| rig.s3_endpoint(gateway)) {
            let key = network.genesis().key;
            labs.push(Lab::open(&endpoint, rig.credentials(), key).await?);
            race_labs.push(Lab::open_bucket("races", &endpoint, rig.credentials(), key).await?);
        }
        let nodes = rig.nodes().iter().map(|node| node.id).collect();
        let recorder = Recorder::new(profile.clone(), nodes, rig.verifiers().len());
        let machines = Machines::take_over(rig, recorder.clone(), seed).await?;
        let verifiers = rig.verifiers().into_iter().map(|verifier| (verifier.id, verifier.metrics));
        let watch = Watch::start(network, verifiers.collect(), recorder.clone());
        let clients = Clients::new(labs, race_labs, recorder.clone());
        let key = daemon::load_key(&rig.gateways()[0].config::<gateway::Config>().key_file)?;
        let owner = Network::new(rig.network().genesis().clone(), &key);
        Ok(Self { machines, clients, watch, recorder, profile, owner })
    }

    pub(crate) async fn converge(&mut self) -> Result<bool> {
        let converged = async {
            tokio::join!(self.clients.save_one(), self.watch.until_all_close_a_window());
            self.watch.until(|status| status.under_replicated == 0).await;
        };
        self.machines.during(within(&self.recorder, Goal::Converged, PATIENCE, converged)).await
    }

    /// With the load stopped, waits until all is sealed, and reads it from every replica.
    pub(crate) async fn read_sealed(&mut self) -> Result<bool> {
        let read = async {
            self.watch.until(|status| status.masked_bytes == 0).await;
            let now_ms = self.recorder.now_ms();
            self.recorder.with(|record| record.sealed_read_at_ms = Some(now_ms));
            read_sealed_sectors(&self.owner, &self.recorder).await;
        };
        self.machines.during(within(&self.recorder, Goal::Sealed, PATIENCE, read)).await
    }

    pub(crate) async fn read_back(&mut self) -> Result<bool> {
        let read = within(&self.recorder, Goal::ReadBack, PATIENCE, self.clients.read_back());
        self.machines.during(read).await
    }
}

/// Records how long `work` takes. It waits on past the limit, to show by how much that was missed.
pub(crate) async fn within(
    recorder: &Recorder,
    goal: Goal,
    limit: Duration,
    work: impl Future,
) -> bool {
    let (during, done) = recorder.time(timeout(limit.max(PATIENCE), work)).await;
    let limit_ms = limit.as_millis() as u64;
    recorder.with(|record| record.waits.push(Wait { goal, during, limit_ms }));
    done.is_ok()
}
