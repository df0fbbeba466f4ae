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

/// Checks the binary that `LANTERNVAULT` names, or else a release build of this tree.
pub(crate) fn check(options: &[String]) -> Result<()> {
    let mut check = Command::new("python3");
    check.arg("tools/promises/all.py").args(options);
    if !options.iter().any(|option| option == "--help" || option == "-h") {
        install_programs(PROGRAMS, &env::var_os("PATH").unwrap_or_default())?;
        if env::var_os("LANTERNVAULT").is_none() {
            cargo(&["build", "--locked", "--release"])?;
            check.env("LANTERNVAULT", released("lanternvault"));
        }
    }
    run(&mut check)
}
