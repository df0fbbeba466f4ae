//! A tenant's statement: its charges by month and bucket, in credits and in money.

use metadata::charges::{Charges, Itemised, Line, Month, Period};
use serde::{Deserialize, Serialize};

use crate::{Price, Tenants};

const CSV_HEADER: &str = "month,lab,bucket,files_saved,bytes_saved,upload_credits,renewal_credits,\
                          other_credits,refunded_credits,credits,amount,currency\r\n";

/// What a tenant was charged in a period.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bill {
    /// The tenant.
    pub lab: String,
    /// A month, a year, or `all`.
    pub period: String,
    /// Those of its months in which anything was charged.
    pub months: Vec<MonthlyBill>,
    /// The credits that were charged before the gateway kept statements, if any of them may belong
    /// to the period. They are in none of the months.
    pub not_itemised: u64,
}

/// One month of a [`Bill`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonthlyBill {
    /// In UTC.
    pub month: Month,
    /// The price of credit in that month, if the operator has set one.
    pub price: Option<Price>,
    /// In the order of their names.
    pub buckets: Vec<BucketBill>,
    /// The sum of their credits.
    pub credits: i64,
    /// The sum of their amounts.
    pub amount: Option<String>,
}

/// One line of a [`MonthlyBill`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketBill {
    /// Refunds have none.
    pub bucket: Option<String>,
    /// What it was charged for.
    #[serde(flatten)]
    pub charges: Charges,
    /// The sum of those, less refunds.
    pub credits: i64,
    /// The same in money, as a decimal number.
    pub amount: Option<String>,
}

impl Tenants {
    /// Sets the price of credit from a month on, in place of any that was set for a later month.
    pub fn set_price(&mut self, from: Month, price: Price) {
        self.prices.retain(|month, _| *month < from);
        self.prices.insert(from, price);
    }

    /// Puts each month's price on a tenant's charges.
    pub fn bill(&self, tenant: &str, period: Period, charges: Itemised) -> Bill {
        let months = charges.lines.chunk_by(|a, b| a.0 == b.0).map(|lines| {
            let price = self.prices.range(..=lines[0].0).next_back();
            MonthlyBill::of(lines, price.map(|(_, price)| price))
        });
        let (lab, period) = (tenant.into(), period.to_string());
        Bill { lab, period, months: months.collect(), not_itemised: charges.earlier }
    }
}

impl MonthlyBill {
    /// It rounds the running total and not each line, so that the lines add up to the total.
    fn of(lines: &[Line], price: Option<&Price>) -> Self {
        let mut total = 0;
        let buckets = lines.iter().map(|&(_, ref bucket, charges)| {
            let (before, credits) = (total, charges.credits());
            total += credits;
            let amount =
                price.map(|it| it.amount.spell(it.units_for(total) - it.units_for(before)));
            BucketBill {
                bucket: (!bucket.is_empty()).then(|| bucket.clone()),
                charges,
                credits,
                amount,
            }
        });
        let buckets = buckets.collect();
        let amount = price.map(|it| it.of(total));
        Self { month: lines[0].0, price: price.cloned(), buckets, credits: total, amount }
    }
}

impl Bill {
    /// A row for each month and bucket, and none for totals, so that a column can be summed.
    ///
    /// A spreadsheet takes a name such as `1e5`, `mar-1` or `-a1` for a number, a date or a formula,
    /// even in quotes. With `lab:` or `s3://` before it, every name is text.
    pub fn to_csv(&self) -> String {
        let lab = format!("\"lab:{}\"", self.lab.replace('"', "\"\""));
        let mut csv = CSV_HEADER.to_owned();
        if self.not_itemised > 0 && self.period.parse() == Ok(Period::All) {
            csv += &format!("earlier,{lab},,,,,,,,{},,\r\n", self.not_itemised);
        }
        for MonthlyBill { month, price, buckets, .. } in &self.months {
            let currency = price.as_ref().map(|it| it.currency.to_string()).unwrap_or_default();
            for BucketBill { bucket, charges, credits, amount } in buckets {
                let Charges { files_saved, bytes_saved, uploads, renewals, other, refunds } =
                    charges;
                let bucket = bucket.as_ref().map(|it| format!("s3://{it}")).unwrap_or_default();
                let amount = amount.as_deref().unwrap_or_default();
                csv += &format!(
                    "{month},{lab},{bucket},{files_saved},{bytes_saved},{uploads},{renewals},{other},\
                     {refunds},{credits},{amount},{currency}\r\n"
                );
            }
        }
        csv
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Amount;

    fn price(amount: &str, currency: &str, per: u64) -> Price {
        let (amount, currency) = (amount.parse().unwrap(), currency.parse().unwrap());
        Price { amount, currency, per: per.try_into().unwrap() }
    }

    #[test]
    fn each_month_has_its_own_price_and_its_lines_add_up() {
        let month = |text: &str| text.parse::<Month>().unwrap();
        let mut tenants = Tenants::default();
        tenants.set_price(month("2030-02"), price("1", "eur", 3));
        tenants.set_price(month("2030-05"), price("9", "GBP", 1));
        tenants.set_price(month("2030-04"), price("0.125", "KWD", 1));
        let tenants = Tenants::parse(&toml::to_string(&tenants).unwrap()).unwrap();
        let one = Charges { other: 1, ..Charges::default() };
        let lines = [
            ("2030-01", "007", one),
            ("2030-03", "1e5", one),
            ("2030-03", "mar-1", one),
            ("2030-03", "true", one),
            ("2030-05", "", Charges { refunds: 3, ..Charges::default() }),
        ];
        let lines = lines.map(|(at, bucket, charges)| (month(at), bucket.into(), charges)).into();
        let bill = tenants.bill("-a1", Period::All, Itemised { lines, earlier: 40 });
        let amounts = Vec::from_iter(bill.months.iter().map(|it| it.amount.as_deref()));
        assert_eq!(amounts, [None, Some("1.00"), Some("-0.375")]);
        assert_eq!(
            Vec::from_iter(bill.to_csv().lines().skip(1)),
            [
                r#"earlier,"lab:-a1",,,,,,,,40,,"#,
                r#"2030-01,"lab:-a1",s3://007,0,0,0,0,1,0,1,,"#,
                r#"2030-03,"lab:-a1",s3://1e5,0,0,0,0,1,0,1,0.33,EUR"#,
                r#"2030-03,"lab:-a1",s3://mar-1,0,0,0,0,1,0,1,0.34,EUR"#,
                r#"2030-03,"lab:-a1",s3://true,0,0,0,0,1,0,1,0.33,EUR"#,
                r#"2030-05,"lab:-a1",,0,0,0,0,0,3,-3,-0.375,KWD"#,
            ]
        );
    }

    #[test]
    fn an_amount_is_exact_or_is_refused() {
        assert_eq!(price("9999999999999999", "XXX", 1).of(i64::MAX).len(), 38);
        assert_eq!(price("0.1", "EUR", 1).of(3), "0.30");
        for text in ["", "1,50", "1,200.50", "-1", "+1", "1e3", "€2", ".5", "2.", "1.2.3", "NaN"]
        {
            assert!(text.parse::<Amount>().is_err(), "{text}");
        }
    }
}
