//! Checking and syncing a download while it arrives, so that little of either is left at its end.

use std::fs::File;
use std::io::{self, Read};
use std::sync::Arc;

use anyhow::Result;
use client::Checker;
use protocol::Receipt;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use super::lab_key::LabKey;
use super::receipt::{ReadAt, check_ranges};

/// A smaller file is checked in a few milliseconds, which is not worth a thread of its own.
const FOLLOWED_BYTES: u64 = 4 << 20;
const UNSYNCED_BYTES: u64 = 64 << 20;

/// A file that is being appended to.
#[derive(Clone)]
pub(super) struct Growing {
    pub(super) file: Arc<File>,
    /// In bytes. Its sender is dropped after the last write.
    pub(super) size: watch::Receiver<u64>,
}

/// Waits for the bytes that have yet to be written.
struct Following<'a> {
    bytes: ReadAt<'a>,
    size: watch::Receiver<u64>,
    runtime: &'a Handle,
}

impl Growing {
    /// Whether the file ends up with exactly the bytes of this receipt.
    pub(super) async fn check(
        &self,
        receipt: &Receipt,
        checker: &Checker,
        key: &LabKey,
    ) -> Result<()> {
        let is_followed = receipt.claim.entry.size_bytes() >= FOLLOWED_BYTES;
        let (growing, runtime) = (self.clone(), Handle::current());
        let (receipt, checker, key) = (receipt.clone(), checker.clone(), key.clone());
        let check =
            move || check_ranges(&receipt, &checker, &key, |at| growing.read_from(at, &runtime));
        if !is_followed {
            _ = self.size.clone().wait_for(|_| false).await;
            return daemon::blocking(check).await;
        }
        // The pool's threads are few, and the writes that this waits for need them.
        let (done, outcome) = oneshot::channel();
        std::thread::Builder::new().spawn(move || done.send(check()))?;
        outcome.await?
    }

    fn read_from<'a>(&'a self, offset: u64, runtime: &'a Handle) -> Following<'a> {
        Following { bytes: ReadAt { file: &self.file, offset }, size: self.size.clone(), runtime }
    }

    /// Returns once the last write is on the disk.
    pub(super) async fn sync(&self) -> io::Result<()> {
        let mut size = self.size.clone();
        loop {
            let due = *size.borrow() + UNSYNCED_BYTES;
            let has_ended = size.wait_for(|size| *size >= due).await.is_err();
            let file = self.file.clone();
            daemon::blocking(move || file.sync_all()).await?;
            if has_ended {
                return Ok(());
            }
        }
    }
}

impl Read for Following<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let offset = self.bytes.offset;
        _ = self.runtime.block_on(self.size.wait_for(|size| *size > offset));
        self.bytes.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[tokio::test]
    async fn a_read_waits_for_bytes_that_are_to_come_and_ends_only_after_the_last_write() {
        let (grown, size) = watch::channel(0);
        let growing = Growing { file: tempfile::tempfile().unwrap().into(), size };
        let (reader, runtime, (has_read, reads)) =
            (growing.clone(), Handle::current(), watch::channel(0));
        let read = tokio::task::spawn_blocking(move || {
            let (mut following, mut all, mut byte) =
                (reader.read_from(1, &runtime), Vec::new(), [0]);
            while following.read(&mut byte).unwrap() > 0 {
                all.extend(byte);
                has_read.send_replace(all.len());
            }
            all
        });
        for byte in 0..100 {
            (&*growing.file).write_all(&[byte]).unwrap();
            grown.send_modify(|size| *size += 1);
            reads.clone().wait_for(|read| *read == usize::from(byte)).await.unwrap();
        }
        drop(grown);
        assert_eq!(read.await.unwrap(), Vec::from_iter(1..100));
    }
}
