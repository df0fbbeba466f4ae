//! What network to start.

use protocol::Profile;

/// The shape of a network. The default is small and quick, for tests of logic.
#[derive(Debug, Clone)]
pub struct Setup {
    /// Its sizes, times and prices.
    pub profile: Profile,
    /// How many nodes, each with an operator of its own.
    pub nodes: u16,
    /// How many regions they are dealt over.
    pub regions: u16,
    /// How many verifiers.
    pub verifiers: u16,
    /// How many gateways.
    pub gateways: u16,
    /// Whether their catalogue is in a PostgreSQL server of the rig's own.
    // It tests the catalogue's other database. No reason for the default is recorded, but it starts
    // a server for each test. Turn it on in tests of the catalogue. The gain was not measured. See
    // journal/sharing-a-catalogue.md.
    pub postgres: bool,
    /// The size of each gateway's read cache. By default there is none, so that a read which
    /// succeeds shows that a node served it.
    // Set it in tests of the cache itself, which gateways have by default. Its gain to a test was
    // not measured. See journal/reading-real-bytes.md and journal/bug-tests-missed-the-cache.md.
    pub read_cache_mib: u16,
    /// `RUST_LOG` for the members that the devnet starts, if not ours.
    pub log_filter: Option<&'static str>,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            profile: small_profile(),
            nodes: 6,
            regions: 3,
            verifiers: 4,
            gateways: 1,
            postgres: false,
            read_cache_mib: 0,
            log_filter: None,
        }
    }
}

impl Setup {
    /// The options that give `devnet` this shape, but for the profile.
    pub(crate) fn options(&self) -> [String; 5] {
        let Self { nodes, regions, verifiers, gateways, read_cache_mib, .. } = self;
        [
            format!("--nodes={nodes}"),
            format!("--regions={regions}"),
            format!("--verifiers={verifiers}"),
            format!("--gateways={gateways}"),
            format!("--read-cache-mib={read_cache_mib}"),
        ]
    }
}

/// What most tests run on: seals that take no time, and a deadline that a busy machine can meet.
/// A seal is due within a window, so windows last six seconds, which leaves a busy machine three to
/// seal a segment that is completed by its timeout.
pub fn small_profile() -> Profile {
    Profile {
        name: "small".into(),
        insecure: true,
        seal: seal::Params::new(64 << 10, 2).expect("a valid size"),
        sector_segments: 8,
        max_pads: 64,
        slot_ms: 500,
        deadline_ms: 2000,
        window_slots: 12,
        grace_ms: 6000,
        append_ticks: 240,
        open_windows: 1000,
        term_windows: 100_000,
        trash_windows: 2,
        redeem_windows: 15,
        ..Profile::rig()
    }
}
