//! `receipt` and `verify`.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::Checker;
use client::s3::S3;
use daemon::FileError;
use jiff::Timestamp;
use protocol::{Calendar, Form, NetworkKey, Quote, Receipt, SavedReplica, Sha256, Window};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Place;
use super::contents::{Likeness, likeness};
use super::dates::{ask_for_calendar, ask_for_end, timestamp};
use super::drawer::DrawerOption;
use super::keyless::{KeylessReceipt, LIMITS, Shown, printable};
use super::lab_key::{Encrypting, LabKey};
use super::pipe::CANNOT_WRITE;
use crate::options::{Endpoint, Trust, read_json, warn_if_out_of_date, write_json};
use crate::output::{Output, count, note, one_line, size};
use crate::values::PathOrDash;

#[derive(Args)]
pub struct FetchReceipt {
    /// The file.
    #[arg(value_name = "s3://BUCKET/KEY")]
    file: Place,
    /// Where to write the receipt, or `-` for standard output. Whoever has it can read the file, so
    /// keep it as secret.
    #[arg(long, value_name = "FILE")]
    out: PathOrDash,
    /// Leave out the keys and the grants to read, so that it can be shown to anyone. It still proves
    /// which name, size and checksums were saved.
    // It gains evidence that opens nothing. Off by default, since such a receipt cannot read the
    // file back. Use it for a funder or another outsider. The gain was not measured. See
    // journal/keyless-receipts.md.
    #[arg(long)]
    keyless: bool,
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    trust: Trust,
    #[command(flatten)]
    drawer: DrawerOption,
}

impl FetchReceipt {
    pub async fn run(self, out: Output) -> Result<()> {
        let out = if self.out.is_dash() { out.leaving_stdout()? } else { out };
        let s3 = self.endpoint.connect()?;
        let checker = self.trust.checker()?;
        let receipt = fetch_checked(&s3, &self.file, &checker).await?;
        warn_if_out_of_date(&s3);
        let drawer = self.drawer.open_own(self.trust.key()?)?;
        if self.drawer.tenant.is_some() {
            drawer.check_tenant(&receipt)?;
        }
        let own = drawer.own(&self.file).despite_damage().remove(&self.file.key);
        if own.is_some_and(|own| likeness(&own.receipt, &receipt) != Likeness::Same) {
            note(
                "warning: this is not the version that you have a receipt for, and it may have \
                 other bytes: `audit` the file, or `verify --data` this receipt",
            );
        }
        let advice = if self.keyless {
            let ends = end_date(ask_for_calendar(&self.trust).await, receipt.ends());
            let computed = drawer.hash_of(&receipt).map(|hashed| hashed.sha256);
            self.write(&KeylessReceipt::of(&receipt, computed, ends))?;
            "it gives the file's name, size and checksum, and cannot open it"
        } else {
            self.write(&receipt)?;
            "keep it safe, since whoever has it can read the file"
        };
        let path = self.out.to_string_lossy();
        out.show(
            json!({ "url": self.file.to_string(), "receipt": path }),
            format_args!("wrote {path}: {advice}"),
        )
    }

    fn write(&self, receipt: &impl Serialize) -> Result<()> {
        match self.out.is_dash() {
            true => writeln!(io::stdout(), "{}", serde_json::to_string_pretty(receipt)?)
                .context(CANNOT_WRITE),
            false => write_json(&self.out, receipt),
        }
    }
}

#[derive(Args)]
pub struct Verify {
    /// The receipt, or a fixity report's JSON.
    file: PathBuf,
    /// Check too that the receipt is for exactly these bytes.
    // It shows that the network saved these bytes, where a checksum is only the gateway's word. Off
    // by default, since it needs the file. Use it whenever you have that. The gain was not
    // measured. journal/fresh-evidence.md has the reason for such a check.
    #[arg(long, value_name = "PATH")]
    data: Option<PathBuf>,
    /// Check too that a file was saved with this SHA-256.
    // It ties the evidence to a hash that you already know. Off by default, since it needs that
    // hash. Use it if you have the hash and not the file. The gain was not measured.
    // journal/keyless-receipts.md says what that hash proves.
    #[arg(long, value_name = "HEX", value_parser = parse_sha256)]
    sha256: Option<Sha256>,
    #[command(flatten)]
    key: LabKey,
    #[command(flatten)]
    trust: Trust,
}

/// A receipt has a claim, and the keyless kinds have files.
#[derive(Deserialize)]
struct Kind {
    files: Option<IgnoredAny>,
}

impl Verify {
    pub async fn run(self, out: Output) -> Result<()> {
        let checked = match read_json(&self.file, "a receipt") {
            Ok(Kind { files: Some(_) }) => self.check_keyless().await,
            _ => self.check().await,
        };
        match checked {
            Ok((verdict, words)) => out.show(verdict, words),
            Err(error) => {
                let verdict = json!({ "valid": false, "replicas": [], "error": one_line(&error) });
                out.show(verdict, "NOT VALID")?;
                Err(error)
            }
        }
    }

    async fn check(&self) -> Result<(Value, String)> {
        let checker = self.trust.checker()?;
        let receipt = read_checked(&self.file, &checker)?;
        let saved = receipt.claim.entry.label.sha256;
        ensure!(self.sha256.is_none() || self.sha256 == saved, NO_SUCH_SHA256);
        if let Some(data) = &self.data {
            check_bytes(&receipt, &checker, data, &self.key)
                .with_context(|| format!("{} is not shown to be saved", data.display()))?;
        }
        let (calendar, present_end) =
            tokio::join!(ask_for_calendar(&self.trust), ask_for_end(&self.trust, &receipt));
        let renewed = present_end.filter(|&ends| ends > receipt.ends());
        Ok(verdict_on(&receipt, self.data.is_some(), calendar, renewed))
    }

    async fn check_keyless(&self) -> Result<(Value, String)> {
        let checker = self.trust.checker()?;
        let keyless: KeylessReceipt = read_json(&self.file, "a keyless receipt or a report")?;
        let mut files = keyless.check(&checker)?;
        files.retain(|file| self.sha256.is_none() || self.sha256 == file.description.sha256);
        ensure!(!files.is_empty(), NO_SUCH_SHA256);
        if let Some(data) = &self.data {
            files = with_bytes(files, data)?;
        }
        Ok(verdict_on_keyless(&files, self.data.is_some(), ask_for_calendar(&self.trust).await))
    }
}

const NO_SUCH_SHA256: &str = "no file in it was saved with that SHA-256. A file that was uploaded \
    in parts may have only their checksums, and then --data checks it";

fn parse_sha256(text: &str) -> Result<Sha256, &'static str> {
    text.parse().map_err(|_| "give the 64 hex digits that `sha256sum` prints")
}

/// The files that have the checksums of the bytes at `path`. There must be one.
fn with_bytes<'a>(files: Vec<Shown<'a>>, path: &Path) -> Result<Vec<Shown<'a>>> {
    let unreadable = |error| FileError::unreadable(path, error, "check the path");
    let size_bytes = path.metadata().map_err(unreadable)?.len();
    let mut found = Vec::new();
    for file in files.into_iter().filter(|file| file.description.size_bytes() == size_bytes) {
        if File::open(path).and_then(|data| file.matches(data)).map_err(unreadable)? {
            found.push(file);
        }
    }
    ensure!(!found.is_empty(), "no file in it has the checksums of {}", path.display());
    Ok(found)
}

fn end_date(calendar: Option<Calendar>, ends: Window) -> Option<Timestamp> {
    timestamp(calendar?.end_of(ends))
}

fn paid_until(ends: Window, date: Option<Timestamp>) -> String {
    match date {
        Some(date) => format!("paid until {}", date.strftime("%F")),
        None => format!("paid until window {ends}"),
    }
}

fn verdict_on_keyless(
    files: &[Shown],
    data_checked: bool,
    calendar: Option<Calendar>,
) -> (Value, String) {
    let mut words = format!("valid, for {}:", count(files.len() as u64, "file"));
    let mut verdicts = Vec::new();
    for Shown { stated, description, gateway, ends, form, sectors } in files {
        let (date, size_bytes) = (end_date(calendar, *ends), description.size_bytes());
        let (url, bytes) = (printable(&stated.url), size(size_bytes));
        words += &format!("\n  {url} ({bytes}), {form}, {}", paid_until(*ends, date));
        let overstates_term = stated.end_window.is_some_and(|stated| stated > *ends);
        if overstates_term {
            words += ". It states a later end, which no certificate shows";
        } else if let (None, Some(stated)) = (date, stated.end_date) {
            words += &format!(", stated to be {}", stated.strftime("%F"));
        }
        if stated.problem.is_some() {
            words += ". It DID NOT PASS its audit";
        }
        words += &match (description.sha256, stated.sha256) {
            (Some(sha256), _) => format!("\n    SHA-256 {sha256}"),
            (None, _) if data_checked => {
                "\n    its parts have the checksums that were saved".into()
            }
            (None, Some(sha256)) => format!("\n    SHA-256 {sha256} is only stated: {ONLY_PARTS}"),
            (None, None) => format!("\n    it has no SHA-256: {ONLY_PARTS}"),
        };
        let tenant = &description.tenant;
        words += &format!("\n    saved for {} by gateway {gateway}", printable(tenant));
        verdicts.push(json!({
            "url": stated.url, "size_bytes": size_bytes, "sha256": description.sha256,
            "stated_sha256": stated.sha256, "tenant": tenant, "gateway": gateway,
            "sectors": sectors, "form": form, "ends": ends, "end_date": date,
            "overstates_term": overstates_term, "problem": stated.problem,
        }));
    }
    let verdict = json!({
        "valid": true, "keyless": true, "data_checked": data_checked, "files": verdicts,
        "limits": LIMITS,
    });
    (verdict, format!("{words}\n{LIMITS}"))
}

const ONLY_PARTS: &str = "it was saved with the checksums of its parts, which --data checks";

fn verdict_on(
    receipt: &Receipt,
    data_checked: bool,
    calendar: Option<Calendar>,
    renewed: Option<Window>,
) -> (Value, String) {
    let (place, ends) = (Place::of(receipt).to_string(), receipt.ends());
    let (size_bytes, date) = (receipt.claim.entry.size_bytes(), end_date(calendar, ends));
    let mut words = format!("valid: {place} ({}), {}", size(size_bytes), paid_until(ends, date));
    let renewed_date = renewed.and_then(|ends| end_date(calendar, ends));
    if let Some(ends) = renewed {
        words += &format!(". It has been renewed, and is now {}", paid_until(ends, renewed_date));
    }
    let mut replicas = Vec::new();
    for (sector, replica) in receipt.replicas() {
        let SavedReplica { node, commitment, form, .. } = replica;
        let sector = sector.to_string();
        words += &format!("\n  sector {sector}  node {node}  {form}  commitment {commitment}");
        replicas.push(
            json!({ "sector": sector, "node": node, "commitment": commitment, "form": form }),
        );
    }
    words += match receipt.form() {
        Form::Sealed => "\nThis receipt is for sealed replicas.",
        Form::Masked => {
            "\nThis receipt is for masked replicas, which their nodes must seal within one window. \
             `audit` shows whether they have, and `put --wait-sealed` gets a sealed receipt."
        }
    };
    if date.is_none() {
        words +=
            "\nA window can be given as a date only with --network, while the verifiers answer.";
    }
    if !data_checked {
        words += "\nIt was not compared with any bytes: pass --data to check that it is for yours.";
    }
    let verdict = json!({
        "valid": true, "url": place, "size_bytes": size_bytes, "ends": ends, "replicas": replicas,
        "renewed_until": renewed_date,
        "form": receipt.form(), "data_checked": data_checked, "end_date": date,
        "sha256": receipt.claim.entry.label.sha256,
    });
    (verdict, words)
}

/// A receipt from disk that holds.
pub(super) fn read_checked(file: &Path, checker: &Checker) -> Result<Receipt> {
    let receipt = read_json(file, "a receipt")?;
    checker
        .verify(&receipt)
        .with_context(|| format!("{} shows nothing, so fetch it again", file.display()))?;
    Ok(receipt)
}

/// A receipt from a gateway that holds.
pub(super) async fn fetch_checked(s3: &S3, file: &Place, checker: &Checker) -> Result<Receipt> {
    let receipt = file.receipt(s3).await.with_context(|| file.to_string())?;
    let checker = checker.clone();
    let verified = daemon::blocking(move || checker.verify(&receipt).map(|()| receipt)).await;
    verified.with_context(|| format!("the receipt for {file} shows nothing, so check the network"))
}

/// Hands the receipt back if it holds, and is for the bytes at `path`.
pub(super) async fn check_file_with_key(
    receipt: Receipt,
    checker: &Checker,
    path: &Path,
    key: &LabKey,
) -> Result<Receipt> {
    let (checker, path, key) = (checker.clone(), path.to_owned(), key.clone());
    let check = move || check_bytes(&receipt, &checker, &path, &key).map(|()| receipt);
    daemon::blocking(check).await
}

fn check_bytes(receipt: &Receipt, checker: &Checker, path: &Path, key: &LabKey) -> Result<()> {
    let file =
        File::open(path).map_err(|error| FileError::unreadable(path, error, "check the path"))?;
    if !file.metadata()?.is_file() {
        return Ok(checker.verify_with_data(receipt, Encrypting(file, key.cipher(receipt, 0)?))?);
    }
    check_ranges(receipt, checker, key, |offset| ReadAt { file: &file, offset })
}

/// Checks a receipt against the bytes that `read_from` gives from any offset on.
pub(super) fn check_ranges<R: Read>(
    receipt: &Receipt,
    checker: &Checker,
    key: &LabKey,
    read_from: impl Fn(u64) -> R + Sync,
) -> Result<()> {
    let cipher_from = key.ciphers(receipt)?;
    Ok(checker
        .verify_with_ranges(receipt, |from| Encrypting(read_from(from), cipher_from(from)))?)
}

/// Reads on from an offset, without moving the file's own, which threads share.
pub(super) struct ReadAt<'a> {
    pub(super) file: &'a File,
    pub(super) offset: u64,
}

impl Read for ReadAt<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&length| self.offset += length as u64)
    }
}

/// Its receipts would show that a gateway serves another network, but only once they were paid for.
/// The same answer shows whether the lab needs warning about its credit.
pub(super) fn check_gateway_serves(account: &Quote, network: NetworkKey) -> Result<()> {
    super::warn_if_credit_is_short(&account.outlook);
    ensure!(
        account.network == network,
        "the gateway serves another network: check the endpoint, and that the genesis is the right one"
    );
    Ok(())
}
