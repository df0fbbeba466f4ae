//! Gathering and checking what an audit rests on.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use client::health::{Condition, FileHealth, Footprint, HealthChecker, HealthError};
use client::s3::S3;
use client::{Checker, Network, Reader};
use futures::{StreamExt, stream};
use jiff::Timestamp;
use metadata::encryption::encrypted_parts;
use protocol::calls::report::Custody;
use protocol::{Calendar, Certified, Receipt, Saved, SectorId, Sha256};
use sha2::Digest;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::report::{Finding, Operator, Report};
use super::terms::Terms;
use crate::Place;
use crate::contents::{check_same, read_and_check};
use crate::dates::timestamp;
use crate::drawer::{Hashed, MISSING, OwnDrawer};
use crate::hidden::note_hidden_by_others;
use crate::kept::Own;
use crate::keyless::{Certificates, FileProof};
use crate::options::ASK_TIMEOUT;
use crate::output::{note, one_line};
use crate::receipt::fetch_checked;
use crate::turns::within_open_files;

/// Each mostly waits for round trips.
const FILES_AT_ONCE: usize = 1024;
const REQUESTS_AT_ONCE: usize = 16;

pub(super) struct Auditor {
    s3: S3,
    network: Network,
    checker: Checker,
    reader: Reader,
    health: HealthChecker,
    drawer: OwnDrawer,
    reading: Reading,
    /// For reading a file from the nodes.
    turns: Semaphore,
}

/// Which files an audit reads from the nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reading {
    /// Those whose bytes may differ from the lab's own receipt's.
    OnlyIfInDoubt,
    /// Also those that were saved with no SHA-256, unless an earlier audit has computed it.
    Unhashed,
    All,
}

/// Which files that the gateway does not list are recorded as meant to go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Deletions {
    Refused,
    OfThisShard,
    /// Also another shard's, if the lab has deleted a later version.
    AfterAMove,
}

/// Who says that a file exists.
#[derive(Default)]
struct Witnesses {
    listed: bool,
    /// The last receipt that the lab has accepted.
    kept: Option<Own>,
    /// Whether the gateway gave a listing that lacks it.
    is_missing: bool,
    /// Whether a later version of the same bytes may become the lab's own. Not if a damaged receipt
    /// may be for other bytes.
    may_follow: bool,
}

/// What is left to look up on the ledger once a receipt has been checked.
struct Receipted {
    footprint: Footprint,
    /// The replicas that the receipt names.
    replicas: Vec<(SectorId, u32)>,
    certificates: Vec<Certified<Saved>>,
    moved: Option<Box<Moved>>,
}

/// Two receipts for one version that name different sectors. A restore would go by the lab's own.
struct Moved {
    own: Receipt,
    shown: Receipt,
}

impl Auditor {
    pub(super) fn new(s3: S3, network: Network, drawer: OwnDrawer, reading: Reading) -> Self {
        let reader = Reader::new(network.clone());
        Self {
            s3,
            checker: drawer.checker.clone(),
            health: HealthChecker::new(reader.clone(), ASK_TIMEOUT),
            reader,
            network,
            drawer,
            reading,
            turns: Semaphore::new(REQUESTS_AT_ONCE),
        }
    }

    /// An outage gives a report that fails, so that an earlier one that passed is not left standing.
    pub(super) async fn audit(&self, place: &Place, deletions: Deletions) -> Report {
        let mut warnings = Vec::new();
        let witnesses = self.witnesses(place, deletions, &mut warnings).await;
        warnings.extend(witnesses.as_ref().err().map(one_line));
        let checks = stream::iter(witnesses.unwrap_or_default())
            .map(|(key, witnesses)| self.check(place.with_key(key), witnesses));
        let mut certificates = Certificates::default();
        let checked =
            checks.buffered(within_open_files(FILES_AT_ONCE)).map(|(finding, mut receipted)| {
                certificates.extend(receipted.iter_mut().flat_map(|it| take(&mut it.certificates)));
                (finding, receipted)
            });
        let checked: Vec<_> = checked.collect().await;
        warnings.extend(self.drawer.sync().err().as_ref().map(one_line));

        // Reading can take hours, so the proofs are looked up last.
        let overall = self.health.check_network().await;
        warnings.extend(overall.as_ref().err().map(ToString::to_string));
        let unreachable = overall.err().filter(|it| matches!(it, HealthError::Unreachable(_)));
        let mut sectors = BTreeMap::new();
        let mut files = Vec::new();
        let mut looked_up = stream::iter(checked)
            .map(|(finding, receipted)| self.look_up(finding, receipted, unreachable.is_some()))
            .buffered(FILES_AT_ONCE);
        while let Some((finding, custody)) = looked_up.next().await {
            files.push(finding);
            sectors.extend(custody);
        }

        self.certify_renewals(&sectors, &mut certificates).await;

        let genesis = self.network.genesis();
        let window = match unreachable {
            None => {
                let time = self.network.time().await;
                warnings.extend(time.as_ref().err().map(ToString::to_string));
                time.ok().map(|time| time.window)
            }
            Some(_) => None,
        };
        let calendar =
            window.map(|it| Calendar::new(&genesis.profile, it, SystemTime::now().into()));
        let date = |window| timestamp(calendar?.end_of(window));
        let terms = Terms::ask(&self.s3, place).await;
        for file in &mut files {
            (file.paid_until, file.renewal) = terms.of(file);
            file.end_date = file.end_window.and_then(date);
            file.last_proven_date = file.last_proven_window.and_then(date);
        }
        let hidden_locks = super::locks::add_to(&mut files, &self.s3, place).await;
        let passed = files.iter().filter(|file| file.problem.is_none());
        Report {
            window,
            proved_since: passed.filter_map(|file| file.proved_since).min(),
            renewal_is_on: terms.renewal_is_on,
            credit_lasts_until: terms.credit_lasts_until,
            unsound_files: files.iter().filter(|file| file.problem.is_some()).count(),
            unsealed_files: files.iter().filter(|file| file.is_masked()).count(),
            files,
            hidden_locks,
            sectors,
            certificates,
            ..Report::empty(place, genesis, warnings)
        }
    }

    /// A receipt's certificates state the term that its sectors had then. If no newer one can be
    /// had, `verify` tells the report's reader that the later end is not certified.
    async fn certify_renewals(
        &self,
        sectors: &BTreeMap<SectorId, Custody>,
        certificates: &mut Certificates,
    ) {
        let renewed = sectors.iter().filter(|(id, custody)| {
            custody.sealed_segments > 0 && certificates.ends(**id) < Some(custody.ends)
        });
        let asked = renewed.map(|(id, _)| timeout(ASK_TIMEOUT, self.network.certify(*id, 1)));
        let answers: Vec<_> = stream::iter(asked).buffered(REQUESTS_AT_ONCE).collect().await;
        certificates.extend(answers.into_iter().flatten().flatten());
    }

    /// A gateway could leave a file out, so the lab's own receipts name files too.
    async fn witnesses(
        &self,
        place: &Place,
        deletions: Deletions,
        warnings: &mut Vec<String>,
    ) -> Result<BTreeMap<String, Witnesses>> {
        self.drawer.check_gateway(&self.s3).await?;
        let mut kept = self.drawer.own(place);
        let own = take(&mut kept.files);
        warnings.extend(kept.damaged.iter().map(|it| it.message.clone()));
        let listing = match place.survey(&self.s3).await {
            Ok((all, reached)) => Some((Place::only_files(all), reached)),
            Err(error) if own.is_empty() => bail!("{place}: {error}"),
            Err(error) if error.is_not_found() => Some((Vec::new(), place.clone())),
            Err(error) => {
                warnings.push(format!(
                    "only the files that you have receipts for were audited, because the gateway \
                     gave no listing: {error}"
                ));
                None
            }
        };
        let is_current = listing.is_some() && !self.s3.may_be_stale();
        let (listing, reached) = listing.unzip();
        let listing = listing.unwrap_or_default();
        let accepts_deletions = deletions != Deletions::Refused && is_current;
        let has_moved = deletions == Deletions::AfterAMove;
        let tenant = match accepts_deletions {
            true => Some(self.drawer.confirm_tenant(&self.s3, place, &listing).await?),
            false => None,
        };
        let listed = |key| (key, Witnesses { listed: true, ..Witnesses::default() });
        let mut files: BTreeMap<_, _> = listing.into_iter().map(|it| listed(it.key)).collect();
        let mut deleted = Vec::new();
        for (key, own) in own {
            let file = place.with_key(key);
            let was_sought = reached.as_ref().is_some_and(|it| it.covers(&file));
            if let Some(listed) = files.get_mut(&file.key) {
                listed.kept = Some(own);
                listed.may_follow = kept.damage_to(&file, &self.drawer).is_none();
            } else if self.drawer.is_own_deletion(&own, &self.s3).await {
                continue;
            } else if was_sought && tenant.as_ref().is_some_and(|it| own.may_go_with(it, has_moved))
            {
                match self.drawer.note_deletion(&own) {
                    Ok(()) => note(format_args!("recorded the deletion of {file}")),
                    Err(error) => warnings.push(format!("{file}: {}", one_line(&error))),
                }
                deleted.push(file.key);
            } else {
                let kept = Some(own);
                let unlisted = Witnesses { kept, is_missing: was_sought, ..Witnesses::default() };
                files.insert(file.key, unlisted);
            }
        }
        let reached = reached.as_ref().unwrap_or(place);
        if let Some(tenant) = &tenant {
            note_hidden_by_others(&self.s3, &self.drawer, tenant, reached, deleted).await;
        }
        ensure!(!files.is_empty(), "there is no file or folder at {place}: check the name");
        Ok(files)
    }

    async fn check(&self, file: Place, witnesses: Witnesses) -> (Finding, Option<Receipted>) {
        let Witnesses { listed, kept, is_missing, may_follow } = witnesses;
        let unknown = Finding { url: file.to_string(), listed, ..Finding::default() };
        let receipt = match listed {
            true => fetch_checked(&self.s3, &file, &self.checker).await,
            false => kept.clone().map(|own| own.receipt).context("nobody names this file"),
        };
        let receipt = match receipt {
            Ok(receipt) => receipt,
            Err(error) => return (Finding { problem: Some(one_line(&error)), ..unknown }, None),
        };
        kept.iter().for_each(|own| own.warn_if_back(&receipt));
        let entry = &receipt.claim.entry;
        let contents = self.check_contents(kept.as_ref().map(|own| &own.receipt), &receipt).await;
        let contents = contents.and_then(|it| self.drawer.check_tenant(&receipt).map(|()| it));
        if let Some(own) = kept.as_ref().filter(|_| may_follow && contents.is_ok())
            && let Err(error) = self.drawer.follow(own, &receipt, &self.s3)
        {
            note(format_args!("warning: {file} has a new receipt: {}", one_line(&error)));
        }
        let footprint = Footprint::of(&receipt);
        let is_elsewhere = |own: &&Own| {
            own.is_version_of(&receipt)
                && Footprint::of(&own.receipt).sectors().ne(footprint.sectors())
        };
        let moved = kept.as_ref().filter(|_| contents.is_ok()).filter(is_elsewhere);
        let moved =
            moved.map(|own| Box::new(Moved { own: own.receipt.clone(), shown: receipt.clone() }));
        let problem = contents.as_ref().err().map(one_line);
        let missing = kept.as_ref().filter(|_| is_missing);
        let problem = missing.map(|own| own.explain_absence(MISSING)).or(problem);
        let (hashed, was_read) = contents.unwrap_or_default();
        let finding = Finding {
            version: Some(entry.label.version_id().to_string()),
            size_bytes: Some(entry.size_bytes()),
            needs_lab_key: !encrypted_parts(&entry.label).is_empty(),
            blake3: entry.parts().iter().map(|part| part.checksum).collect(),
            checksums_checked: problem.is_none()
                && (kept.is_some_and(|own| !own.is_unchecked) || hashed.is_some()),
            problem,
            sha256_computed: hashed.as_ref().map(|it| it.computed),
            sha256: entry.label.sha256.or(hashed.map(|it| it.sha256)),
            sha256_certified: entry.label.sha256.is_some(),
            was_read,
            proof: Some(FileProof::of(&receipt)),
            sectors: footprint.sectors().collect(),
            ..unknown
        };
        let replicas = receipt.replicas().map(|(sector, it)| (sector, it.number)).collect();
        (
            finding,
            Some(Receipted { footprint, replicas, certificates: receipt.certificates, moved }),
        )
    }

    /// Returns the SHA-256 that an audit computed, if any has, and whether this one did.
    async fn check_contents(
        &self,
        own: Option<&Receipt>,
        shown: &Receipt,
    ) -> Result<(Option<Hashed>, bool)> {
        let _turn = self.turns.acquire().await?;
        let known = self.drawer.hash_of(shown);
        let is_unhashed = known.is_none() && shown.claim.entry.label.sha256.is_none();
        if self.reading == Reading::All || (self.reading == Reading::Unhashed && is_unhashed) {
            let mut hash = sha2::Sha256::new();
            read_and_check(&self.reader, own, shown, |bytes| hash.update(bytes)).await?;
            let hashed =
                Hashed { sha256: Sha256(hash.finalize().into()), computed: Timestamp::now() };
            if let Err(error) = self.drawer.keep_hash(shown, &hashed) {
                note(format_args!("warning: its SHA-256 will be forgotten: {}", one_line(&error)));
            }
            return Ok((Some(hashed), true));
        }
        if let Some(own) = own {
            check_same(&self.reader, own, shown).await?;
        }
        Ok((known, false))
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
                let health = self.health.check_file_and_repairs(&receipted.footprint).await;
                health.map_err(|it| it.to_string())
            }
        };
        match health {
            Ok(health) => {
                let (mut finding, sectors) = with_health(finding, &receipted.replicas, &health);
                if let Some(moved) = receipted.moved.filter(|_| finding.problem.is_none()) {
                    finding.problem =
                        Box::pin(self.check_own(&moved)).await.as_ref().err().map(one_line);
                }
                (finding, sectors)
            }
            Err(problem) => {
                (Finding { problem: finding.problem.or(Some(problem)), ..finding }, BTreeMap::new())
            }
        }
    }

    /// For a file whose other copy has passed. Fails if the lab's own receipt may no longer read it.
    async fn check_own(&self, Moved { own, shown }: &Moved) -> Result<()> {
        let condition = self.health.check_file(&Footprint::of(own)).await?.condition();
        if condition > Condition::AtRisk {
            self.drawer.replace(shown)?;
            bail!(
                "the file is sound, but your receipt named another copy of it, whose condition is \
                 `{}`. That receipt has been replaced, so back up your receipts again",
                condition.name()
            );
        }
        if self.reading == Reading::All {
            let _turn = self.turns.acquire().await?;
            let read = read_and_check(&self.reader, None, own, |_| ()).await;
            read.context("your receipt names another copy than the gateway's")?;
        }
        Ok(())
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
        operators: keepers().map(Operator::of).collect(),
        regions: keepers().map(|keeper| keeper.region.clone()).collect(),
        last_proven_window: keepers().map(|keeper| keeper.last_proven).min().flatten(),
        proved_since: keepers().map(|it| it.evidence.swept_since).min().and_then(timestamp),
        last_answered: answered_at.filter(|time| time.0 > 0).and_then(timestamp),
        repairs: first_replicas.iter().filter(is_replaced).count(),
        end_window: sectors.values().map(|custody| custody.ends).min(),
        ..finding
    };
    (finding, sectors)
}
