//! What to do about the differences between a node's disks and the ledger. There is no I/O here.

use std::collections::{BTreeMap, HashMap};

use protocol::calls::question::{Fate, Role};
use protocol::{ReplicaId, Window};

/// Every replica of which some part is on the disks.
pub(super) type Inventory = BTreeMap<ReplicaId, Held>;

/// How much of a replica is on the disks.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Held {
    /// How many segments from the start are sealed, with no gap.
    pub(super) sealed_prefix: u32,
    /// The index after its last segment, sealed or masked.
    pub(super) extent: u32,
}

/// What f+1 verifiers have said. That is enough to keep data, and never enough to delete it.
#[derive(Debug, Default)]
pub(super) struct LedgerView {
    /// How many sealed segments of each replica the node must prove.
    pub(super) owed: HashMap<ReplicaId, u32>,
    /// For those of the [`surplus`] that the verifiers have answered on.
    pub(super) fates: HashMap<ReplicaId, (Fate, Role)>,
}

/// One thing to do about one replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    /// Fetch what is owed and missing.
    Heal,
    /// Take it out of the trash, if it is there.
    Keep,
    /// Keep so many segments until this window at least, and offer them.
    StandBy { segments: u32, ends: Window },
    /// Have the [`Reclaimer`](crate::reclaimer::Reclaimer) look into deleting some or all of it.
    Release,
}

/// The replicas that have more than is owed. That proves nothing, and only says which to ask about.
pub(super) fn surplus(inventory: &Inventory, owed: &HashMap<ReplicaId, u32>) -> Vec<ReplicaId> {
    let exceeds = |id, held: &Held| owed.get(id).is_none_or(|&segments| held.extent > segments);
    inventory.iter().filter(|(id, held)| exceeds(id, held)).map(|(&id, _)| id).collect()
}

pub(super) fn reconcile(inventory: &Inventory, ledger: &LedgerView) -> Vec<(ReplicaId, Action)> {
    let is_short = |id, segments| inventory.get(id).map_or(0, |it| it.sealed_prefix) < segments;
    let short = ledger.owed.iter().filter(|&(id, &segments)| is_short(id, segments));
    let held = inventory.iter().filter_map(|(id, &Held { extent, .. })| {
        if ledger.owed.get(id).is_some_and(|&segments| extent <= segments) {
            return Some((*id, Action::Keep));
        }
        let action = match *ledger.fates.get(id)? {
            (_, Role::Standby { ends }) => Action::StandBy { segments: extent, ends },
            (fate, _) if fate.segments_wanted().is_some_and(|it| it < extent) => Action::Release,
            _ => Action::Keep,
        };
        Some((*id, action))
    });
    short.map(|(&id, _)| (id, Action::Heal)).chain(held).collect()
}

#[cfg(test)]
mod tests {
    use super::Action::{Heal, Keep, Release, StandBy};
    use super::*;

    const REPLICA: ReplicaId = ReplicaId::FIRST;
    const WHOLE: Option<Held> = Some(Held { sealed_prefix: 3, extent: 3 });

    fn actions(held: Option<Held>, owed: Option<u32>, fate: Option<(Fate, Role)>) -> Vec<Action> {
        let ledger = LedgerView {
            owed: owed.map(|it| (REPLICA, it)).into_iter().collect(),
            fates: fate.map(|it| (REPLICA, it)).into_iter().collect(),
        };
        let inventory = held.map(|it| (REPLICA, it)).into_iter().collect();
        reconcile(&inventory, &ledger).into_iter().map(|(_, action)| action).collect()
    }

    #[test]
    fn what_is_owed_is_kept_whatever_its_fate_and_healed_if_it_has_a_gap() {
        assert_eq!(actions(WHOLE, Some(3), Some((Fate::Released, Role::Released))), [Keep]);
        assert_eq!(
            actions(Some(Held { sealed_prefix: 1, extent: 3 }), Some(3), None),
            [Heal, Keep]
        );
        assert_eq!(actions(None, Some(3), None), [Heal]);
    }

    #[test]
    fn an_empty_or_silent_ledger_releases_nothing() {
        assert_eq!(actions(WHOLE, None, None), []);
        assert_eq!(actions(WHOLE, None, Some((Fate::Keep, Role::InUse))), [Keep]);
    }

    #[test]
    fn only_segments_beyond_those_that_are_wanted_are_released() {
        let closed = |segments| Some((Fate::Closed { segments }, Role::InUse));
        assert_eq!(actions(WHOLE, Some(2), closed(3)), [Keep]);
        assert_eq!(actions(WHOLE, Some(2), closed(2)), [Release]);
        assert_eq!(actions(WHOLE, None, Some((Fate::Released, Role::Released))), [Release]);
    }

    #[test]
    fn a_copy_of_a_sector_that_has_just_become_degraded_is_not_released() {
        let ends = Window(9);
        let answers = Some((Fate::Released, Role::Standby { ends }));
        assert_eq!(actions(WHOLE, None, answers), [StandBy { segments: 3, ends }]);
    }
}
