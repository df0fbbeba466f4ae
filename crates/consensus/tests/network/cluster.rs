//! Verifiers that can be stopped, cut off and robbed of their disks.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use commonware_cryptography::bls12381::primitives::ops::{self, threshold};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_parallel::Sequential;
use consensus::{Anchor, Class, Config, Handle, Member, Timing};
use futures::future::{join_all, try_join_all};
use protocol::{PublicKey, SecretKey};
use tempfile::TempDir;
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinHandle, JoinSet};

use crate::observer::{self, History, Seen};
use crate::wire::{self, Conditions};

pub(crate) struct Cluster {
    pub configs: Vec<Config>,
    pub history: Arc<Mutex<History>>,
    pub genesis: Option<Anchor>,
    running: Vec<Option<Running>>,
    cut: Vec<watch::Sender<bool>>,
    held: Vec<watch::Sender<bool>>,
    relay_ports: Vec<u16>,
    _folder: TempDir,
}

struct Running {
    handle: Handle,
    seen: watch::Receiver<Seen>,
    stop: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl Running {
    fn describe(&self) -> String {
        let Seen { anchor, behind, .. } = self.seen.borrow().clone();
        format!("at {}, stopped as behind: {behind}, {:?}", anchor.height(), self.handle.status())
    }
}

impl Cluster {
    /// Configures `founders` verifiers and one spare, who reach the founders by host name.
    pub(crate) async fn plan(founders: usize, one_way: Duration) -> Self {
        let folder = tempfile::tempdir().unwrap();
        // An address of its own, so that nobody takes a port while its verifier is down.
        let host = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)];
        let listen = |at: usize| SocketAddr::from((host, 21_000 + at as u16));
        let identities: Vec<_> = (0..=founders).map(|_| SecretKey::generate()).collect();
        let cut: Vec<_> = identities.iter().map(|_| watch::Sender::new(false)).collect();
        let keys: Vec<_> = identities.iter().map(SecretKey::public).collect();
        let mut relay_ports = Vec::new();
        for callee in 0..=founders {
            let (keys, cut) = (keys.clone(), Vec::from_iter(cut.iter().map(|it| it.subscribe())));
            let conditions = move |greeting: &[u8]| {
                let is_named = |key: &PublicKey| greeting.windows(32).any(|bytes| bytes == key.0);
                let ends = [keys.iter().position(is_named)?, callee];
                Some(Conditions { delay: one_way, cut: ends.map(|end| cut[end].clone()) })
            };
            relay_ports.push(wire::relay(listen(callee), conditions).await);
        }
        let mut configs = Vec::new();
        for (me, identity) in identities.iter().enumerate() {
            let peer = |(&key, port)| Member { key, address: format!("localhost:{port}") };
            let peers = keys[..founders].iter().zip(&relay_ports).map(peer).collect();
            configs.push(Config {
                identity: identity.clone(),
                listen: listen(me),
                peers,
                data_dir: folder.path().join(format!("data-{me}")),
                secrets_dir: folder.path().join(format!("secrets-{me}")),
                timing: Timing::default(),
                min_height: 0,
            });
        }
        let running = identities.iter().map(|_| None).collect();
        Self {
            configs,
            history: Arc::default(),
            genesis: None,
            running,
            cut,
            held: identities.iter().map(|_| watch::Sender::new(false)).collect(),
            relay_ports,
            _folder: folder,
        }
    }

    /// Four verifiers, all voting.
    pub(crate) async fn of_four() -> Self {
        Self::plan(4, Duration::ZERO).await.found().await
    }

    pub(crate) async fn found(mut self) -> Self {
        let founders = self.configs.len() - 1;
        let ceremonies = self.configs[..founders].iter().map(consensus::ceremony);
        let anchors = try_join_all(ceremonies).await.unwrap();
        assert!(anchors.iter().all(|anchor| *anchor == anchors[0]));
        self.genesis = anchors.into_iter().next();
        for verifier in 0..founders {
            self.start(verifier, 0).await;
        }
        self.until("all vote", || (0..founders).all(|v| self.handle(v).status().voting)).await;
        self
    }

    /// Starts a verifier from a checkpoint at `height`.
    pub(crate) async fn start(&mut self, verifier: usize, height: u64) {
        let saved = self.history.lock().unwrap().blocks.get(&height).map(|(_, at)| at.clone());
        let anchor = codec::decode(&codec::encode(&saved.or(self.genesis.clone()).unwrap()));
        let config = self.configs[verifier].clone();
        let (handle, blocks) = consensus::start(config, anchor.unwrap()).await.unwrap();
        let (publish, seen) = watch::channel(Seen::of(&blocks));
        let (stop, stopped) = oneshot::channel();
        let (history, held) = (self.history.clone(), self.held[verifier].subscribe());
        let task = tokio::spawn(observer::follow(blocks, history, publish, stopped, held));
        self.running[verifier] = Some(Running { handle, seen, stop, task });
    }

    /// Aborts the verifiers' tasks at once, wherever they are, with no chance to flush.
    pub(crate) async fn stop(&mut self, verifiers: impl IntoIterator<Item = usize>) {
        self.check();
        let abort = |verifier: usize| {
            let Running { stop, task, .. } = self.running[verifier].take().unwrap();
            drop(stop);
            task
        };
        join_all(verifiers.into_iter().map(abort)).await.into_iter().for_each(Result::unwrap);
    }

    pub(crate) fn cut_off(&self, verifier: usize, cut: bool) {
        self.cut[verifier].send_replace(cut);
    }

    /// Keeps a verifier's application from asking for its next block, while its consensus goes on.
    pub(crate) fn hold(&self, verifier: usize, held: bool) {
        self.held[verifier].send_replace(held);
    }

    pub(crate) fn handle(&self, verifier: usize) -> &Handle {
        &self.running[verifier].as_ref().unwrap().handle
    }

    pub(crate) fn seen(&self, verifier: usize) -> Seen {
        self.running[verifier].as_ref().unwrap().seen.borrow().clone()
    }

    pub(crate) fn height(&self, verifier: usize) -> u64 {
        self.seen(verifier).anchor.height()
    }

    /// As the ledger names it. This address is relayed too, so a cut outlasts a change of committee.
    pub(crate) fn member(&self, verifier: usize) -> Member {
        let address = format!("127.0.0.1:{}", self.relay_ports[verifier]);
        Member { key: self.configs[verifier].identity.public(), address }
    }

    /// Submits a fresh transaction at the first of `verifiers`, and waits until all have it.
    pub(crate) async fn order_one(&self, verifiers: &[usize]) -> u64 {
        let transaction = random_bytes(100);
        self.handle(verifiers[0]).submit(Class::Client, transaction.clone()).unwrap();
        self.delivered(&transaction, verifiers).await
    }

    pub(crate) async fn delivered(&self, transaction: &Bytes, verifiers: &[usize]) -> u64 {
        let height = || self.history.lock().unwrap().heights.get(transaction).copied();
        let has_it = |&verifier: &usize| height().is_some_and(|at| self.height(verifier) >= at);
        self.until("a transaction is delivered", || verifiers.iter().all(has_it)).await;
        height().unwrap()
    }

    /// Whether these verifiers' shares make a signature under the key that the ceremony made.
    pub(crate) fn can_sign(&self, verifiers: &[usize]) -> bool {
        let sign = |&verifier: &usize| {
            Some(threshold::sign_message::<MinSig>(&self.seen(verifier).share?, b"test", b"hello"))
        };
        let parts: Vec<_> = verifiers.iter().filter_map(sign).collect();
        let key = self.genesis.as_ref().unwrap().sharing().public();
        threshold::recover(self.seen(verifiers[0]).anchor.sharing(), &parts, &Sequential).is_ok_and(
            |whole| ops::verify_message::<MinSig>(key, b"test", b"hello", &whole).is_ok(),
        )
    }

    /// Keeps submitting at these verifiers until the result is dropped.
    pub(crate) fn load(&self, verifiers: &[usize]) -> JoinSet<()> {
        let submit = |&verifier: &usize| {
            let handle = self.handle(verifier).clone();
            async move {
                loop {
                    let _ = handle.submit(Class::Client, random_bytes(500));
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
            }
        };
        verifiers.iter().map(submit).collect()
    }

    /// Waits for a condition, checking the promises meanwhile.
    pub(crate) async fn until(&self, what: &str, condition: impl Fn() -> bool) {
        let began = Instant::now();
        while !condition() {
            self.check();
            let states = self.running.iter().flatten().map(Running::describe);
            assert!(began.elapsed().as_secs() < 120, "never: {what}: {:?}", Vec::from_iter(states));
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        self.check();
    }

    fn check(&self) {
        assert_eq!(self.history.lock().unwrap().contradictions, [""; 0]);
        for running in self.running.iter().flatten() {
            assert_eq!(running.handle.status().double_votes, 0);
        }
    }
}

pub(crate) fn random_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes.into()
}

/// The names in a folder, sorted.
pub(crate) fn list(folder: &Path) -> Vec<String> {
    let entries = std::fs::read_dir(folder).unwrap();
    let mut names: Vec<_> =
        entries.map(|e| e.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// Makes `to` a copy of `from`.
pub(crate) fn copy_folder(from: &Path, to: &Path) {
    let _ = std::fs::remove_dir_all(to);
    assert!(
        std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success()
    );
}
