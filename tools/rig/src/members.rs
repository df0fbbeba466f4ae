//! Who is in the network, and how others join it.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::sync::Mutex;

use daemon::lock;
use protocol::{Peer, PublicKey, Receipt};

use crate::{Process, Rig, Role, wait_for};

impl Rig {
    /// Every member, running or not.
    pub fn processes(&self) -> Vec<Process> {
        lock(&self.described).processes.clone()
    }

    /// The nodes.
    pub fn nodes(&self) -> Vec<Process> {
        self.all(Role::Node)
    }

    /// The verifiers.
    pub fn verifiers(&self) -> Vec<Process> {
        self.all(Role::Verifier)
    }

    /// The gateways.
    pub fn gateways(&self) -> Vec<Process> {
        self.all(Role::Gateway)
    }

    fn all(&self, role: Role) -> Vec<Process> {
        self.processes().into_iter().filter(|process| process.role == role).collect()
    }

    /// The member with this key.
    pub fn process(&self, id: &PublicKey) -> Process {
        self.processes().into_iter().find(|process| process.id == *id).expect("a member")
    }

    /// The nodes that a receipt names: three for each sector.
    pub fn holders(&self, receipt: &Receipt) -> Vec<Process> {
        receipt.replicas().map(|(_, replica)| self.process(&replica.node)).collect()
    }

    /// Registers a node with an operator of its own, starts it, and waits until it answers.
    pub async fn add_node(&self, region: &str) -> Process {
        let node = self.register_node(region).await;
        node.restart().await;
        let present = async || self.node_status(&node).await.present;
        wait_for("a new node to answer", present).await;
        node
    }

    /// Puts a node on the ledger from the command line, as its operator would. It is not started.
    pub async fn register_node(&self, region: &str) -> Process {
        let metrics = free_address();
        let node = self.lay_out(Role::Node, region, metrics).await;
        let like = &self.nodes()[0];
        let config = node::Config {
            key_file: node.dir.join("identity.key"),
            data_dir: node.data_dir.clone(),
            listen: free_address(),
            metrics_listen: Some(metrics),
            ..like.config()
        };
        node.write_config(&config);
        let (config_file, key) = (node.file("config.toml"), node.file("operator.key"));

        let operator = self.cli(["key", "new", &key]).await.ok();
        self.cli(["treasury", "admit", &operator, "--name=A newcomer", "--region", region])
            .await
            .ok();
        self.cli(["treasury", "issue", &operator, "1000000000000"]).await.ok();
        self.cli(["node", "register", "--config", &config_file, "--region", region, "--key", &key])
            .await
            .ok();
        node
    }

    /// Starts a new verifier, gives it this one's seat from the command line, and waits for the
    /// handover. The old one is left running.
    pub async fn replace_verifier(&self, old: &Process) -> Process {
        let new = self.name_verifier(old).await;
        let is_seated = async || self.status().await.committee.seat_of(&new.id).is_some();
        wait_for("the handover", is_seated).await;
        new
    }

    /// The same, without the wait.
    pub async fn name_verifier(&self, old: &Process) -> Process {
        let metrics = free_address();
        let new = self.lay_out(Role::Verifier, "elsewhere", metrics).await;
        let config = verifier::Config {
            key_file: new.dir.join("identity.key"),
            data_dir: new.data_dir.clone(),
            secrets_dir: new.dir.join("secrets"),
            listen: free_address(),
            consensus_listen: free_address(),
            metrics_listen: metrics,
            founders: Vec::new(),
            ..old.config()
        };
        new.write_config(&config);
        new.restart().await;

        let [old_key, new_key] = [old.id, new.id].map(|key| key.to_string());
        let address = format!("--address={}", config.listen);
        let consensus = format!("--consensus-address={}", config.consensus_listen);
        let replace = ["treasury", "replace-verifier", &old_key, &new_key, &address, &consensus];
        self.cli(replace).await.ok();
        new
    }

    /// Starts a decoder, restarts this verifier with it, and waits until the two are in touch.
    pub async fn add_decoder(&self, verifier: &Process) -> Process {
        let (listen, metrics) = (free_address(), free_address());
        let decoder = self.lay_out(Role::Decoder, "elsewhere", metrics).await;
        decoder.write_config(&verifier::DecoderConfig {
            key_file: decoder.dir.join("identity.key"),
            verifier: verifier.id,
            listen,
            metrics_listen: Some(metrics),
        });
        decoder.restart().await;
        let address = listen.to_string();
        let peer = Peer { key: decoder.id, address: address.clone() };
        verifier.reconfigure(|config: &mut verifier::Config| config.decoders.push(peer)).await;
        wait_for("a decoder to be heard", async || verifier.log().contains(&address)).await;
        decoder
    }

    /// A folder and a key for a further member, which the rig will clean up after. The caller writes
    /// its `config.toml`.
    pub async fn lay_out(&self, role: Role, region: &str, metrics: SocketAddr) -> Process {
        let like = self.processes().swap_remove(0);
        let dir = self.path("devnet").join(format!("added-{}", metrics.port()));
        let (old, new) = (like.dir.to_string_lossy(), dir.to_string_lossy());
        let id = self.cli(["key", "new", &format!("{new}/identity.key")]).await.ok();
        let mut argv: Vec<_> = like.argv.iter().map(|word| word.replace(&*old, &new)).collect();
        argv[1] = format!("{role:?}").to_lowercase();
        let process = Process {
            role,
            id: id.parse().expect("a public key"),
            region: region.into(),
            data_dir: dir.join("data"),
            argv,
            metrics: format!("http://{metrics}/metrics"),
            dir,
        };
        lock(&self.described).processes.push(process.clone());
        process
    }
}

/// A loopback address that nothing listens on, and that no other test is given while this one runs.
pub fn free_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, free_ports(1)).into()
}

/// The first of so many such ports in a row. They are below those that the system hands out, where
/// any outgoing connection could take one before its owner listens. As in a devnet, each is claimed
/// by holding its UDP twin, since its owner may not have started yet, or may be down.
pub fn free_ports(count: u16) -> u16 {
    static TWINS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());
    let claim = |port| {
        let address = (Ipv4Addr::LOCALHOST, port);
        UdpSocket::bind(address).ok().filter(|_| TcpListener::bind(address).is_ok())
    };
    // The stored networks have fixed ports, from 6100 up.
    let mut firsts = std::iter::repeat_with(|| rand::random_range(2000..6000 - count)).take(1000);
    let claim_from =
        |first| Some((first, (first..first + count).map(claim).collect::<Option<_>>()?));
    let (first, twins): (_, Vec<_>) = firsts.find_map(claim_from).expect("free ports");
    lock(&TWINS).extend(twins);
    first
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    #[test]
    fn no_port_is_given_out_twice_although_nothing_listens_on_it() {
        assert_eq!(BTreeSet::from_iter((0..400).map(|_| super::free_address())).len(), 400);
    }
}
