//! Keeping the access log within its room on the disk.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

const MAX_AGE_S: i64 = 366 * 24 * 3600;

/// Files sort from the oldest to the newest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LogFile {
    pub(super) start_s: i64,
    pub(super) path: PathBuf,
    signer: String,
    size_bytes: u64,
}

/// The files of one access key, newest first.
#[derive(Default)]
struct KeyLog {
    size_bytes: u64,
    files: Vec<LogFile>,
}

/// Deletes the files that are too old. Then, until the rest fit, it deletes the oldest file of the
/// busiest key of the busiest tenant, so that a flood shortens no history but its own.
/// `now_s` must not rest on one machine's clock.
pub(super) fn prune(folder: &Path, max_bytes: u64, now_s: i64) -> io::Result<()> {
    let remove = |file: &LogFile| unless_absent(fs::remove_file(&file.path)).map(drop);
    let mut tenants: Vec<Vec<KeyLog>> = Vec::new();
    for tenant in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        let (mut files, mut keys) = (files_in(&tenant?.path())?, HashMap::<_, KeyLog>::new());
        files.sort();
        for file in files.into_iter().rev() {
            if file.start_s + MAX_AGE_S < now_s {
                remove(&file)?;
                continue;
            }
            let log = keys.entry(file.signer.clone()).or_default();
            log.size_bytes += file.size_bytes;
            log.files.push(file);
        }
        tenants.push(keys.into_values().collect());
    }
    let size = |keys: &[KeyLog]| keys.iter().map(|log| log.size_bytes).sum::<u64>();
    while tenants.iter().map(|keys| size(keys)).sum::<u64>() > max_bytes {
        let keys = tenants.iter_mut().max_by_key(|keys| size(keys)).into_iter().flatten();
        let busiest = keys.max_by_key(|log| log.size_bytes);
        let Some(KeyLog { size_bytes, files }) = busiest else { break };
        if let Some(oldest) = files.pop() {
            remove(&oldest)?;
            *size_bytes -= oldest.size_bytes;
        }
    }
    Ok(())
}

pub(super) fn files_in(folder: &Path) -> io::Result<Vec<LogFile>> {
    let mut files = Vec::new();
    for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name();
        let name = name.to_str().and_then(|name| name.strip_suffix(".jsonl")?.split_once('-'));
        if let Some((start, rest)) = name
            && let (Ok(start_s), Some((signer, _))) = (start.parse::<u32>(), rest.split_once('-'))
            && let Some(metadata) = unless_absent(entry.metadata())?
        {
            let (start_s, size_bytes) = (start_s.into(), metadata.len());
            files.push(LogFile { start_s, path: entry.path(), signer: signer.into(), size_bytes });
        }
    }
    Ok(files)
}

/// Another gateway may prune at any moment.
pub(super) fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_with_many_keys_takes_no_room_from_a_quiet_one() {
        let folder = tempfile::tempdir().unwrap();
        let [quiet, busy] = ["quiet", "busy"].map(|tenant| folder.path().join(tenant));
        for (tenant, files, keys) in [(&quiet, 2, 1), (&busy, 10, 10)] {
            fs::create_dir(tenant).unwrap();
            for at in 0..files {
                fs::write(tenant.join(format!("{at}-{}-0.jsonl", at % keys)), [0; 100]).unwrap();
            }
        }
        prune(folder.path(), 700, 20).unwrap();
        assert_eq!([quiet, busy].map(|tenant| files_in(&tenant).unwrap().len()), [2, 5]);
    }

    #[test]
    fn a_busy_key_loses_its_own_history_and_nobody_keeps_any_beyond_a_year() {
        let folder = tempfile::tempdir().unwrap();
        let logs =
            [("quiet", vec![1, 10, 11]), ("busy", [12, 13].into_iter().chain(20..30).collect())];
        for (tenant, starts) in &logs {
            let folder = folder.path().join(tenant);
            fs::create_dir(&folder).unwrap();
            for start_s in starts {
                let signer = if *start_s < 20 { "quiet" } else { "busy" };
                fs::write(folder.join(format!("{start_s}-{signer}-0.jsonl")), [0; 100]).unwrap();
            }
        }
        prune(folder.path(), 700, MAX_AGE_S + 5).unwrap();
        let left = logs.map(|(tenant, _)| {
            let mut files = files_in(&folder.path().join(tenant)).unwrap();
            files.sort();
            Vec::from_iter(files.iter().map(|file| file.start_s))
        });
        assert_eq!(left, [vec![10, 11], vec![12, 13, 27, 28, 29]]);
    }
}
