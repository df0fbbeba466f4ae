//! Seeds a verifier. It is a process of its own, so that the ledger's memory is given back.

use std::path::Path;

use anyhow::Result;
use ledger::synthetic::list_data_roots;
use rig::Role;
use verifier::state::Store;

use crate::member::Member;
use crate::plan::{Plan, Port, key_of};
use crate::state;
use crate::swarm::Specimen;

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
    // Two writes need less disk than one, since each passes whole through the store's log.
    let mut store = Store::open(&verifier.data_dir)?;
    let bare = store.save(state::build(plan, genesis)?, codec::encode(&anchor).into(), None)?;
    let mut ledger = bare.ledger.clone();
    list_data_roots(&mut ledger, &Specimen::new(plan)?.roots.data);
    store.save(ledger, bare.anchor.clone(), Some(&bare))?;
    Ok(())
}
