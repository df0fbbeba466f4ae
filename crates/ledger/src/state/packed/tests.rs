//! A packed table is held to the plain one, whose pages and changes earlier releases stored.

use std::fmt::Debug;

use proptest::prelude::*;
use protocol::{NodeId, SectorId, Window};

use super::*;
use crate::state::{Holding, Place, Sector, Table};

/// Mostly small, so that a page's layout often fits the next row, and sometimes does not.
fn number() -> impl Strategy<Value = u32> + Clone {
    prop_oneof![6 => 0..3u32, 2 => 0..70_000u32, 1 => any::<u32>()]
}

fn id() -> impl Strategy<Value = u64> + Clone {
    prop_oneof![8 => 0..300u64, 1 => 0..20_000u64, 1 => any::<u64>()]
}

/// Records are made from their encodings, so that the tests do not rest on the code that packs them.
fn record<T: DeserializeOwned>(fields: impl Serialize) -> T {
    codec::decode(&codec::encode(&fields)).unwrap()
}

fn encoded_sector() -> impl Strategy<Value = Vec<u8>> + Clone {
    let hash = || (0..3u8).prop_map(|byte| [byte; 32]);
    let seat = (number(), number(), number(), hash());
    let sizes = (hash(), number(), number(), any::<[u8; 3]>(), hash());
    let times = (number(), number(), number(), prop::option::of(1..=u32::MAX));
    (sizes, times, [seat.clone(), seat.clone(), seat]).prop_map(|fields| codec::encode(&fields))
}

fn encoded_holding() -> impl Strategy<Value = Vec<u8>> + Clone {
    (id(), number(), any::<bool>(), any::<u16>(), 0..7u32).prop_map(|fields| codec::encode(&fields))
}

/// Blocks of writes, in which `None` removes a row.
type Blocks<K> = Vec<Vec<(K, Option<Vec<u8>>)>>;

fn blocks<K: Debug>(
    key: impl Strategy<Value = K>,
    value: impl Strategy<Value = Vec<u8>>,
) -> impl Strategy<Value = Blocks<K>> {
    let block = prop::collection::vec((key, prop::option::weighted(0.7, value)), 0..100);
    prop::collection::vec(block, 1..8)
}

fn assert_like_a_plain_table<K, V, const N: usize>(blocks: Blocks<K>)
where
    K: PackedKey + Debug,
    V: Pack<N> + Serialize + DeserializeOwned,
{
    let (mut packed, mut plain) = (PackedTable::<K, V, N>::default(), Table::<K, V>::default());
    for block in blocks {
        let (packed_before, plain_before) = (packed.clone(), plain.clone());
        let keys = Vec::from_iter(block.iter().map(|(key, _)| *key));
        for (key, value) in block {
            let Some(value) = value.map(|bytes| codec::decode(&bytes).unwrap()) else {
                assert!(packed.remove(key) == plain.remove(key), "{key:?} was removed");
                continue;
            };
            packed.insert(key, value);
            plain.insert(key, value);
        }
        assert_eq!(packed.len(), plain.len());
        let expected = Vec::from_iter(keys.iter().map(|&key| plain.get(key).copied()));
        assert!(packed.get_each(&keys) == expected);
        for &key in keys.iter().take(5) {
            assert_eq!(packed.contains(key), plain.contains(key));
            assert!(packed.starting_at(key).eq(plain.starting_at(key).map(|(key, it)| (key, *it))));
        }
        assert!(packed_before.iter().eq(plain_before.iter().map(|(key, it)| (key, *it))));

        let (mut visited, mut expected) = (Vec::new(), Vec::new());
        packed.visit_changes(&packed_before, |key, it| visited.push(codec::encode(&(key, it))));
        plain.visit_changes(&plain_before, |key, it| expected.push(codec::encode(&(key, it))));
        assert_eq!(visited, expected);
        let changed = packed.changed_pages(Some(&packed_before));
        assert_eq!(changed, plain.changed_pages(Some(&plain_before)));

        let mut restored = PackedTable::<K, V, N>::default();
        for number in packed.changed_pages(None) {
            let page = packed.encode_page(number);
            assert_eq!(page, plain.encode_page(number));
            restored.restore_page(number, &page.unwrap()).unwrap();
        }
        assert!(restored.iter().eq(packed.iter()));
    }
}

proptest! {
    #[test]
    fn packed_sectors_read_change_and_encode_as_plain_ones(
        blocks in blocks(id().prop_map(SectorId), encoded_sector())
    ) {
        assert_like_a_plain_table::<_, Sector, _>(blocks);
    }

    #[test]
    fn packed_holdings_read_change_and_encode_as_plain_ones(
        blocks in blocks(
            (number(), number()).prop_map(|(node, position)| Place { node: NodeId(node), position }),
            encoded_holding(),
        )
    ) {
        assert_like_a_plain_table::<_, Holding, _>(blocks);
    }

    #[test]
    fn packed_endings_read_change_and_encode_as_plain_ones(
        blocks in blocks((number().prop_map(Window), id().prop_map(SectorId)), Just(Vec::new()))
    ) {
        assert_like_a_plain_table::<_, (), _>(blocks);
    }
}

/// Random rows next to never differ in their hashes alone.
#[test]
fn a_sector_of_which_only_one_hash_changes_is_seen_to_change() {
    let sector = |changed: Option<usize>| {
        let hash = |which| [u8::from(changed == Some(which)); 32];
        let sizes = (hash(0), 0u32, 0u32, [0u8; 3], hash(1));
        let seats = [2, 3, 4].map(|which| (0u32, 0u32, 0u32, hash(which)));
        let encoded = codec::encode(&(sizes, (0u32, 0u32, 0u32, None::<u32>), seats));
        vec![(SectorId(0), Some(encoded))]
    };
    let blocks = (0..5).flat_map(|which| [sector(None), sector(Some(which))]);
    assert_like_a_plain_table::<_, Sector, _>(blocks.collect());
}

#[test]
fn a_holding_that_has_never_failed_takes_five_bytes() {
    let mut table = PackedTable::<Place, Holding, _>::default();
    for position in 0..512 {
        let holding = record((u64::from(position) * 30_000, 0u32, false, 0u16, 0u32));
        table.insert(Place { node: NodeId(0), position }, holding);
    }
    assert_eq!(table.pages.get(0).unwrap().numbers.len(), 512 * 5);
}
