//! Encrypted connections to the other verifiers, each known by its key.

use std::time::{Duration, Instant};

use commonware_cryptography::ChaCha20Poly1305;
use commonware_p2p::authenticated::lookup::{self, Network, Oracle};
use commonware_p2p::utils::mux::{MuxHandle, Muxer, SubReceiver, SubSender};
use commonware_p2p::{Address, AddressableManager, Receiver as _, Recipients, Sender as _};
use commonware_runtime::{Quota, Supervisor};
use commonware_stream::SakeCups;
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::{NZU32, NZUsize, ordered::Map};
use serde::{Serialize, de::DeserializeOwned};

use crate::config::millis;
use crate::shares::Shares;
use crate::types::{Context, Key, MAILBOX_MESSAGES, Signer, to_key, to_signer};
use crate::{Config, Error, MAX_BLOCK_BYTES, MAX_MEMBERS, Member};

/// A block, with room for its framing and its certificate.
const MAX_MESSAGE_BYTES: u32 = MAX_BLOCK_BYTES as u32 + (256 << 10);

type Sender = lookup::Sender<Key, Context>;

/// One era's part of a channel.
pub(crate) type EraChannel = (SubSender<Sender>, SubReceiver<Key>);

/// A channel of commonware's, which the eras share.
pub(crate) struct Shared(MuxHandle<Sender>);

impl Shared {
    pub(crate) async fn of(&mut self, era: u64) -> Result<EraChannel, Error> {
        self.0.register(era).await.map_err(|_| Error::Stopped)
    }
}

/// A channel for messages of our own. Any of them may be lost.
pub(crate) struct Channel(Sender, lookup::Receiver<Key>, Shares);

impl Channel {
    pub(crate) fn send(&mut self, to: &Key, message: &impl Serialize) {
        self.0.send(Recipients::One(to.clone()), codec::encode(message), true);
    }

    /// Sends to every connected peer, behind any votes and blocks.
    pub(crate) fn broadcast(&mut self, message: &impl Serialize) {
        self.0.send(Recipients::All, codec::encode(message), false);
    }

    /// The next well-formed message from a peer that is within its share of our thread. Safe to cancel.
    ///
    /// The time until the next call is charged to that peer, so the caller must not wait in between.
    pub(crate) fn receive<T: DeserializeOwned>(
        &mut self,
    ) -> impl Future<Output = Result<(Key, T), Error>> {
        let Self(_, receiver, shares) = self;
        shares.end(Instant::now());
        async move {
            loop {
                let (from, bytes) = receiver.recv().await.map_err(|_| Error::Stopped)?;
                if shares.begin(&from, Instant::now()) {
                    match codec::decode(bytes.as_ref()) {
                        Ok(message) => return Ok((from, message)),
                        Err(_) => shares.end(Instant::now()),
                    }
                }
            }
        }
    }
}

pub(crate) struct Links {
    pub oracle: Oracle<Key>,
    pub control: Channel,
    pub votes: Shared,
    pub certificates: Shared,
    pub missed_certificates: Shared,
    pub blocks: Shared,
    pub missed_blocks: Shared,
    peer_sets: u64,
}

impl Links {
    /// Starts listening. Also returns the channel for transactions.
    pub(crate) fn open(context: &Context, config: &Config) -> Result<(Self, Channel), Error> {
        // commonware would panic.
        std::net::TcpListener::bind(config.listen).map_err(Error::Listen)?;
        let (mut network, oracle) = Network::new(context.child("links"), settings(config));
        let mut channels = 0;
        let mut register = |burst| {
            channels += 1;
            network.register(channels, Quota::per_second(NZU32!(2000)).allow_burst(burst))
        };
        let (small, large) = (NZU32!(256), NZU32!(64));
        let own = |(sender, receiver)| Channel(sender, receiver, Shares::default());
        let shared = |name, (sender, receiver)| {
            let (muxer, handle) = Muxer::new(context.child(name), sender, receiver);
            muxer.start();
            Shared(handle)
        };
        let links = Self {
            oracle,
            control: own(register(small)),
            votes: shared("votes", register(small)),
            certificates: shared("certificates", register(small)),
            missed_certificates: shared("missed_certificates", register(small)),
            blocks: shared("blocks", register(large)),
            missed_blocks: shared("missed_blocks", register(large)),
            peer_sets: 0,
        };
        let transactions = own(register(large));
        network.start();
        Ok((links, transactions))
    }

    /// Connects to these peers, and to no others.
    pub(crate) fn connect(&mut self, peers: &[Member]) -> Result<(), Error> {
        let entry = |peer: &Member| {
            let anywhere = ([0, 0, 0, 0], 0).into();
            let address = Address::Asymmetric { ingress: peer.ingress()?, egress: anywhere };
            Ok((to_key(&peer.key)?, address))
        };
        let peers = peers.iter().map(entry).collect::<Result<Vec<_>, Error>>()?;
        self.oracle.track(self.peer_sets, Map::from_iter_dedup(peers));
        self.peer_sets += 1;
        Ok(())
    }
}

fn settings(config: &Config) -> lookup::Config<SakeCups<Signer, ChaCha20Poly1305>> {
    // A wrong clock must not cut a verifier off.
    let clock_skew = Duration::from_hours(100 * 365 * 24);
    let handshake = Sake {
        signer: to_signer(&config.identity),
        synchrony_bound: clock_skew,
        max_handshake_age: clock_skew,
        version: sake::Version::V1,
    };
    let timeout = millis(config.timing.link_timeout_ms);
    lookup::Config {
        // The key is the proof of identity; peers may be behind NAT or a proxy.
        bypass_ip_check: true,
        handshake_timeout: timeout,
        dial_timeout: timeout,
        // While we dial a peer we turn its own call away, so two that dial without a pause never
        // meet. A dial takes two round trips, and the pause differs so that none stay in step.
        dial_frequency: millis(config.timing.leader_timeout_ms)
            .mul_f64(rand::random_range(0.6..1.0)),
        peer_connection_cooldown: Duration::from_millis(100),
        allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(128)),
        allowed_handshake_rate_per_subnet: Quota::per_second(NZU32!(256)),
        // Our own messages keep a link alive. Pings that pile up during a pause would be read at
        // their rate limit, holding up everything behind them.
        ping_frequency: Duration::from_secs(60),
        // A verifier that misbehaved through a fault is needed again once it is mended.
        block_duration: Duration::from_secs(10),
        tracked_peer_sets: NZUsize!(1),
        ..lookup::Config::local(
            Cups::new(handshake, cups::Version::V1),
            b"lanternvault verifiers 1",
            config.listen,
            // The last committee, this one and the next, and a newcomer not yet named.
            NZUsize!(3 * MAX_MEMBERS + 1),
            MAX_MESSAGE_BYTES,
            MAILBOX_MESSAGES,
        )
    }
}
