//! A real gateway over stand-in verifiers and nodes, for tests of a lab's commands. It is ready
//! within a second, since nothing is sealed and there is no consensus.

use std::fs;
use std::path::PathBuf;

use daemon::lock;
use gateway::Tenants;
use protocol::{Credits, Genesis};
use standin::StandIn;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

use crate::{Process, Rig, Role, Setup, binary, free_address};

const TENANT: &str = "lab";
const AMPLE: Credits = Credits(1_000_000_000_000_000);
const NODES: usize = 3;

/// Starts one, and waits until an upload would succeed. Its only members are its gateways. No window
/// ends, every replica passes, and the ledger takes only what gateways and `renew` send.
pub async fn stand_in() -> Rig {
    stand_in_with_shards(1).await
}

/// The same with so many gateways. Each has a key of its own, and all have the same tenants.
pub async fn stand_in_with_shards(shards: usize) -> Rig {
    let rig = Setup::default().prepare();
    let path = |name: &str| rig.path("devnet").join(name);
    fs::create_dir(path("")).expect("a writable folder");
    let genesis = serde_json::to_vec(&serve_while_there_is(path("")).await).expect("plain data");
    fs::write(path("network.json"), genesis).expect("a writable folder");
    daemon::create_key(&path("treasury.key")).expect("a writable folder");
    let key = Tenants::edit(&path("tenants.toml"), |it| it.enrol(TENANT, AMPLE)).expect("a tenant");
    for shard in 0..shards {
        add_gateway(&rig, path(&format!("gateway-{shard}"))).restart().await;
    }

    let text = |path: PathBuf| path.to_string_lossy().into_owned();
    let variables = [
        ("AWS_ENDPOINT_URL", rig.s3_endpoint(0)),
        ("AWS_ACCESS_KEY_ID", key.id.clone()),
        ("AWS_SECRET_ACCESS_KEY", key.secret.expose().into()),
        ("AWS_REGION", "us-east-1".into()),
        ("AWS_DEFAULT_REGION", "us-east-1".into()),
        ("LANTERNVAULT_NETWORK", text(path("network.json"))),
        ("LANTERNVAULT_RECEIPTS", text(path("receipts"))),
        ("LANTERNVAULT_KEY", text(path("treasury.key"))),
        ("LANTERNVAULT_GATEWAY", rig.gateways()[0].file("config.toml")),
    ];
    lock(&rig.described).env = variables.map(|(name, value)| (name.into(), value)).into();
    for s3 in (0..shards).map(|shard| rig.s3_at(shard)) {
        crate::wait_for("a gateway to be ready", async || s3.is_ready().await).await;
    }
    rig
}

/// It has threads of its own, since a test may block its runtime while a command runs.
async fn serve_while_there_is(folder: PathBuf) -> Genesis {
    let (started, genesis) = oneshot::channel();
    let serve = async move {
        let standin = StandIn::start(NODES).await;
        _ = started.send(standin.genesis.clone());
        while folder.exists() {
            tokio::time::sleep(standin.genesis.profile.slot()).await;
            // A gateway that starts waits for the next tick.
            standin.change(|world| world.tick = world.tick.after(1));
        }
    };
    std::thread::spawn(|| Runtime::new().expect("threads").block_on(serve));
    genesis.await.expect("the stand-in starts")
}

fn add_gateway(rig: &Rig, dir: PathBuf) -> Process {
    fs::create_dir(&dir).expect("a writable folder");
    let file = |name: &str| dir.join(name).to_string_lossy().into_owned();
    let shared = |name: &str| dir.with_file_name(name).to_string_lossy().into_owned();
    let id = daemon::create_key(&dir.join("identity.key")).expect("a writable folder").public();
    let (listen, metrics) = (free_address(), free_address());
    let program = [binary().to_string_lossy().into_owned(), "gateway".into(), "run".into()];
    let options = [("--config", "config.toml"), ("--log", "log"), ("--pid-file", "pid")];
    let options = options.into_iter().flat_map(|(option, name)| [option.into(), file(name)]);
    let gateway = Process {
        role: Role::Gateway,
        id,
        region: String::new(),
        data_dir: dir.join("data"),
        argv: program.into_iter().chain(options).collect(),
        metrics: format!("http://{metrics}/metrics"),
        dir: dir.clone(),
    };
    gateway.write_config(&serde_json::json!({
        "key_file": file("identity.key"), "data_dir": file("data"),
        "network_file": shared("network.json"), "tenants_file": shared("tenants.toml"),
        "access_log_dir": file("access-log"),
        "listen": listen, "metrics_listen": metrics, "read_cache_bytes": 0,
    }));
    let mut described = lock(&rig.described);
    described.s3_endpoints.push(format!("http://{listen}"));
    described.processes.push(gateway.clone());
    gateway
}
