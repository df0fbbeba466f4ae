//! When each put began, and whether its key has been read since.
//!
//! `sync` skips an edit that is older than the file's date, so a put is dated by its start. But a
//! mirror skips a version that is dated before it fetched the last, so a read rules that out.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use daemon::lock;
use metadata::names::Name;
use metadata::now_ms;

#[derive(Default, Clone)]
pub(super) struct Arrivals(Arc<Mutex<HashMap<Name, Counts>>>);

#[derive(Default)]
struct Counts {
    puts: usize,
    reads: u64,
}

/// One put, from its headers until it has its date.
pub(super) struct Arrival {
    all: Arrivals,
    name: Name,
    began_ms: i64,
    reads_before: u64,
}

impl Arrivals {
    pub(super) fn begin(&self, name: &Name) -> Box<Arrival> {
        let mut all = lock(&self.0);
        let counts = all.entry(name.clone()).or_default();
        counts.puts += 1;
        let (name, reads_before) = (name.clone(), counts.reads);
        Box::new(Arrival { all: self.clone(), name, began_ms: now_ms(), reads_before })
    }

    pub(super) fn note_read(&self, name: &Name) {
        lock(&self.0).get_mut(name).into_iter().for_each(|counts| counts.reads += 1);
    }
}

impl Arrival {
    pub(super) fn start_unless_read(&self) -> Option<i64> {
        (lock(&self.all.0)[&self.name].reads == self.reads_before).then_some(self.began_ms)
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        let mut all = lock(&self.all.0);
        match all.get_mut(&self.name) {
            Some(Counts { puts: puts @ 2.., .. }) => *puts -= 1,
            _ => _ = all.remove(&self.name),
        }
    }
}
