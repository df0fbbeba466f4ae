//! Keeps a process on the test's clock when its environment is changed. See `tools/clock`.

use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

const PRELOAD: &str = "LD_PRELOAD";

/// The value of `LD_PRELOAD` that puts `library` in front of the test's clock.
pub fn preload_list(library: &Path) -> PathBuf {
    let libraries = [library.into()].into_iter().chain(env::var_os(PRELOAD));
    env::join_paths(libraries).expect("no colon in the library's path").into()
}

/// What a command needs of the environment to share the test's clock.
pub fn clock_variables() -> impl Iterator<Item = (OsString, OsString)> {
    env::vars_os().filter(|(name, _)| name == PRELOAD || name == "TEST_CLOCK")
}
