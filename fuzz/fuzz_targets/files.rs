//! The small files that a process reads as it starts, and the catalogue's own file, all damaged.

#![no_main]

mod lived_in;

use std::path::PathBuf;
use std::sync::LazyLock;

use arbitrary::Arbitrary;
use fuzz::Damage;
use fuzz::gateway::configure;
use gateway::{Config, Tenants};
use lived_in::WORLD;
use lived_in::world::key;
use protocol::{Certified, Credits};

const USAGE: &str = "INSERT INTO usage (tenant, spent, size_bytes, files) VALUES ('lab', 1, 2, 3)";
const NODE_CONFIG: &str = r#"key_file = "key"
network_file = "network.json"
data_dir = "data"
listen = "127.0.0.1:1"
public_address = "there:1"
capacity_bytes = 1000000000
[[extra_disks]]
path = "disk"
capacity_bytes = 1000000000
"#;

#[derive(Arbitrary, Debug)]
enum File {
    Genesis,
    Committee,
    Key,
    Tenants,
    Configuration,
    /// The damage is to one half of the file, since it reaches only so far.
    Catalogue(bool),
}

struct Honest {
    config: Config,
    scratch: PathBuf,
    catalogue: (PathBuf, Vec<u8>),
}

static HONEST: LazyLock<Honest> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap().keep();
    let (config, _) = configure(&folder);
    gateway::run_sql(&config, USAGE).unwrap();
    let path = config.shared_dir.as_ref().unwrap().join("catalogue.sqlite");
    let bytes = std::fs::read(&path).unwrap();
    Honest { config, scratch: folder.join("scratch"), catalogue: (path, bytes) }
});

libfuzzer_sys::fuzz_target!(|input: (File, Damage)| {
    let (Honest { config, scratch, catalogue }, genesis) = (&*HONEST, WORLD.ledger.genesis());
    let (file, damage) = input;
    let damaged = |honest: &[u8]| {
        std::fs::write(scratch, damage.to_bytes(honest)).unwrap();
        scratch
    };
    match file {
        File::Genesis => {
            if let Ok(genesis) =
                daemon::read_genesis(damaged(&serde_json::to_vec(genesis).unwrap()))
            {
                genesis.profile.window();
                ledger::Ledger::new(genesis).apply(1, [1; 32], &[]);
            }
        }
        File::Committee => {
            let signature = fuzz::receipt::SAVED.1.certificates[0].signature;
            let forged = Certified { statement: genesis.committee.clone(), signature };
            let network = client::Network::new(genesis.clone(), &key("onlooker", 0));
            network.remember_in(damaged(&serde_json::to_vec(&forged).unwrap()).clone());
            assert_eq!(*network.committee().borrow(), genesis.committee);
        }
        File::Key => drop(daemon::load_key(damaged(&std::fs::read(&config.key_file).unwrap()))),
        File::Tenants => {
            let path = damaged(&std::fs::read(&config.tenants_file).unwrap());
            drop(Tenants::edit(path, |tenants| tenants.credit("lab", Credits(1))));
        }
        File::Configuration => {
            let path = damaged(NODE_CONFIG.as_bytes());
            drop(daemon::read_config::<node::Config>(path).map(|it| it.check(&genesis.profile)));
            drop((
                daemon::read_config::<verifier::Config>(path),
                daemon::read_config::<Config>(path),
            ));
        }
        File::Catalogue(is_second_half) => {
            let (path, honest) = catalogue;
            let (before, rest) = honest.split_at(if is_second_half { honest.len() / 2 } else { 0 });
            std::fs::write(path, [before, &damage.to_bytes(rest)].concat()).unwrap();
            if let Ok(usage) = gateway::usage(config, "lab") {
                assert_eq!((usage.spent, usage.bytes, usage.versions), (Credits(1), 2, 3));
            }
        }
    }
});
