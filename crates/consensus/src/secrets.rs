//! The secrets folder. Files are written whole, synced and renamed into place, so a crash leaves
//! the old one or the new one. Only their owner can read them.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Serialize, de::DeserializeOwned};

/// The files in the folder.
#[derive(Clone, Copy)]
pub(crate) enum Secret {
    /// The randomness of our part in the ceremony, until everyone has confirmed its outcome.
    Seed,
    /// The ceremony's public outcome.
    Genesis,
    /// Our share of the network key in an era.
    Share(u64),
    /// What was dealt to us in a round of resharing.
    Dealings(u64),
}

impl Secret {
    fn name(self) -> String {
        match self {
            Self::Seed => "ceremony-seed".into(),
            Self::Genesis => "ceremony-outcome".into(),
            Self::Share(era) => format!("share-{era}"),
            Self::Dealings(round) => format!("dealings-{round}"),
        }
    }
}

/// Creates the secrets folder, durably and for its owner alone, if it does not exist.
pub fn create_secrets_dir(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    folder.canonicalize()?.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

#[derive(Clone)]
pub(crate) struct Secrets(PathBuf);

impl Secrets {
    pub(crate) fn open(folder: &Path) -> io::Result<Self> {
        create_secrets_dir(folder).map(|()| Self::at(folder))
    }

    /// A folder that need not exist, to read from.
    pub(crate) fn at(folder: &Path) -> Self {
        Self(folder.into())
    }

    /// Where the journal of votes is kept.
    pub(crate) fn votes_dir(&self) -> PathBuf {
        self.0.join("votes")
    }

    pub(crate) fn load<T: DeserializeOwned>(&self, secret: Secret) -> io::Result<Option<T>> {
        let path = self.0.join(secret.name());
        let damaged = |_| io::Error::other(format!("{} is damaged", path.display()));
        match fs::read(&path) {
            Ok(bytes) => codec::decode(&bytes).map(Some).map_err(damaged),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The draft has a fixed name, so that one left by a crash is overwritten and not forgotten.
    pub(crate) fn save(&self, secret: Secret, value: &impl Serialize) -> io::Result<()> {
        let path = self.0.join(secret.name());
        let draft = path.with_extension("new");
        let mut file =
            OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&codec::encode(value))?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        self.sync()
    }

    /// Overwrites and removes a secret, if it is there. It is renamed first, so that a crash cannot
    /// leave zeros under its name.
    pub(crate) fn erase(&self, secret: Secret) -> io::Result<()> {
        let path = self.0.join(secret.name());
        let doomed = path.with_extension("erased");
        if path.try_exists()? {
            fs::rename(path, &doomed)?;
            self.sync()?;
        }
        if doomed.try_exists()? {
            let mut file = OpenOptions::new().write(true).open(&doomed)?;
            file.write_all(&vec![0; file.metadata()?.len() as usize])?;
            file.sync_all()?;
            fs::remove_file(doomed)?;
            self.sync()?;
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.0)?.sync_all()
    }
}
