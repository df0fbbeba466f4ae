//! The gateways that share the catalogue. Each start of one is a run, which shows that it lives by
//! beating. Any run may retire another, which can then neither begin a write nor get a sector.

use std::thread;
use std::time::{Duration, Instant};

use protocol::{LeaseId, SectorId};

use super::sql::{Db, all, changes, exists, first, run};
use super::{Catalogue, CatalogueError, Result, Site, serials};

/// About as long as the gateways wait for each other's beats.
const BEAT_PATIENCE: Duration = Duration::from_secs(5);
const LOOK_PAUSE: Duration = Duration::from_millis(50);

/// Later runs have greater ids.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Hash)]
pub struct RunId(pub(crate) i64);

impl RunId {
    /// Stands for a read-only gateway. No run has this id, so it can begin no write.
    pub const READ_ONLY: Self = Self(-1);

    pub fn number(self) -> u64 {
        self.0.cast_unsigned()
    }
}

/// What a starting gateway says of itself.
#[derive(Clone)]
pub struct Newcomer {
    /// Its key and its network.
    pub owner: String,
    /// The same only for a gateway's earlier runs, which need not be waited for.
    pub post: String,
    /// The same for all gateways that see the same tenants and the same parts.
    pub folders: String,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Run {
    pub id: RunId,
    pub folders: String,
    pub beats: i64,
    /// Whether it knows that the catalogue has every write that was acknowledged.
    pub level: bool,
    pub retired: bool,
    pub reach: Reach,
}

/// How much of the network a run is in touch with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// Fewer than 2f+1 verifiers.
    CutOff = 0,
    /// It can renew sectors, but cannot save an entry.
    Verifiers = 1,
    VerifiersAndNodes = 2,
}

impl Run {
    /// Whether it has heard of a commit that came after this roll was read.
    pub fn has_beaten_since(&self, roll: &[Run]) -> bool {
        roll.iter().all(|was| was.id != self.id || was.beats + 1 < self.beats)
    }
}

impl Catalogue {
    /// The [`Newcomer::owner`] of the gateways that have joined, or `None` if none ever has.
    pub async fn owner(&self) -> Result<Option<String>> {
        let sql = "SELECT owner FROM head WHERE owner <> ''";
        self.db.read(|db| first(db, sql, (), |row| row.get(0))).await
    }

    /// `None` if the catalogue is another key's, or another network's.
    pub async fn join(&self, newcomer: Newcomer) -> Result<Option<RunId>> {
        let Newcomer { owner, post, folders } = newcomer;
        let write = move |db: Db| {
            if !changes(db, "UPDATE head SET owner = ?1 WHERE owner IN ('', ?1)", (&owner,))? {
                return Ok(None);
            }
            run(db, "UPDATE runs SET retired = 1 WHERE post = ?1", (&post,))?;
            let id = serials::next(db)?.0;
            run(
                db,
                "INSERT INTO runs VALUES (?1, ?2, ?3, 0, 0, 0, 0, 0, 0)",
                (id, &post, &folders),
            )?;
            Ok(Some(RunId(id)))
        };
        Ok(self.db.write(write).await?.inspect(|&run| self.db.write_as(run)))
    }

    /// Retires those of the `silent` that have still not beaten, and lists all runs, oldest first.
    /// `None` if ours is retired, or the catalogue has forgotten any of its `beats`.
    pub async fn beat(
        &self,
        ours: RunId,
        beats: i64,
        silent: Vec<Run>,
    ) -> Result<Option<Vec<Run>>> {
        let doubted_below = self.doubted_below.clone();
        let write = move |db: Db| {
            let sql =
                "UPDATE runs SET beats = beats + 1 WHERE id = ?1 AND beats >= ?2 AND retired = 0";
            if !changes(db, sql, (ours.0, beats))? {
                return Ok(None);
            }
            doubted_below.refresh(db)?;
            for peer in &silent {
                let sql = "UPDATE runs SET retired = 1 WHERE id = ?1 AND beats = ?2";
                run(db, sql, (peer.id.0, peer.beats))?;
            }
            let sql = "SELECT id, folders, beats, level, retired, reach FROM runs ORDER BY id";
            let runs = all(db, sql, (), |row| {
                let (id, folders, beats) = (RunId(row.get(0)?), row.get(1)?, row.get(2)?);
                let reach = match row.get::<i64>(5)? {
                    0 => Reach::CutOff,
                    1 => Reach::Verifiers,
                    _ => Reach::VerifiersAndNodes,
                };
                Ok(Run { id, folders, beats, level: row.get(3)?, retired: row.get(4)?, reach })
            });
            runs.map(Some)
        };
        let runs = self.db.write_soon(write).await?;
        if let Some(witness) = self.witness.get().filter(|_| runs.is_some()) {
            witness.saw_beats(beats + 1)?;
        }
        Ok(runs)
    }

    pub async fn set_reach(&self, ours: RunId, reach: Reach) -> Result<()> {
        let sql = "UPDATE runs SET reach = ?2 WHERE id = ?1";
        self.db.write_soon(move |db| run(db, sql, (ours.0, reach as i64))).await
    }

    pub async fn set_folders(&self, ours: RunId, folders: String) -> Result<()> {
        let sql = "UPDATE runs SET folders = ?2 WHERE id = ?1";
        self.db.write_soon(move |db| run(db, sql, (ours.0, &folders))).await
    }

    /// Retires a run, unless it has got in touch with the verifiers by now.
    pub async fn retire_if_cut_off(&self, ours: RunId, peer: RunId) -> Result<()> {
        let write = move |db: Db| {
            check_alive(db, ours)?;
            run(db, "UPDATE runs SET retired = 1 WHERE id = ?1 AND reach = 0", (peer.0,))
        };
        self.db.write_soon(write).await
    }

    /// Takes the word of a run, ours or another, that the catalogue is level with the network.
    pub async fn become_level(&self, ours: RunId, witness: RunId) -> Result<()> {
        let doubted_below = self.doubted_below.clone();
        let write = move |db: Db| {
            [ours, witness].into_iter().try_for_each(|id| check_alive(db, id))?;
            serials::raise_above_recorded(db)?;
            doubted_below.refresh(db)?;
            // No later run may answer on a confirmation of the lease that has been left behind.
            run(db, "UPDATE head SET old_lease = lease", ())?;
            run(db, "UPDATE runs SET level = 1 WHERE id = ?1", (ours.0,))
        };
        self.db.write(write).await
    }

    /// The lease that was last asked for, and the one that it was to follow.
    pub async fn leases(&self) -> Result<[LeaseId; 2]> {
        let sql = "SELECT lease, old_lease FROM head";
        let read = |db: Db| first(db, sql, (), |row| Ok([row.get(0)?, row.get(1)?].map(LeaseId)));
        Ok(self.db.read(read).await?.unwrap_or_default())
    }

    pub async fn set_leases(&self, ours: RunId, [new, old]: [LeaseId; 2]) -> Result<()> {
        let write = move |db: Db| {
            check_alive(db, ours)?;
            // Another catalogue's gateways may have heeded any verifier.
            let sql = "UPDATE head SET unheeded = 0 WHERE ?1 = 0 OR ?1 NOT IN (lease, old_lease)";
            run(db, sql, (old.0,))?;
            run(db, "UPDATE head SET lease = ?1, old_lease = ?2", (new.0, old.0))
        };
        self.db.write(write).await
    }

    /// Comes before a sector's first append, so that whoever retires the run knows what to close.
    pub async fn claim_sector(&self, ours: RunId, sector: SectorId) -> Result<()> {
        let write = move |db: Db| {
            check_alive(db, ours)?;
            run(db, "INSERT INTO sectors VALUES (?1, ?2)", (sector.0, ours.0))
        };
        self.db.write_soon(write).await
    }
}

impl Site {
    /// The catalogue's lease, if a run that is level beats while we watch. It blocks.
    pub fn lease_in_service(&self) -> Result<Option<LeaseId>> {
        if self.is_missing() {
            return Ok(None);
        }
        let (db, deadline) = (&*self.reader()?, Instant::now() + BEAT_PATIENCE);
        let sql =
            "SELECT id, beats, lease FROM runs CROSS JOIN head WHERE level = 1 AND retired = 0";
        let look = || -> Result<Vec<(i64, i64, LeaseId)>> {
            all(db, sql, (), |row| Ok((row.get(0)?, row.get(1)?, LeaseId(row.get(2)?))))
        };
        let before = look()?;
        while !before.is_empty() && Instant::now() < deadline {
            thread::sleep(LOOK_PAUSE);
            for (id, beats, lease) in look()? {
                if before.iter().any(|was| was.0 == id && was.1 < beats) {
                    return Ok(Some(lease));
                }
            }
        }
        Ok(None)
    }
}

pub(crate) fn check_alive(db: Db, id: RunId) -> Result<()> {
    let alive = exists(db, "SELECT 1 FROM runs WHERE id = ?1 AND retired = 0", (id.0,))?;
    alive.then_some(()).ok_or_else(|| CatalogueError::new("the others took this gateway for dead"))
}
