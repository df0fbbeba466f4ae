//! Compiles the shim, which the tool carries inside itself.

use std::env;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=shim");
    let library = format!("{}/shim.so", env::var("OUT_DIR").expect("set by cargo"));
    let mut cc = Command::new(env::var("CC").unwrap_or("cc".into()));
    cc.args(["-O2", "-Wall", "-D_GNU_SOURCE", "-shared", "-fPIC", "-pthread", "-o", &library]);
    cc.args(["shim/control.c", "shim/disk.c", "shim/links.c", "shim/uplink.c", "-ldl"]);
    assert!(cc.status().expect("a C compiler").success(), "the shim does not compile");
}
