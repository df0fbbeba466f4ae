//! What tails cost the ledger at full size. This measures, and is run by hand.

use std::time::Instant;

use protocol::*;

use crate::tail_world::{self, pad_root};
use crate::world::{World, key, payer, treasury};

const NODES: u32 = 3000;
const PADS: u32 = 8;
const SECTORS: u32 = 7000;

/// Times a slot's challenges, and the blocks that settle it with their state digest.
fn time_slot(world: &mut World) -> (u128, u128) {
    let started = Instant::now();
    std::hint::black_box(world.summonses(world.next_slot()));
    let drawing = started.elapsed();
    let before = world.ledger.clone();
    world.report(world.next_slot(), Some(vec![]));
    world.ledger.update_digest(&before);
    (drawing.as_millis(), (started.elapsed() - drawing).as_millis())
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn slots_with_a_tail_on_every_node() {
    let mut profile = Profile { window_slots: 60, open_windows: 100, ..tail_world::profile() };
    // All of this is set up within one slot, which is far beyond its free room.
    profile.prices.kib_fee = Credits::ZERO;
    let mut world = World::on(profile.clone(), NODES, 15);
    world.voters.pop();
    world.must(&treasury(), Action::Issue { to: payer().public(), amount: Credits(1 << 50) });
    for node in 0..NODES {
        for pad in (0..PADS).map(PadId) {
            let offer = Action::OfferPad { pad, seal: profile.seal, root: pad_root(node, pad) };
            world.must(&key("node", node), offer);
        }
        world.inspect(Scope::Pad, Finding::Sound);
    }
    (0..SECTORS).for_each(|_| _ = world.save_tail());

    // Nobody seals, so every segment is complete in slot 30, and overdue from slot 60 on.
    for slot in 1..=2 * profile.window_slots {
        let (drawing_ms, settling_ms) = time_slot(&mut world);
        if [10, 30, 60, 70, 120].contains(&slot) {
            println!("slot {slot}: {drawing_ms} ms to draw, {settling_ms} ms to settle");
        }
    }
}
