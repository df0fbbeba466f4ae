//! Why a verifier stops.

use std::io;

use ledger::RULES_VERSION;
use ledger::upgrade::PREVIOUS_RULES;

use crate::Divergence;
use crate::state::StoreError;

/// Something that needs an operator.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The key, the genesis or the data folder cannot be used.
    #[error(transparent)]
    File(#[from] daemon::FileError),
    /// The founders are not a committee.
    #[error("{0}: list them all as `founders` in the configuration")]
    Founders(#[from] protocol::GenesisError),
    /// An address is taken, or is not this machine's.
    #[error(transparent)]
    Listen(#[from] daemon::ListenError),
    /// The configuration parses, but cannot be meant.
    #[error("{0}")]
    Config(String),
    /// Threads or descriptors could not be had.
    #[error("the system refused a resource: {0}")]
    System(#[from] io::Error),
    /// See [`consensus::Error`].
    #[error(transparent)]
    Consensus(#[from] consensus::Error),
    /// See [`Divergence`].
    #[error(transparent)]
    Diverged(#[from] Divergence),
    /// See [`StoreError`].
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A running verifier could not read back data roots. It then loads its checkpoint again.
    #[error("the checkpoint's file did not give back what was written")]
    Unread,
    /// We have signed for another block than the one in our log.
    #[error(
        "the ledger has forked: a witness holds this verifier's signature on another block {0} than \
         this verifier has, so the verifiers were put back to an older copy of `secrets_dir`. It \
         will not run on this copy. Stop all verifiers and bring back their latest `secrets_dir`. \
         If those are lost, this network can never sign again: nodes keep every file, so read them \
         by receipt or through a read-only gateway, and save them to a new network"
    )]
    Forked(u64),
    /// The checkpoint of f+1 others is not on our log.
    #[error(
        "the ledger has forked: other verifiers have another block {0} than this one, whose \
         `secrets_dir` is unchanged. Stop all verifiers and bring back their latest `secrets_dir`: \
         see docs/operations/deploy.md"
    )]
    PeersForked(u64),
    /// The ledger has gone on without votes in lanes that a quorum may have given.
    #[error(
        "a witness shows that this verifier has lost votes in lanes, and too few others answer. If \
         they are only down, start it again with them. If 2f+1 say this, the ledger has forked, and \
         may lack files that have receipts: stop all verifiers and bring back their latest \
         `secrets_dir`. If those are lost, see docs/operations/deploy.md"
    )]
    LanesForked,
    /// The verifier last ran under rules that this build cannot upgrade from.
    #[error(
        "this verifier's ledger is under rules {0}, and release {release} opens only those under \
         rules {oldest} to {RULES_VERSION}. Nothing was changed: start the release that it last \
         ran, and see \"Upgrades\" in docs/operations/deploy.md",
        release = env!("CARGO_PKG_VERSION"), oldest = PREVIOUS_RULES.start()
    )]
    UnknownRules(u32),
    /// The previous release restored a backup, and is not done with that until after this window.
    #[error(
        "this network was restored from a backup, and nodes and gateways have until the end of \
         window {0} to catch up with that. Nothing was changed: run the previous release until \
         then, and upgrade afterwards"
    )]
    UnfinishedRestore(u32),
    /// A backup cannot be made or restored, for this reason.
    #[error("{0}")]
    Backup(String),
    /// The operator's word cannot reach the verifier.
    #[error(
        "the verifier at {0} does not answer: {1}. This command speaks only for a verifier that is \
         running, so start it first"
    )]
    NotRunning(String, net::Error),
    /// The operator's word is contradicted by the note in this file.
    #[error(
        "this verifier's `secrets_dir` is older than it left it on this machine, so it has been put \
         back, and must hear the nodes. Nothing was changed. Bring back its latest `secrets_dir`, or \
         start the nodes. Only if what ran here last was a fork that you are undoing, stop the \
         verifier, delete {}, and try again",
        .0.display()
    )]
    PutBack(std::path::PathBuf),
    /// The secrets or the checkpoint belong to another network than the genesis.
    #[error(
        "`secrets_dir` or the checkpoint is from another network: check `network_file` and both folders"
    )]
    WrongNetwork,
}
