//! What a role serves, to whom, and where it runs.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use codec::Malformed;
use fair::Weight;
use futures::future::{BoxFuture, FutureExt};
use protocol::{Call, Peer, PublicKey, TrafficClass};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::congestion::{MAX_PADDING_BYTES, PADDING_CALL};
use crate::reverse::Offered;
use crate::{Client, CookieIssuer, Principal};

/// An async function from the role's state, the caller and a call to that call's reply.
///
/// Its future is dropped if the caller gives up, so work that must finish belongs in a task.
pub trait Handler<S, C: Call>:
    Fn(S, PublicKey, C) -> <Self as Handler<S, C>>::Answer + Send + Sync + 'static
{
    /// The reply to come.
    type Answer: Future<Output = C::Reply> + Send + 'static;
}

impl<S, C: Call, F, A> Handler<S, C> for F
where
    F: Fn(S, PublicKey, C) -> A + Send + Sync + 'static,
    A: Future<Output = C::Reply> + Send + 'static,
{
    type Answer = A;
}

type Scales = Box<dyn Fn(&PublicKey) -> Weight + Send + Sync>;
type KeyTest = Box<dyn Fn(&PublicKey) -> bool + Send + Sync>;
type Pacing = Box<dyn Fn(PublicKey, usize) -> Option<Principal> + Send + Sync>;
type Started = Result<BoxFuture<'static, Vec<u8>>, Malformed>;
type Start = Box<dyn Fn(PublicKey, IpAddr, &[u8]) -> Started + Send + Sync>;

/// A role's handlers, and the state that each gets a clone of.
pub struct Router<S> {
    state: S,
    pub(crate) routes: Routes,
}

/// A router with its types erased.
#[derive(Default)]
pub(crate) struct Routes {
    by_name: HashMap<&'static str, Route>,
    trusted: Option<KeyTest>,
    known: Option<Scales>,
    pacing: Option<Pacing>,
    pub(crate) cookies: Option<Arc<dyn CookieIssuer>>,
    pub(crate) offers_to: Option<watch::Receiver<Vec<Peer>>>,
    pub(crate) offered: Option<Offered>,
    pub(crate) peers: Option<watch::Receiver<usize>>,
    proof_runtime: Option<Handle>,
    lease_runtime: Option<Handle>,
    trusted_runtime: Option<Handle>,
}

pub(crate) struct Route {
    class: TrafficClass,
    pub(crate) max_request_bytes: usize,
    pub(crate) allows: KeyTest,
    pub(crate) start: Start,
}

impl<S: Clone + Send + Sync + 'static> Router<S> {
    /// A router that serves nothing and trusts nobody.
    pub fn new(state: S) -> Self {
        let padding = Route {
            class: TrafficClass::Receipt,
            max_request_bytes: MAX_PADDING_BYTES,
            allows: Box::new(|_| true),
            start: Box::new(|_, _, _| Ok(async { Vec::new() }.boxed())),
        };
        let by_name = HashMap::from([(PADDING_CALL, padding)]);
        Self { state, routes: Routes { by_name, ..Routes::default() } }
    }

    /// Serves a call to anyone.
    pub fn route<C: Call>(self, handler: impl Handler<S, C>) -> Self {
        self.route_if(|_, _| true, handler)
    }

    /// Serves a call to those whom `allows` accepts. Others are refused before their request is read.
    ///
    /// # Panics
    /// If another call has the same name.
    pub fn route_if<C: Call>(
        self,
        allows: impl Fn(&S, &PublicKey) -> bool + Send + Sync + 'static,
        handler: impl Handler<S, C>,
    ) -> Self {
        self.route_from(allows, move |state, caller, _, call: C| handler(state, caller, call))
    }

    /// The same, for a handler that is also told the address that the call came from.
    pub fn route_from<C: Call, A: Future<Output = C::Reply> + Send + 'static>(
        mut self,
        allows: impl Fn(&S, &PublicKey) -> bool + Send + Sync + 'static,
        handler: impl Fn(S, PublicKey, IpAddr, C) -> A + Send + Sync + 'static,
    ) -> Self {
        let (gate_state, state) = (self.state.clone(), self.state.clone());
        let route = Route {
            class: C::CLASS,
            max_request_bytes: C::MAX_REQUEST_BYTES,
            allows: Box::new(move |caller| allows(&gate_state, caller)),
            start: Box::new(move |caller, from, request| {
                let reply = handler(state.clone(), caller, from, codec::decode(request)?);
                Ok(reply.map(|reply| codec::encode(&reply)).boxed())
            }),
        };
        let earlier = self.routes.by_name.insert(C::NAME.trim_start_matches('/'), route);
        assert!(earlier.is_none(), "two calls are named {}", C::NAME);
        self
    }

    /// Names the keys for which there is always room. It is asked once for each new connection.
    pub fn trust(mut self, trusted: impl Fn(&PublicKey) -> bool + Send + Sync + 'static) -> Self {
        self.routes.trusted = Some(Box::new(trusted));
        self
    }

    /// Weighs keys by what they have paid for. While the machine is short of cores, an address gets
    /// time by the weight of the heaviest key that calls from it.
    pub fn know(mut self, known: impl Fn(&PublicKey) -> Weight + Send + Sync + 'static) -> Self {
        self.routes.known = Some(Box::new(known));
        self
    }

    /// Says, of a caller and the length of its reply, whose share of the uplink the reply comes out
    /// of, or `None` to send it at once. Unlike [`crate::send_as`], this covers every call, and
    /// paces a connection only until such replies have been delivered.
    ///
    /// Calls on [`TrafficClass::Proof`] and [`TrafficClass::Lease`] run against a deadline, and are never paced.
    pub fn pace(
        mut self,
        share: impl Fn(PublicKey, usize) -> Option<Principal> + Send + Sync + 'static,
    ) -> Self {
        self.routes.pacing = Some(Box::new(share));
        self
    }

    /// Checks the cookie of each call that has one, and gives its reply another.
    pub fn cookies(mut self, issuer: Arc<dyn CookieIssuer>) -> Self {
        self.routes.cookies = Some(issuer);
        self
    }

    /// Keeps an unused socket open to each of these peers, over which it can call if it cannot dial.
    pub fn offer_sockets_to(mut self, peers: watch::Receiver<Vec<Peer>>) -> Self {
        self.routes.offers_to = Some(peers);
        self
    }

    /// Raises the [limits](crate::Limits::for_peers) on all strangers together as this number grows.
    pub fn size_for(mut self, peers: watch::Receiver<usize>) -> Self {
        self.routes.peers = Some(peers);
        self
    }

    /// Gives this client the sockets that trusted keys [offer](Router::offer_sockets_to).
    pub fn take_sockets_for(mut self, client: &Client) -> Self {
        self.routes.offered = Some(client.pool.offered());
        self
    }

    /// Runs connections on [`TrafficClass::Proof`], with their handlers, on a runtime of their own.
    ///
    /// A role that also uses [`Router::trust`] keeps that runtime for the keys it trusts.
    pub fn proofs_on(mut self, runtime: Handle) -> Self {
        self.routes.proof_runtime = Some(runtime);
        self
    }

    /// Runs trusted keys' connections on [`TrafficClass::Control`] and [`TrafficClass::Bulk`], with their handlers,
    /// on a runtime of their own.
    pub fn trusted_on(mut self, runtime: Handle) -> Self {
        self.routes.trusted_runtime = Some(runtime);
        self
    }

    /// Runs anyone's connections on [`TrafficClass::Lease`], with their handlers, on a runtime of their own.
    pub fn leases_on(mut self, runtime: Handle) -> Self {
        self.routes.lease_runtime = Some(runtime);
        self
    }
}

impl Routes {
    /// A call is served only on its own class, or a segment could be sent ahead of the proofs.
    pub(crate) fn find(&self, path: &str, class: TrafficClass) -> Option<&Route> {
        self.by_name.get(path.strip_prefix('/')?).filter(|route| {
            route.class == class
                || (route.class, class) == (TrafficClass::Receipt, TrafficClass::Bulk)
        })
    }

    pub(crate) fn trusts(&self, key: &PublicKey) -> bool {
        self.trusted.as_ref().is_some_and(|trusted| trusted(key))
    }

    pub(crate) fn knows_keys(&self) -> bool {
        self.known.is_some()
    }

    pub(crate) fn weight_of(&self, key: &PublicKey) -> Weight {
        match &self.known {
            _ if self.trusts(key) => Weight::WHOLE,
            Some(known) => known(key),
            None => Weight::NONE,
        }
    }

    pub(crate) fn share_for(
        &self,
        key: PublicKey,
        class: TrafficClass,
        bytes: usize,
    ) -> Option<Principal> {
        match class {
            TrafficClass::Control | TrafficClass::Bulk | TrafficClass::Receipt => {
                self.pacing.as_ref()?(key, bytes)
            }
            TrafficClass::Proof | TrafficClass::Lease => None,
        }
    }

    /// The runtime that a connection should move to, if any.
    pub(crate) fn runtime_for(&self, class: TrafficClass, trusted: bool) -> Option<&Handle> {
        match class {
            TrafficClass::Proof if trusted || self.trusted.is_none() => self.proof_runtime.as_ref(),
            TrafficClass::Lease => self.lease_runtime.as_ref(),
            TrafficClass::Control | TrafficClass::Bulk if trusted => self.trusted_runtime.as_ref(),
            TrafficClass::Proof
            | TrafficClass::Control
            | TrafficClass::Bulk
            | TrafficClass::Receipt => None,
        }
    }
}
