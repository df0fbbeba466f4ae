//! The run across regions in `tools/wan`, and what it needs.

use std::env;
use std::process::Command;

use anyhow::Result;

use crate::test::install_programs;
use crate::{cargo, released, run};

/// Each with the Debian package that has it.
const PROGRAMS: &[(&str, &str)] =
    &[("ip", "iproute2"), ("nsenter", "util-linux"), ("python3", "python3"), ("sysctl", "procps")];

pub(crate) fn time(options: &[String]) -> Result<()> {
    if !options.iter().any(|option| option == "--help" || option == "-h") {
        install_programs(PROGRAMS, &env::var_os("PATH").unwrap_or_default())?;
        cargo(&["build", "--locked", "--release", "--package=lanternvault", "--package=load"])?;
    }
    let mut wan = Command::new("python3");
    wan.arg("tools/wan/main.py").arg("--binary").arg(released("lanternvault"));
    run(wan.arg("--fleet").arg(released("fleet")).args(options))
}
