//! Gathering and checking what an audit rests on.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use client::s3::S3;
use client::{Checker, Network, Reader};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use jiff::Timestamp;
use protocol::calls::report::{Custody, CustodyOf};
use protocol::{Receipt, SectorId, Window};
use sha2::{Digest, Sha256};

use super::report::{Finding, Report};
use crate::files::Place;
use crate::files::drawer::Drawer;
use crate::files::receipt::{fetch_checked, have_same_bytes};
use crate::options::ASK_TIMEOUT;
use crate::output::one_line;

const REQUESTS_AT_ONCE: usize = 16;

pub(super) struct Auditor {
    s3: S3,
    network: Network,
    checker: Checker,
    /// Only if the files are to be read.
    reader: Option<Reader>,
}

/// Who says that a file exists.
#[derive(Default)]
struct Witnesses {
    listed: bool,
    /// The newest receipt that the lab has kept.
    kept: Option<Receipt>,
}

/// A finding, and the replicas that its receipt names.
type Checked = (Finding, Vec<(SectorId, u32)>);

impl Auditor {
    pub(super) fn new(s3: S3, network: Network, reads: bool) -> Self {
        Self {
            s3,
            checker: Checker::new(network.genesis().key),
            reader: reads.then(|| Reader::new(network.clone())),
            network,
        }
    }

    pub(super) async fn audit(&self, place: &Place, drawer: &Drawer) -> Result<Report> {
        let checks = stream::iter(self.witnesses(place, drawer).await?)
            .map(|(key, witnesses)| self.check(place.with_key(key), witnesses));
        let checked: Vec<Checked> = checks.buffered(REQUESTS_AT_ONCE).collect().await;
        let ids = checked.iter().flat_map(|(finding, _)| finding.sectors.iter().copied());
        let sectors = self.custody(ids.collect()).await?;

        let (genesis, window) = (self.network.genesis(), self.network.time().await?.window);
        let made = Timestamp::now();
        let date = |ends: Window| {
            made.checked_add(genesis.profile.window() * ends.0.saturating_sub(window.0)).ok()
        };
        let files = checked.into_iter().map(|checked| with_custody(checked, &sectors));
        let files =
            files.update(|file| file.end_date = file.end_window.and_then(date)).collect_vec();
        Ok(Report {
            url: place.to_string(),
            made,
            network_key: genesis.key,
            insecure: genesis.profile.insecure,
            window,
            unsound_files: files.iter().filter(|file| file.problem.is_some()).count(),
            files,
            sectors,
        })
    }

    /// A gateway could leave a file out, so the lab's own receipts name files too.
    async fn witnesses(
        &self,
        place: &Place,
        drawer: &Drawer,
    ) -> Result<BTreeMap<String, Witnesses>> {
        let mut files = BTreeMap::<_, Witnesses>::new();
        for file in place.listed(&self.s3).await.with_context(|| place.to_string())? {
            files.entry(file.key).or_default().listed = true;
        }
        for receipt in drawer.kept_for(place, &self.checker) {
            let kept = &mut files.entry(Place::of(&receipt).key).or_default().kept;
            *kept = kept.take().into_iter().chain([receipt]).max_by_key(version);
        }
        ensure!(!files.is_empty(), "there is no file or folder at {place}: check the name");
        Ok(files)
    }

    async fn check(&self, file: Place, witnesses: Witnesses) -> Checked {
        let unknown =
            Finding { url: file.to_string(), listed: witnesses.listed, ..Finding::default() };
        let receipt = match self.receipt(&file, witnesses).await {
            Ok(receipt) => receipt,
            Err(error) => {
                return (Finding { problem: Some(one_line(&error)), ..unknown }, Vec::new());
            }
        };
        let (entry, read) = (&receipt.claim.entry, self.read(&receipt).await);
        let finding = Finding {
            problem: read.as_ref().err().map(one_line),
            version: Some(entry.label.version_id().to_string()),
            size_bytes: Some(entry.size_bytes()),
            blake3: entry.parts().iter().map(|part| part.checksum).collect(),
            sha256: read.unwrap_or_default(),
            sectors: receipt.replicas().map(|(sector, _)| sector).collect(),
            ..unknown
        };
        (finding, receipt.replicas().map(|(sector, replica)| (sector, replica.number)).collect())
    }

    async fn receipt(&self, file: &Place, witnesses: Witnesses) -> Result<Receipt> {
        let Witnesses { listed, kept } = witnesses;
        if !listed {
            return kept.context("nobody names this file");
        }
        let receipt = fetch_checked(&self.s3, file, &self.checker).await?;
        kept.map_or(Ok(()), |kept| compare(&kept, &receipt))?;
        Ok(receipt)
    }

    /// The reader checks every byte against the certified roots before it passes it on.
    async fn read(&self, receipt: &Receipt) -> Result<Option<String>> {
        let Some(reader) = &self.reader else { return Ok(None) };
        let bytes = reader.read(&receipt.claim, 0..receipt.claim.entry.size_bytes());
        let hash = bytes.try_fold(Sha256::new(), async |hash, chunk| Ok(hash.chain_update(chunk)));
        Ok(Some(hex::encode(hash.await.context("it cannot be read")?.finalize())))
    }

    async fn custody(&self, sectors: BTreeSet<SectorId>) -> Result<BTreeMap<SectorId, Custody>> {
        let asked = stream::iter(sectors).map(async |sector| {
            Ok(self.network.ask(&CustodyOf(sector), ASK_TIMEOUT).await?.map(|it| (sector, it)))
        });
        asked
            .buffer_unordered(REQUESTS_AT_ONCE)
            .try_filter_map(async |it| Ok(it))
            .try_collect()
            .await
    }
}

/// A colleague's overwrite looks just like a gateway's, so the lab must say which it is.
fn compare(kept: &Receipt, shown: &Receipt) -> Result<()> {
    ensure!(
        version(kept) <= version(shown),
        "the gateway shows an older version than one that you have a receipt for"
    );
    let [ours, theirs] = [kept, shown].map(|receipt| receipt.claim.entry.label.version_id());
    match have_same_bytes(&kept.claim.entry, &shown.claim.entry) {
        Some(true) => Ok(()),
        Some(false) => bail!(
            "the gateway shows version {theirs}, which has other bytes than your receipt for \
             version {ours}. If it was meant to be overwritten, `get` it; if not, `put` it again"
        ),
        None => bail!(
            "the gateway shows version {theirs}, whose parts cannot be compared with those of \
             your receipt for version {ours}. `put` it again, which sends it only if it differs"
        ),
    }
}

fn version(receipt: &Receipt) -> u64 {
    receipt.claim.entry.label.version
}

fn with_custody((finding, first): Checked, sectors: &BTreeMap<SectorId, Custody>) -> Finding {
    let homes: Option<Vec<_>> = finding.sectors.iter().map(|id| sectors.get(id)).collect();
    let Some(homes) = homes else {
        return Finding {
            problem: Some("its term is over, and it is no longer kept".into()),
            ..finding
        };
    };
    let keepers = || homes.iter().flat_map(|home| &home.keepers);
    let is_replaced = |(sector, number): &&(SectorId, u32)| {
        sectors[sector].keepers.iter().all(|keeper| keeper.number != *number)
    };
    let failing = keepers().filter(|keeper| !keeper.passing).count();
    let shortfall = (failing > 0).then(|| {
        format!("{failing} of its replicas failed their latest challenge; audit again after repair")
    });
    Finding {
        problem: finding.problem.or(shortfall),
        operators: keepers().map(|keeper| keeper.operator).collect(),
        regions: keepers().map(|keeper| keeper.region.clone()).collect(),
        last_proven_window: keepers().map(|keeper| keeper.last_proven).min().flatten(),
        repairs: first.iter().filter(is_replaced).count(),
        end_window: homes.iter().map(|home| home.ends).min(),
        ..finding
    }
}
