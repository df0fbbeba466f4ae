//! Gathering and checking what an audit rests on.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use client::health::{FileHealth, Footprint, HealthChecker, HealthError};
use client::s3::S3;
use client::{Checker, Network, Reader};
use futures::{StreamExt, stream};
use jiff::Timestamp;
use protocol::calls::report::Custody;
use protocol::{Receipt, SectorId, UnixTime, Window};
use sha2::{Digest, Sha256};

use super::report::{Finding, Report};
use crate::files::Place;
use crate::files::contents::{check_same, read_and_check};
use crate::files::drawer::Drawer;
use crate::files::receipt::fetch_checked;
use crate::options::{ASK_TIMEOUT, check_complete};
use crate::output::one_line;

const REQUESTS_AT_ONCE: usize = 16;

pub(super) struct Auditor {
    s3: S3,
    network: Network,
    checker: Checker,
    reader: Reader,
    health: HealthChecker,
    reads_every_file: bool,
}

/// Who says that a file exists.
#[derive(Default)]
struct Witnesses {
    listed: bool,
    /// The newest receipt that the lab has kept.
    kept: Option<Receipt>,
}

/// What is left to look up on the ledger once a receipt has been checked.
struct Receipted {
    footprint: Footprint,
    /// The replicas that the receipt names.
    replicas: Vec<(SectorId, u32)>,
}

impl Auditor {
    pub(super) fn new(s3: S3, network: Network, reads_every_file: bool) -> Self {
        let reader = Reader::new(network.clone());
        Self {
            s3,
            checker: Checker::new(network.genesis().key),
            health: HealthChecker::new(reader.clone(), ASK_TIMEOUT),
            reader,
            network,
            reads_every_file,
        }
    }

    /// An outage gives a report that fails, so that an earlier one that passed is not left standing.
    pub(super) async fn audit(&self, place: &Place, drawer: &Drawer) -> Result<Report> {
        let mut warnings = Vec::new();
        let checks = stream::iter(self.witnesses(place, drawer, &mut warnings).await?)
            .map(|(key, witnesses)| self.check(place.with_key(key), witnesses));
        let checked: Vec<_> = checks.buffered(REQUESTS_AT_ONCE).collect().await;

        warnings.extend(check_complete(&self.s3).err().as_ref().map(one_line));

        // Reading can take hours, so the proofs are looked up last.
        let overall = self.health.check_network().await;
        warnings.extend(overall.as_ref().err().map(ToString::to_string));
        let unreachable = overall.err().filter(|it| matches!(it, HealthError::Unreachable(_)));
        let mut sectors = BTreeMap::new();
        let mut files = Vec::new();
        let mut looked_up = stream::iter(checked)
            .map(|(finding, receipted)| self.look_up(finding, receipted, unreachable.is_some()))
            .buffered(REQUESTS_AT_ONCE);
        while let Some((finding, custody)) = looked_up.next().await {
            files.push(finding);
            sectors.extend(custody);
        }

        let genesis = self.network.genesis();
        let window = match unreachable {
            None => Some(self.network.time().await?.window),
            Some(_) => None,
        };
        let made = Timestamp::now();
        let date = |ends: Window| {
            made.checked_add(genesis.profile.window() * ends.0.saturating_sub(window?.0)).ok()
        };
        files.iter_mut().for_each(|file| file.end_date = file.end_window.and_then(date));
        Ok(Report {
            url: place.to_string(),
            made,
            network_key: genesis.key,
            insecure: genesis.profile.insecure,
            window,
            warnings,
            unsound_files: files.iter().filter(|file| file.problem.is_some()).count(),
            unsealed_files: files.iter().filter(|file| file.is_masked()).count(),
            files,
            sectors,
        })
    }

    /// A gateway could leave a file out, so the lab's own receipts name files too.
    async fn witnesses(
        &self,
        place: &Place,
        drawer: &Drawer,
        warnings: &mut Vec<String>,
    ) -> Result<BTreeMap<String, Witnesses>> {
        let own = drawer.newest(place, &self.checker).into_iter();
        let mut files: BTreeMap<_, _> =
            own.map(|(key, kept)| (key, Witnesses { listed: false, kept: Some(kept) })).collect();
        match place.listed(&self.s3).await {
            Ok(listed) => {
                listed.into_iter().for_each(|it| files.entry(it.key).or_default().listed = true);
            }
            Err(error) if files.is_empty() => bail!("{place}: {error}"),
            Err(error) => warnings.push(format!(
                "only the files that you have receipts for were audited, because the gateway gave \
                 no listing: {error}"
            )),
        }
        ensure!(!files.is_empty(), "there is no file or folder at {place}: check the name");
        Ok(files)
    }

    async fn check(&self, file: Place, witnesses: Witnesses) -> (Finding, Option<Receipted>) {
        let Witnesses { listed, kept } = witnesses;
        let unknown = Finding { url: file.to_string(), listed, ..Finding::default() };
        let receipt = match listed {
            true => fetch_checked(&self.s3, &file, &self.checker).await,
            false => kept.clone().context("nobody names this file"),
        };
        let receipt = match receipt {
            Ok(receipt) => receipt,
            Err(error) => return (Finding { problem: Some(one_line(&error)), ..unknown }, None),
        };
        let entry = &receipt.claim.entry;
        let contents = self.check_contents(kept.as_ref(), &receipt).await;
        let footprint = Footprint::of(&receipt);
        let finding = Finding {
            problem: contents.as_ref().err().map(one_line),
            version: Some(entry.label.version_id().to_string()),
            size_bytes: Some(entry.size_bytes()),
            blake3: entry.parts().iter().map(|part| part.checksum).collect(),
            blake3_checked: contents.is_ok() && (kept.is_some() || self.reads_every_file),
            sha256: contents.unwrap_or_default(),
            sectors: footprint.sectors().collect(),
            ..unknown
        };
        let replicas = receipt.replicas().map(|(sector, it)| (sector, it.number)).collect();
        (finding, Some(Receipted { footprint, replicas }))
    }

    /// Returns the file's SHA-256 if every file is to be read.
    async fn check_contents(
        &self,
        own: Option<&Receipt>,
        shown: &Receipt,
    ) -> Result<Option<String>> {
        if self.reads_every_file {
            let mut hash = Sha256::new();
            read_and_check(&self.reader, own, shown, |bytes| hash.update(bytes)).await?;
            return Ok(Some(hex::encode(hash.finalize())));
        }
        if let Some(own) = own {
            check_same(&self.reader, own, shown).await?;
        }
        Ok(None)
    }

    async fn look_up(
        &self,
        finding: Finding,
        receipted: Option<Receipted>,
        is_unreachable: bool,
    ) -> (Finding, BTreeMap<SectorId, Custody>) {
        let Some(receipted) = receipted else { return (finding, BTreeMap::new()) };
        let health = match is_unreachable {
            true => Err("the verifiers do not answer; nothing shows that it is kept".into()),
            false => {
                self.health.check_file(&receipted.footprint).await.map_err(|it| it.to_string())
            }
        };
        match health {
            Ok(health) => with_health(finding, &receipted.replicas, &health),
            Err(problem) => {
                (Finding { problem: finding.problem.or(Some(problem)), ..finding }, BTreeMap::new())
            }
        }
    }
}

fn with_health(
    finding: Finding,
    first_replicas: &[(SectorId, u32)],
    health: &FileHealth,
) -> (Finding, BTreeMap<SectorId, Custody>) {
    let held = health.0.iter().filter_map(|it| Some((it.id, &it.custody.as_ref()?.0)));
    let sectors: BTreeMap<_, _> = held.map(|(id, custody)| (id, Custody::clone(custody))).collect();
    let problems: Vec<_> = health.problem().into_iter().chain(finding.problem).collect();
    let finding = Finding {
        problem: (!problems.is_empty()).then(|| problems.join(". Also, ")),
        condition: Some(health.condition().name()),
        form: health.form(),
        ..finding
    };
    if sectors.len() < health.0.len() {
        return (finding, sectors);
    }

    let keepers = || sectors.values().flat_map(|custody| &custody.keepers);
    let is_replaced = |(sector, number): &&(SectorId, u32)| {
        sectors[sector].keepers.iter().all(|keeper| keeper.number != *number)
    };
    let answered_at = keepers().map(|keeper| keeper.evidence.answered_at).min();
    let finding = Finding {
        operators: keepers().map(|keeper| keeper.operator).collect(),
        regions: keepers().map(|keeper| keeper.region.clone()).collect(),
        last_proven_window: keepers().map(|keeper| keeper.last_proven).min().flatten(),
        last_answered: answered_at.and_then(timestamp),
        repairs: first_replicas.iter().filter(is_replaced).count(),
        end_window: sectors.values().map(|custody| custody.ends).min(),
        ..finding
    };
    (finding, sectors)
}

fn timestamp(time: UnixTime) -> Option<Timestamp> {
    Timestamp::from_millisecond(time.0.try_into().ok().filter(|ms| *ms > 0)?).ok()
}
