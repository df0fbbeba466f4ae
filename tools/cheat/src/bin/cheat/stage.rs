//! Setting a network up so that cheaters stay in it: every node is exactly full, so that repair has
//! nowhere to move their replicas.

use std::net::{Ipv4Addr, SocketAddr};

use cheat::{Kind, Payer, turn};
use futures::{StreamExt, stream};
use proof::Layout;
use protocol::calls::question::SectorsOf;
use protocol::calls::report::NodeStatus;
use protocol::{Action, Consent, Credits, PublicKey, REPLICAS, SecretKey, Signed};
use rig::{Process, Rig, Role, wait_for};

use crate::trials::Part;

const FIRST_PORT: u16 = 14_000;
const SECTORS_AT_ONCE: usize = 24;
/// A sector is three seals, and the machine has other work.
const SLOW_SECTORS_AT_ONCE: usize = 4;

pub(crate) struct Stage<'a> {
    rig: &'a Rig,
    payer: Payer,
    /// The rogues' own, since hundreds of ports that are free on 127.0.0.1 would not stay so.
    address: Ipv4Addr,
}

impl<'a> Stage<'a> {
    /// Gives the devnet's own nodes so many replicas each, and then no more room.
    /// Nodes are filled to the brim, so the profile must keep no repair reserve.
    pub(crate) async fn new(rig: &'a Rig, replicas: u32) -> Self {
        rig.gateways()[0].stop().await;
        let address = Ipv4Addr::new(127, 1, rand::random(), rand::random_range(1..255));
        let (stage, nodes) = (Self { rig, payer: Payer::new(rig).await, address }, rig.nodes());
        stage.fill(&nodes, replicas).await;
        for node in &nodes {
            node.reconfigure(|it: &mut node::Config| it.capacity_bytes = stage.room_for(replicas))
                .await;
        }
        stage
            .until(&nodes, |node| node.present && node.capacity_segments <= u64::from(replicas))
            .await;
        stage
    }

    /// Adds a part's nodes and fills them. Nobody else has room, so each sector is among three of them.
    pub(crate) async fn add(&self, part: Part) -> Vec<Process> {
        let regions = (0..REPLICAS).cycle().take(part.trios as usize * REPLICAS);
        let joining = stream::iter(regions).map(|region| self.lay_out(region, part.replicas));
        let nodes: Vec<_> = joining.buffered(1).collect().await;
        turn(&nodes, Kind::Honest).await;
        stream::iter(&nodes).for_each_concurrent(32, |node| self.register(node)).await;
        self.until(&nodes, |node| node.present).await;
        self.fill(&nodes, part.replicas).await;
        nodes
    }

    /// The nodes that hold replica 0 of a sector.
    pub(crate) async fn first_seats(&self) -> Vec<PublicKey> {
        let (owner, mut keys) = (self.payer.network.key().public(), Vec::new());
        let all = SectorsOf { owner, from: Default::default() };
        for id in self.payer.network.ask(&all, rig::PATIENCE).await.expect("a ledger").sectors {
            keys.extend(self.payer.locate(id).await.map(|sector| sector.seats[0].node.key));
        }
        keys
    }

    async fn lay_out(&self, region: usize, replicas: u32) -> Process {
        let like = self.rig.nodes()[0].config();
        let port = FIRST_PORT + self.rig.processes().len() as u16;
        let listen = SocketAddr::from((self.address, port));
        let node = self.rig.lay_out(Role::Node, &format!("region {region}"), listen).await;
        let (key_file, data_dir) = (node.dir.join("identity.key"), node.data_dir.clone());
        let capacity_bytes = self.room_for(replicas);
        // Each pad costs a seal, and more would never be lent.
        let pads = Some(replicas);
        node.write_config(&node::Config {
            key_file,
            data_dir,
            listen,
            capacity_bytes,
            pads,
            ..like
        });
        node
    }

    async fn register(&self, node: &Process) {
        let (treasury, config) = (self.rig.network(), node.config::<node::Config>());
        let (genesis, key) = (treasury.genesis(), SecretKey::generate());
        let (operator, stake) = (key.public(), Credits(1 << 30));
        for action in [
            Action::AdmitOperator {
                operator,
                name: "A rogue".into(),
                region: node.region.clone(),
                nodes: 1,
            },
            Action::Issue { to: operator, amount: stake },
        ] {
            treasury.submit(action).await.expect("the treasury's word");
        }
        let identity = daemon::load_key(&config.key_file).expect("a key");
        let consent = Signed::new(Consent { operator }, &genesis.key, &identity);
        let (region, offer) = (node.region.clone(), config.offer(&self.layout()));
        let register = Action::RegisterNode { consent, region, offer, stake };
        client::Network::new(genesis.clone(), &key).submit(register).await.expect("a new node");
    }

    /// A sector may be refused when the machine is busy, and is then tried again.
    async fn fill(&self, nodes: &[Process], replicas: u32) {
        let is_slow = attack::least_time(&self.rig.profile().seal).as_secs() > 0;
        let at_once = if is_slow { SLOW_SECTORS_AT_ONCE } else { SECTORS_AT_ONCE };
        let one_more = async || match self.payer.open().await {
            Some(sector) => self.payer.fill(&sector, 1).await,
            None => false,
        };
        let sectors = stream::iter(0..nodes.len() / REPLICAS * replicas as usize);
        sectors.for_each_concurrent(at_once, |_| wait_for("a sector", one_more)).await;
        self.until(nodes, |node| node.replicas == replicas).await;
    }

    async fn until(&self, nodes: &[Process], holds: impl Fn(&NodeStatus) -> bool) {
        wait_for("the ledger to see the nodes as planned", async || {
            let status = self.rig.status().await.nodes;
            nodes.iter().all(|node| status.iter().any(|it| it.id == node.id && holds(it)))
        })
        .await;
    }

    fn layout(&self) -> Layout {
        Layout::new(self.rig.profile().segment_bytes()).expect("a valid size")
    }

    fn room_for(&self, replicas: u32) -> u64 {
        self.layout().stored_bytes() as u64 * u64::from(replicas)
    }
}
