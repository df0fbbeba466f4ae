//! Marks travel as cookies: each reply to a witness has our latest, and each of its calls shows one.

use futures::FutureExt;
use futures::future::BoxFuture;
use net::CookieIssuer;
use protocol::PublicKey;
use protocol::calls::witness::Marks;

use super::Desk;
use crate::witnesses;

impl CookieIssuer for Desk {
    fn accepts(&self, caller: PublicKey, cookie: Vec<u8>) -> BoxFuture<'_, bool> {
        let check = async move {
            let Marks(marks) = codec::decode(&cookie).unwrap_or_default();
            let mut is_accepted = true;
            for mark in marks.into_iter().filter(|mark| !self.shared.witnesses.is_recent(mark)) {
                let ration = self.ration(caller);
                let _turn = ration.working.acquire().await;
                is_accepted &= witnesses::hear(&self.shared, caller, mark).await;
            }
            is_accepted
        };
        check.boxed()
    }

    fn issue(&self) -> Option<Vec<u8>> {
        self.shared.witnesses.latest().as_ref().map(codec::encode)
    }
}
