use super::*;

fn lane(class: Class, origin: u8) -> (Class, PublicKey) {
    (class, PublicKey([origin; 32]))
}

/// A transaction that starts with its mark, and is unlike any other.
fn marked(mark: u8, size: usize) -> Transaction {
    let mut bytes = vec![mark; size];
    rand::fill(&mut bytes[1..17]);
    bytes::Bytes::from(bytes).into()
}

fn flood(pool: &mut Pool, class: Class, origin: u8, size: usize) {
    while pool.submit(lane(class, origin), marked(origin, size), Instant::now()).is_ok() {}
}

/// The bytes that each mark has in the next block.
fn shares(pool: &Pool) -> BTreeMap<u8, usize> {
    let mut shares = BTreeMap::new();
    for transaction in pool.fill(0, MAX_BLOCK_BYTES, HashSet::new()) {
        *shares.entry(transaction.bytes[0]).or_default() += transaction.bytes.len();
    }
    shares
}

#[test]
fn a_flood_from_clients_crowds_out_neither_verifiers_nor_another_peers_clients() {
    let mut pool = Pool::default();
    flood(&mut pool, Class::Client, 1, MAX_TRANSACTION_BYTES);
    assert_eq!(pool.len(), LANE_BYTES / MAX_TRANSACTION_BYTES);
    pool.submit(lane(Class::Verifier, 1), marked(9, 100), Instant::now()).unwrap();
    pool.submit(lane(Class::Client, 2), marked(2, 100), Instant::now()).unwrap();
    assert_eq!(shares(&pool), [(1, 3 << 20), (2, 100), (9, 100)].into());
}

#[test]
fn flooding_verifiers_share_three_quarters_of_a_block_evenly() {
    let mut pool = Pool::default();
    flood(&mut pool, Class::Verifier, 1, 1 << 10);
    flood(&mut pool, Class::Verifier, 2, 64 << 10);
    flood(&mut pool, Class::Client, 3, MAX_TRANSACTION_BYTES);
    assert_eq!(shares(&pool), [(1, 3 << 19), (2, 3 << 19), (3, 1 << 20)].into());
}

#[test]
fn tiny_transactions_never_outnumber_what_a_block_may_hold() {
    let mut pool = Pool::default();
    flood(&mut pool, Class::Client, 1, 17);
    assert_eq!(pool.fill(0, MAX_BLOCK_BYTES, HashSet::new()).len(), MAX_BLOCK_TRANSACTIONS);
}

#[test]
fn a_transaction_finalized_after_its_era_ended_is_proposed_again() {
    let (mut pool, now, transaction) = (Pool::default(), Instant::now(), marked(1, 100));
    pool.submit(lane(Class::Client, 1), transaction.clone(), now).unwrap();
    pool.hear(lane(Class::Client, 2), transaction.clone(), now);
    let transactions = pool.fill(0, MAX_BLOCK_BYTES, HashSet::new());
    assert_eq!(transactions.len(), 1);
    let block = Proposal { transactions, ..Proposal::root(crate::types::Digest([0; 32])) };
    pool.finalized(0, &block, now);
    assert!(pool.fill(0, MAX_BLOCK_BYTES, HashSet::new()).is_empty());
    assert_eq!(pool.fill(1, MAX_BLOCK_BYTES, HashSet::new()).len(), 1);

    pool.delivered(&block);
    pool.hear(lane(Class::Client, 3), transaction, now);
    assert_eq!(pool.len(), 0);
}

#[test]
fn a_waiting_transaction_is_gossiped_again_and_in_the_end_dropped() {
    let (mut pool, now, (class, me)) = (Pool::default(), Instant::now(), lane(Class::Client, 1));
    pool.submit((class, me), marked(1, 100), now).unwrap();
    pool.hear(lane(class, 2), marked(2, 100), now);
    assert_eq!((pool.news(me).len(), pool.news(me).len()), (1, 0));
    pool.repeat(me, now);
    assert_eq!(pool.news(me).len(), 1);
    pool.age(now + MAX_AGE);
    assert_eq!(pool.len(), 2);
    pool.age(now + 2 * MAX_AGE);
    assert_eq!(pool.len(), 0);
}

/// The bytes with each mark in 20 blocks, while member 1 floods and member 2 sends a little.
fn ordered_during_a_flood(is_fit: impl Fn(u8) -> bool) -> BTreeMap<u8, usize> {
    let (mut pool, now, mut ordered) = (Pool::default(), Instant::now(), BTreeMap::new());
    assert!(pool.take_unscreened().is_empty());
    for _ in 0..20 {
        for _ in 0..4 {
            pool.hear(lane(Class::Client, 1), marked(1, MAX_TRANSACTION_BYTES), now);
        }
        pool.hear(lane(Class::Client, 2), marked(2, 100), now);
        for (origin, it) in pool.take_unscreened().into_iter().filter(|it| is_fit(it.1.bytes[0])) {
            pool.admit(origin, it, now);
        }
        let transactions = pool.fill(0, MAX_BLOCK_BYTES, HashSet::new());
        for Transaction { bytes, .. } in &transactions {
            *ordered.entry(bytes[0]).or_default() += bytes.len();
        }
        let block = Proposal { transactions, ..Proposal::root(crate::types::Digest([0; 32])) };
        pool.finalized(0, &block, now);
        pool.delivered(&block);
    }
    ordered
}

#[test]
fn a_member_that_keeps_sending_junk_does_not_keep_blocks_full() {
    assert_eq!(ordered_during_a_flood(|mark| mark != 1), [(2, 2000)].into());
}

#[test]
fn a_flood_that_passes_the_screen_is_held_to_its_quota() {
    assert_eq!(ordered_during_a_flood(|_| true), [(1, SCREENED_BYTES_PER_S), (2, 2000)].into());
}

#[test]
fn what_waited_here_is_proposed_again_after_a_block_that_was_cut_short() {
    let (mut pool, now, honest) = (Pool::default(), Instant::now(), marked(2, 100));
    pool.submit(lane(Class::Client, 2), honest.clone(), now).unwrap();
    let transactions = vec![marked(1, 100), honest];
    let block = Proposal { transactions, ..Proposal::root(crate::types::Digest([0; 32])) };
    pool.finalized(0, &block, now);
    pool.delivered(&block);
    pool.put_back();
    assert_eq!(shares(&pool), [(2, 100)].into());
}
