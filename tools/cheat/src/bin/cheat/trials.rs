//! The networks that are run, and who is in each.

use cheat::Kind;
use protocol::Profile;
use seal::Params;

/// One network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Trial {
    /// Nodes short of one replica's worth. None reseals against the clock, so the seal is a toy.
    Short,
    /// Nodes that reseal on demand, against a seal that has the margin.
    Resealing,
    /// The same nodes against a seal that is too quick. They must pass.
    Control,
    /// Four fifths of the nodes fall silent whenever one of them is asked for what it lacks.
    FakeOutage,
}

/// Nodes that play one trick.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    pub(crate) kind: Kind,
    /// How many threes of nodes.
    pub(crate) trios: u32,
    /// How many replicas each node is paid for.
    pub(crate) replicas: u32,
}

pub(crate) struct Plan {
    pub(crate) profile: Profile,
    pub(crate) parts: Vec<Part>,
    pub(crate) windows: u32,
}

impl Trial {
    /// A `brief` plan only shows that nothing is grossly wrong, and suits a small, busy machine.
    pub(crate) fn plan(self, brief: bool) -> Plan {
        let mut plan = match self {
            Self::Short => short(),
            // A node lends no pad unless a seal takes under a quarter of a window, and this one
            // takes up to 8 s on a shared host. The cheaters race the deadline, and not the slot.
            Self::Resealing if brief => resealing(Profile { slot_ms: 6000, ..toy(500) }, 2),
            Self::Resealing => resealing(rig_with_short_windows(), 28),
            Self::Control => resealing(toy(8), 5),
            Self::FakeOutage => fake_outage(),
        };
        if brief {
            // A fake outage needs over three quarters of the nodes.
            let shrinkable = plan.parts.iter_mut().filter(|part| part.kind != Kind::FakeOutage);
            shrinkable.for_each(|part| part.trios = 1);
            plan.windows = 2;
        }
        plan
    }
}

/// With fewer than four replicas, a node gets more than five draws for each and is caught more
/// easily. The resealer is nearest to 99%, so it takes the most windows to place.
fn short() -> Plan {
    let profile = Profile { slot_ms: 150, window_slots: 20, ..toy(1) };
    let part = |kind, trios| Part { kind, trios, replicas: profile.window_slots };
    let parts = vec![
        part(Kind::Honest, 5),
        part(Kind::ShortOfOne, 5),
        part(Kind::Scattered, 10),
        part(Kind::AheadOfTheSweep, 50),
    ];
    Plan { profile, parts, windows: 70 }
}

/// Twelve colluders beside the devnet's three honest nodes.
fn fake_outage() -> Plan {
    let profile = Profile { slot_ms: 150, window_slots: 20, ..toy(1) };
    let parts = vec![Part { kind: Kind::FakeOutage, trios: 4, replicas: 4 }];
    Plan { profile, parts, windows: 36 }
}

/// No slot counts unless a quarter of the nodes answer, so the honest are many.
fn resealing(profile: Profile, windows: u32) -> Plan {
    let parts = vec![
        Part { kind: Kind::Honest, trios: 12, replicas: 1 },
        Part { kind: Kind::PlainColluders, trios: 12, replicas: 1 },
        Part { kind: Kind::SealedColluders, trios: 18, replicas: 1 },
        Part { kind: Kind::HintKeepers, trios: 12, replicas: 2 },
    ];
    Plan { profile, parts, windows }
}

/// The seal and the deadline are those of `rig`, and the profile is not marked insecure.
fn rig_with_short_windows() -> Profile {
    Profile {
        name: "resealing".into(),
        sector_segments: 1,
        max_reserve_percent: 0,
        slot_ms: 1500,
        window_slots: 20,
        ..Profile::rig()
    }
}

fn toy(rounds: u32) -> Profile {
    let seal = Params::new(64 << 10, rounds).expect("a valid size");
    Profile { seal, sector_segments: 1, max_reserve_percent: 0, ..rig::small_profile() }
}
