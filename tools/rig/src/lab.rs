//! Using the network: the command line, S3 and the ledger.

use std::ffi::OsStr;

use bytes::Bytes;
use client::Network;
use client::s3::{Credentials, S3, S3Error};
use daemon::lock;
use gateway::{AccessKey, Tenants};
use protocol::calls::report::{NodeStatus, Status, Verdict};
use protocol::{Credits, Receipt, Window};
use tokio::process::Command;

use crate::{Process, Ran, Rig, binary, wait_for};

/// Where [`Rig::save`] and [`Rig::read`] keep files.
pub const BUCKET: &str = "lab";

impl Rig {
    /// A program as it would run in the rig's folder, after `source devnet/env`.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.path("")).envs(&lock(&self.described).env);
        command
    }

    /// Runs `lanternvault`. It signs as the treasury unless given another `--key`.
    pub async fn cli(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Ran {
        Ran::of(self.command(binary()).args(args)).await
    }

    /// Runs the AWS CLI, with none of the user's own settings.
    pub async fn aws(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Ran {
        let mut aws = self.command("aws");
        Ran::of(aws.env("AWS_CONFIG_FILE", "/dev/null").env_remove("AWS_PROFILE").args(args)).await
    }

    /// A new client of the first gateway. Keep it, to keep its connections.
    pub fn s3(&self) -> S3 {
        self.s3_at(0)
    }

    /// A new client of any gateway. Unless the network was given a read cache, its reads bypass the
    /// nodes' unsealed copies too, so that one which succeeds shows that a replica is sound.
    pub fn s3_at(&self, gateway: usize) -> S3 {
        let s3 = self.s3_with_caches(gateway);
        if self.setup.read_cache_mib == 0 { s3.bypassing_cache() } else { s3 }
    }

    /// A new client whose reads are a lab's ordinary ones.
    pub fn s3_with_caches(&self, gateway: usize) -> S3 {
        S3::new(&self.s3_endpoint(gateway), self.credentials()).expect("an endpoint")
    }

    /// A new tenant of the first gateway.
    pub fn add_tenant(&self, name: &str, credit: Credits) -> (AccessKey, S3) {
        let config: gateway::Config = self.gateways()[0].config();
        let key = Tenants::edit(&config.tenants_file, |tenants| tenants.enrol(name, credit));
        let key = key.expect("a new tenant");
        let credentials = Credentials::new(&key.id, key.secret.expose());
        (key, S3::new(&self.s3_endpoint(0), credentials).expect("an endpoint"))
    }

    /// The devnet's access key.
    pub fn credentials(&self) -> Credentials {
        let env = &lock(&self.described).env;
        Credentials::new(&env["AWS_ACCESS_KEY_ID"], &env["AWS_SECRET_ACCESS_KEY"])
    }

    /// Where a gateway serves S3.
    pub fn s3_endpoint(&self, gateway: usize) -> String {
        lock(&self.described).s3_endpoints[gateway].clone()
    }

    /// The ledger, under the treasury's key.
    pub fn network(&self) -> Network {
        let key = daemon::load_key(&self.path("devnet/treasury.key")).expect("a key");
        Network::open(&self.path("devnet/network.json"), &key).expect("a genesis")
    }

    /// Makes a bucket whose files end with their first term.
    pub async fn make_bucket_without_renewal(&self, bucket: &str) {
        let s3 = self.s3();
        s3.ensure_bucket(bucket).await.expect("a bucket");
        s3.switch_renewal(bucket, false).await.expect("a setting");
    }

    /// Saves a file at the first try, and checks its receipt.
    pub async fn save(&self, key: &str, bytes: &Bytes) -> Receipt {
        let s3 = self.s3();
        s3.ensure_bucket(BUCKET).await.expect("a bucket");
        s3.put(BUCKET, key, bytes.clone()).await.expect("an upload");
        let receipt = s3.receipt(BUCKET, key).await.expect("a receipt");
        client::verify_with_data(&receipt, &self.network().genesis().key, &bytes[..])
            .expect("a receipt for these bytes");
        receipt
    }

    /// Reads a file through the first gateway.
    pub async fn read(&self, key: &str) -> Result<Bytes, S3Error> {
        self.s3().get(BUCKET, key).await.map(Bytes::from)
    }

    /// Reads a file straight from the nodes with the command line, which checks the receipt too.
    pub async fn read_by_receipt(&self, receipt: &Receipt) -> Result<Bytes, Ran> {
        let json = serde_json::to_vec(receipt).expect("plain data");
        std::fs::write(self.path("read.receipt"), json).expect("a writable folder");
        match self.cli(["get", "read.receipt", "read.out"]).await {
            ran if ran.succeeded => {
                Ok(std::fs::read(self.path("read.out")).expect("a file").into())
            }
            ran => Err(ran),
        }
    }

    /// Kills the first gateway, lets `meanwhile` at its files, and starts it again.
    pub async fn restart_gateway(&self, meanwhile: impl FnOnce(&Process)) {
        let gateway = &self.gateways()[0];
        gateway.kill().await;
        meanwhile(gateway);
        gateway.restart().await;
    }

    /// Waits until the first gateway says that an upload would succeed.
    pub async fn wait_for_gateway(&self) {
        let s3 = self.s3();
        wait_for("the gateway to be ready", async || s3.is_ready().await).await;
    }

    /// What `status` prints.
    pub async fn status(&self) -> Status {
        self.cli(["status", "--json"]).await.json()
    }

    /// Waits until every replica of everything is sealed.
    pub async fn wait_until_sealed(&self) {
        wait_for("every seal", async || self.status().await.masked_bytes == 0).await;
    }

    /// Waits until the sealed copies are the only ones, so that damage to them cannot be healed
    /// from a masked one. Every node must be running.
    pub async fn wait_until_tails_are_deleted(&self) {
        self.wait_until_sealed().await;
        let has_tail = |node: &Process| {
            let files = std::fs::read_dir(node.data_dir.join("tails-1")).into_iter().flatten();
            files.flatten().any(|file| file.metadata().is_ok_and(|it| it.len() > 0))
        };
        wait_for("masked pages to go", async || !self.nodes().iter().any(has_tail)).await;
    }

    /// What `status` prints of one node.
    pub async fn node_status(&self, node: &Process) -> NodeStatus {
        self.status().await.nodes.into_iter().find(|status| status.id == node.id).expect("a node")
    }

    /// What `verdicts` prints.
    pub async fn verdicts(&self) -> Vec<Verdict> {
        self.cli(["verdicts", "--json"]).await.json_lines()
    }

    /// Waits until the open window has closed, and `more` after it. Returns the last of them.
    pub async fn wait_for_windows(&self, more: u32) -> Window {
        let last = self.status().await.window.after(more);
        wait_for("windows to close", async || self.status().await.window > last).await;
        last
    }
}

/// Fresh bytes, which no cache has seen.
pub fn random_bytes(size_bytes: usize) -> Bytes {
    let mut bytes = vec![0; size_bytes];
    rand::fill(&mut bytes[..]);
    bytes.into()
}
