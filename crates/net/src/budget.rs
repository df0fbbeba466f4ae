//! A bound on the bytes that a server holds for its callers.
//!
//! Keys cost nothing, so strangers are also bounded all together. When that bound is reached, the
//! address that holds the most loses a connection, so a flood from one place only displaces itself.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use daemon::lock;
use protocol::{PublicKey, TrafficClass};
use tokio_util::sync::CancellationToken;

/// Whatever one key has waiting among the proofs, others' proofs may have to wait behind.
const PROOF_CALLER_BYTES: usize = 16 << 20;

pub(crate) struct Budget {
    caller_bytes: usize,
    stranger_bytes: AtomicUsize,
    held: Mutex<Held>,
    charges: AtomicU64,
}

/// Classes are counted apart, so that a caller's segments never leave its proofs without room.
#[derive(Default)]
struct Held {
    by_caller: HashMap<(PublicKey, TrafficClass), usize>,
    by_strangers: HashMap<TrafficClass, Commons>,
}

/// What all strangers hold on one class.
#[derive(Default)]
struct Commons {
    bytes: usize,
    sources: HashMap<IpAddr, Source>,
}

#[derive(Default)]
struct Source {
    bytes: usize,
    /// Oldest first, with the means to end each.
    charges: BTreeMap<u64, (usize, CancellationToken)>,
}

/// Bytes held for one call, and released when this is dropped.
pub(crate) struct Charge {
    budget: Arc<Budget>,
    id: u64,
    caller: (PublicKey, TrafficClass),
    stranger: Option<Stranger>,
    bytes: usize,
}

/// The connection of a caller who is not trusted.
#[derive(Clone)]
pub(crate) struct Stranger {
    pub(crate) source: IpAddr,
    pub(crate) close: CancellationToken,
}

impl Budget {
    /// So many bytes on each class for one key, and so many for all strangers together.
    pub(crate) fn new(caller_bytes: usize, stranger_bytes: usize) -> Arc<Self> {
        let (held, charges) = Default::default();
        Arc::new(Self { caller_bytes, stranger_bytes: stranger_bytes.into(), held, charges })
    }

    pub(crate) fn resize(&self, stranger_bytes: usize) {
        self.stranger_bytes.store(stranger_bytes, Ordering::Relaxed);
    }

    /// A charge of nothing yet.
    pub(crate) fn open(
        self: &Arc<Self>,
        caller: (PublicKey, TrafficClass),
        stranger: Option<Stranger>,
    ) -> Charge {
        let id = self.charges.fetch_add(1, Ordering::Relaxed);
        Charge { budget: self.clone(), id, caller, stranger, bytes: 0 }
    }
}

impl Commons {
    /// Ends the calls of whichever address holds the most, while that is more than ours would.
    fn make_room(&mut self, ours: IpAddr, bytes: usize, most_bytes: usize) -> bool {
        let would_hold = self.sources.get(&ours).map_or(0, |source| source.bytes) + bytes;
        while self.bytes + bytes > most_bytes {
            let greedier = self.sources.iter().filter(|(_, source)| source.bytes > would_hold);
            let greediest = greedier.max_by_key(|(_, source)| source.bytes);
            let oldest = greediest.and_then(|(&at, it)| Some((at, *it.charges.keys().next()?)));
            match oldest.and_then(|(source, id)| self.release(source, id)) {
                Some(close) => close.cancel(),
                None => return false,
            }
        }
        true
    }

    fn add(&mut self, stranger: &Stranger, id: u64, bytes: usize) {
        let source = self.sources.entry(stranger.source).or_default();
        source.charges.entry(id).or_insert_with(|| (0, stranger.close.clone())).0 += bytes;
        source.bytes += bytes;
        self.bytes += bytes;
    }

    fn release(&mut self, address: IpAddr, id: u64) -> Option<CancellationToken> {
        let source = self.sources.get_mut(&address)?;
        let (bytes, close) = source.charges.remove(&id)?;
        source.bytes -= bytes;
        self.bytes -= bytes;
        if source.charges.is_empty() {
            self.sources.remove(&address);
        }
        Some(close)
    }
}

impl Charge {
    /// Holds at least so many bytes in all, if there is room.
    pub(crate) fn grow_to(&mut self, bytes: usize) -> bool {
        bytes <= self.bytes || self.grow(bytes - self.bytes)
    }

    /// Holds more bytes, if there is room. Waiting for room instead could deadlock: every call
    /// might hold a part and need the rest.
    pub(crate) fn grow(&mut self, bytes: usize) -> bool {
        let mut held = lock(&self.budget.held);
        let most_bytes = match self.caller.1 {
            TrafficClass::Proof => self.budget.caller_bytes.min(PROOF_CALLER_BYTES),
            TrafficClass::Control
            | TrafficClass::Bulk
            | TrafficClass::Lease
            | TrafficClass::Receipt => self.budget.caller_bytes,
        };
        if held.by_caller.get(&self.caller).unwrap_or(&0) + bytes > most_bytes {
            return false;
        }
        if let Some(stranger) = &self.stranger {
            let commons = held.by_strangers.entry(self.caller.1).or_default();
            let most_bytes = self.budget.stranger_bytes.load(Ordering::Relaxed);
            if !commons.make_room(stranger.source, bytes, most_bytes) {
                return false;
            }
            commons.add(stranger, self.id, bytes);
        }
        *held.by_caller.entry(self.caller).or_default() += bytes;
        self.bytes += bytes;
        true
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut held = lock(&self.budget.held);
        match held.by_caller.get_mut(&self.caller) {
            Some(bytes) if *bytes > self.bytes => *bytes -= self.bytes,
            _ => drop(held.by_caller.remove(&self.caller)),
        }
        if let (Some(stranger), Some(commons)) =
            (&self.stranger, held.by_strangers.get_mut(&self.caller.1))
        {
            commons.release(stranger.source, self.id);
        }
    }
}
