//! Which connections belong to which principal, and which of them may send.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use crate::Refusal;

/// Connections that may send at once, apart from those of verifiers.
const PERMITS: usize = 16;
/// One principal can neither hold every permit nor fill the line for them.
const PERMITS_PER_PRINCIPAL: usize = PERMITS / 2;
/// Nor can one address do so among the strangers, who have only one share.
const PERMITS_PER_STRANGER: usize = 2;
const CONNECTIONS_PER_PRINCIPAL: usize = 256;

/// Whose share of the uplink a reply comes out of. Making more keys must not make more principals.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Principal {
    /// A verifier with its decoders. It waits for no other principal.
    Verifier(PublicKey),
    /// A key that has paid or staked for its standing.
    Member(PublicKey),
    /// All who hold grants from this owner.
    GuestsOf(PublicKey),
    /// Everyone else.
    Strangers,
}

/// What all the connections of a server share.
pub(crate) struct Uplink {
    permits: Arc<Semaphore>,
    shares: Mutex<HashMap<Principal, Share>>,
}

/// One principal's connections. It exists while there are any.
struct Share {
    permits: Arc<Semaphore>,
    /// In order of arrival.
    connections: BTreeMap<u64, Joined>,
    arrivals: u64,
}

struct Joined {
    source: IpAddr,
    /// Shared by the principal's connections from that source.
    source_permits: Arc<Semaphore>,
    close: CancellationToken,
}

/// A connection's place among those of its principal, which it gives up when this is dropped.
pub(super) struct Membership {
    uplink: Arc<Uplink>,
    principal: Principal,
    arrival: u64,
    share_permits: Arc<Semaphore>,
    /// Always acquired in this order.
    semaphores: Vec<Arc<Semaphore>>,
}

/// The right to have unacknowledged bytes on the link.
pub(super) struct Permit(Vec<OwnedSemaphorePermit>);

impl Uplink {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self { permits: Arc::new(Semaphore::new(PERMITS)), shares: Mutex::default() })
    }

    pub(super) fn join(
        self: &Arc<Self>,
        principal: Principal,
        source: IpAddr,
        close: &CancellationToken,
    ) -> Result<Membership, Refusal> {
        let mut shares = lock(&self.shares);
        let share = shares.entry(principal).or_insert_with(Share::new);
        if share.connections.len() >= CONNECTIONS_PER_PRINCIPAL {
            share.displace_for(source)?;
        }
        share.arrivals += 1;
        let (arrival, share_permits) = (share.arrivals, share.permits.clone());
        let source_permits = share.permits_of(source);
        let semaphores = match principal {
            Principal::Verifier(_) => vec![&share_permits],
            Principal::Member(_) | Principal::GuestsOf(_) => vec![&share_permits, &self.permits],
            Principal::Strangers => vec![&source_permits, &share_permits, &self.permits],
        };
        let semaphores = semaphores.into_iter().cloned().collect();
        share.connections.insert(arrival, Joined { source, source_permits, close: close.clone() });
        Ok(Membership { uplink: self.clone(), principal, arrival, share_permits, semaphores })
    }
}

impl Share {
    fn new() -> Self {
        let permits = Arc::new(Semaphore::new(PERMITS_PER_PRINCIPAL));
        Self { permits, connections: BTreeMap::new(), arrivals: 0 }
    }

    fn permits_of(&self, source: IpAddr) -> Arc<Semaphore> {
        match self.connections.values().find(|joined| joined.source == source) {
            Some(sibling) => sibling.source_permits.clone(),
            None => Arc::new(Semaphore::new(PERMITS_PER_STRANGER)),
        }
    }

    /// Closes the oldest connection of the address that has the most, unless that is the newcomer's.
    fn displace_for(&mut self, newcomer: IpAddr) -> Result<(), Refusal> {
        let mut counts = HashMap::<IpAddr, usize>::new();
        for Joined { source, .. } in self.connections.values() {
            *counts.entry(*source).or_default() += 1;
        }
        let most = counts.values().max().filter(|&most| Some(most) != counts.get(&newcomer));
        let oldest = self.connections.iter().find(|(_, it)| counts.get(&it.source) == most);
        let (&arrival, Joined { close, .. }) = oldest.ok_or(Refusal::Busy)?;
        close.cancel();
        self.connections.remove(&arrival);
        Ok(())
    }
}

impl Membership {
    pub(super) fn principal(&self) -> Principal {
        self.principal
    }

    /// Waits behind the principal's other connections, and then behind other principals.
    pub(super) fn permit(&self) -> impl Future<Output = Permit> + use<> {
        let semaphores = self.semaphores.clone();
        async move {
            let mut permits = Vec::new();
            for semaphore in semaphores {
                permits.push(semaphore.acquire_owned().await.expect("it is never closed"));
            }
            Permit(permits)
        }
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        let mut shares = lock(&self.uplink.shares);
        // A displaced connection may outlive its share, and must leave a later one alone.
        let is_ours = |share: &&mut Share| Arc::ptr_eq(&share.permits, &self.share_permits);
        if let Some(share) = shares.get_mut(&self.principal).filter(is_ours) {
            share.connections.remove(&self.arrival);
            if share.connections.is_empty() {
                shares.remove(&self.principal);
            }
        }
    }
}

impl Permit {
    /// Whether another connection may be waiting for it.
    pub(super) fn is_scarce(&self) -> bool {
        self.0.iter().any(|permit| permit.semaphore().available_permits() == 0)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn address(last: u8) -> IpAddr {
        [10, 0, 0, last].into()
    }

    #[test]
    fn a_principal_gets_half_of_the_permits_and_a_verifier_waits_for_nobody() {
        let uplink = Uplink::new();
        let take_all = |principal| {
            let member = uplink.join(principal, address(1), &CancellationToken::new()).unwrap();
            std::iter::from_fn(|| member.permit().now_or_never()).collect::<Vec<_>>()
        };
        let key = PublicKey([1; 32]);
        let principals = [
            Principal::GuestsOf(key),
            Principal::Member(key),
            Principal::Strangers,
            Principal::Verifier(key),
        ];
        let permits = principals.map(take_all);
        assert_eq!(permits.each_ref().map(Vec::len), [8, 8, 0, 8]);
    }

    #[test]
    fn one_address_gets_two_of_the_strangers_permits_and_all_addresses_together_eight() {
        let uplink = Uplink::new();
        let join = |source| uplink.join(Principal::Strangers, source, &CancellationToken::new());
        let sources = [1, 1, 1, 2, 2, 2, 3, 4, 5, 6, 7];
        let members = sources.map(|source| join(address(source)).unwrap());
        let permits = members.each_ref().map(|member| member.permit().now_or_never());
        let may_send = permits.each_ref().map(|permit| u8::from(permit.is_some()));
        assert_eq!(may_send, [1, 1, 0, 1, 1, 0, 1, 1, 1, 1, 0]);
    }

    #[test]
    fn a_full_principal_refuses_its_greediest_address_and_makes_room_for_another() {
        let uplink = Uplink::new();
        let join = |source| {
            let close = CancellationToken::new();
            uplink.join(Principal::Strangers, address(source), &close).map(|it| (it, close))
        };
        let modest = join(2).unwrap();
        let greedy: Vec<_> = std::iter::from_fn(|| join(1).ok()).take(1000).collect();
        assert_eq!(greedy.len(), CONNECTIONS_PER_PRINCIPAL - 1);

        let newcomer = join(3).unwrap();
        assert!(greedy[0].1.is_cancelled() && !greedy[1].1.is_cancelled());
        assert!(!modest.1.is_cancelled());
        drop((modest, greedy, newcomer));
        assert!(lock(&uplink.shares).is_empty());
    }
}
