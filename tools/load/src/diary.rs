//! All that a lab was told, one JSON value to a line, so that the network can be held to it later.

use std::collections::HashSet;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use chaos::Lab;
use client::Network;
use client::s3::S3;
use daemon::lock;
use protocol::calls::question::Now;
use protocol::calls::report::{Verdict, VerdictPage, VerdictsOf};
use protocol::{Peer, Receipt, Window};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Outcome;
use crate::file::{BUCKET, File};
use crate::parts::Sent;

pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// Short, so that a verdict is heard before its verifier has had time to write a checkpoint.
const VERDICT_PAUSE: Duration = Duration::from_millis(200);
/// Short, so that whenever the power goes, a part has only just been acknowledged.
const PARTS_PAUSE: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
pub(crate) enum Event {
    Upload(File, Outcome),
    Receipt(File, Box<Receipt>),
    WrongRead(File),
    Parts(Sent),
    Verdict(Verdict),
}

/// A diary that is being written. Keep it on a machine that will not be harmed.
#[derive(Clone)]
pub struct Diary(Arc<Mutex<std::fs::File>>);

impl Diary {
    /// Goes on from whatever the file holds.
    pub fn open(path: &Path) -> Result<Self> {
        let file = std::fs::File::options().create(true).append(true).open(path)?;
        Ok(Self(Arc::new(Mutex::new(file))))
    }

    /// Notes each verdict as soon as this verifier gives it, delayed ones too, for ever.
    pub async fn follow_verdicts(self, network: Network, verifier: Peer) {
        let (mut from, mut noted) = (Window(0), HashSet::new());
        loop {
            let page = verdicts_from(&network, &verifier, from).await.unwrap_or_default();
            for verdict in page.verdicts {
                from = verdict.window.after(1);
                if noted.insert((verdict.window, verdict.node)) {
                    self.note(&Event::Verdict(verdict));
                }
            }
            from = page.delayed.iter().map(|&(window, _)| window).fold(from, Window::min);
            sleep(VERDICT_PAUSE).await;
        }
    }

    /// Begins uploads in parts for ever. Half are completed at once, and the rest left for the check.
    pub async fn keep_sending_parts(self, lab: Lab) {
        loop {
            let (lab, diary) = (lab.clone(), self.clone());
            tokio::spawn(async move {
                if let Ok(sent) = Sent::send(&lab).await {
                    diary.note(&Event::Parts(sent));
                }
            });
            sleep(PARTS_PAUSE).await;
        }
    }

    /// The receipt is fetched on the side, so that it does not count in the upload's time.
    pub(crate) fn note_upload(&self, s3: &S3, file: File, outcome: Outcome) {
        self.note(&Event::Upload(file, outcome));
        if outcome == Outcome::Right {
            let (diary, s3) = (self.clone(), s3.clone());
            tokio::spawn(async move {
                if let Ok(receipt) = s3.receipt(BUCKET, &file.key()).await {
                    diary.note(&Event::Receipt(file, receipt.into()));
                }
            });
        }
    }

    pub(crate) fn note(&self, event: &Event) {
        let line = serde_json::to_string(event).expect("every event is JSON") + "\n";
        lock(&self.0).write_all(line.as_bytes()).expect("room for the diary");
    }
}

pub(crate) fn read(path: &Path) -> Result<Vec<Event>> {
    let lines = BufReader::new(std::fs::File::open(path)?).lines();
    lines.map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}

/// What one verifier alone says of every closed window from this one on, if it answers.
pub(crate) async fn verdicts_from(
    network: &Network,
    verifier: &Peer,
    from: Window,
) -> Option<VerdictPage> {
    let until = network.client().call(verifier, &Now, CALL_TIMEOUT).await.ok()??.window;
    let (mut all, mut next) = (VerdictPage::default(), Some(from));
    while let Some(from) = next.filter(|&from| from < until) {
        let question = VerdictsOf { from, until };
        let page = network.client().call(verifier, &question, CALL_TIMEOUT).await.ok()??;
        all.verdicts.extend(page.verdicts);
        all.delayed.extend(page.delayed);
        next = page.next.filter(|&next| next > from);
    }
    Some(all)
}
