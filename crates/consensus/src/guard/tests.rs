//! One real verifier among three puppets, who never vote and record all that it signs. It leads
//! view 1, which therefore never ends, and is handed a different transaction in each life. So if it
//! ever forgets its first proposal, it signs a second.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::types::{Finalize, Nullify, Proposal};
use commonware_consensus::types::View;
use commonware_p2p::Receiver;
use commonware_utils::non_empty;
use tokio::task::JoinSet;

use super::*;
use crate::links::Links;
use crate::message::{Message, Report, TICK};
use crate::runtime::Runtime;
use crate::tests::{committee, round};
use crate::types::{Finalization, to_signer};
use crate::{Anchor, Blocks, Class, Config, Timing};

const LEADER: usize = 1;
const PUPPETS: [usize; 3] = [0, 2, 3];

#[derive(Default)]
struct Script {
    votes: Vec<Vote>,
    /// How often the verifier has reported to a puppet that it has heard from.
    reports: usize,
    testify: bool,
    forgery: Option<Vote>,
    finalization: Option<Finalization>,
}

struct Stage {
    configs: Vec<Config>,
    genesis: Anchor,
    script: Arc<Mutex<Script>>,
    _puppets: JoinSet<()>,
    _folder: tempfile::TempDir,
}

impl Stage {
    /// Returns after the verifier's first life, in which it proposed.
    async fn after_a_vote() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (configs, genesis) = committee(folder.path());
        let script = Arc::<Mutex<Script>>::default();
        let puppets =
            PUPPETS.map(|at| puppet(configs[at].clone(), genesis.clone(), script.clone()));
        let stage = Self {
            configs,
            genesis,
            script,
            _puppets: puppets.into_iter().collect(),
            _folder: folder,
        };
        let verifier = stage.live("first", patient()).await;
        stage.until(|script| !script.votes.is_empty()).await;
        verifier.stop().await;
        assert_eq!(stage.proposals(), 1);
        stage
    }

    async fn live(&self, transaction: &'static str, timing: Timing) -> Blocks {
        let config = Config { timing, ..self.configs[LEADER].clone() };
        let (handle, blocks) = crate::start(config, self.genesis.clone()).await.unwrap();
        handle.submit(Class::Client, transaction.into()).unwrap();
        self.script.lock().unwrap().reports = 0;
        blocks
    }

    fn lose_data(&self) {
        std::fs::remove_dir_all(&self.configs[LEADER].data_dir).unwrap();
    }

    fn lose_journal(&self) {
        std::fs::remove_dir_all(self.configs[LEADER].secrets_dir.join("votes")).unwrap();
    }

    fn signer(&self, at: usize) -> Scheme {
        self.genesis.membership.era.signer(&to_signer(&self.configs[at].identity)).unwrap()
    }

    fn finalize(&self, view: u64) {
        let proposal = Proposal::new(round(view), View::zero(), Digest([1; 32]));
        let votes = PUPPETS.map(|at| Finalize::sign(&self.signer(at), proposal.clone()).unwrap());
        let finalization =
            Finalization::from_finalizes(&self.signer(0), non_empty![@votes.iter()], &Sequential);
        let mut script = self.script.lock().unwrap();
        (script.finalization, script.reports) = (Some(finalization.unwrap()), 0);
    }

    /// How many different blocks the verifier has voted for in view 1.
    fn proposals(&self) -> usize {
        let block = |vote: &Vote| match vote {
            Vote::Notarize(vote) if vote.view().get() == 1 => Some(vote.proposal.payload),
            _ => None,
        };
        BTreeSet::from_iter(self.script.lock().unwrap().votes.iter().filter_map(block)).len()
    }

    async fn until(&self, condition: impl Fn(&Script) -> bool) {
        let wait = async {
            while !condition(&self.script.lock().unwrap()) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
    }

    async fn until_it_casts(&self, expected: (u64, Kind)) {
        self.until(|script| script.votes.iter().any(|vote| cast(vote) == expected)).await;
    }
}

/// Timers under which a leader always gets to propose.
fn patient() -> Timing {
    let (leader_timeout_ms, view_timeout_ms, link_timeout_ms) = (100_000, 200_000, 300_000);
    Timing { leader_timeout_ms, view_timeout_ms, link_timeout_ms, ..Timing::default() }
}

async fn puppet(config: Config, genesis: Anchor, script: Arc<Mutex<Script>>) {
    let (_runtime, context) = Runtime::start(&config.data_dir, &config.timing).await.unwrap();
    let (mut links, _transactions) = Links::open(&context, &config).unwrap();
    let (_, mut votes) = links.votes.of(0).await.unwrap();
    links.connect(&config.peers[LEADER..=LEADER]).unwrap();
    let mut tick = tokio::time::interval(TICK);
    loop {
        tokio::select! {
            Ok((_, vote)) = votes.recv() => script.lock().unwrap().votes.push(Vote::decode(vote).unwrap()),
            Ok(_) = links.control.receive::<Message>() => script.lock().unwrap().reports += 1,
            _ = tick.tick() => {
                let script = script.lock().unwrap();
                let seen = script.votes.last().filter(|_| script.testify);
                let your_vote = script.forgery.as_ref().or(seen).cloned().map(Wire);
                links.control.broadcast(&Message::Report(Box::new(Report {
                    network: genesis.membership.era.network(),
                    finalization: script.finalization.clone().map(Wire),
                    testimony: Testimony { your_vote, ..Testimony::default() },
                    ..Report::default()
                })));
            }
        }
    }
}

#[tokio::test]
async fn with_its_data_lost_and_no_peer_telling_it_votes_on_but_not_twice() {
    let stage = Stage::after_a_vote().await;
    stage.lose_data();
    let verifier = stage.live("second", Timing::default()).await;
    stage.until_it_casts((1, Kind::Nullify)).await;
    assert_eq!(stage.proposals(), 1);
    verifier.stop().await;
}

#[tokio::test]
async fn with_its_journal_lost_it_is_silent_until_its_votes_are_history() {
    let stage = Stage::after_a_vote().await;
    stage.lose_data();
    stage.lose_journal();
    stage.script.lock().unwrap().testify = true;
    let verifier = stage.live("second", Timing::default()).await;
    stage.until(|script| script.reports > 60).await;
    stage.finalize(2);
    stage.until(|script| script.reports > 60).await;
    stage.finalize(3);
    stage.until_it_casts((4, Kind::Nullify)).await;
    assert_eq!(stage.proposals(), 1);
    let is_allowed = |vote| matches!(cast(vote), (1, Kind::Notarize) | (4, _));
    assert!(stage.script.lock().unwrap().votes.iter().all(is_allowed));
    verifier.stop().await;
}

#[tokio::test]
async fn neither_its_remembered_vote_nor_anothers_can_silence_it() {
    let stage = Stage::after_a_vote().await;
    stage.script.lock().unwrap().testify = true;
    let verifier = stage.live("second", Timing::default()).await;
    stage.until_it_casts((1, Kind::Nullify)).await;
    verifier.stop().await;

    let mut forgery = Nullify::sign::<Digest>(&stage.signer(0), round(99)).unwrap();
    forgery.attestation.signer = commonware_utils::Participant::new(LEADER as u32);
    stage.script.lock().unwrap().forgery = Some(Vote::Nullify(forgery));
    stage.finalize(1);
    let verifier = stage.live("third", Timing::default()).await;
    stage.until_it_casts((2, Kind::Nullify)).await;
    verifier.stop().await;
}

/// The limit of the guard, which is beyond f faults. It also shows that the puppets see a double vote.
#[tokio::test]
async fn with_its_journal_lost_and_every_peer_lying_it_does_vote_twice() {
    let stage = Stage::after_a_vote().await;
    stage.lose_journal();
    let verifier = stage.live("second", patient()).await;
    stage
        .until(|script| script.votes.iter().any(|vote| vote.encode() != script.votes[0].encode()))
        .await;
    assert_eq!(stage.proposals(), 2);
    verifier.stop().await;
}

/// See `journal/never-vote-twice.md`.
#[tokio::test]
#[should_panic(expected = "it has voted twice")]
async fn it_does_not_vote_twice_although_no_peer_can_show_it_the_vote_that_it_lost() {
    let stage = Stage::after_a_vote().await;
    stage.lose_journal();
    let verifier = stage.live("second", patient()).await;
    stage
        .until(|script| script.votes.iter().any(|it| it.encode() != script.votes[0].encode()))
        .await;
    verifier.stop().await;
    assert_eq!(stage.proposals(), 1, "it has voted twice");
}
