//! One run of a gateway, on a runtime of its own. Dropping it is a crash, and not stepping it is a
//! pause in which its clock stands still too.

use std::cell::OnceCell;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use archive::Archive;
use catalogue::{Catalogue, CatalogueError, Newcomer, Site};
use daemon::Jobs;
use objects::{Options, Store};
use prometheus_client::registry::Registry;
use protocol::{Genesis, SectorId};
use sim::founding;
use tenants::Roster;
use tokio::runtime::{Builder, Runtime};
use tokio::task::{JoinHandle, LocalSet};
use tokio::time::{Instant, sleep_until};

use crate::Millis;
use crate::links::Outbox;

pub(crate) struct Gateway {
    pub(crate) outbox: Arc<Outbox>,
    /// It is set once requests may be answered.
    store: Rc<OnceCell<Arc<Store>>>,
    serving: JoinHandle<Result<(), CatalogueError>>,
    clock: Instant,
    tasks: Option<LocalSet>,
    runtime: Runtime,
}

/// Where a gateway keeps things, and what its operator has given up.
#[derive(Clone)]
pub(crate) struct Folders {
    pub(crate) data: PathBuf,
    pub(crate) shared: PathBuf,
    pub(crate) tenants_file: PathBuf,
    pub(crate) lost_sectors: Vec<SectorId>,
}

impl Gateway {
    pub(crate) fn start(genesis: &Genesis, folders: &Folders) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let (runtime, tasks) = (runtime.expect("it needs no resources"), LocalSet::new());
        let (outbox, store) = (Arc::<Outbox>::default(), Rc::default());
        let key = founding::key("gateway", 0);
        let client = net::Client::over(outbox.clone(), &key);
        let network = client::Network::with_client(genesis.clone(), &key, client);
        let serving = tasks.spawn_local(serve(network, folders.clone(), Rc::clone(&store)));
        let clock = runtime.block_on(async { Instant::now() });
        Self { outbox, store, serving, clock, tasks: Some(tasks), runtime }
    }

    pub(crate) fn step(&mut self, by: Millis) {
        self.clock += Duration::from_millis(by);
        let (tasks, until) = (self.tasks.as_ref().expect("it is not dropped"), self.clock);
        tasks.block_on(&self.runtime, async { sleep_until(until).await });
    }

    /// Whether it has given up, and must start again.
    pub(crate) fn has_ended(&self) -> bool {
        self.serving.is_finished()
    }

    /// Starts on a request, unless it would turn that away unread.
    pub(crate) fn spawn<F: Future<Output = ()> + 'static>(
        &self,
        request: impl FnOnce(Arc<Store>) -> F,
    ) {
        if let Some((store, tasks)) = self.store.get().zip(self.tasks.as_ref()) {
            tasks.spawn_local(request(store.clone()));
        }
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _entered = self.runtime.enter();
        drop(self.tasks.take());
    }
}

async fn serve(
    network: client::Network,
    Folders { data, shared, tenants_file, lost_sectors }: Folders,
    opened: Rc<OnceCell<Arc<Store>>>,
) -> Result<(), CatalogueError> {
    std::fs::create_dir_all(&shared)?;
    let catalogue = Catalogue::open(Site::Sqlite(shared.join("catalogue.sqlite"))).await?;
    let post = data.file_name().expect("it has a name").to_string_lossy().into();
    let newcomer = Newcomer { owner: "the key".into(), post, folders: String::new() };
    let run = catalogue.join(newcomer).await?.expect("there is one owner");

    let mut registry = Registry::default();
    let mut jobs = Jobs::new(&mut registry);
    let archive = Archive::start(network.clone(), None, &mut registry, &mut jobs);
    let roster = Arc::new(Roster::open(tenants_file.clone()).expect("the run wrote it"));
    let options = Options {
        data_dir: data,
        shared_dir: shared,
        tenants_file,
        lost_sectors,
        read_cache_bytes: Some(0),
        ..Options::default()
    };
    let store = Store::open(&options, (network, archive), (catalogue, run), roster, &mut registry)?;
    store.serve(&mut jobs, None, || _ = opened.set(store.clone())).await;
    Ok(())
}
