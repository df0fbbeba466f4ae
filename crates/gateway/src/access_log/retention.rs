//! Keeping the access log within its room on the disk.

use std::path::{Path, PathBuf};
use std::{fs, io};

const MAX_AGE_S: i64 = 366 * 24 * 3600;

/// Files sort from the oldest to the newest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LogFile {
    pub(super) start_s: i64,
    pub(super) path: PathBuf,
    size_bytes: u64,
}

/// Deletes the files that are too old. Then, until the rest fit, it deletes the oldest file of the
/// tenant with the largest log, so that a busy tenant shortens no history but its own.
pub(super) fn prune(folder: &Path, max_bytes: u64, now_s: i64) -> io::Result<()> {
    let remove = |file: &LogFile| unless_absent(fs::remove_file(&file.path)).map(drop);
    let mut logs = Vec::new();
    for tenant in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        let mut files = files_in(&tenant?.path())?;
        files.sort_by(|one, other| other.cmp(one));
        while let Some(file) = files.pop_if(|file| file.start_s + MAX_AGE_S < now_s) {
            remove(&file)?;
        }
        logs.push((files.iter().map(|file| file.size_bytes).sum::<u64>(), files));
    }
    while logs.iter().map(|(size_bytes, _)| size_bytes).sum::<u64>() > max_bytes
        && let Some((size_bytes, files)) = logs.iter_mut().max_by_key(|(size_bytes, _)| *size_bytes)
        // The newest file may still be open.
        && files.len() > 1
        && let Some(oldest) = files.pop()
    {
        remove(&oldest)?;
        *size_bytes -= oldest.size_bytes;
    }
    Ok(())
}

pub(super) fn files_in(folder: &Path) -> io::Result<Vec<LogFile>> {
    let mut files = Vec::new();
    for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name();
        let name = name.to_str().and_then(|name| name.strip_suffix(".jsonl")?.split_once('-'));
        if let Some(start_s) = name.and_then(|(start, _)| start.parse::<u32>().ok())
            && let Some(metadata) = unless_absent(entry.metadata())?
        {
            let (start_s, size_bytes) = (start_s.into(), metadata.len());
            files.push(LogFile { start_s, path: entry.path(), size_bytes });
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
    fn a_busy_tenant_loses_its_own_history_and_nobody_keeps_any_beyond_a_year() {
        let folder = tempfile::tempdir().unwrap();
        let logs = [("quiet", vec![1, 10, 11]), ("busy", (20..30).collect())];
        for (tenant, starts) in &logs {
            let folder = folder.path().join(tenant);
            fs::create_dir(&folder).unwrap();
            for start_s in starts {
                fs::write(folder.join(format!("{start_s}-0.jsonl")), [0; 100]).unwrap();
            }
        }
        prune(folder.path(), 500, MAX_AGE_S + 5).unwrap();
        let left = logs.map(|(tenant, _)| {
            let mut files = files_in(&folder.path().join(tenant)).unwrap();
            files.sort();
            Vec::from_iter(files.iter().map(|file| file.start_s))
        });
        assert_eq!(left, [vec![10, 11], vec![27, 28, 29]]);
    }
}
