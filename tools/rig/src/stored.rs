//! Networks that an earlier release wrote, from the archives that `tools/upgrade/record.py` makes.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use serde::Deserialize;
use walkdir::WalkDir;

use crate::{Rig, Setup, binary};

/// The files that may have placeholders for the folder, the binary and the database.
const TEXT_FILES: [&str; 4] = ["env", "plan.json", "devnet.json", "config.toml"];

/// A stored network. Its ledger records its ports, so one test at a time has it.
pub struct Stored {
    /// None of its members runs at first. Start them one by one, or [`Rig::start_again`].
    pub rig: Rig,
    _turn: File,
}

#[derive(Deserialize)]
struct Plan {
    profile: protocol::Profile,
    nodes: u16,
    regions: u16,
    postgres: Option<String>,
}

impl Stored {
    /// Unpacks an archive into a temporary folder, once no other test has it.
    pub fn unpack(archive: &Path) -> Self {
        let name = archive.file_name().expect("a file");
        let turn = File::create(std::env::temp_dir().join(name).with_added_extension("lock"));
        let turn = turn.and_then(|file| file.lock().map(|()| file)).expect("a lock");
        let tar = |arguments: &[&str], folder: &Path| {
            let mut tar = Command::new("tar");
            let ran = tar.arg("-xf").arg(archive).args(arguments).current_dir(folder).output();
            ran.ok().filter(|ran| ran.status.success()).expect("tar and xz can unpack it").stdout
        };
        let plan = tar(&["--to-stdout", "./devnet/plan.json"], Path::new("/"));
        let Plan { profile, nodes, regions, postgres } =
            serde_json::from_slice(&plan).expect("a plan");
        let postgres = postgres.is_some();
        let rig = Setup { profile, nodes, regions, postgres, ..Setup::default() }.prepare();
        let home = rig.path("").canonicalize().expect("a folder");
        tar(&[], &home);

        let database = rig.postgres().map(|postgres| {
            postgres.restore_from(&fs::read_to_string(home.join("catalogue.sql")).expect("a dump"));
            postgres.url()
        });
        let files = WalkDir::new(home.join("devnet")).into_iter().flatten();
        for file in files.filter(|it| TEXT_FILES.iter().any(|name| it.file_name() == *name)) {
            let text = fs::read_to_string(file.path())
                .expect("text")
                .replace("@HOME@", &home.to_string_lossy())
                .replace("@BINARY@", &binary().to_string_lossy())
                .replace("@POSTGRES@", database.as_deref().unwrap_or_default());
            fs::write(file.path(), text).expect("a writable folder");
        }
        rig.read_description();
        Self { rig, _turn: turn }
    }
}
