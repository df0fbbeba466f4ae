//! What is done with a gateway, on its own machine.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::builder::BoolishValueParser;
use clap::{ArgAction, Args, Subcommand};
use daemon::words::{grouped, span};
use gateway::{Access, AccessKey, Amount, Currency, Price, Scope, TenantError, Tenants, Usage};
use metadata::charges::Month;
use protocol::Credits;
use rustix::process::geteuid;
use serde_json::json;

use super::Service;
use crate::output::{Output, count, note, size};

#[derive(Subcommand)]
pub(crate) enum Gateway {
    /// Run a gateway, until interrupted.
    Run(Service),
    /// Manage the labs that share it. Changes take effect at once.
    #[command(subcommand)]
    Tenant(Tenant),
    /// Set what credit costs in money, for the labs' statements.
    Price(SetPrice),
}

#[derive(Args)]
pub(crate) struct SetPrice {
    /// Such as 2.50. Statements have as many decimals as this, and at least two.
    amount: Amount,
    /// Such as EUR.
    currency: Currency,
    /// How many credits that buys.
    #[arg(long, value_name = "CREDITS")]
    per: NonZeroU64,
    /// The first month that it is for, such as 2030-01. Earlier months keep their price [default: this month]
    #[arg(long, value_name = "MONTH")]
    from: Option<Month>,
    #[command(flatten)]
    gateway: Which,
}

#[derive(Subcommand)]
pub(crate) enum Tenant {
    /// Add a tenant, and print its first access key.
    Add {
        /// Lower-case letters, digits and hyphens.
        name: String,
        /// What it may spend.
        #[arg(long, default_value_t = 0)]
        credits: u64,
        #[command(flatten)]
        gateway: Which,
    },
    /// Let a tenant spend more.
    Credit {
        /// The tenant.
        name: String,
        /// How much more.
        credits: u64,
        #[command(flatten)]
        gateway: Which,
    },
    /// Take back credit, as after a slip or a refund. No file is touched.
    Debit {
        /// The tenant.
        name: String,
        /// How much less it may spend.
        credits: u64,
        #[command(flatten)]
        gateway: Which,
    },
    /// Answer a tenant's uploads only once every replica is sealed, or at once again.
    WaitSealed {
        /// The tenant.
        name: String,
        /// `on` or `off`.
        // Off for a new tenant. `wait_sealed` in crates/tenants/src/lib.rs says what it
        // gains, why it is off and when to turn it on. See journal/quick-receipts.md.
        #[arg(action = ArgAction::Set, value_parser = BoolishValueParser::new())]
        setting: bool,
        #[command(flatten)]
        gateway: Which,
    },
    /// Print a further access key for a tenant. One with any limit cannot change a bucket's settings.
    IssueKey {
        /// The tenant.
        name: String,
        /// It can list and read, and change nothing.
        // These three limits bound the harm that a key can do. They are off by default, since a key
        // with any of them cannot do all of a tenant's work. Use this one for a collaborator. The
        // gains were not measured. See journal/access.md.
        #[arg(long, conflicts_with = "write_only")]
        read_only: bool,
        /// It can upload, and cannot list, read or delete.
        // Use this one for an instrument, whose key then cannot read or destroy what is saved.
        #[arg(long)]
        write_only: bool,
        /// It reaches only this bucket.
        // Use this one if the key's holder has no business in the tenant's other buckets.
        #[arg(long)]
        bucket: Option<String>,
        #[command(flatten)]
        gateway: Which,
    },
    /// Make an access key useless, and with it every key that it issued.
    RevokeKey {
        /// Its AWS_ACCESS_KEY_ID.
        id: String,
        #[command(flatten)]
        gateway: Which,
    },
    /// List the tenants, with their credit, what they have used, and their keys' ids.
    List(Which),
}

#[derive(Args)]
pub(crate) struct Which {
    /// The gateway's configuration.
    #[arg(long, env = "LANTERNVAULT_GATEWAY", value_name = "FILE")]
    config: PathBuf,
}

impl Gateway {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        match self {
            Self::Run(service) => service.run(gateway::run).await,
            Self::Tenant(command) => command.run(out).await,
            Self::Price(command) => command.run(out).await,
        }
    }
}

impl SetPrice {
    async fn run(self, out: Output) -> Result<()> {
        let Self { amount, currency, per, from, gateway } = self;
        let (price, from) = (Price { amount, currency, per }, from.unwrap_or_else(Month::now));
        let config = gateway.read()?;
        // A slip of a few zeros shows in the price of a terabyte.
        let profile = daemon::read_genesis(&config.network_file)?.profile;
        let segments = (1e12 / profile.segment_bytes() as f64) as u64;
        let credits = profile.price(1, profile.term_windows).0.saturating_mul(segments);
        let terabyte = price.of(credits.try_into().unwrap_or(i64::MAX));
        gateway.edit(|tenants| {
            tenants.set_price(from, price.clone());
            Ok(())
        })?;
        let (currency, term) = (&price.currency, span(profile.window() * profile.term_windows));
        out.show(
            json!({ "from": from, "price": price }),
            format_args!("from {from} on, statements show {price}: about {terabyte} {currency} to keep 1 TB for {term}"),
        )
    }
}

impl Tenant {
    async fn run(self, out: Output) -> Result<()> {
        match self {
            Self::Add { name, credits, gateway } => {
                show_key(&gateway.edit(|tenants| tenants.enrol(&name, Credits(credits)))?, out)
            }
            Self::Credit { name, credits, gateway } => {
                gateway.move_credit(&name, Credits(credits), Tenants::credit, out)
            }
            Self::Debit { name, credits, gateway } => {
                gateway.move_credit(&name, Credits(credits), Tenants::debit, out)
            }
            Self::WaitSealed { name, setting, gateway } => {
                gateway.edit(|tenants| tenants.set_wait_sealed(&name, setting))?;
                let form = if setting { "sealed" } else { "masked" };
                out.show(
                    json!({ "name": name, "wait_sealed": setting }),
                    format_args!("the uploads of {name} are answered once they are {form}"),
                )
            }
            Self::IssueKey { name, read_only, write_only, bucket, gateway } => {
                let access = match (read_only, write_only) {
                    (true, _) => Access::ReadOnly,
                    (_, true) => Access::WriteOnly,
                    _ => Access::ReadWrite,
                };
                let scope = Scope { access, bucket, ..Scope::default() };
                show_key(&gateway.edit(|tenants| tenants.issue_key(&name, scope))?, out)
            }
            Self::RevokeKey { id, gateway } => {
                let issued = gateway.edit(|tenants| tenants.revoke_key(&id))?;
                issued
                    .iter()
                    .for_each(|it| note(format_args!("also revoked {it}, which it issued")));
                out.show(
                    json!({ "revoked": id, "also_revoked": issued }),
                    format_args!("revoked {id}"),
                )
            }
            Self::List(gateway) => list(&gateway.read()?, out).await,
        }
    }
}

impl Which {
    fn read(&self) -> Result<gateway::Config> {
        Ok(daemon::read_config(&self.config)?)
    }

    fn edit<T>(&self, change: impl FnOnce(&mut Tenants) -> Result<T, TenantError>) -> Result<T> {
        let config = self.read()?;
        // The file is replaced by one that only we can read, and a gateway that cannot lets nobody in.
        let owner = config.key_file.metadata().map_or(0, |key| key.uid());
        ensure!(
            owner == 0 || !geteuid().is_root(),
            "root would lock the gateway out of its tenants: run this with `sudo -u '#{owner}'`"
        );
        Ok(Tenants::edit(&config.tenants_file, change)?)
    }

    fn move_credit(
        &self,
        name: &str,
        amount: Credits,
        change: fn(&mut Tenants, &str, Credits) -> Result<(), TenantError>,
        out: Output,
    ) -> Result<()> {
        let credit =
            self.edit(|tenants| change(tenants, name, amount).map(|()| tenants.credit_of(name)))?;
        let words = format!("{name} has been given {} in all", count(credit.0, "credit"));
        out.show(json!({ "name": name, "credit": credit }), words)
    }
}

fn show_key(key: &AccessKey, out: Output) -> Result<()> {
    let (id, secret) = (&key.id, key.secret.expose());
    out.show(
        json!({ "access_key_id": id, "secret_access_key": secret }),
        format_args!("export AWS_ACCESS_KEY_ID={id}\nexport AWS_SECRET_ACCESS_KEY={secret}"),
    )
}

async fn list(config: &gateway::Config, out: Output) -> Result<()> {
    let tenants = Tenants::read(&config.tenants_file)?;
    if tenants.names().next().is_none() {
        note("there are no tenants yet: `lanternvault gateway tenant add NAME` makes one");
        return Ok(());
    }
    let is_current = gateway::usage_is_current(config).await?;
    let is_whole = gateway::knows_usage(config)?;
    if !is_whole {
        note(
            "what tenants have spent is unknown until a gateway has read all of its catalogue back",
        );
    } else if !is_current {
        note(
            "this catalogue may be out of date: what tenants have spent is known only while a \
             gateway is serving from it, and the verifiers can be reached",
        );
    }
    let is_known = is_whole && is_current;
    let (names, mut keys) = (Vec::from_iter(tenants.names()), tenants.keys_by_tenant());
    let set_aside = match is_known {
        true => gateway::set_aside_of_each(config, &names)?,
        false => vec![Credits::ZERO; names.len()],
    };
    let figures = gateway::usage_of_each(config, &names)?.into_iter().zip(set_aside);
    names.into_iter().zip(figures).try_for_each(|(name, (usage, Credits(set_aside)))| {
        let (credit, keys) = (tenants.credit_of(name), keys.remove(name).unwrap_or_default());
        let Usage { spent, bytes, versions } = usage;
        let balance = credit.0.saturating_sub(spent.0).saturating_sub(set_aside);
        let (left, paid) = (count(balance, "credit"), grouped(spent.0));
        let (files, saved) = (count(versions, "file"), size(bytes));
        let limit = |id| tenants.scope_of(id).filter(|scope| !scope.is_unlimited());
        let describe = |&id| limit(id).map_or(id.into(), |scope| format!("{id} ({scope})"));
        let ids: Vec<String> = keys.iter().map(describe).collect();
        let ids = if ids.is_empty() { "none".into() } else { ids.join(", ") };
        let scopes: BTreeMap<_, _> = keys.iter().filter_map(|&id| Some((id, limit(id)?))).collect();
        let unknown = format!("given {}, and has spent an unknown part", count(credit.0, "credit"));
        let account = match (is_whole, is_current) {
            (true, true) if set_aside > 0 => {
                let locked = grouped(set_aside);
                format!("{left} left, after {paid} for {files} ({saved}) and {locked} for locks")
            }
            (true, true) => format!("{left} left, after {paid} for {files} ({saved})"),
            (true, false) => format!("{unknown}; last recorded here: {paid} for {files} ({saved})"),
            (false, _) => unknown,
        };
        let last_recorded =
            is_whole.then(|| json!({ "spent": spent, "files": versions, "bytes": bytes }));
        let [spent, set_aside, balance, versions, bytes] =
            [spent.0, set_aside, balance, versions, bytes].map(|figure| is_known.then_some(figure));
        out.show(
            json!({
                "name": name, "credit": credit, "spent": spent, "balance": balance,
                "set_aside": set_aside,
                "files": versions, "bytes": bytes, "keys": keys, "scopes": scopes,
                "wait_sealed": tenants.waits_for_seal(name), "last_recorded": last_recorded,
            }),
            format_args!("{name}: {account}; keys: {ids}"),
        )
    })?;
    Ok(tenants.check_keys()?)
}
