//! Letting work in until told otherwise, and then waiting for what was let in.

use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct Door(watch::Sender<bool>);

/// Its holder is inside until it is dropped.
pub(crate) struct Pass(watch::Receiver<bool>);

impl Door {
    /// `None` if it is shut.
    pub(crate) fn enter(&self) -> Option<Pass> {
        let is_shut = self.0.subscribe();
        let is_open = !*is_shut.borrow();
        is_open.then_some(Pass(is_shut))
    }

    /// Returns once all have left.
    pub(crate) async fn shut(&self) {
        self.0.send_replace(true);
        self.0.closed().await;
    }
}

impl Pass {
    pub(crate) async fn until_shut(&mut self) {
        _ = self.0.wait_for(|is_shut| *is_shut).await;
    }
}
