//! Whose request a task is running, so that queues deep inside a gateway can be fair to tenants.

use std::cell::Cell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::{Turn, Turns};

tokio::task_local! {
    static CURRENT: Cell<Tenant>;
}

/// A tenant's line in a queue. The default is for the gateway's own work, and for strangers.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Tenant(u64);

impl Tenant {
    /// The one for which this task is working.
    pub fn current() -> Self {
        CURRENT.try_with(Cell::get).unwrap_or_default()
    }

    /// Does some work for this tenant.
    pub fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(Cell::new(self), work)
    }

    /// Says whose the rest of the present [scope](Self::scope) is.
    pub fn identify(name: &str) {
        let tenant = Self(BuildHasherDefault::<DefaultHasher>::default().hash_one(name));
        _ = CURRENT.try_with(|current| current.set(tenant));
    }
}

/// [`Turns`] that go round the tenants, and refuse nobody.
#[derive(Debug)]
pub struct TenantTurns(Turns<Tenant>);

impl TenantTurns {
    /// So many at once.
    pub fn new(turns: usize) -> Self {
        Self(Turns::new(turns, usize::MAX))
    }

    /// Waits in the [current](Tenant::current) tenant's line.
    pub async fn turn(&self) -> Turn<Tenant> {
        self.0.turn(Tenant::current()).await.expect("the queue has no bound")
    }
}
