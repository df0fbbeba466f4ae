//! A sorted map in copy-on-write [pages](super::pages).

use std::ops::Index;
use std::sync::Arc;

use codec::Malformed;
use serde::{Serialize, de::DeserializeOwned};

use super::pages::{Key, Pages, decode_rows, make_room, visit_differing_rows};

#[derive(Clone)]
pub(crate) struct Table<K, V> {
    /// Each has its rows in key order.
    pages: Pages<Vec<(K, V)>>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { pages: Pages::default() }
    }
}

impl<K: Key, V: Clone> Table<K, V> {
    pub(crate) fn len(&self) -> u64 {
        self.pages.rows
    }

    pub(crate) fn get(&self, key: K) -> Option<&V> {
        let page = self.pages.by_number.get(&key.page())?;
        Some(&page[search(page, key).ok()?].1)
    }

    /// What [`Self::get`] gives for each key. It takes one step at a time for all of them, so that
    /// their waits for memory overlap.
    pub(crate) fn get_each(&self, keys: &[K]) -> Vec<Option<&V>> {
        let pages: Vec<_> = keys.iter().map(|key| self.pages.by_number.get(&key.page())).collect();
        let pages: Vec<_> = pages.into_iter().map(|page| page.map(|page| &page[..])).collect();
        let rows = pages.into_iter().zip(keys);
        rows.map(|(page, &key)| Some(&page?[search(page?, key).ok()?].1)).collect()
    }

    pub(crate) fn contains(&self, key: K) -> bool {
        self.get(key).is_some()
    }

    pub(crate) fn get_mut(&mut self, key: K) -> Option<&mut V> {
        let page = self.pages.by_number.get_mut(&key.page())?;
        let row = search(page, key).ok()?;
        Some(&mut Arc::make_mut(page)[row].1)
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        let page = Arc::make_mut(self.pages.by_number.entry(key.page()).or_default());
        match search(page, key) {
            Ok(row) => page[row].1 = value,
            Err(row) => {
                make_room(page, 1);
                page.insert(row, (key, value));
                self.pages.rows += 1;
            }
        }
    }

    pub(crate) fn remove(&mut self, key: K) -> Option<V> {
        let row = search(self.pages.by_number.get(&key.page())?, key).ok()?;
        let page = Arc::make_mut(self.pages.by_number.get_mut(&key.page())?);
        let (_, value) = page.remove(row);
        if page.is_empty() {
            self.pages.by_number.remove(&key.page());
        }
        self.pages.rows -= 1;
        Some(value)
    }

    /// Removes the first row, if its key is `wanted`.
    pub(crate) fn pop_first_if(&mut self, wanted: impl Fn(K) -> bool) -> Option<K> {
        let key = self.keys().next().filter(|&key| wanted(key))?;
        self.remove(key).map(|_| key)
    }

    /// Removes and returns the first rows, for as long as their keys are `wanted`.
    pub(crate) fn remove_while(&mut self, wanted: impl Fn(K) -> bool) -> Vec<(K, V)> {
        let rows = self.iter().take_while(|(key, _)| wanted(*key));
        let rows: Vec<_> = rows.map(|(key, value)| (key, value.clone())).collect();
        // Removing from the end of a page moves the fewest rows.
        rows.iter().rev().for_each(|(key, _)| _ = self.remove(*key));
        rows
    }

    /// The rows up to and including `last`, in descending order.
    pub(crate) fn back_from(&self, last: K) -> impl Iterator<Item = (K, &V)> {
        let pages = self.pages.by_number.range(..=last.page()).rev();
        let rows = pages.flat_map(move |(_, page)| {
            page[..page.partition_point(|row| row.0 <= last)].iter().rev()
        });
        rows.map(|(key, value)| (*key, value))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.pages.by_number.values().flat_map(|page| page.iter()).map(|(key, value)| (*key, value))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = K> {
        self.iter().map(|(key, _)| key)
    }

    /// The rows from `first` on.
    pub(crate) fn starting_at(&self, first: K) -> impl Iterator<Item = (K, &V)> {
        let pages = self.pages.by_number.range(first.page()..);
        let rows =
            pages.flat_map(move |(_, page)| &page[page.partition_point(|row| row.0 < first)..]);
        rows.map(|(key, value)| (*key, value))
    }
}

impl<K: Key, V: Clone + Serialize + DeserializeOwned> Table<K, V> {
    pub(crate) fn changed_pages(&self, earlier: Option<&Self>) -> Vec<u64> {
        self.pages.changed(earlier.map(|earlier| &earlier.pages))
    }

    pub(crate) fn encode_page(&self, number: u64) -> Option<Vec<u8>> {
        self.pages.get(number).map(codec::encode)
    }

    pub(crate) fn restore_page(&mut self, number: u64, bytes: &[u8]) -> Result<(), Malformed> {
        let mut page = decode_rows(number, bytes)?;
        page.shrink_to_fit();
        let rows = page.len();
        self.pages.add(number, page, rows)
    }

    pub(crate) fn absorb(&mut self, other: Self) -> Result<(), u64> {
        self.pages.absorb(other.pages)
    }
}

impl<K: Key, V: Clone + Eq> Table<K, V> {
    /// Visits, in key order, each row that differs from `earlier`, with `None` for a removed row.
    pub(crate) fn visit_changes(&self, earlier: &Self, mut visit: impl FnMut(K, Option<&V>)) {
        for (_, old, new) in self.pages.differences(&earlier.pages) {
            let [old, new] = [old, new].map(|page| page.map_or(&[][..], Vec::as_slice));
            visit_differing_rows(old, new, &mut visit);
        }
    }
}

/// For keys that the ledger took from its own records, and never from a transaction.
impl<K: Key, V: Clone> Index<K> for Table<K, V> {
    type Output = V;

    fn index(&self, key: K) -> &V {
        self.get(key).expect("the ledger's records refer only to each other")
    }
}

impl<K: Key, V: Clone> std::ops::IndexMut<K> for Table<K, V> {
    fn index_mut(&mut self, key: K) -> &mut V {
        self.get_mut(key).expect("the ledger's records refer only to each other")
    }
}

fn search<K: Key, V>(page: &[(K, V)], key: K) -> Result<usize, usize> {
    // At full size each step of a search is a miss of the cache.
    match page.get(key.likely_row()) {
        Some((found, _)) if *found == key => Ok(key.likely_row()),
        None if page.last().is_some_and(|(last, _)| *last < key) => Err(page.len()),
        _ => page.binary_search_by_key(&key, |(key, _)| *key),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use protocol::SectorId;

    use super::*;

    type Writes = Vec<(u64, Option<u8>)>;

    fn writes() -> impl Strategy<Value = Writes> {
        prop::collection::vec((0..20_000u64, prop::option::weighted(0.7, 0..3u8)), 0..3000)
    }

    fn write(mut table: Table<SectorId, u8>, writes: Writes) -> Table<SectorId, u8> {
        for (key, value) in writes {
            match value {
                Some(value) => table.insert(SectorId(key), value),
                None => _ = table.remove(SectorId(key)),
            }
        }
        table
    }

    proptest! {
        #[test]
        fn the_changes_visited_are_exactly_the_rows_that_differ(old in writes(), new in writes()) {
            let earlier = write(Table::default(), old);
            let later = write(earlier.clone(), new);
            let keys = earlier.keys().chain(later.keys());
            let differing = keys.filter(|&key| earlier.get(key) != later.get(key));
            let expected: BTreeMap<_, _> =
                differing.map(|key| (key, later.get(key).copied())).collect();
            let mut visited = Vec::new();
            later.visit_changes(&earlier, |key, value| visited.push((key, value.copied())));
            prop_assert_eq!(visited, Vec::from_iter(expected));
        }
    }
}
