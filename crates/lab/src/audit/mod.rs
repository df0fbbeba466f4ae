//! `audit`: a fixity report. The gateway only names the files and hands over their receipts. The
//! network's key checks those, and the verifiers say how the replicas stand.

mod evidence;
mod locks;
mod page;
mod report;
mod terms;

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::Args;

use self::evidence::{Auditor, Deletions, Reading};
use self::report::Report;
use super::Place;
use super::drawer::DrawerOption;
use crate::options::{Endpoint, NetworkFile, write_json, write_text};
use crate::output::{Output, count, note, one_line, proved_at};

#[derive(Args)]
pub struct Audit {
    /// A file or a folder.
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    place: Place,
    /// The report is written to NAME.html and NAME.json. Neither lets its reader open a file.
    #[arg(long, value_name = "NAME", default_value = "audit")]
    out: PathBuf,
    /// Also read every file straight from the nodes, and check it against its checksums.
    // It finds damage that proofs have not yet come to, a gain that was not measured. Off by
    // default, since it downloads everything: 185 MB crossed the link for 163 MB of files
    // (journal/bug-slow-link-reads.md). Use it when you need to know that the bytes can be read
    // now. See journal/fresh-evidence.md.
    #[arg(long)]
    read: bool,
    /// Leave a file without a SHA-256 if only reading it would give one. By default, a file that
    /// was uploaded in parts is read once for that.
    // It saves one read of each file that was uploaded in parts. Off by default, since the report
    // then lacks those files' SHA-256. Use it if you need only the state of the proofs. The gain
    // was not measured. See journal/keyless-receipts.md.
    #[arg(long, conflicts_with = "read")]
    quick: bool,
    /// Record that the files which you have receipts for, and the gateway no longer lists, were
    /// meant to go, as `rm` does for its own.
    // It lets audits pass after deletions by other tools. Off by default, since it would hide a
    // file that someone else removed. Use it once you know that each missing file was meant to go.
    // The gain was not measured. See journal/bug-audit-wrong-verdicts.md.
    #[arg(long)]
    accept_deletions: bool,
    /// You have moved to this shard, so a file that you deleted here is also meant to go at the
    /// shard that you left.
    // It lets audits and restores pass when the old shard is gone. Off by default, since deleting a
    // trial copy would drop the live file from restores. See journal/bug-trial-copy.md.
    #[arg(long, requires = "accept_deletions")]
    moved: bool,
    #[command(flatten)]
    endpoint: Endpoint,
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    drawer: DrawerOption,
}

impl Audit {
    pub async fn run(self, out: Output) -> Result<()> {
        let (s3, network) = (self.endpoint.connect()?, self.network.visit()?);
        let reading = match (self.read, self.quick) {
            (true, _) => Reading::All,
            (_, true) => Reading::OnlyIfInDoubt,
            _ => Reading::Unhashed,
        };
        let deletions = match (self.accept_deletions, self.moved) {
            (false, _) => Deletions::Refused,
            (true, false) => Deletions::OfThisShard,
            (true, true) => Deletions::AfterAMove,
        };
        let report = match self.drawer.open_own(network.genesis().key) {
            Ok(drawer) => {
                let auditor = Auditor::new(s3, network, drawer, reading);
                auditor.audit(&self.place, deletions).await
            }
            Err(error) => Report::empty(&self.place, network.genesis(), vec![one_line(&error)]),
        };
        let [html, json] = ["html", "json"].map(|kind| self.out.with_added_extension(kind));
        // With no file to report on there is only an error, but an earlier report must not stand.
        if report.files.is_empty() {
            if html.exists() || json.exists() {
                write_text(&html, &page::of(&report))?;
                write_json(&json, &report)?;
            }
            bail!("{}", report.warnings.join("; "));
        }
        write_text(&html, &page::of(&report))?;
        write_json(&json, &report)?;

        let (files, unsound) = (count(report.files.len() as u64, "file"), report.unsound_files);
        let (html, json) = (html.display(), json.display());
        let proved = report
            .proved_since
            .map(|time| format!("\nthe files that passed were {}", proved_at(time)));
        let proved = proved.unwrap_or_default();
        out.show(&report, format_args!("audited {files}, and wrote {html} and {json}{proved}"))?;
        for file in &report.files {
            file.problem.iter().for_each(|problem| note(format_args!("{}: {problem}", file.url)));
        }
        if report.unsealed_files > 0 {
            let unsealed = report.unsealed_files;
            note(format_args!("not sealed yet: {unsealed} of {files}, which the report marks"));
        }
        if report.renewal_is_on == Some(false) {
            note("renewal is off for this bucket, so its files end on the dates in the report");
        }
        let unhashed = report.files.iter().filter(|it| it.sha256.is_none() && it.problem.is_none());
        if let unhashed @ 1.. = unhashed.count() {
            note(format_args!("no SHA-256 yet: {unhashed} of {files}, which only a read can give"));
        }
        let failed = format!("{unsound} of {files} did not pass, for the reasons above");
        let reasons = (unsound > 0).then_some(failed).into_iter().chain(report.warnings);
        let reasons: Vec<_> = reasons.collect();
        ensure!(reasons.is_empty(), "{}", reasons.join("; "));
        Ok(())
    }
}
