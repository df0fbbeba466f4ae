//! The operator's word that a verifier's disk was not put back, which a reboot leaves it no way to know.
//!
//! The word goes to the running process and never to the disk, so no later restore can bring it back.

use std::time::Duration;

use client::Network;
use protocol::{Call, Peer};
use serde::{Deserialize, Serialize};

use crate::shared::Shared;
use crate::{Config, Error, note_file};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Only the verifier's own key may say so. The reply is whether it is believed.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct NotRestored;

impl Call for NotRestored {
    const NAME: &'static str = "verifier/not-restored/1";
    type Reply = bool;
}

impl NotRestored {
    pub(crate) fn answer(self, shared: &Shared) -> bool {
        let is_believed = shared.continuity.take_operators_word();
        tracing::warn!(is_believed, "the operator says that `secrets_dir` was not put back");
        is_believed
    }
}

/// Tells the verifier that is running with this configuration to wait for no more witnesses.
pub async fn not_restored(config: &Config) -> Result<(), Error> {
    let key = daemon::load_key(&config.key_file)?;
    let network = Network::open(&config.network_file, &key)?;
    let verifier = Peer { key: key.public(), address: config.listen.to_string() };
    match network.client().call(&verifier, &NotRestored, CALL_TIMEOUT).await {
        Ok(true) => Ok(()),
        Ok(false) => Err(Error::PutBack(note_file(&network.genesis().key, verifier.key))),
        Err(error) => Err(Error::NotRunning(verifier.address, error)),
    }
}
