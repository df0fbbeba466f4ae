//! Four real verifiers in one process, on a small and insecure profile.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Duration;

use client::Network;
use futures::future::try_join_all;
use protocol::calls::question::{Now, Question};
use protocol::{Committee, Genesis, Peer, Profile, SecretKey, Verifier};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use verifier::Config;

pub(crate) const PATIENCE: Duration = Duration::from_secs(240);
pub(crate) const SEGMENT_BYTES: usize = 16 << 10;

pub(crate) struct Rig {
    folder: TempDir,
    pub(crate) members: Vec<Member>,
    pub(crate) treasury: Network,
}

pub(crate) struct Member {
    pub(crate) config: Config,
    pub(crate) verifier: Verifier,
    running: Option<JoinHandle<()>>,
}

impl Rig {
    pub(crate) async fn start() -> Self {
        let mut rig = Self::found().await;
        rig.members.iter_mut().for_each(Member::start);
        rig
    }

    /// A network whose verifiers have yet to start.
    pub(crate) async fn found() -> Self {
        daemon::init_logs();
        let folder = TempDir::new().unwrap();
        let members: Vec<_> = (0..4).map(|index| Member::new(&folder, index)).collect();
        let verifiers: Vec<_> = members.iter().map(|member| member.verifier.clone()).collect();
        let ceremonies = members.iter().map(|member| {
            verifier::ceremony(Config { founders: verifiers.clone(), ..member.config.clone() })
        });
        let key = try_join_all(ceremonies).await.unwrap()[0];
        let profile = Profile {
            insecure: true,
            seal: seal::Params::new(SEGMENT_BYTES, 2).unwrap(),
            slot_ms: 250,
            deadline_ms: 1500,
            window_slots: 8,
            append_ticks: 2000,
            ..Profile::rig()
        };
        let treasury = SecretKey::generate();
        let committee = Committee { epoch: 0, verifiers };
        let genesis = Genesis { key, treasury: treasury.public(), profile, committee };
        std::fs::write(network_file(&folder), serde_json::to_vec(&genesis).unwrap()).unwrap();
        Self { folder, members, treasury: Network::new(genesis, &treasury) }
    }

    pub(crate) fn newcomer(&self) -> Member {
        Member::new(&self.folder, self.members.len())
    }

    /// One verifier's own answer, if it gives one.
    pub(crate) async fn ask<Q: Question>(&self, index: usize, question: &Q) -> Option<Q::Answer> {
        let peer = &self.members[index].verifier.peer;
        self.treasury.client().call(peer, question, PATIENCE).await.ok()?
    }

    /// Waits until this verifier has seen so many more slots judged.
    pub(crate) async fn slots_pass(&self, index: usize, slots: u32) {
        let tick = async || Some(self.ask(index, &Now).await?.tick);
        let from = eventually(tick).await;
        eventually(async || tick().await.filter(|&tick| tick >= from.after(slots))).await;
    }
}

impl Member {
    /// Deletes its checkpoint, blocks and local backup.
    pub(crate) fn lose_ledger(&self) {
        let Config { data_dir, secrets_dir, .. } = &self.config;
        for folder in [data_dir.clone(), secrets_dir.join("blocks"), secrets_dir.join("backup")] {
            std::fs::remove_dir_all(folder).unwrap();
        }
    }

    fn new(folder: &TempDir, index: usize) -> Self {
        let home = folder.path().join(index.to_string());
        let config = Config {
            key_file: home.join("key"),
            network_file: network_file(folder),
            data_dir: home.join("data"),
            secrets_dir: home.join("secrets"),
            listen: free_address(),
            consensus_listen: free_address(),
            metrics_listen: free_address(),
            timing: Default::default(),
            keep_blocks: None,
            max_log_mb: None,
            backlog_mb_per_s: None,
            decoders: Vec::new(),
            founders: Vec::new(),
        };
        let key = daemon::create_key(&config.key_file).unwrap().public();
        let verifier = Verifier {
            peer: Peer { key, address: config.listen.to_string() },
            consensus_address: config.consensus_listen.to_string(),
        };
        Self { config, verifier, running: None }
    }

    /// The ports and folders of an earlier run in this process take a moment to come free.
    pub(crate) fn start(&mut self) {
        let config = self.config.clone();
        self.running = Some(tokio::spawn(async move {
            while let Err(error) = verifier::run(config.clone()).await {
                use {consensus::Error::Listen as Port, verifier::Error::*};
                assert!(matches!(error, Listen(..) | Consensus(Port(_))), "{error}");
                sleep(Duration::from_millis(100)).await;
            }
        }));
    }

    pub(crate) async fn stop(&mut self) {
        let running = self.running.take().unwrap();
        running.abort();
        assert!(running.await.unwrap_err().is_cancelled());
        eventually(async || TcpListener::bind(self.config.consensus_listen).ok()).await;
    }

    pub(crate) async fn metric(&self, name: &str) -> Option<u64> {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let mut socket = tokio::net::TcpStream::connect(self.config.metrics_listen).await.ok()?;
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
        let mut page = String::new();
        socket.read_to_string(&mut page).await.ok()?;
        page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
    }
}

fn network_file(folder: &TempDir) -> PathBuf {
    folder.path().join("network.json")
}

/// On a loopback address of its own, where no other socket will take the port.
fn free_address() -> SocketAddr {
    let [a, b, c]: [u8; 3] = rand::random();
    let host = std::net::Ipv4Addr::new(127, a.max(1), b, c.clamp(1, 254));
    TcpListener::bind((host, 0)).unwrap().local_addr().unwrap()
}

pub(crate) async fn eventually<T>(look: impl AsyncFn() -> Option<T>) -> T {
    let found = async {
        loop {
            match look().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    timeout(PATIENCE, found).await.expect("it never came about")
}
