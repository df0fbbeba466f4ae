//! Staging a stream of bytes, and working out their checksums.
//!
//! That costs about 3 s a GB, so for all but a small body it is done on other threads, where
//! it holds up no other request. They are given whatever arrived while they were last at work. So a
//! fast client causes few wake-ups, and no frame of a stalled one is kept.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use metadata::checksum::{Algorithm, Checksum, Hasher};
use metadata::encryption::{EncryptedPart, Encryptor};
use objects::{Failure, Stage, Staged, Staging};
use s3s::crypto::{Checksum as _, Md5};
use s3s::{S3Result, s3_error};
use tokio::sync::Semaphore;

/// The most that is read ahead of the threads. Even a short frame can hold a connection's buffer.
const AHEAD_BYTES: usize = 1 << 20;
const AHEAD_FRAMES: usize = 16;
/// Only so many bodies are read ahead at once, which bounds their memory at about 64 MiB.
static READING_AHEAD: Semaphore = Semaphore::const_new(32);

/// A whole body, and its checksums.
pub(crate) struct Received {
    pub(crate) body: Staged,
    pub(crate) md5: [u8; 16],
    /// Its MD5, unless it is encrypted.
    pub(crate) etag: [u8; 16],
    pub(crate) checksum: Option<Checksum>,
    pub(crate) encryption: Option<EncryptedPart>,
}

struct Intake {
    md5: Md5,
    rest: Rest,
}

/// All the work but MD5, which takes as long by itself.
struct Rest {
    staging: Staging,
    hasher: Option<Hasher>,
    encryptor: Option<Box<Encryptor>>,
}

/// Stages exactly `size_bytes`. With an encryptor, only their ciphertext is staged.
pub(crate) async fn take_in(
    bytes: impl Stream<Item = S3Result<Bytes>> + Unpin,
    size_bytes: u64,
    algorithm: Option<Algorithm>,
    staging: Staging,
    encryptor: Option<Box<Encryptor>>,
) -> S3Result<Received> {
    let wrong_size = || s3_error!(IncompleteBody, "the body is not as long as it was said to be");
    let mut left = size_bytes;
    let count = |frame: S3Result<Bytes>| {
        let frame = frame?;
        left = left.checked_sub(frame.len() as u64).ok_or_else(wrong_size)?;
        S3Result::Ok(frame)
    };
    let mut bytes = bytes.map(count).fuse();
    let rest = Rest { staging, hasher: algorithm.map(Algorithm::hasher), encryptor };
    let mut intake = Intake { md5: Md5::new(), rest };
    while let Some(first) = bytes.try_next().await? {
        let (mut frames, permit) = (vec![first], READING_AHEAD.try_acquire());
        while !frames.is_empty() {
            let may_read_ahead = permit.is_ok() && total_bytes(&frames) < 2 * AHEAD_BYTES;
            let mut work = pin!(intake.add(std::mem::take(&mut frames).into()));
            intake = loop {
                let has_room = frames.len() < AHEAD_FRAMES && total_bytes(&frames) < AHEAD_BYTES;
                tokio::select! {
                    biased;
                    done = &mut work => break done?,
                    Some(frame) = bytes.next(), if may_read_ahead && has_room => match frame {
                        Ok(frame) => frames.push(frame),
                        // The spool's room is free by the time that the client hears of this.
                        Err(error) => return work.await.map_err(Into::into).and(Err(error)),
                    },
                }
            };
        }
    }
    if left > 0 {
        return Err(wrong_size());
    }
    let Intake { md5, rest: Rest { staging, hasher, encryptor } } = intake;
    let (md5, (encryption, etag)) = (md5.finalize(), encryptor.map(|it| it.finish()).unzip());
    Stage::Body.end();
    Ok(Received {
        body: staging.finish(),
        md5,
        etag: etag.unwrap_or(md5),
        encryption,
        checksum: hasher.map(Hasher::finish),
    })
}

impl Intake {
    async fn add(self, frames: Arc<[Bytes]>) -> Result<Self, Failure> {
        let (Self { mut md5, mut rest }, same_frames) = (self, frames.clone());
        let is_large = rest.staging.takes_room();
        let hash = move || {
            same_frames.iter().for_each(|frame| md5.update(frame));
            md5
        };
        let stage = move || {
            for frame in frames.iter() {
                rest.hasher.iter_mut().for_each(|hasher| hasher.update(frame));
                let ciphertext = rest.encryptor.as_mut().map(|it| it.encrypt(frame));
                rest.staging.write(ciphertext.as_deref().unwrap_or(frame))?;
            }
            Ok::<_, Failure>(rest)
        };
        let (md5, rest) = match is_large {
            true => tokio::join!(daemon::blocking(hash), daemon::blocking(stage)),
            false => (hash(), stage()),
        };
        Ok(Self { md5, rest: rest? })
    }
}

fn total_bytes(frames: &[Bytes]) -> usize {
    frames.iter().map(Bytes::len).sum()
}
