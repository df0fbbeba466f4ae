//! A sorted map whose rows are packed, for the tables that grow with the number of sectors.
//!
//! A row is some numbers and some hashes. The hashes are held whole. Of each number, a page holds
//! only the low bytes in which any of its rows differs from its first, so most take none or two.
//! Rows are read and written by value. This is only how they are held in memory: pages and digests
//! encode exactly as those of a [`Table`](super::Table) do.

use std::marker::PhantomData;
use std::sync::{Arc, PoisonError, RwLock};

use codec::Malformed;
use indexmap::IndexSet;
use protocol::PublicKey;
use serde::{Serialize, de::DeserializeOwned};

use super::pages::{Key, Pages, decode_rows, make_room, visit_differing_rows};

const OWN_KEY: &str = "the ledger's records refer only to each other";

/// A key that is one number, once its page is known. That number keeps the order of a page's keys.
pub(crate) trait PackedKey: Key {
    fn number(self) -> u64;

    fn on_page(page: u64, number: u64) -> Self;
}

/// A value that can be taken apart into `N` numbers, and put together again.
pub(crate) trait Pack<const N: usize>: Copy + Eq {
    type Hashes: Copy + Eq;

    fn pack(&self, owners: &Owners) -> ([u64; N], Self::Hashes);

    fn unpack(numbers: [u64; N], hashes: &Self::Hashes, owners: &Owners) -> Self;
}

impl Pack<0> for () {
    type Hashes = ();

    fn pack(&self, _: &Owners) -> ([u64; 0], ()) {
        ([], ())
    }

    fn unpack([]: [u64; 0], (): &(), _: &Owners) {}
}

/// A number for each key that a table's rows have named since it was loaded. Its clones share
/// these, which is safe because a number never changes its meaning.
#[derive(Clone, Default)]
pub(crate) struct Owners(Arc<RwLock<IndexSet<PublicKey>>>);

impl Owners {
    pub(super) fn number_of(&self, key: PublicKey) -> u64 {
        let known = self.0.read().unwrap_or_else(PoisonError::into_inner).get_index_of(&key);
        let add = || self.0.write().unwrap_or_else(PoisonError::into_inner).insert_full(key).0;
        known.unwrap_or_else(add) as u64
    }

    pub(super) fn key(&self, number: u64) -> PublicKey {
        self.0.read().unwrap_or_else(PoisonError::into_inner)[number as usize]
    }
}

/// A row's key and the numbers of its value.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Numbers<T, const N: usize> {
    key: T,
    value: [T; N],
}

impl<T: Copy, const N: usize> Numbers<T, N> {
    fn iter(&self) -> impl Iterator<Item = T> {
        [self.key].into_iter().chain(self.value)
    }
}

/// How a page writes its numbers.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Layout<const N: usize> {
    /// Each number is written as its exclusive or with this one.
    model: Numbers<u64, N>,
    width_bytes: Numbers<u8, N>,
    row_bytes: usize,
}

impl<const N: usize> Layout<N> {
    /// The narrowest for these rows, of which there is at least one.
    fn of(rows: &[Numbers<u64, N>]) -> Self {
        let model = rows[0];
        let mut differing = Numbers { key: 0, value: [0; N] };
        for row in rows {
            differing.key |= row.key ^ model.key;
            (0..N).for_each(|at| differing.value[at] |= row.value[at] ^ model.value[at]);
        }
        let width_bytes = Numbers { key: width(differing.key), value: differing.value.map(width) };
        Self { model, width_bytes, row_bytes: width_bytes.iter().map(usize::from).sum() }
    }

    fn fits(&self, row: &Numbers<u64, N>) -> bool {
        let mut columns = row.iter().zip(self.model.iter()).zip(self.width_bytes.iter());
        columns.all(|((number, model), most)| width(number ^ model) <= most)
    }

    fn write(&self, row: &Numbers<u64, N>, mut bytes: &mut [u8]) {
        let mut write = |difference: u64, width_bytes: u8| {
            let field;
            (field, bytes) = std::mem::take(&mut bytes).split_at_mut(width_bytes.into());
            field.iter_mut().zip(difference.to_le_bytes()).for_each(|(to, byte)| *to = byte);
        };
        write(row.key ^ self.model.key, self.width_bytes.key);
        (0..N)
            .for_each(|at| write(row.value[at] ^ self.model.value[at], self.width_bytes.value[at]));
    }

    fn read_key(&self, bytes: &[u8]) -> u64 {
        self.model.key ^ read_number(&bytes[..self.width_bytes.key.into()])
    }

    fn read(&self, bytes: &[u8]) -> Numbers<u64, N> {
        let (mut value, mut rest) = (self.model.value, &bytes[self.width_bytes.key.into()..]);
        for (number, width_bytes) in value.iter_mut().zip(self.width_bytes.value) {
            let field;
            (field, rest) = rest.split_at(width_bytes.into());
            *number ^= read_number(field);
        }
        Numbers { key: self.read_key(bytes), value }
    }
}

fn width(number: u64) -> u8 {
    (u64::BITS - number.leading_zeros()).div_ceil(u8::BITS) as u8
}

fn read_number(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |number, &byte| number << u8::BITS | u64::from(byte))
}

/// Rows in key order.
#[derive(Clone, PartialEq, Eq)]
struct Page<H, const N: usize> {
    layout: Layout<N>,
    numbers: Vec<u8>,
    hashes: Vec<H>,
}

impl<H: Copy + Eq, const N: usize> Page<H, N> {
    fn new(rows: &[Numbers<u64, N>], hashes: Vec<H>) -> Self {
        let layout = Layout::of(rows);
        let mut page = Self { layout, numbers: vec![0; rows.len() * layout.row_bytes], hashes };
        rows.iter().enumerate().for_each(|(row, numbers)| page.write(row, numbers));
        page
    }

    fn len(&self) -> usize {
        self.hashes.len()
    }

    fn span(&self, row: usize) -> std::ops::Range<usize> {
        row * self.layout.row_bytes..(row + 1) * self.layout.row_bytes
    }

    fn bytes(&self, row: usize) -> &[u8] {
        &self.numbers[self.span(row)]
    }

    fn write(&mut self, row: usize, numbers: &Numbers<u64, N>) {
        let span = self.span(row);
        self.layout.write(numbers, &mut self.numbers[span]);
    }

    fn search(&self, key: impl PackedKey) -> Result<usize, usize> {
        let key_of = |row| self.layout.read_key(self.bytes(row));
        // At full size each step of a search is a miss of the cache.
        let mut guess = key.likely_row().min(self.len() - 1);
        let (mut low, mut high) = (0, self.len());
        while low < high {
            match key_of(guess).cmp(&key.number()) {
                std::cmp::Ordering::Less => low = guess + 1,
                std::cmp::Ordering::Equal => return Ok(guess),
                std::cmp::Ordering::Greater => high = guess,
            }
            guess = low.midpoint(high);
        }
        Err(low)
    }

    /// Replaces or inserts a row, where a search found it or its gap.
    fn put(&mut self, found: Result<usize, usize>, numbers: Numbers<u64, N>, hashes: H) {
        let (Ok(row) | Err(row)) = found;
        if found.is_ok() {
            self.hashes[row] = hashes;
        } else {
            let (start, row_bytes) = (self.span(row).start, self.layout.row_bytes);
            make_room(&mut self.numbers, row_bytes);
            self.numbers.splice(start..start, std::iter::repeat_n(0, row_bytes));
            make_room(&mut self.hashes, 1);
            self.hashes.insert(row, hashes);
        }
        if self.layout.fits(&numbers) {
            return self.write(row, &numbers);
        }
        let mut rows = Vec::from_iter((0..self.len()).map(|it| self.layout.read(self.bytes(it))));
        rows[row] = numbers;
        *self = Self::new(&rows, std::mem::take(&mut self.hashes));
    }

    fn remove(&mut self, row: usize) {
        self.numbers.drain(self.span(row));
        self.hashes.remove(row);
    }

    /// Whether both pages are seen to have the same row at this index, without unpacking it.
    fn shares_row(&self, other: &Self, row: usize) -> bool {
        self.hashes.get(row) == other.hashes.get(row) && self.bytes(row) == other.bytes(row)
    }
}

#[derive(Clone)]
pub(crate) struct PackedTable<K, V: Pack<N>, const N: usize> {
    pages: Pages<Page<V::Hashes, N>>,
    owners: Owners,
    keys: PhantomData<K>,
}

/// A table of keys alone.
pub(crate) type PackedSet<K> = PackedTable<K, (), 0>;

impl<K, V: Pack<N>, const N: usize> Default for PackedTable<K, V, N> {
    fn default() -> Self {
        Self { pages: Pages::default(), owners: Owners::default(), keys: PhantomData }
    }
}

impl<K: PackedKey, V: Pack<N>, const N: usize> PackedTable<K, V, N> {
    #[cfg(any(test, feature = "laboratory"))]
    pub(crate) fn len(&self) -> u64 {
        self.pages.rows
    }

    pub(crate) fn get(&self, key: K) -> Option<V> {
        let page = self.pages.get(key.page())?;
        Some(self.row(key.page(), page, page.search(key).ok()?).1)
    }

    /// For keys that the ledger took from its own records, and never from a transaction.
    pub(crate) fn at(&self, key: K) -> V {
        self.get(key).expect(OWN_KEY)
    }

    /// What [`Self::get`] gives for each key. It takes one step at a time for all of them, so that
    /// their waits for memory overlap.
    pub(crate) fn get_each(&self, keys: &[K]) -> Vec<Option<V>> {
        let pages = Vec::from_iter(keys.iter().map(|key| self.pages.get(key.page())));
        let find = |(page, &key): (Option<&Page<_, N>>, &K)| page?.search(key).ok();
        let rows = Vec::from_iter(pages.iter().copied().zip(keys).map(find));
        let found = pages.into_iter().zip(rows).zip(keys);
        found.map(|((page, row), key)| Some(self.row(key.page(), page?, row?).1)).collect()
    }

    pub(crate) fn contains(&self, key: K) -> bool {
        self.pages.get(key.page()).is_some_and(|page| page.search(key).is_ok())
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        let (numbers, hashes) = self.pack(key, &value);
        let Some(page) = self.pages.by_number.get_mut(&key.page()) else {
            self.pages.by_number.insert(key.page(), Page::new(&[numbers], vec![hashes]).into());
            self.pages.rows += 1;
            return;
        };
        let found = page.search(key);
        Arc::make_mut(page).put(found, numbers, hashes);
        self.pages.rows += u64::from(found.is_err());
    }

    /// Changes the row that [`Self::at`] gives.
    pub(crate) fn update(&mut self, key: K, change: impl FnOnce(&mut V)) {
        let mut value = self.at(key);
        change(&mut value);
        self.insert(key, value);
    }

    pub(crate) fn remove(&mut self, key: K) -> Option<V> {
        let page = self.pages.get(key.page())?;
        let row = page.search(key).ok()?;
        let (_, value) = self.row(key.page(), page, row);
        if page.len() == 1 {
            self.pages.by_number.remove(&key.page());
        } else {
            Arc::make_mut(self.pages.by_number.get_mut(&key.page())?).remove(row);
        }
        self.pages.rows -= 1;
        Some(value)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (K, V)> {
        self.pages.by_number.iter().flat_map(|(&number, page)| self.rows(number, page, 0))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = K> {
        self.iter().map(|(key, _)| key)
    }

    /// The rows from `first` on.
    pub(crate) fn starting_at(&self, first: K) -> impl Iterator<Item = (K, V)> {
        self.pages.by_number.range(first.page()..).flat_map(move |(&number, page)| {
            let (Ok(row) | Err(row)) =
                if number == first.page() { page.search(first) } else { Ok(0) };
            self.rows(number, page, row)
        })
    }

    /// The rows of one page, if it has any.
    pub(super) fn rows_on(&self, number: u64) -> Option<Vec<(K, V)>> {
        Some(self.rows(number, self.pages.get(number)?, 0).collect())
    }

    /// Adds a new page, whose rows are in order.
    pub(super) fn add_page(&mut self, number: u64, rows: &[(K, V)]) -> Result<(), Malformed> {
        let (numbers, hashes): (Vec<_>, _) =
            rows.iter().map(|(key, value)| self.pack(*key, value)).unzip();
        self.pages.add(number, Page::new(&numbers, hashes), rows.len())
    }

    fn pack(&self, key: K, value: &V) -> (Numbers<u64, N>, V::Hashes) {
        let (value, hashes) = value.pack(&self.owners);
        (Numbers { key: key.number(), value }, hashes)
    }

    fn row(&self, number: u64, page: &Page<V::Hashes, N>, row: usize) -> (K, V) {
        let Numbers { key, value } = page.layout.read(page.bytes(row));
        (K::on_page(number, key), V::unpack(value, &page.hashes[row], &self.owners))
    }

    fn rows(
        &self,
        number: u64,
        page: &Page<V::Hashes, N>,
        first: usize,
    ) -> impl Iterator<Item = (K, V)> {
        (first..page.len()).map(move |row| self.row(number, page, row))
    }

    pub(crate) fn changed_pages(&self, earlier: Option<&Self>) -> Vec<u64> {
        self.pages.changed(earlier.map(|earlier| &earlier.pages))
    }

    /// Takes in pages that were restored into a clone of this table.
    pub(crate) fn absorb(&mut self, other: Self) -> Result<(), u64> {
        assert!(Arc::ptr_eq(&self.owners.0, &other.owners.0), "parts number their owners alike");
        self.pages.absorb(other.pages)
    }

    /// Visits, in key order, each row that differs from `earlier`, with `None` for a removed row.
    /// `earlier` is empty, or is what this table was cloned from.
    pub(crate) fn visit_changes(&self, earlier: &Self, mut visit: impl FnMut(K, Option<&V>)) {
        let is_a_clone = Arc::ptr_eq(&self.owners.0, &earlier.owners.0);
        assert!(is_a_clone || earlier.pages.rows == 0, "only clones can be compared packed");
        for (number, old, new) in self.pages.differences(&earlier.pages) {
            let alike = old.zip(new).filter(|(old, new)| old.layout == new.layout);
            let differs = |row: &usize| alike.is_none_or(|(old, new)| !old.shares_row(new, *row));
            let unpack = |page: Option<&Page<_, N>>| {
                let Some(page) = page else { return Vec::new() };
                (0..page.len()).filter(differs).map(|row| self.row(number, page, row)).collect()
            };
            visit_differing_rows(&unpack(old), &unpack(new), &mut visit);
        }
    }
}

impl<K: PackedKey, V: Pack<N> + Serialize + DeserializeOwned, const N: usize> PackedTable<K, V, N> {
    pub(crate) fn encode_page(&self, number: u64) -> Option<Vec<u8>> {
        self.rows_on(number).map(|rows| codec::encode(&rows))
    }

    pub(crate) fn restore_page(&mut self, number: u64, bytes: &[u8]) -> Result<(), Malformed> {
        self.add_page(number, &decode_rows(number, bytes)?)
    }
}

#[cfg(test)]
mod tests;
