//! The one migration, from release 0.1's records to release 0.2's. It must give the digest
//! that release 0.2 gives, since verifiers of that release may take part.

use std::ops::Range;

use proof::Commitment;
use protocol::{
    FOUNDING_RULES, Genesis, NodeId, PadId, PlacedBatch, PublicKey, Release, ReplicaId, SectorId,
    Window,
};
use serde::{Deserialize, Serialize};

use super::{previous, recode};
use crate::Ledger;
use crate::state::{
    Head, MaskedSegment, PastRestores, ReplicaDamage, ReplicaTail, Retired, RetiredKind,
    SectorDamage, Tail,
};

/// The tables whose records and paging are as they were, so that their pages are taken as they are.
/// Postcard cannot tell a changed record from an unchanged one: whoever changes one removes its
/// table from this list, and converts its rows in [`migrate`].
const UNCHANGED_TABLES: &[u8] = &[
    1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 13, 14, 15, 16, 17, 20, 21, 22, 23, 24, 25, 26, 30, 31, 32,
    40, 41, 50, 51, 60, 63, 64, 65, 66, 67, 90,
];

/// How far apart release 0.1's histories start their ids, and their replica numbers.
const IDS_PER_HISTORY: u64 = 1 << 36;
const NUMBERS_PER_HISTORY: u32 = 1 << 24;

pub(super) fn migrate(genesis: Genesis, mut old: previous::Ledger) -> Ledger {
    old.wind_down();
    let mut ledger = Ledger::new(genesis);
    let empty = ledger.clone();
    ledger.head = head(&old.head);
    ledger.enact(FOUNDING_RULES);
    for (id, page) in old.changed_pages(None).filter(|(id, _)| UNCHANGED_TABLES.contains(&id.table))
    {
        let restored = page.map(|page| ledger.tables.restore_page(recode(&id), &page));
        assert_eq!(restored, Some(Ok(())), "table {} has changed its format", id.table);
    }
    for (node, _) in old.tables.nodes.iter() {
        ledger.tables.releases.insert(recode(&node), Release::previous());
    }
    migrate_rounds(&mut ledger, &old);
    migrate_copies(&mut ledger, &old);
    migrate_tails(&mut ledger, &old);
    // This covers every record, so verifiers that migrate differently cannot confirm each other.
    ledger.update_digest(&empty);
    ledger
}

/// The first challenges of batches are dropped, since winding down has refused those.
fn migrate_rounds(ledger: &mut Ledger, old: &previous::Ledger) {
    for (id, round) in old.tables.rounds.iter() {
        let is_of_a_batch = match recode(&round.purpose) {
            PreviousPurpose::FirstChallenge(debuts) => {
                debuts.iter().any(|(_, claim, ..)| matches!(claim, PreviousClaim::Batch(..)))
            }
            PreviousPurpose::Slot(..) | PreviousPurpose::Placement(..) => false,
        };
        if !is_of_a_batch {
            ledger.tables.rounds.insert(recode(&id), recode(round));
        }
    }
}

#[derive(Serialize, Deserialize)]
enum PreviousPurpose {
    Slot(u32, u32),
    FirstChallenge(Vec<(NodeId, PreviousClaim, ReplicaId, Range<u32>, Commitment)>),
    Placement(SectorId, PublicKey, Window),
}

#[derive(Serialize, Deserialize)]
enum PreviousClaim {
    Repair,
    Batch(PlacedBatch, PadId),
    Seal(u64),
}

/// The kinds of retired copy that release 0.1 had. Only the first two took room on the ledger.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum PreviousKind {
    Replaced,
    Rescued,
    Leftover,
}

/// What failed repairs left is listed as if it had been offered. Verifiers never read it, but every
/// read of it is checked, and rechecks find out what it lacks.
fn migrate_copies(ledger: &mut Ledger, old: &previous::Ledger) {
    let tables = &mut ledger.tables;
    for (sector, damage) in old.tables.damage.iter() {
        let replicas = damage.replicas.iter().map(|(&number, it)| {
            let (unreadable, confirmed, placeholders) =
                recode(&(it.unreadable, it.confirmed, it.placeholders));
            (number, ReplicaDamage { unreadable, confirmed, placeholders })
        });
        let damage = SectorDamage { lost: recode(&damage.lost), replicas: replicas.collect() };
        tables.damage.insert(recode(&sector), damage);
    }
    for (replica, copy) in old.tables.retired.iter() {
        let kind: PreviousKind = recode(&copy.kind);
        let retired = Retired {
            node: recode(&copy.node),
            seat: copy.seat,
            commitment: recode(&copy.commitment),
            handed_over: copy.handed_over,
            confirmed_segments: copy.confirmed_segments,
            kind: match kind {
                PreviousKind::Replaced => RetiredKind::Replaced,
                PreviousKind::Rescued | PreviousKind::Leftover => RetiredKind::Offered,
            },
        };
        if kind == PreviousKind::Rescued {
            let node = &mut tables.nodes[retired.node];
            node.retired_segments -= u64::from(old.tables.sectors[replica.sector].segments);
            node.offered_copies += 1;
        }
        tables.retired.insert(recode(&replica), retired);
    }
}

/// A masked segment no longer says whether a restore took it out of the draws. The rules change at
/// least a window after any restore, so such a segment is sealed or overdue by then.
fn migrate_tails(ledger: &mut Ledger, old: &previous::Ledger) {
    for (sector, tail) in old.tables.tails.iter() {
        let replicas = tail.replicas.iter().map(|(&number, it)| {
            let masked = it.masked.iter().map(|(&index, it)| {
                let (pad, overdue_from, due, commit) =
                    recode(&(it.pad, it.overdue_from, it.due, it.commit));
                (index, MaskedSegment { pad, overdue_from, due, commit })
            });
            let replica = ReplicaTail {
                node: recode(&it.node),
                sealed: recode(&it.sealed),
                masked: masked.collect(),
                check: recode(&it.check),
                failed_checks: it.failed_checks,
                has_false_commit: it.has_false_commit,
                unshown: recode(&it.unshown),
                retry_from: recode(&it.retry_from),
            };
            (number, replica)
        });
        let tail = Tail {
            data_roots: recode(&tail.data_roots),
            filled_pages: tail.filled_pages.clone(),
            filling_until: recode(&tail.filling_until),
            replicas: replicas.collect(),
        };
        ledger.tables.tails.insert(recode(&sector), tail.into());
    }
}

fn head(old: &previous::Head) -> Head {
    Head {
        height: old.height,
        block: old.block,
        rules: FOUNDING_RULES,
        digest: old.digest,
        fill_limits: recode(&old.fill_limits),
        past: PastRestores {
            first_id: u64::from(old.history) * IDS_PER_HISTORY,
            first_number: u32::from(old.history) * NUMBERS_PER_HISTORY,
            skipped: recode(&old.lost_sectors),
            labels: recode(&old.unjudged),
        },
        tick: recode(&old.tick),
        slots: recode(&old.slots),
        window: recode(&old.window),
        lap: recode(&old.lap),
        committee: recode(&old.committee),
        next_committee: recode(&old.next_committee),
        is_handover_due: false,
        treasury: recode(&old.treasury),
        next_treasury: recode(&old.next_treasury),
        runs: old.runs.clone(),
        seals: recode(&old.seals),
        seal_changed: recode(&old.seal_changed),
        next_sector: recode(&old.next_sector),
        next_copyset: recode(&old.next_copyset),
        next_round: recode(&old.next_round),
        next_inspection: old.next_inspection,
        supply: recode(&old.supply),
        escrow: recode(&old.escrow),
        free_room_used: recode(&old.free_room_used),
        next_retired: recode(&old.next_retired),
        next_turn: recode(&old.next_turn),
        repairs_before_flood: old.repairs_before_flood,
        sampled_after: recode(&old.next_round),
        totals: recode(&old.totals),
    }
}
