//! What the gateway's operator asks for credit, in money. It is only ever shown, never charged.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use daemon::words::count;
use serde::{Deserialize, Serialize};

/// Keeps the product of an amount and any number of credits within an `i128`.
const MAX_DIGITS: usize = 16;
const LEAST_DECIMALS: usize = 2;

/// So much money for so many credits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Price {
    /// The money.
    pub amount: Amount,
    /// Its currency.
    pub currency: Currency,
    /// The credits that it buys.
    pub per: NonZeroU64,
}

/// An exact decimal number that is not negative.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Amount {
    /// In units of its last decimal place.
    units: u64,
    decimals: usize,
}

/// A code of three letters, such as `EUR`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Currency(String);

impl Price {
    /// What so many credits cost, in units of the amount's last decimal place. A half rounds up.
    pub(crate) fn units_for(&self, credits: i64) -> i128 {
        let per = i128::from(self.per.get());
        (i128::from(credits) * i128::from(self.amount.units) + per / 2).div_euclid(per)
    }

    /// What so many credits cost, as a decimal number.
    pub fn of(&self, credits: i64) -> String {
        self.amount.spell(self.units_for(credits))
    }
}

impl Amount {
    /// Writes a number of units with as many decimals as this has.
    pub(crate) fn spell(self, units: i128) -> String {
        let digits = format!("{:01$}", units.unsigned_abs(), self.decimals + 1);
        let (whole, fraction) = digits.split_at(digits.len() - self.decimals);
        format!("{}{whole}.{fraction}", if units < 0 { "-" } else { "" })
    }
}

impl FromStr for Amount {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
        let is_number = |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit());
        let is_plain = is_number(whole) && is_number(fraction) && text.len() <= MAX_DIGITS;
        let decimals = fraction.len().max(LEAST_DECIMALS);
        let units = is_plain.then(|| format!("{whole}{fraction:0<decimals$}").parse().ok());
        let units = units.flatten().ok_or(
            "write the amount as 1200.50: at most 16 characters, with no sign, symbol or comma",
        )?;
        Ok(Self { units, decimals })
    }
}

impl FromStr for Currency {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_code = text.len() == 3 && text.bytes().all(|it| it.is_ascii_alphabetic());
        is_code
            .then(|| Self(text.to_uppercase()))
            .ok_or("give a code of three letters, such as EUR")
    }
}

impl TryFrom<String> for Amount {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl TryFrom<String> for Currency {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Amount> for String {
    fn from(amount: Amount) -> Self {
        let text = amount.spell(amount.units.into());
        // The zeros that were added to a long amount would make it too long to be read.
        match text.len() > MAX_DIGITS {
            true => text.trim_end_matches('0').trim_end_matches('.').into(),
            false => text,
        }
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Display for Price {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (amount, credits) = (String::from(self.amount), count(self.per.get(), "credit"));
        write!(f, "{amount} {} for {credits}", self.currency)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{TenantError, Tenants};

    /// Sets a price in a new file, which must then be readable. Gives the amounts in it.
    fn save(amount: Amount) -> (Result<(), TenantError>, Vec<Amount>) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("tenants.toml");
        let price = Price { amount, currency: "EUR".parse().unwrap(), per: NonZeroU64::MIN };
        let outcome = Tenants::edit(&path, |tenants| {
            tenants.set_price("2030-01".parse().unwrap(), price);
            Ok(())
        });
        (outcome, Tenants::read(&path).unwrap().prices.values().map(|it| it.amount).collect())
    }

    #[test]
    fn every_amount_that_is_accepted_is_read_back() {
        for whole in 1..=MAX_DIGITS {
            for fraction in ["", ".0", ".5", ".50", ".500", ".125"] {
                let text = format!("1{}{fraction}", "0".repeat(whole - 1));
                if let Ok(amount) = text.parse() {
                    assert_eq!(save(amount).1, [amount], "{text}");
                }
            }
        }
    }

    #[test]
    fn a_change_that_could_not_be_read_back_is_not_saved() {
        let (outcome, saved) = save(Amount { units: u64::MAX, decimals: LEAST_DECIMALS });
        assert!(outcome.is_err() && saved.is_empty());
    }
}
