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
    downloads: usize,
    reads: u64,
}

/// One put, from its headers until it has its date.
pub(super) struct Arrival {
    all: Arrivals,
    name: Name,
    began_ms: i64,
    reads_before: u64,
}

/// A read that counts for as long as this is held.
pub struct Download(Arrivals, Name);

impl Arrivals {
    pub(super) fn begin_download(&self, name: Name) -> Download {
        lock(&self.0).entry(name.clone()).or_default().downloads += 1;
        Download(self.clone(), name)
    }

    fn end(&self, name: &Name, change: impl FnOnce(&mut Counts)) {
        let mut all = lock(&self.0);
        let counts = all.get_mut(name).expect("it has begun");
        change(counts);
        if counts.puts + counts.downloads == 0 {
            all.remove(name);
        }
    }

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
        let Counts { reads, downloads, .. } = lock(&self.all.0)[&self.name];
        (reads == self.reads_before && downloads == 0).then_some(self.began_ms)
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.all.end(&self.name, |it| it.puts -= 1);
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.0.end(&self.1, |it| (it.downloads, it.reads) = (it.downloads - 1, it.reads + 1));
    }
}
