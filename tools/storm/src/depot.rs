//! Real nodes. They are the only ones with room, so every upload is placed on them.

use std::path::Path;

use anyhow::Result;
use rig::Role;

use crate::member::Member;
use crate::news;
use crate::plan::{Plan, Port, key_of};

/// Nothing is set aside, and most open sectors are far from full.
pub(crate) const CAPACITY_BYTES: u64 = 64 << 30;

pub(crate) async fn play(plan: &Plan, depot: usize, home: &Path) -> Result<()> {
    let (genesis, mut nodes) = (news::genesis(plan).await?, Vec::new());
    for index in (depot..plan.real_nodes).step_by(plan.depots().len()) {
        let node = Member::lay_out(Role::Node, index, &key_of("real node", index), home)?;
        node.write_config(&node::Config {
            key_file: node.key_file(),
            network_file: node.network_file(&genesis)?,
            data_dir: node.data_dir.clone(),
            capacity_bytes: CAPACITY_BYTES,
            listen: plan.listen(Port::RealNode, index),
            public_address: Some(plan.address(Port::RealNode, index)),
            metrics_listen: None,
            seal_cores: None,
            // A sample has no uploads, and making pads would only take cores from the others.
            pads: plan.sample.map(|_| 0),
            extra_disks: Vec::new(),
        });
        node.restart().await;
        nodes.push(node);
    }
    std::future::pending().await
}
