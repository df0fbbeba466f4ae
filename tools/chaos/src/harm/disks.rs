//! Losing, copying and spoiling the disk of a member that is dead or held still.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rig::Process;
use walkdir::WalkDir;

use super::{Files, Loss};

/// One bit is flipped in about this many bytes, and at least one in each file.
const BYTES_PER_FLIP: u64 = 32 << 10;

pub(super) fn folders(process: &Process, loss: Loss) -> Vec<PathBuf> {
    let others: &[_] = match loss {
        Loss::Data => &[],
        Loss::Ledger => &["secrets/blocks", "secrets/backup"],
        Loss::LedgerAndVotes => &["secrets/blocks", "secrets/backup", "secrets/votes"],
        Loss::Everything => &["secrets"],
    };
    let others = others.iter().map(|folder| process.dir.join(folder));
    [process.data_dir.clone()].into_iter().chain(others).collect()
}

pub(super) fn empty(process: &Process, loss: Loss) -> Result<()> {
    for folder in folders(process, loss) {
        // A verifier that has just discarded its blocks has no folder for them.
        fs::create_dir_all(&folder)?;
        fs::remove_dir_all(&folder)?;
        fs::create_dir(&folder)?;
    }
    Ok(())
}

pub(super) fn back_up(process: &Process, loss: Loss) -> Result<()> {
    for folder in folders(process, loss) {
        let copy = folder.with_extension("old");
        ensure!(Command::new("cp").arg("-a").args([folder, copy]).status()?.success(), "cp failed");
    }
    Ok(())
}

pub(super) fn restore(process: &Process, loss: Loss) -> Result<()> {
    for folder in folders(process, loss) {
        fs::remove_dir_all(&folder)?;
        fs::rename(folder.with_extension("old"), folder)?;
    }
    Ok(())
}

pub(super) fn delete(process: &Process, files: Files) -> Result<()> {
    for entry in fs::read_dir(files.folder(process)).into_iter().flatten() {
        fs::remove_file(entry?.path())?;
    }
    Ok(())
}

/// Overwrites a node's sealed segments, pads, masked batches and unsealed copies with noise.
pub(super) fn hollow(process: &Process) {
    let names: Vec<_> = WalkDir::new(&process.data_dir).into_iter().flatten().collect();
    for prefix in ["shelf", "pad-", "batch-", "copy-"] {
        if names.iter().any(|entry| entry.file_name().to_string_lossy().starts_with(prefix)) {
            process.corrupt(prefix);
        }
    }
}

/// The stamp that says whose folder it is stays, or a node would rightly refuse the whole disk.
pub(super) fn flip_bits(folder: &Path, dice: &mut ChaCha8Rng) -> Result<()> {
    if !folder.exists() {
        return Ok(());
    }
    for entry in WalkDir::new(folder).sort_by_file_name() {
        let entry = entry?;
        let size_bytes = entry.metadata()?.len();
        if !entry.file_type().is_file() || entry.file_name() == "STAMP" {
            continue;
        }
        let file = File::options().read(true).write(true).open(entry.path())?;
        for _ in 0..size_bytes.div_ceil(BYTES_PER_FLIP) {
            let (at, mut byte) = (dice.random_range(0..size_bytes), [0]);
            file.read_exact_at(&mut byte, at)?;
            file.write_all_at(&[byte[0] ^ 1 << dice.random_range(0..8)], at)?;
        }
    }
    Ok(())
}
