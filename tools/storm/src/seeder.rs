//! Seeds a verifier. It is a process of its own, so that the ledger's memory is given back.

use std::path::Path;

use anyhow::Result;
use ledger::synthetic::give_data_roots;
use rig::Role;
use verifier::state::Store;

use crate::member::Member;
use crate::plan::{Plan, Port, key_of};
use crate::state;
use crate::swarm::Specimen;

/// Each write passes whole through the store's log, so short ones need less disk and memory.
const SECTORS_PER_WRITE: u64 = 1 << 19;

/// Takes part in the ceremony, and leaves the ledger where the verifier looks for its checkpoint.
pub(crate) async fn play(plan: &Plan, seat: usize, home: &Path) -> Result<()> {
    let verifier = Member::lay_out(Role::Verifier, seat, &key_of("verifier", seat), home)?;
    let config = verifier::Config {
        key_file: verifier.key_file(),
        network_file: Default::default(),
        data_dir: verifier.data_dir.clone(),
        secrets_dir: verifier.dir.join("secrets"),
        listen: plan.listen(Port::Calls, seat),
        consensus_listen: plan.listen(Port::Consensus, seat),
        metrics_listen: plan.listen(Port::Metrics, seat),
        timing: Default::default(),
        keep_blocks: None,
        max_log_mb: None,
        backlog_mb_per_s: None,
        decoders: Vec::new(),
        founders: plan.committee().verifiers,
    };
    let anchor =
        consensus::ceremony(&config.consensus(&key_of("verifier", seat), &config.founders)).await?;
    let genesis = plan.genesis(anchor.sharing().public().into());
    let network_file = verifier.network_file(&genesis)?;
    verifier.write_config(&verifier::Config { network_file, ..config });
    let (mut store, anchor) = (Store::open(&verifier.data_dir)?, codec::encode(&anchor));
    let mut saved = store.save(state::build(plan, genesis)?, anchor.into(), None)?;
    let (roots, sectors) = (Specimen::new(plan)?.roots.data, state::tail_sector(plan, 0).0);
    for first in (0..sectors).step_by(SECTORS_PER_WRITE as usize) {
        let mut ledger = saved.ledger.clone();
        ledger.drop_stored_roots(&saved.ledger);
        give_data_roots(&mut ledger, first..sectors.min(first + SECTORS_PER_WRITE), &roots);
        saved = store.save(ledger, saved.anchor.clone(), Some(&saved))?;
    }
    Ok(())
}
