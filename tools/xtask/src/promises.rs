//! The check of the promises in `tools/promises`, and what it needs.

use std::env;
use std::process::Command;

use anyhow::Result;

use crate::test::install_programs;
use crate::{cargo, released, run};

/// Programs that the check runs, each with the Debian package that has it.
const PROGRAMS: &[(&str, &str)] = &[
    ("ip", "iproute2"),
    ("nft", "nftables"),
    ("python3", "python3"),
    ("taskset", "util-linux"),
    ("tc", "iproute2"),
];
/// No program has this name, so the package is installed whenever it is listed.
const CRYPTOGRAPHY: (&str, &str) = ("python3-cryptography", "python3-cryptography");

/// Checks the binary that `LANTERNVAULT` names, or else a release build of this tree.
pub(crate) fn check(options: &[String]) -> Result<()> {
    let mut check = Command::new("python3");
    check.arg("tools/promises/all.py").args(options);
    if !options.iter().any(|option| option == "--help" || option == "-h") {
        let import = Command::new("python3").args(["-c", "import cryptography"]).output();
        let module = (!import.is_ok_and(|it| it.status.success())).then_some(CRYPTOGRAPHY);
        let needed = [PROGRAMS, module.as_slice()].concat();
        install_programs(&needed, &env::var_os("PATH").unwrap_or_default())?;
        if env::var_os("LANTERNVAULT").is_none() {
            // The whole workspace, since some scenarios run the cheaters that lie beside the binary.
            cargo(&["build", "--locked", "--release", "--workspace"])?;
            check.env("LANTERNVAULT", released("lanternvault"));
        }
    }
    run(&mut check)
}
