//! A ledger with sectors in every state, and the keys of everyone on it.

use std::sync::LazyLock;

#[expect(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../crates/ledger/tests/rules/world.rs"]
pub(crate) mod world;

#[expect(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../crates/ledger/tests/rules/tail_world.rs"]
mod tail_world;

use world::{Conduct, World};

pub(crate) const NODES: u32 = 6;

pub(crate) static WORLD: LazyLock<World> = LazyLock::new(|| {
    let mut world = World::new(NODES, 3);
    world.save_many(3, 2);
    world.windows(1);
    world.conduct[0] = Conduct::Dead;
    world.windows(3);
    world.save(1);

    // One tail is being sealed, one is filling, and one has an unused lane.
    world.top_up_pads();
    let (sealing, _) = world.save_tail();
    world.complete(sealing, 0);
    world.top_up_pads();
    world.save_tail();
    let starting = world.open();
    world.top_up_pads();
    world.open_lane(starting);
    world.gives_tips = false;
    world.commit_seals(world.holders(sealing)[0]);
    world
});
