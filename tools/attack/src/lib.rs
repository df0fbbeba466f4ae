//! Attacks on the seal. `docs/design/attacks.md` describes them, and `cargo xtask attack` runs them.
//!
//! A [`Search`] chooses which labels to keep, a [`Game`] says how soon the rest could be known with
//! a core for every step, and a [`Plan`] really makes them.
//!
//! ```
//! use attack::{Graph, Hints, Plan, backwards};
//! use seal::{Binding, Key, Params};
//!
//! let params = Params::new(16 << 10, 4)?;
//! let binding = Binding { node: [1; 32], sector: 7, replica: 0, segment: 3, data_root: [2; 32] };
//! let (key, graph) = (Key::derive(&params, &binding), Graph::of(&params));
//! let plaintext = vec![7; params.segment_bytes()];
//!
//! // A cheat keeps half of the segment, and is then asked for its last label.
//! let kept = backwards::drop_last(&graph, params.labels() / 2);
//! let hints = Hints::keep(&graph, &key, &plaintext, &kept)?;
//! let plan = Plan::new(&graph, &kept, &[graph.sealed().end - 1], 1);
//! let labels = plan.run(&key, &plaintext, &hints)?;
//!
//! let mut sealed = plaintext.clone();
//! seal::seal(&params, &key, &mut sealed)?;
//! assert!(sealed.ends_with(&labels[0]));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub mod backwards;
pub mod cuts;
mod game;
mod graph;
pub mod masks;
mod regenerate;
mod search;
pub mod states;

pub use game::Game;
pub use graph::{Graph, Row};
pub use regenerate::{Hints, Mismatch, Plan};
pub use search::{Attack, Method, Search};

use std::time::Duration;

use protocol::Profile;
use seal::{Key, Params};

/// The margin rule: the best attack must last this long. That is six deadlines, of which the
/// protocol can spend three and a faster processor a quarter. A test rig makes do with four.
pub fn margin(profile: &Profile) -> Duration {
    profile.deadline() * if profile.name == Profile::rig().name { 4 } else { 6 }
}

/// Whether the profile keeps its margin at the record speed. A stopwatch alone would pass too few
/// rounds whenever the machine has a slow hour.
pub fn holds_at_the_record(profile: &Profile) -> bool {
    least_time(&profile.seal) >= margin(profile)
}

/// How long the best attack takes at the record speed, with a core for every step.
pub fn least_time(params: &Params) -> Duration {
    seal::RECORD_STEP.mul_f64(params.attack_steps() as f64)
}

/// Plaintext that seals to nothing but zeros under `key`, so that its replica takes no space.
/// This works whenever an uploader can know the key before choosing the data.
pub fn data_that_seals_to_zeros(params: &Params, key: &Key) -> Vec<u8> {
    let mut data = vec![0; params.segment_bytes()];
    seal::unseal(params, key, &mut data).expect("the data is one segment long");
    data
}
