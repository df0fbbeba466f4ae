//! Waiting for a saved file to be sealed, for a request or a tenant that asks for that.

use std::sync::Arc;
use std::time::Duration;

use protocol::{Claim, Form, Receipt};
use tokio::time::{Instant, timeout_at};

use super::Reads;
use crate::failure::Failure;

/// Shorter than our own client's patience, so that it is told to ask again.
const SEAL_TIMEOUT: Duration = Duration::from_secs(600);

impl Reads {
    /// A version's receipt for sealed replicas, which replaces its masked one in the catalogue.
    /// A lab may delete its own copy on this answer, so it comes only while all three are proven.
    pub async fn sealed_receipt(&self, claim: Claim) -> Result<Arc<Receipt>, Failure> {
        let receipt = self.catalogue.receipt(claim).await?;
        let was_sealed = receipt.form() == Form::Sealed;
        if self.is_read_only && !was_sealed {
            return Err(Failure::Network(
                "a read-only gateway has no sealed receipt for it".into(),
            ));
        }
        let deadline = Instant::now() + SEAL_TIMEOUT;
        let not_yet = |why| Failure::Network(format!("the file is saved, but {why}; ask again"));
        let sealed = match timeout_at(deadline, Box::pin(self.archive.sealed(receipt))).await {
            Ok(Ok(sealed)) => Arc::new(sealed),
            Ok(Err(error)) => return Err(not_yet(format!("its seal is not confirmed: {error}"))),
            Err(_) => return Err(not_yet("it is not sealed yet".into())),
        };
        match timeout_at(deadline, Box::pin(self.archive.until_proven(&sealed))).await {
            Ok(proven) => proven.map_err(Failure::Network)?,
            Err(_) => return Err(not_yet("not all of its replicas are proven".into())),
        }
        if !was_sealed {
            self.catalogue.replace_receipt(sealed.clone()).await?;
        }
        Ok(sealed)
    }
}
