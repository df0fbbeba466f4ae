//! Holding a network to a diary, once the faults are over.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use chaos::Lab;
use client::Network;
use client::s3::S3;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::calls::node::Read;
use protocol::calls::question::Locate;
use protocol::calls::report::{GetStatus, Verdict};
use protocol::{Grant, PlacedPiece, Receipt, Saved, SavedReplica, SeatInfo, Signed, Window};
use serde::Serialize;

use crate::Outcome;
use crate::diary::{self, CALL_TIMEOUT, Event, verdicts_from};
use crate::file::{BUCKET, File};
use crate::sealing::{sealing_timeout, until_all_is_sealed};

const CHECKS_AT_ONCE: usize = 16;
/// Each waits for a receipt.
const COMPLETIONS_AT_ONCE: usize = 128;
const BREACHES_SHOWN: usize = 3;

/// How often each promise was checked, and how often it was broken.
#[derive(Debug, Default, Serialize)]
pub struct Findings(BTreeMap<&'static str, Tally>);

#[derive(Debug, Default, Serialize)]
struct Tally {
    checked: usize,
    broken: usize,
}

impl Findings {
    /// Checks all that the diary holds.
    pub async fn of(diary: &Path, s3: &S3, lab: &Lab, network: &Network) -> Result<Self> {
        let (mut uploads, mut receipts, mut verdicts) = (Vec::new(), HashMap::new(), Vec::new());
        let (mut findings, mut in_parts) = (Self::default(), Vec::new());
        for event in diary::read(diary)? {
            match event {
                Event::Upload(file, outcome) => uploads.push((file, outcome)),
                Event::Receipt(file, receipt) => drop(receipts.insert(file, *receipt)),
                Event::Parts(sent) => in_parts.push(sent),
                Event::Verdict(verdict) => verdicts.push(verdict),
                Event::WrongRead(file) => {
                    findings.add("no_wrong_read", Err(anyhow::Error::msg(file.key())));
                }
            }
        }
        findings.check_uploads(&s3.bypassing_cache(), &uploads).await;
        findings.check_receipts(s3, network, &uploads, &mut receipts).await;
        // A masked copy and the sealed one that replaces it are each held to the receipts.
        if network.ask(&GetStatus, CALL_TIMEOUT).await?.masked_bytes > 0 {
            findings.check_replicas(network, receipts.values()).await?;
        }
        let limit = sealing_timeout(&network.genesis().profile);
        findings.add("everything_is_sealed", until_all_is_sealed(network, limit).await);
        findings.check_replicas(network, receipts.values()).await?;
        findings.check_sealed(network, receipts.values()).await;
        findings.check_verdicts(network, &verdicts).await?;
        let checks = stream::iter(&in_parts).map(|sent| sent.check(lab));
        let kept: Vec<_> = checks.buffer_unordered(COMPLETIONS_AT_ONCE).collect().await;
        kept.into_iter().for_each(|(promise, kept)| findings.add(promise, kept));
        Ok(findings)
    }

    /// Whether nothing was broken.
    pub fn are_clean(&self) -> bool {
        self.0.values().all(|tally| tally.broken == 0)
    }

    async fn check_uploads(&mut self, s3: &S3, uploads: &[(File, Outcome)]) {
        let checks = uploads.iter().map(|&(file, outcome)| async move {
            let (promise, may_exist, may_be_absent) = match outcome {
                Outcome::Right => ("acknowledged_reads_back", true, false),
                Outcome::Refused => ("refused_is_absent", false, true),
                _ => ("unanswered_is_whole_or_absent", true, true),
            };
            let kept = match s3.get(BUCKET, &file.key()).await {
                Ok(bytes) if may_exist && bytes == file.bytes() => Ok(()),
                Ok(bytes) => Err(anyhow::anyhow!("{} bytes came back", bytes.len())),
                Err(error) if may_be_absent && error.is_not_found() => Ok(()),
                Err(error) => Err(error.into()),
            };
            (promise, kept.with_context(|| file.key()))
        });
        let kept: Vec<_> = stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).collect().await;
        kept.into_iter().for_each(|(promise, kept)| self.add(promise, kept));
    }

    /// Also fills in the receipts that the gateway went down before giving.
    async fn check_receipts(
        &mut self,
        s3: &S3,
        network: &Network,
        uploads: &[(File, Outcome)],
        receipts: &mut HashMap<File, Receipt>,
    ) {
        let key = network.genesis().key;
        let saved = uploads.iter().filter(|(_, outcome)| *outcome == Outcome::Right);
        let checks = saved.map(|&(file, _)| {
            let (s3, then) = (s3.clone(), receipts.remove(&file));
            tokio::spawn(async move {
                let now = s3.receipt(BUCKET, &file.key()).await?;
                let then = then.unwrap_or_else(|| now.clone());
                ensure!(now == then, "{}: the receipt has changed", file.key());
                client::verify_with_data(&then, &key, &file.bytes()[..])?;
                Ok((file, then))
            })
        });
        let kept: Vec<_> = stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).collect().await;
        for kept in kept {
            let kept = kept.expect("a check does not panic");
            let kept = kept.map(|(file, receipt)| drop(receipts.insert(file, receipt)));
            self.add("receipt_stands", kept);
        }
    }

    /// A node checks a whole batch to serve any of it, so one piece of each is enough. A repair
    /// counts as a breach, since it could hide a loss.
    async fn check_replicas(
        &mut self,
        network: &Network,
        receipts: impl Iterator<Item = &Receipt>,
    ) -> Result<()> {
        let mut batches = BTreeMap::new();
        for receipt in receipts {
            for placed in receipt.claim.placed_pieces() {
                let place = &placed.proof.place;
                let saved = &receipt.certificate(place).context("no certificate")?.statement;
                batches.insert((place.sector, place.index, placed.batch), (placed, saved));
            }
        }
        let checks = batches.into_values().map(|(placed, saved)| async move {
            let sector = network.ask(&Locate(saved.sector), CALL_TIMEOUT).await?;
            let mut kept = Vec::new();
            for seat in sector.context("a sector is gone")?.seats {
                let is_named = |it: &SavedReplica| {
                    (it.node, it.number) == (seat.node.key, seat.replica.number)
                };
                let named = saved.replicas.into_iter().find(is_named).map(drop);
                let rebuilt = || format!("{} has replaced another", seat.replica);
                kept.push(("replica_was_not_repaired", named.with_context(rebuilt)));
                let read = read_replica(network, placed, saved, &seat).await;
                let which = || format!("{}, segment {}", seat.replica, placed.proof.place.index);
                kept.push(("replica_serves_segment", read.with_context(which)));
            }
            anyhow::Ok(kept)
        });
        let kept: Vec<_> =
            stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect().await?;
        kept.into_iter().flatten().for_each(|(promise, kept)| self.add(promise, kept));
        Ok(())
    }

    /// Every segment that a receipt names must have a sealed certificate by now.
    async fn check_sealed(&mut self, network: &Network, receipts: impl Iterator<Item = &Receipt>) {
        let mut wanted = BTreeMap::<_, u32>::new();
        for saved in receipts.flat_map(|it| &it.certificates).map(|it| &it.statement) {
            let segments = wanted.entry(saved.sector).or_default();
            *segments = saved.segments().max(*segments);
        }
        for (sector, segments) in wanted {
            let certified = network.certify(sector, segments).await.map(drop);
            let which = || format!("sector {sector}, {segments} segments");
            self.add("sealed_certificate_covers_receipt", certified.with_context(which));
        }
    }

    async fn check_verdicts(&mut self, network: &Network, heard: &[Verdict]) -> Result<()> {
        let status = network.ask(&GetStatus, CALL_TIMEOUT).await?;
        for verifier in status.committee.verifiers.iter().map(|verifier| &verifier.peer) {
            let now = verdicts_from(network, verifier, Window(0)).await;
            let now = now.with_context(|| format!("{} does not answer", verifier.address))?;
            let late = now.delayed.first().map_or(Ok(()), |it| Err(anyhow::anyhow!("{it:?}")));
            self.add("no_verdict_is_still_delayed", late);
            let now: HashMap<_, _> =
                now.verdicts.into_iter().map(|v| ((v.window, v.node), v)).collect();
            for then in heard {
                let same = now.get(&(then.window, then.node)).filter(|&now| now == then);
                let kept =
                    same.map(drop).with_context(|| format!("{}: {then:?}", verifier.address));
                self.add("verdict_stands", kept);
            }
        }
        Ok(())
    }

    fn add(&mut self, promise: &'static str, kept: Result<()>) {
        let tally = self.0.entry(promise).or_default();
        tally.checked += 1;
        if let Err(breach) = kept {
            tally.broken += 1;
            if tally.broken <= BREACHES_SHOWN {
                eprintln!("{promise}: {breach:#}");
            }
        }
    }
}

/// Reads a piece from one replica, and from no other.
async fn read_replica(
    network: &Network,
    placed: PlacedPiece<'_>,
    saved: &Saved,
    seat: &SeatInfo,
) -> Result<()> {
    let (segment, chunks) = (placed.proof.place.index, placed.piece.chunks());
    let statement = Grant { batch: placed.batch, chunks: chunks.clone() };
    let grant = Signed { author: saved.owner, statement, signature: placed.proof.grant };
    let batch = placed.proof.place.batch(placed.batch, saved.segment_bytes as usize);
    let call = Read {
        replica: seat.replica,
        segment,
        batch: Some(batch),
        chunks: chunks.clone(),
        grant: Some(grant),
    };
    let got = network.client().call(&seat.node, &call, CALL_TIMEOUT).await??;
    Ok(got.proof.verify(&batch.hash, batch.size_bytes(), chunks, &got.bytes)?)
}
