//! The `lanternvault` binary: arguments, output and the devnet. The other crates do the work.

mod calibrate;
mod devnet;
mod ledger;
mod memory;
mod roles;
mod setup;

use std::ffi::c_long;
use std::iter;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Result;
use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Id, Parser, Subcommand};
use clap_complete::generate;
use lab::values::PathOrDash;
use lab::{options, output, values};
use protocol::Release;

use crate::output::Output;

/// Segments pass between threads. glibc either keeps them in each thread's arena, or has the kernel
/// clear fresh pages for every one. This reuses them. See journal/large-files-and-copies.md.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Seals end in batches that are seconds apart, and the kernel would clear new pages for each. Freed
/// segments are kept for four times this long. See journal/node-cost-of-a-byte.md.
const PURGE_DELAY_MS: c_long = 5000;
/// More than the largest segment, which would otherwise not be kept at all.
const PURGED_AT_ONCE_KIB: c_long = 256 << 10;

/// These commands have thousands of files in flight, and each thread that reads one keeps a few
/// megabytes of its own.
const THREADS_FOR_FILES: usize = 32;

static VERSION: LazyLock<String> = LazyLock::new(|| Release::current().to_string());

/// An archive whose operators must keep proving that they hold three distinct copies.
#[derive(Parser)]
#[command(version = VERSION.as_str(), after_help = "New here? Start a network of your own: lanternvault devnet")]
struct Arguments {
    /// Print only JSON on stdout.
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole network on this machine, until interrupted.
    Devnet(devnet::Devnet),
    /// Lay out a network over many machines of your own.
    #[command(subcommand)]
    Layout(devnet::Layout),

    /// Save a file or a folder, and check each receipt.
    Put(lab::Put),
    /// Fetch a file or a folder, and check it against its receipts.
    Get(lab::Get),
    /// Tell what `put` would cost, and whether the credit covers it.
    Quote(lab::AskQuote),
    /// List buckets, folders and files.
    Ls(lab::List),
    /// Delete a file or a folder. That hides it and ends its renewal, but destroys nothing.
    Rm(lab::Remove),
    /// Fetch a file's receipt.
    Receipt(lab::FetchReceipt),
    /// Collect and check the receipts of files that another tool saved, without downloading them.
    Receipts(lab::Collect),
    /// Check a receipt, a keyless receipt or a fixity report's certificates, offline.
    Verify(lab::Verify),
    /// Write a fixity report, as HTML and JSON, that rests on the network's key.
    Audit(lab::Audit),
    /// Show or switch whether a bucket's files are renewed from your credit, or renew them now.
    Renewal(lab::SetRenewal),
    /// Save files again for a whole term, or renew their sectors with a key of your own.
    Renew(lab::Renew),
    /// Show who wrote, deleted and read what, oldest first.
    Log(lab::ShowLog),
    /// Issue, list and revoke your lab's keys for collaborators and instruments.
    #[command(subcommand)]
    AccessKey(lab::AccessKeys),
    /// Show what each bucket was charged in a month, as a table or as CSV.
    Statement(lab::ShowStatement),

    /// Show how the network and its nodes are doing.
    Status(ledger::ShowStatus),
    /// List how each node did in each closed window, oldest first.
    Verdicts(ledger::ListVerdicts),
    /// Serve web pages that show the network, its nodes and its receipts.
    Dashboard(roles::Dashboard),
    /// Show a lab's credit at its gateway, or an account's on the ledger.
    Balance(ledger::Balance),
    /// Give credit to another account.
    Transfer(ledger::Transfer),
    /// Issue credit, admit operators, replace verifiers and change the seal.
    #[command(subcommand)]
    Treasury(ledger::Treasury),

    /// Set up, run, watch and retire a node.
    #[command(subcommand)]
    Node(roles::Node),
    /// Run a gateway, and manage its tenants.
    #[command(subcommand)]
    Gateway(roles::Gateway),
    /// Found a network, or run one of its verifiers.
    #[command(subcommand)]
    Verifier(roles::Verifier),
    /// Decode segments for a verifier, on a machine apart.
    #[command(subcommand)]
    Decoder(roles::Decoder),

    /// Time sealing, decoding and the best known attack on one core of this machine.
    Calibrate(calibrate::Calibrate),
    /// Make a key, or show its public half.
    #[command(subcommand)]
    Key(setup::Key),
    /// Check a profile and print it, as a start for one of your own.
    Profile(setup::ShowProfile),
    /// Write the file that describes a new network, once its verifiers have held their ceremony.
    Genesis(setup::MakeGenesis),
    /// Print a shell's completions, as in `source <(lanternvault completions bash)`.
    Completions { shell: clap_complete::Shell },
}

impl Command {
    async fn run(self, out: Output) -> Result<()> {
        match self {
            Self::Devnet(command) => command.run(out).await,
            Self::Layout(command) => command.run(out).await,
            Self::Put(command) => command.run(out).await,
            Self::Get(command) => command.run(out).await,
            Self::Quote(command) => command.run(out).await,
            Self::Rm(command) => command.run(out).await,
            Self::Ls(command) => command.run(out).await,
            Self::Receipt(command) => command.run(out).await,
            Self::Receipts(command) => command.run(out).await,
            Self::Verify(command) => command.run(out).await,
            Self::Audit(command) => command.run(out).await,
            Self::Renewal(command) => command.run(out).await,
            Self::Renew(command) => command.run(out).await,
            Self::Log(command) => command.run(out).await,
            Self::AccessKey(command) => command.run(out).await,
            Self::Statement(command) => command.run(out).await,
            Self::Status(command) => command.run(out).await,
            Self::Verdicts(command) => command.run(out).await,
            Self::Dashboard(command) => command.run(out).await,
            Self::Balance(command) => command.run(out).await,
            Self::Transfer(command) => command.run(out).await,
            Self::Treasury(command) => command.run(out).await,
            Self::Node(command) => command.run(out).await,
            Self::Gateway(command) => command.run(out).await,
            Self::Verifier(command) => command.run(out).await,
            Self::Decoder(roles::Decoder::Run(service)) => service.run(verifier::run_decoder).await,
            Self::Calibrate(command) => command.run(out),
            Self::Key(command) => command.run(out),
            Self::Profile(command) => command.run(out),
            Self::Genesis(command) => command.run(out),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                generate(shell, &mut Arguments::command(), "lanternvault", &mut script);
                let script = String::from_utf8(script)?;
                out.show(&script, &script)
            }
        }
    }
}

fn parse() -> Result<Arguments, clap::Error> {
    let matches = Arguments::command().try_get_matches()?;
    for command in iter::successors(Some(&matches), |it| Some(it.subcommand()?.1)) {
        let invalid = |why: String| clap::Error::raw(ErrorKind::ValueValidation, why);
        for id in command.ids().map(Id::as_str) {
            for path in command.try_get_many::<PathBuf>(id).ok().flatten().into_iter().flatten() {
                daemon::refuse_tilde(path).map_err(|error| invalid(error.to_string()))?;
                values::refuse_dash(path).map_err(|why| invalid(why.into()))?;
            }
            if let Ok(Some(path)) = command.try_get_one::<PathOrDash>(id) {
                daemon::refuse_tilde(path).map_err(|error| invalid(error.to_string()))?;
            }
        }
    }
    Arguments::from_arg_matches(&matches)
}

fn main() -> ExitCode {
    let Arguments { json, command } = match parse() {
        Ok(arguments) => arguments,
        // Our own parsers say what to do, which the usage would only bury.
        Err(error) if error.kind() == ErrorKind::ValueValidation => {
            output::note(error.to_string().lines().next().unwrap_or_default());
            return ExitCode::from(2);
        }
        Err(error) => error.exit(),
    };
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if matches!(
        command,
        Command::Put(_)
            | Command::Get(_)
            | Command::Receipts(_)
            | Command::Audit(_)
            | Command::Rm(_)
    ) {
        runtime.max_blocking_threads(THREADS_FOR_FILES);
        // Each thread's scattered small allocations would otherwise take whole huge pages.
        _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    if matches!(command, Command::Node(_) | Command::Verifier(_) | Command::Decoder(_)) {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
        mimalloc::option_set(
            mimalloc::sys::mi_option_arena_purge_immediate_size,
            PURGED_AT_ONCE_KIB,
        );
    }
    if matches!(command, Command::Gateway(_)) {
        memory::give_back_when_idle(&mut runtime);
    }
    let outcome = runtime.enable_all().build().map_err(Into::into).and_then(|runtime| {
        let outcome = runtime.block_on(command.run(Output::new(json)));
        // Every role survives a crash, so there is no reason to wait for a seal or a hung disk.
        runtime.shutdown_background();
        outcome
    });
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::note(format_args!("error: {}", output::one_line(&error)));
            ExitCode::FAILURE
        }
    }
}
