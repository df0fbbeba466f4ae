//! Which nodes count as witnesses when a verifier starts. One with an empty disk does not.

use std::collections::HashSet;
use std::sync::Mutex;

use daemon::lock;
use protocol::{Peer, PublicKey};

#[derive(Default)]
pub(crate) struct Absentees {
    /// The nodes that have replied with no mark since we started, although we have given marks out.
    blank: Mutex<HashSet<PublicKey>>,
}

impl Absentees {
    pub(crate) fn note_blank(&self, node: PublicKey) {
        lock(&self.blank).insert(node);
    }

    /// How many more nodes must be `heard` to make two thirds of all. A blank node cannot say that we
    /// were not rolled back, so it is left out, unless another has shown that we were.
    pub(crate) fn lacking(
        &self,
        nodes: &[Peer],
        heard: &HashSet<PublicKey>,
        is_behind: bool,
    ) -> usize {
        let blank = lock(&self.blank);
        let awaited = nodes.iter().filter(|node| is_behind || !blank.contains(&node.key));
        let replies = awaited.clone().filter(|node| heard.contains(&node.key)).count();
        (2 * awaited.count()).div_ceil(3).saturating_sub(replies)
    }
}
