//! Dealing repairs out: which go next, and to whom.
//!
//! The ledger cannot tell a node that dawdles from one that is slow, so it takes nothing from either.
//! It makes sure that neither matters: a repair that lags is dealt to a second node as well, and a
//! node that leaves one undone has used up a draw and is the last choice for a window.

use proof::{Dice, Seed};
use protocol::{NodeId, Profile, REPLICAS, ReplicaId};

use super::placement::{Apart, Host, draw};
use crate::Ledger;
use crate::state::{Node, Place, Sector, Turn, Urgency};

/// How much of the queue one slot looks at. At full size that is ten times what nodes can seal.
const REPAIRS_PER_SLOT: usize = 1024;
/// After so many attempts at one sector with none saved, it may well have nothing to copy from.
const VAIN_ATTEMPTS: u32 = 2 * REPLICAS as u32;
/// However many are running, a repair lags once it has had one part in this many of its time.
const LAGGING_PARTS: u32 = 4;
/// With no more repairs left than one for so many nodes, a second attempt at each takes idle hands.
const NODES_PER_LAST_REPAIR: usize = 4;
/// How much of an even share of a flood one node is dealt, while others could take the rest.
const MOST_SHARE_PERCENT: u64 = 140;
/// So few are too few to be worth waiting for evenness.
const LEAST_SHARE_REPLICAS: u64 = 16;
/// A flood is long once the average node has been dealt this many copysets' worth.
const LONG_FLOOD_COPYSETS: u64 = 16;

/// The nodes that one slot deals to.
struct Dealer {
    dice: Dice,
    /// All that have room.
    hosts: Vec<Host>,
    /// Those of them that have a hand free.
    idle: Vec<Host>,
    most_dealt: u64,
}

impl Ledger {
    /// Gives the most urgent repairs to nodes that have a hand free.
    pub(super) fn start_repairs(&mut self, seed: &Seed) {
        self.head.totals.repairs_without_a_place = 0;
        self.continue_successions();
        let mut next = self.next_repairs(seed);
        let is_last_of_flood = next.is_empty() && self.is_long_flood();
        if is_last_of_flood {
            let set_aside = self.tables.repair_queue.keys().take(REPAIRS_PER_SLOT);
            next.extend(set_aside.map(|turn| self.replica_with(turn)));
        }
        let behind_the_front = self.tables.repair_queue.keys().nth(REPAIRS_PER_SLOT);
        let due = [self.lagging_repairs(), next].concat();
        if due.is_empty() {
            if self.tables.repair_queue.len() == 0 {
                self.forget_shares();
            }
            return;
        }
        let mut dealer = self.dealer(seed);
        self.deal_each(&mut dealer, due, is_last_of_flood);
        // Replicas that have no place stay at the front, where enough of them would hide the rest.
        if let Some(first) = behind_the_front
            && self.head.totals.repairs_without_a_place > 0
            && !dealer.idle.is_empty()
        {
            let further = self.further_repairs(first);
            self.deal_each(&mut dealer, further, is_last_of_flood);
        }
    }

    fn deal_each(&mut self, dealer: &mut Dealer, due: Vec<ReplicaId>, is_last_of_flood: bool) {
        for replica in due {
            let goes_alone = is_last_of_flood || self.attempts(replica).next().is_some();
            if !self.may_start(replica) {
                // It would only block the queue. Any answer from one of the three, or their next
                // strike, queues it again, and so does the close of its lane.
                self.unqueue_repair(replica);
            } else if (goes_alone || !self.leave_to_successor(replica, dealer.most_dealt))
                && let Some(node) = self.deal(dealer, replica, goes_alone)
            {
                self.tables.nodes[node].pledged += self.repairs_in_a_draw(replica, goes_alone);
                self.start_repair(replica, node);
                // A successor keeps its other hands for the rest of its copyset.
                let is_successor = !goes_alone && self.name_successor(replica, node);
                let is_idle = !is_successor && self.has_a_hand(node);
                dealer.idle.retain(|host| host.id != node);
                dealer.idle.extend(is_idle.then(|| self.host(node)));
            }
        }
    }

    /// Whether so much has been dealt that scattering the last few copysets matters less than
    /// waiting for the slowest of their successors.
    fn is_long_flood(&self) -> bool {
        let dealt: u64 = self.tables.nodes.iter().map(|(_, node)| node.dealt).sum();
        let (_, nodes) = self.replicas_and_nodes();
        dealt >= nodes * LONG_FLOOD_COPYSETS * u64::from(self.profile().copyset_sectors)
    }

    pub(super) fn may_start(&self, replica: ReplicaId) -> bool {
        self.has_a_source(replica.sector)
            && !self.is_reprieved(replica)
            && !self.tables.lanes.contains(replica.sector)
    }

    fn dealer(&self, seed: &Seed) -> Dealer {
        let hosts = self.hosts(|_| true);
        let idle = hosts.iter().filter(|host| self.has_a_hand(host.id)).cloned().collect();
        let most_dealt = self.most_dealt(&hosts);
        Dealer { dice: Dice::new(seed, "repair", &[]), hosts, idle, most_dealt }
    }

    /// How many repairs one of these nodes may be dealt, by what is known of the flood so far.
    pub(super) fn most_dealt(&self, hosts: &[Host]) -> u64 {
        let done = self.head.totals.repairs_done - self.head.repairs_before_flood;
        let flood = done + self.being_replaced().len() as u64 + self.tables.repair_queue.len();
        (flood * MOST_SHARE_PERCENT / 100 / hosts.len().max(1) as u64).max(LEAST_SHARE_REPLICAS)
    }

    pub(super) fn has_a_hand(&self, node: NodeId) -> bool {
        self.tables.nodes[node].repairs.len() < self.profile().repairs_per_node as usize
    }

    /// It is worth waiting for a node that is not resting, then for one in a third region, and then
    /// for one that has not had its share. Of those, one with the fewest repairs under way is drawn.
    fn deal(
        &mut self,
        dealer: &mut Dealer,
        replica: ReplicaId,
        goes_alone: bool,
    ) -> Option<NodeId> {
        let Sector { segments, seats, .. } = self.tables.sectors.at(replica.sector);
        let rivals: Vec<_> = self.attempts(replica).map(|(_, node)| node).collect();
        let others = self.neighbours(replica);
        let is_new = |host: &Host| {
            seats.iter().all(|seat| seat.node() != host.id) && !rivals.contains(&host.id)
        };
        let is_eligible =
            |host: &Host, may_rest: bool| is_new(host) && (may_rest || !host.is_resting);
        let best = [false, true].into_iter().find_map(|may_rest| {
            let eligible = dealer.hosts.iter().filter(|host| is_eligible(host, may_rest));
            Some((may_rest, Apart::best(eligible, segments, &others)?))
        });
        let Some((may_rest, apart)) = best else {
            // A node that declines is asked again only after its rest.
            let suits = |host: &Host| {
                is_eligible(host, false) && host.suits(segments, &others, Apart::ByOperator)
            };
            let node = self.node_to_reseal_in_place(replica.sector, suits);
            if node.is_none() && rivals.is_empty() {
                self.head.totals.repairs_without_a_place += 1;
                self.deal_back(replica);
            }
            return node;
        };
        let suits =
            |host: &Host| host.suits(segments, &others, apart) && is_eligible(host, may_rest);
        // One that has room in its share for the whole copyset comes first, so as not to split it.
        let drawn = self.repairs_in_a_draw(replica, goes_alone);
        let takes_all = |host: &Host| host.dealt.max(host.pledged) + drawn <= dealer.most_dealt;
        let takes_one = |host: &Host| host.dealt < dealer.most_dealt;
        let shares: [&dyn Fn(&Host) -> bool; 2] = [&takes_all, &takes_one];
        let is_owed = shares
            .into_iter()
            .find(|is_owed| dealer.hosts.iter().any(|it| is_owed(it) && suits(it)));
        let may_have = |host: &Host| is_owed.is_none_or(|is_owed| is_owed(host)) && suits(host);
        // A small flood would otherwise last as long as its unluckiest node's several repairs. And
        // whoever still has a repair when second attempts begin is likely to be slow itself.
        let running = |host: &Host| self.tables.nodes[host.id].repairs.len();
        let fewest = dealer.idle.iter().filter(|host| may_have(host)).map(running).min()?;
        let is_best = |host: &Host| running(host) == fewest && may_have(host);
        draw(&mut dealer.dice, &dealer.idle, is_best).map(|host| host.id)
    }

    /// Every node that may end up beside this replica's replacement.
    pub(super) fn neighbours(&self, replica: ReplicaId) -> Vec<Host> {
        let seats = self.tables.sectors.at(replica.sector).seats;
        let others = seats.iter().filter(|seat| seat.number != replica.number);
        let nodes = others.flat_map(|seat| {
            let coming = self.attempts(seat.replica(replica.sector)).map(|(_, node)| node);
            coming.chain([seat.node()])
        });
        nodes.map(|node| self.host(node)).collect()
    }

    /// Each replica once, however many attempts at it are under way.
    fn being_replaced(&self) -> Vec<ReplicaId> {
        let repairs = self.tables.repairs.iter();
        let mut old: Vec<_> =
            repairs.map(|(new, it)| ReplicaId { number: it.replaces, ..new }).collect();
        old.sort_unstable();
        old.dedup();
        old
    }

    /// The replicas whose one attempt is late. In a flood that means very late, since a second
    /// attempt takes a hand from the queue. But the last few may all be with idlers, or with nodes
    /// that uploads keep busy.
    fn lagging_repairs(&self) -> Vec<ReplicaId> {
        let Profile { repairs_per_node, hedge_ticks, repair_ticks, .. } = *self.profile();
        let running = || {
            let repairs = self.tables.repairs.iter();
            repairs.map(|(new, it)| (ReplicaId { number: it.replaces, ..new }, it.began))
        };
        let replaced = self.being_replaced();
        let in_a_flood = (repair_ticks / LAGGING_PARTS).max(hedge_ticks);
        let few = (self.tables.nodes.len() as usize / NODES_PER_LAST_REPAIR)
            .max(repairs_per_node as usize);
        let patience = if replaced.len() <= few { hedge_ticks } else { in_a_flood };
        let late = running().filter(|(_, began)| began.after(patience) <= self.head.tick);
        let alone = late.map(|(old, _)| old).filter(|&old| self.attempts(old).count() == 1);
        alone.take(REPAIRS_PER_SLOT).collect()
    }

    /// The front of the queue. Sectors that nobody can copy stay there and would take every hand
    /// for good, so while one leads, about every other slot starts from a random place.
    fn next_repairs(&self, seed: &Seed) -> Vec<ReplicaId> {
        let queue = &self.tables.repair_queue;
        let is_for_anyone = |turn: &Turn| turn.urgency != Urgency::WithSuccessor;
        let Some(mut from) = queue.keys().next().filter(is_for_anyone) else { return Vec::new() };
        let sector = self.replica_with(from).sector;
        let seated = self.tables.sectors.at(sector).seats.into_iter().map(|seat| seat.number);
        let last_saved = seated.fold(self.head.past.first_number_in(sector), u32::max);
        let is_stuck = self.tables.sectors.at(sector).next_number - last_saved > VAIN_ATTEMPTS;
        let mut dice = Dice::new(seed, "repair queue", &[]);
        if is_stuck && dice.below(2) == 0 {
            let urgency = Urgency::ALL[dice.below(Urgency::ALL.len() as u64) as usize];
            let longest = self.tables.nodes.iter().map(|(_, node)| node.positions).max();
            let position = dice.below(longest.unwrap_or(1).into()) as u32;
            let node = NodeId(dice.below(self.tables.nodes.len()) as u32);
            from = Turn::new(urgency, Place { node, position });
        }
        let onwards = queue.starting_at(from).map(|(key, ())| key).take_while(is_for_anyone);
        let round = onwards.chain(queue.keys().take_while(|key| *key < from));
        round.take(REPAIRS_PER_SLOT).map(|turn| self.replica_with(turn)).collect()
    }

    /// The next stretch of the queue from `first` on. Successive calls go round all of it.
    fn further_repairs(&mut self, first: Turn) -> Vec<ReplicaId> {
        let from = self.head.next_turn.map_or(first, |turn| turn.max(first));
        let onwards = self.tables.repair_queue.starting_at(from).map(|(turn, ())| turn);
        let mut turns = onwards.take_while(|turn| turn.urgency != Urgency::WithSuccessor);
        let stretch = turns.by_ref().take(REPAIRS_PER_SLOT);
        let replicas = stretch.map(|turn| self.replica_with(turn)).collect();
        self.head.next_turn = turns.next();
        replicas
    }

    /// A node that was free again at once could decline until it drew the sectors that it wants.
    pub(super) fn rest(&mut self, node: NodeId) {
        self.tables.nodes[node].rests_until = self.head.tick.after(self.profile().window_slots);
    }

    fn forget_shares(&mut self) {
        self.head.repairs_before_flood = self.head.totals.repairs_done;
        let was_dealt = |(id, node): (NodeId, &Node)| (node.dealt > 0).then_some(id);
        for node in self.tables.nodes.iter().filter_map(was_dealt).collect::<Vec<_>>() {
            let node = &mut self.tables.nodes[node];
            (node.dealt, node.pledged) = (0, 0);
        }
    }
}
