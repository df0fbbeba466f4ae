//! `receipt` and `verify`.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use client::Checker;
use client::s3::S3;
use daemon::FileError;
use protocol::{Form, NetworkKey, Receipt, SavedReplica};
use serde_json::json;

use super::Place;
use super::contents::{Likeness, likeness};
use super::drawer::DrawerOption;
use crate::options::{Endpoint, Trust, read_json, warn_if_out_of_date, write_json};
use crate::output::{Output, note, one_line, size};

#[derive(Args)]
pub(crate) struct FetchReceipt {
    /// The file.
    #[arg(value_name = "s3://BUCKET/KEY")]
    file: Place,
    /// Where to write the receipt. Whoever has it can read the file, so keep it as secret.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    trust: Trust,
    #[command(flatten)]
    drawer: DrawerOption,
}

impl FetchReceipt {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let s3 = self.endpoint.connect()?;
        let checker = self.trust.checker()?;
        let receipt = fetch_checked(&s3, &self.file, &checker).await?;
        warn_if_out_of_date(&s3);
        let own = self.drawer.open(self.trust.key()?)?.newest(&self.file, &checker);
        if own.get(&self.file.key).is_some_and(|own| likeness(own, &receipt) != Likeness::Same) {
            note(
                "warning: this is not the version that you have a receipt for, and it may have \
                 other bytes: `audit` the file, or `verify --data` this receipt",
            );
        }
        write_json(&self.out, &receipt)?;
        let path = self.out.to_string_lossy();
        out.show(
            json!({ "url": self.file.to_string(), "receipt": path }),
            format_args!("wrote {path}: keep it safe, since whoever has it can read the file"),
        )
    }
}

#[derive(Args)]
pub(crate) struct Verify {
    /// The receipt.
    file: PathBuf,
    /// Check too that the receipt is for exactly these bytes.
    #[arg(long, value_name = "PATH")]
    data: Option<PathBuf>,
    #[command(flatten)]
    trust: Trust,
}

impl Verify {
    pub(crate) fn run(self, out: Output) -> Result<()> {
        match self.check() {
            Ok(receipt) => show_valid(&receipt, self.data.is_some(), out),
            Err(error) => {
                let verdict = json!({ "valid": false, "replicas": [], "error": one_line(&error) });
                out.show(verdict, "NOT VALID")?;
                Err(error)
            }
        }
    }

    fn check(&self) -> Result<Receipt> {
        let checker = self.trust.checker()?;
        let receipt = read_checked(&self.file, &checker)?;
        if let Some(data) = &self.data {
            check_bytes(&receipt, &checker, data)
                .with_context(|| format!("{} is not shown to be saved", data.display()))?;
        }
        Ok(receipt)
    }
}

fn show_valid(receipt: &Receipt, data_checked: bool, out: Output) -> Result<()> {
    let (place, ends) = (Place::of(receipt).to_string(), receipt.ends());
    let size_bytes = receipt.claim.entry.size_bytes();
    let mut words = format!("valid: {place} ({}), paid until window {ends}", size(size_bytes));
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
    if !data_checked {
        words += "\nIt was not compared with any bytes: pass --data to check that it is for yours.";
    }
    let verdict = json!({
        "valid": true, "url": place, "size_bytes": size_bytes, "ends": ends, "replicas": replicas,
        "form": receipt.form(), "data_checked": data_checked,
    });
    out.show(verdict, words)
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
    checker
        .verify(&receipt)
        .with_context(|| format!("the receipt for {file} shows nothing, so check the network"))?;
    Ok(receipt)
}

/// Hands the receipt back if it holds, and is for the bytes at `path`.
pub(super) async fn check_file(
    receipt: Receipt,
    checker: &Checker,
    path: &Path,
) -> Result<Receipt> {
    let (checker, path) = (checker.clone(), path.to_owned());
    let check = move || check_bytes(&receipt, &checker, &path).map(|()| receipt);
    daemon::blocking(check).await
}

fn check_bytes(receipt: &Receipt, checker: &Checker, path: &Path) -> Result<()> {
    let file =
        File::open(path).map_err(|error| FileError::unreadable(path, error, "check the path"))?;
    Ok(checker.verify_with_data(receipt, BufReader::new(file))?)
}

/// Its receipts would show that a gateway serves another network, but only once they were paid for.
/// The same answer shows whether the lab needs warning about its credit.
pub(super) async fn check_gateway_serves(s3: &S3, network: NetworkKey) -> Result<()> {
    let Ok(account) = s3.account().await else { return Ok(()) };
    super::warn_if_credit_is_short(&account.outlook);
    ensure!(
        account.network == network,
        "the gateway serves another network: check the endpoint, and that the genesis is the right one"
    );
    Ok(())
}
