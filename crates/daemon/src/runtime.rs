//! A second runtime, for work that must not wait behind the first one's.

use std::io;
use std::ops::Deref;

use tokio::runtime::{Builder, Runtime};

/// A runtime that may be dropped on another's thread, where an ordinary one would block and panic.
#[derive(Debug)]
pub struct SideRuntime(Option<Runtime>);

impl SideRuntime {
    /// One with so many threads of its own.
    pub fn start(name: &str, threads: usize) -> io::Result<Self> {
        Self::build(Builder::new_multi_thread().worker_threads(threads).thread_name(name))
    }

    /// One that runs only while a thread blocks on it.
    pub fn without_threads() -> io::Result<Self> {
        Self::build(&mut Builder::new_current_thread())
    }

    fn build(builder: &mut Builder) -> io::Result<Self> {
        Ok(Self(Some(builder.enable_all().build()?)))
    }
}

impl Deref for SideRuntime {
    type Target = Runtime;

    fn deref(&self) -> &Runtime {
        self.0.as_ref().expect("it is taken only when dropped")
    }
}

impl Drop for SideRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
