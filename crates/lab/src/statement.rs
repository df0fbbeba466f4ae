//! `statement`.

use anyhow::{Result, ensure};
use clap::Args;
use client::s3::{Method, S3Error};
use daemon::words::{grouped, signed};
use itertools::Itertools;
use metadata::charges::Period;
use tenants::{Bill, MonthlyBill};

use super::keyless::printable;
use crate::options::{Endpoint, warn_if_out_of_date};
use crate::output::{Output, count, note, size};

#[derive(Args)]
pub struct ShowStatement {
    /// A month in UTC such as 2030-01, a year such as 2030, or `all` [default: this month so far]
    period: Option<Period>,
    /// Print CSV for a spreadsheet, with a row for each month and bucket.
    #[arg(long)]
    csv: bool,
    #[command(flatten)]
    endpoint: Endpoint,
}

impl ShowStatement {
    pub async fn run(self, out: Output) -> Result<()> {
        ensure!(!(self.csv && out.is_json()), "pass --csv or --json, and not both");
        let s3 = self.endpoint.connect()?;
        let period = self.period.map(|it| it.to_string()).unwrap_or_default();
        let json = s3.administer(Method::Get, &[("statement", &period)]).await?;
        let bill: Bill = serde_json::from_str(&json).map_err(|_| S3Error::Malformed)?;
        warn_if_out_of_date(&s3);
        if bill.not_itemised > 0 {
            note(format_args!(
                "warning: no month includes the {} charged before this gateway kept statements",
                count(bill.not_itemised, "credit")
            ));
        }
        let text = match (self.csv, bill.months.is_empty()) {
            (true, _) => bill.to_csv(),
            (_, true) => format!("no charges are recorded for {}", printable(&bill.period)),
            _ => bill.months.iter().map(table).join("\n\n"),
        };
        out.show(&bill, text.trim_end_matches('\n'))
    }
}

fn table(MonthlyBill { month, price, buckets, credits, amount }: &MonthlyBill) -> String {
    let currency = price.as_ref().map(|it| it.currency.to_string()).unwrap_or_default();
    let heads =
        [&month.to_string(), "files", "size", "uploads", "renewals", "other", "credits", &currency];
    let mut rows = vec![heads.map(String::from)];
    rows.extend(buckets.iter().map(|line| {
        let is_only_refunds = line.charges.renewals == 0 && line.charges.other == 0;
        let no_bucket = if is_only_refunds { "(refunds)" } else { "(no bucket)" };
        [
            line.bucket.clone().unwrap_or(no_bucket.into()),
            grouped(line.charges.files_saved),
            size(line.charges.bytes_saved),
            grouped(line.charges.uploads),
            grouped(line.charges.renewals),
            grouped(line.charges.other),
            signed(line.credits),
            line.amount.clone().unwrap_or_default(),
        ]
    }));
    let (credits, amount) = (signed(*credits), amount.as_deref().unwrap_or_default());
    rows.push(["(total)", "", "", "", "", "", &credits, amount].map(String::from));

    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or_default();
    let [name_width, widths @ ..]: [usize; 8] = std::array::from_fn(width);
    let lines = rows.iter().map(|[name, figures @ ..]| {
        let figures =
            figures.iter().zip(widths).map(|(it, width)| format!("  {it:>width$}")).join("");
        printable(format!("{name:name_width$}{figures}").trim_end())
    });
    lines.chain(price.iter().map(|price| format!("at {price}"))).join("\n")
}
