//! The copy-on-write pages of a table, however their rows are held.
//!
//! Cloning them copies nothing, and a write copies only its page. So a verifier can publish
//! every state to its readers without a lock, and find what a checkpoint must write by comparing
//! pointers. Which page a key is on depends only on the key, so equal tables have equal pages.

use std::cmp::Ordering;
use std::sync::Arc;

use codec::Malformed;
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Serialize, de::DeserializeOwned};

/// A key that knows its page. A greater key is never on a lesser page.
pub(crate) trait Key: Ord + Copy + Serialize + DeserializeOwned {
    fn page(&self) -> u64;

    /// Its row if no earlier key of its page is missing. Any guess is safe.
    fn likely_row(&self) -> usize {
        0
    }
}

pub(super) struct Pages<P> {
    /// No page is empty.
    pub(super) by_number: OrdMap<u64, Arc<P>>,
    pub(super) rows: u64,
}

impl<P> Default for Pages<P> {
    fn default() -> Self {
        Self { by_number: OrdMap::new(), rows: 0 }
    }
}

impl<P> Clone for Pages<P> {
    fn clone(&self) -> Self {
        Self { by_number: self.by_number.clone(), rows: self.rows }
    }
}

impl<P> Pages<P> {
    pub(super) fn get(&self, number: u64) -> Option<&P> {
        self.by_number.get(&number).map(|page| &**page)
    }

    /// The pages that were written or dropped since `self` was a clone of `earlier`.
    pub(super) fn changed(&self, earlier: Option<&Self>) -> Vec<u64> {
        let before = |number| earlier.and_then(|earlier| earlier.by_number.get(number));
        let written = self.by_number.iter().filter(|(number, page)| {
            !before(*number).is_some_and(|before| Arc::ptr_eq(before, page))
        });
        let dropped = earlier.into_iter().flat_map(|earlier| earlier.by_number.iter());
        let dropped = dropped.filter(|(number, _)| !self.by_number.contains_key(*number));
        written.chain(dropped).map(|(number, _)| *number).collect()
    }

    /// Each page that differs from `earlier`, as it was and as it is, in order. Pages that the two
    /// share are skipped, so the cost follows the size of the change.
    pub(super) fn differences<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (u64, Option<&'a P>, Option<&'a P>)>
    where
        P: Eq,
    {
        earlier.by_number.diff(&self.by_number).map(|change| match change {
            DiffItem::Add(number, new) => (*number, None, Some(&**new)),
            DiffItem::Remove(number, old) => (*number, Some(&**old), None),
            DiffItem::Update { old, new } => (*old.0, Some(&**old.1), Some(&**new.1)),
        })
    }

    /// Adds a page of so many rows, which must be new.
    pub(super) fn add(&mut self, number: u64, page: P, rows: usize) -> Result<(), Malformed> {
        self.rows += rows as u64;
        self.by_number.insert(number, page.into()).map_or(Ok(()), |_| Err(Malformed))
    }

    /// Takes in another part of the same table. It fails with the number of a page that both have.
    pub(super) fn absorb(&mut self, other: Self) -> Result<(), u64> {
        self.rows += other.rows;
        other.by_number.into_iter().try_for_each(|(number, page)| {
            self.by_number.insert(number, page).map_or(Ok(()), |_| Err(number))
        })
    }
}

/// A page as it is stored: its rows in key order, and at least one.
pub(super) fn decode_rows<K: Key, V: DeserializeOwned>(
    number: u64,
    bytes: &[u8],
) -> Result<Vec<(K, V)>, Malformed> {
    let rows: Vec<(K, V)> = codec::decode(bytes)?;
    let belongs = rows.iter().all(|(key, _)| key.page() == number);
    let sorted = rows.is_sorted_by(|(a, _), (b, _)| a < b);
    (!rows.is_empty() && belongs && sorted).then_some(rows).ok_or(Malformed)
}

/// Visits each row in which two sorted lists differ, with `None` for one that only `old` has.
pub(super) fn visit_differing_rows<K: Key, V: Eq>(
    mut old: &[(K, V)],
    mut new: &[(K, V)],
    visit: &mut impl FnMut(K, Option<&V>),
) {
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

/// Makes room for so many more items. Doubling would waste up to half of a ledger that is
/// gigabytes long.
pub(super) fn make_room<T>(items: &mut Vec<T>, more: usize) {
    if items.capacity() - items.len() < more {
        items.reserve_exact(items.len() / 16 + more);
    }
}
