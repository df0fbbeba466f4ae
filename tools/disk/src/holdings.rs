//! What the node holds. Every segment is really sealed, from plaintext that its place decides, so
//! the ledger, the disk and the readers agree without passing anything between machines.

use std::path::PathBuf;

use anyhow::Result;
use ledger::synthetic::Builder;
use node::store::{Replica, Sealed, Segment, Stamp, Store};
use proof::{Commitment, DataRoot, Layout, SectorRoot};
use protocol::{Genesis, PublicKey, REPLICAS, ReplicaId, SecretKey, SectorId, Window};
use rayon::prelude::*;

pub(crate) struct Holdings {
    pub(crate) dir: PathBuf,
    pub(crate) genesis: Genesis,
    pub(crate) config: node::Config,
    pub(crate) node: PublicKey,
    pub(crate) layout: Layout,
    /// The treasury's key.
    pub(crate) owner: SecretKey,
    sectors: u64,
}

impl Holdings {
    pub(crate) fn new(dir: PathBuf, sectors: u64) -> Result<Self> {
        let config: node::Config = daemon::read_config(&dir.join("node-0/config.toml"))?;
        let genesis = daemon::read_genesis(&config.network_file)?;
        Ok(Self {
            node: daemon::load_key(&config.key_file)?.public(),
            layout: Layout::new(genesis.profile.segment_bytes())?,
            owner: daemon::load_key(&dir.join("treasury.key"))?,
            dir,
            genesis,
            config,
            sectors,
        })
    }

    pub(crate) fn replicas(&self) -> u64 {
        self.sectors * REPLICAS as u64
    }

    pub(crate) fn segments(&self) -> u32 {
        self.genesis.profile.sector_segments
    }

    pub(crate) fn replica(position: u64) -> ReplicaId {
        let (sector, number) = (position / REPLICAS as u64, position % REPLICAS as u64);
        ReplicaId { sector: SectorId(sector), number: number as u32 }
    }

    pub(crate) fn plaintext(&self, sector: SectorId, index: u32) -> Vec<u8> {
        let mut bytes = vec![0; self.layout.segment_bytes()];
        let name = codec::encode(&(sector, index));
        blake3::Hasher::new().update(&name).finalize_xof().fill(&mut bytes);
        bytes
    }

    pub(crate) fn open_store(&self) -> Result<Store> {
        let stamp = Stamp { node: self.node.to_string(), network: self.genesis.key.to_string() };
        Ok(Store::open(self.config.disks(), self.layout, stamp)?)
    }

    pub(crate) fn fill(&self) -> Result<()> {
        let store = self.open_store()?;
        (0..self.replicas()).into_par_iter().try_for_each(|position| {
            let (replica, sealed) = self.seal(position)?;
            Ok(store.put(&replica, &sealed)?)
        })
    }

    pub(crate) async fn seed_verifiers(&self) -> Result<()> {
        let roots = |position| -> Result<_> {
            let segments = self.seal(position)?.1.into_iter().map(|it| it.segment);
            let (data, sealed): (Vec<_>, Vec<_>) = segments.map(|it| (it.data, it.sealed)).unzip();
            Ok((SectorRoot::of(&data), Commitment::of(&sealed)))
        };
        let roots: Vec<_> =
            (0..self.replicas()).into_par_iter().map(roots).collect::<Result<_>>()?;
        let mut builder = Builder::new(self.genesis.clone());
        let node = builder.node(self.node, "under-test", self.config.offer(&self.layout));
        let ends = Window(self.genesis.profile.term_windows);
        for sector in roots.as_chunks::<REPLICAS>().0 {
            let seats = sector.map(|(_, commitment)| (node, commitment));
            builder.sector(self.owner.public(), self.segments(), sector[0].0, ends, seats);
        }
        let ledger = builder.finish();
        for seat in 0..self.genesis.committee.verifiers.len() {
            let config = self.dir.join(format!("verifier-{seat}/config.toml"));
            let config: verifier::Config = daemon::read_config(&config)?;
            let founding = config.consensus(&daemon::load_key(&config.key_file)?, &config.founders);
            let anchor = codec::encode(&consensus::ceremony(&founding).await?);
            let _stamp = daemon::DataDir::open(&config.data_dir, "verifier", self.genesis.key)?;
            verifier::state::Store::open(&config.data_dir)?.save(
                ledger.clone(),
                anchor.into(),
                None,
            )?;
        }
        Ok(())
    }

    fn seal(&self, position: u64) -> Result<(Replica, Vec<Sealed>)> {
        let (id, seal) = (Self::replica(position), self.genesis.profile.seal);
        let replica = Replica { id, owner: self.owner.public(), seal };
        let mut bytes: Vec<_> =
            (0..self.segments()).map(|it| self.plaintext(id.sector, it)).collect();
        let roots: Vec<_> = bytes.iter().map(|plain| DataRoot::of(plain)).collect();
        let keys = (0..).zip(&roots).map(|(index, root)| replica.key(&self.node, index, root));
        let jobs = keys.zip(&mut bytes).map(|(key, segment)| seal::Job { key, segment });
        seal::seal_many(&seal, &mut jobs.collect::<Vec<_>>())?;
        let store = |((index, data), bytes): ((u32, DataRoot), &Vec<u8>)| {
            let (sealed, stored) = self.layout.store(bytes)?;
            Ok(Sealed { segment: Segment { index, data, sealed }, stored })
        };
        Ok((replica, (0..).zip(roots).zip(&bytes).map(store).collect::<Result<_>>()?))
    }
}
