//! One key's writes and reads, and which write each read can have seen.

use std::collections::BTreeMap;

use protocol::Saved;

use crate::content::digest;
use crate::record::{Got, Outcome, Read, Write};
use crate::{Content, Record};

#[derive(Default)]
pub(super) struct History<'a> {
    writes: Vec<&'a Write>,
    pub(super) sightings: Vec<Sighting<'a>>,
}

/// A read that was answered.
pub(super) struct Sighting<'a> {
    pub(super) read: &'a Read,
    /// The writes, begun before it ended, that would explain the answer.
    pub(super) sources: Vec<&'a Write>,
}

pub(super) fn histories(record: &Record) -> impl Iterator<Item = History<'_>> {
    let mut keys = BTreeMap::<&str, History>::new();
    for write in &record.writes {
        keys.entry(&write.key).or_default().writes.push(write);
    }
    for read in record.reads.iter().filter(|read| !matches!(read.got, Got::Error(_))) {
        let history = keys.entry(&read.key).or_default();
        let begun = history.writes.iter().filter(|write| write.during.start < read.during.end);
        let is_source = |write: &&&Write| {
            explains(write.content, &read.got)
                || is_twin(write.content, &read.got, &history.sightings)
        };
        let sources = begun.filter(is_source).copied().collect();
        history.sightings.push(Sighting { read, sources });
    }
    keys.into_values()
}

fn explains(content: Option<Content>, got: &Got) -> bool {
    match (content, got) {
        (None, Got::Absent) | (Some(_), Got::Listed) => true,
        (Some(content), Got::Receipt { of, .. }) => *of == Some(content),
        (Some(content), Got::Bytes { range, size_bytes, digest: got, whole, .. }) => {
            let end = if *whole { range.end } else { range.end.min(range.start + size_bytes) };
            digest(&content.slice(range.start..end)) == *got
        }
        _ => false,
    }
}

/// A receipt is put down to the latest write of its bytes, but tiny files may have the same bytes.
/// It can then be an earlier one's, unless that one's receipts named another version or other sectors.
fn is_twin(content: Option<Content>, got: &Got, earlier: &[Sighting]) -> bool {
    let (Some(content), Got::Receipt { of: Some(of), version, certificates }) = (content, got)
    else {
        return false;
    };
    let sectors = |of: &[Saved]| of.iter().map(|saved| saved.sector).collect::<Vec<_>>();
    let own = earlier.iter().filter_map(|sighting| match &sighting.read.got {
        Got::Receipt { of, version, certificates } if *of == Some(content) => {
            Some((*version, sectors(certificates)))
        }
        _ => None,
    });
    let own: Vec<_> = own.collect();
    (own.is_empty() || own.contains(&(*version, sectors(certificates))))
        && of.size_bytes == content.size_bytes
        && of.bytes() == content.bytes()
}

impl<'a> Sighting<'a> {
    /// Whether it may simply show the key as it was before any write.
    pub(super) fn is_absence(&self) -> bool {
        matches!(self.read.got, Got::Absent)
    }

    pub(super) fn unrefused(&self) -> impl Iterator<Item = &'a Write> {
        self.sources.iter().copied().filter(|write| !matches!(write.outcome, Outcome::Refused(_)))
    }
}

impl<'a> History<'a> {
    /// When a write is known to have taken effect: at its 200, or else when it was first seen.
    fn settled_ms(&self, write: &Write) -> u64 {
        if write.outcome == Outcome::Saved {
            return write.during.end;
        }
        let shows_only_it = |sighting: &&Sighting| {
            !sighting.is_absence()
                && sighting.unrefused().map(std::ptr::from_ref).eq([std::ptr::from_ref(write)])
        };
        let seen = self.sightings.iter().filter(shows_only_it);
        seen.map(|sighting| sighting.read.during.end).min().unwrap_or(u64::MAX)
    }

    /// For each sighting, the write that had already replaced whatever it shows, if there is one.
    pub(super) fn overtaken(&self) -> impl Iterator<Item = (&Sighting<'a>, Option<&'a Write>)> {
        let settled: Vec<_> = self.writes.iter().map(|&w| (w, self.settled_ms(w))).collect();
        self.sightings.iter().map(move |sighting| {
            let settled_of =
                |source: &Write| settled.iter().find(|(w, _)| std::ptr::eq(*w, source));
            let shown_ms = sighting.unrefused().flat_map(settled_of).map(|&(_, ms)| ms).max();
            let shown_ms = shown_ms.or(sighting.is_absence().then_some(0)).unwrap_or(u64::MAX);
            let newer = settled.iter().find(|(write, settled_ms)| {
                write.during.start >= shown_ms && *settled_ms <= sighting.read.during.start
            });
            (sighting, newer.map(|&(write, _)| write))
        })
    }
}
