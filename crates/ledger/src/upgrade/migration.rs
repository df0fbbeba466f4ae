//! The one migration, from release 0.1's records to today's. Each change of format edits it.

use protocol::{Genesis, RULES_VERSION, Release};
use serde::{Deserialize, Serialize};

use super::{previous, recode};
use crate::Ledger;
use crate::state::{Head, ReplicaDamage, Retired, RetiredKind, SectorDamage};

/// The tables whose records and paging are as they were, so that their pages are taken as they are.
/// Postcard cannot tell a changed record from an unchanged one: whoever changes one removes its
/// table from this list, and converts its rows in [`migrate`].
const UNCHANGED_TABLES: &[u8] = &[
    1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 20, 21, 22, 23, 24, 25, 26, 30, 31,
    32, 40, 41, 50, 51, 60, 61, 62, 63, 64, 65, 66, 67, 90,
];

pub(super) fn migrate(genesis: Genesis, mut old: previous::Ledger) -> Ledger {
    old.wind_down();
    let mut ledger = Ledger::new(genesis);
    let empty = ledger.clone();
    ledger.head = head(&old.head);
    for (id, page) in old.changed_pages(None).filter(|(id, _)| UNCHANGED_TABLES.contains(&id.table))
    {
        let restored = page.map(|page| ledger.tables.restore_page(recode(&id), &page));
        assert_eq!(restored, Some(Ok(())), "table {} has changed its format", id.table);
    }
    for (node, _) in old.tables.nodes.iter() {
        ledger.tables.releases.insert(recode(&node), Release::previous());
    }
    migrate_copies(&mut ledger, &old);
    // This covers every record, so verifiers that migrate differently cannot confirm each other.
    ledger.update_digest(&empty);
    ledger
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

fn head(old: &previous::Head) -> Head {
    Head {
        height: old.height,
        block: old.block,
        rules: RULES_VERSION,
        digest: old.digest,
        fill_limits: recode(&old.fill_limits),
        restored_in: recode(&old.restored_in),
        history: old.history,
        lost_sectors: recode(&old.lost_sectors),
        unjudged: recode(&old.unjudged),
        tick: recode(&old.tick),
        slots: recode(&old.slots),
        window: recode(&old.window),
        lap: recode(&old.lap),
        committee: recode(&old.committee),
        next_committee: recode(&old.next_committee),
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
        totals: recode(&old.totals),
    }
}
