//! A sorted map in copy-on-write pages.
//!
//! Cloning a table copies nothing, and a write copies only its page. So a verifier can publish
//! every state to its readers without a lock, and find what a checkpoint must write by comparing
//! pointers. Which page a key is on depends only on the key, so equal tables have equal pages.

use std::cmp::Ordering;
use std::ops::Index;
use std::sync::Arc;

use codec::Malformed;
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Serialize, de::DeserializeOwned};

/// A key that knows its page. A greater key is never on a lesser page.
pub trait Key: Ord + Copy + Serialize + DeserializeOwned {
    fn page(&self) -> u64;

    /// Its row if no earlier key of its page is missing. Any guess is safe.
    fn likely_row(&self) -> usize {
        0
    }
}

/// Rows in key order. Never empty.
type Page<K, V> = Arc<Vec<(K, V)>>;

#[derive(Clone)]
pub struct Table<K, V> {
    pages: OrdMap<u64, Page<K, V>>,
    len: u64,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { pages: OrdMap::new(), len: 0 }
    }
}

impl<K: Key, V: Clone> Table<K, V> {
    pub(crate) fn len(&self) -> u64 {
        self.len
    }

    pub(crate) fn get(&self, key: K) -> Option<&V> {
        let page = self.pages.get(&key.page())?;
        Some(&page[search(page, key).ok()?].1)
    }

    /// What [`Self::get`] gives for each key. It takes one step at a time for all of them, so that
    /// their waits for memory overlap.
    pub(crate) fn get_each(&self, keys: &[K]) -> Vec<Option<&V>> {
        let pages: Vec<_> = keys.iter().map(|key| self.pages.get(&key.page())).collect();
        let pages: Vec<_> = pages.into_iter().map(|page| page.map(|page| &page[..])).collect();
        let rows = pages.into_iter().zip(keys);
        rows.map(|(page, &key)| Some(&page?[search(page?, key).ok()?].1)).collect()
    }

    pub(crate) fn contains(&self, key: K) -> bool {
        self.get(key).is_some()
    }

    pub(crate) fn get_mut(&mut self, key: K) -> Option<&mut V> {
        let page = self.pages.get_mut(&key.page())?;
        let row = search(page, key).ok()?;
        Some(&mut Arc::make_mut(page)[row].1)
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        let page = Arc::make_mut(self.pages.entry(key.page()).or_default());
        match search(page, key) {
            Ok(row) => page[row].1 = value,
            Err(row) => {
                // Doubling would waste up to half of a ledger that is gigabytes long.
                if page.len() == page.capacity() {
                    page.reserve_exact(page.len() / 16 + 1);
                }
                page.insert(row, (key, value));
                self.len += 1;
            }
        }
    }

    pub(crate) fn remove(&mut self, key: K) -> Option<V> {
        let row = search(self.pages.get(&key.page())?, key).ok()?;
        let page = Arc::make_mut(self.pages.get_mut(&key.page())?);
        let (_, value) = page.remove(row);
        if page.is_empty() {
            self.pages.remove(&key.page());
        }
        self.len -= 1;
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
        let pages = self.pages.range(..=last.page()).rev();
        let rows = pages.flat_map(move |(_, page)| {
            page[..page.partition_point(|row| row.0 <= last)].iter().rev()
        });
        rows.map(|(key, value)| (*key, value))
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.pages.values().flat_map(|page| page.iter()).map(|(key, value)| (*key, value))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = K> {
        self.iter().map(|(key, _)| key)
    }

    /// The rows from `first` on.
    pub(crate) fn starting_at(&self, first: K) -> impl Iterator<Item = (K, &V)> {
        let pages = self.pages.range(first.page()..);
        let rows =
            pages.flat_map(move |(_, page)| &page[page.partition_point(|row| row.0 < first)..]);
        rows.map(|(key, value)| (*key, value))
    }
}

impl<K: Key, V: Clone + Serialize + DeserializeOwned> Table<K, V> {
    /// The pages that were written or dropped since `self` was a clone of `earlier`.
    pub(crate) fn changed_pages(&self, earlier: Option<&Self>) -> Vec<u64> {
        let before = |number| earlier.and_then(|earlier| earlier.pages.get(number));
        let written = self.pages.iter().filter(|(number, page)| {
            !before(*number).is_some_and(|before| Arc::ptr_eq(before, page))
        });
        let dropped = earlier.into_iter().flat_map(|earlier| earlier.pages.iter());
        let dropped = dropped.filter(|(number, _)| !self.pages.contains_key(*number));
        written.chain(dropped).map(|(number, _)| *number).collect()
    }

    pub(crate) fn encode_page(&self, number: u64) -> Option<Vec<u8>> {
        self.pages.get(&number).map(codec::encode)
    }

    pub(crate) fn restore_page(&mut self, number: u64, bytes: &[u8]) -> Result<(), Malformed> {
        let mut page: Vec<(K, V)> = codec::decode(bytes)?;
        let belongs = page.iter().all(|(key, _)| key.page() == number);
        let sorted = page.is_sorted_by(|(a, _), (b, _)| a < b);
        if page.is_empty() || !belongs || !sorted || self.pages.contains_key(&number) {
            return Err(Malformed);
        }
        page.shrink_to_fit();
        self.len += page.len() as u64;
        self.pages.insert(number, Arc::new(page));
        Ok(())
    }
}

impl<K: Key, V: Clone + Eq> Table<K, V> {
    /// Visits, in key order, each row that differs from `earlier`, with `None` for a removed row.
    /// Pages that the two tables share are skipped, so the cost follows the size of the change.
    pub(crate) fn visit_changes(&self, earlier: &Self, mut visit: impl FnMut(K, Option<&V>)) {
        for change in earlier.pages.diff(&self.pages) {
            let (mut old, mut new): (&[_], &[_]) = match change {
                DiffItem::Add(_, new) => (&[], new),
                DiffItem::Remove(_, old) => (old, &[]),
                DiffItem::Update { old, new } => (old.1, new.1),
            };
            loop {
                let order = match (old.first(), new.first()) {
                    (Some(old), Some(new)) => old.0.cmp(&new.0),
                    (Some(_), None) => Ordering::Less,
                    (None, Some(_)) => Ordering::Greater,
                    (None, None) => break,
                };
                match order {
                    Ordering::Less => visit(old[0].0, None),
                    Ordering::Equal if old[0].1 == new[0].1 => {}
                    _ => visit(new[0].0, Some(&new[0].1)),
                }
                old = &old[usize::from(order.is_le())..];
                new = &new[usize::from(order.is_ge())..];
            }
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
