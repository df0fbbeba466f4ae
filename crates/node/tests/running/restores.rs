//! One segment under backups of the ledger that have different numbers of its batches. Only node 0
//! has it, so whatever is kept or made again is from that node's own disk.

use deleting::AUDITS;
use proof::SealedRoot;
use protocol::calls::question::{IDS_PER_HISTORY, RosterOf};

use super::*;

impl Rig {
    /// Node 0 has sealed two batches, and then only the first for an older backup. Also returns the
    /// roots of the long and the short seal.
    async fn cut_short() -> (Self, [Masked; 2], [SealedRoot; 2]) {
        let (rig, batches) = Self::with_tail().await;
        let mut seals = Vec::new();
        for (known, forgotten_pages) in [(&batches[..], 0), (&batches[..1], 1)] {
            rig.record(known, None);
            rig.complete(0, known).await;
            seals.push(*rig.seal_commits(0, 0).last().unwrap());
            rig.record(known, seals.last().copied());
            rig.edit_tails(0, |tails| tails.segments.clear());
            until(async || rig.masked_pages(0).await == forgotten_pages).await;
        }
        (rig, batches, [seals[0], seals[1]])
    }

    /// Has the ledger say that the sector is one segment of these batches, with node 0's seal if any.
    fn record(&self, batches: &[Masked], seal: Option<SealedRoot>) {
        let mut book = self.book();
        book.data_roots = Some(vec![data_root(batches)]);
        let sector = book.sectors.get_mut(&SECTOR).unwrap();
        sector.data_root = SectorRoot::of(&[data_root(batches)]);
        sector.seats[0].commitment = Commitment::of(seal.as_slice());
        sector.seats[0].unsealed = seal.is_none().into();
    }

    /// Waits until node 0 has sealed exactly these batches, and checks that it serves the segment.
    async fn until_it_holds(&self, batches: &[Masked]) {
        let list = ListHeldRoots { replica: replica(0) };
        until(async || self.call(&self.owner, 0, list).await[0] == Some(data_root(batches))).await;
        assert!(data_root(batches).matches(&self.read_segment(&self.verifier).await.unwrap()));
    }

    async fn reads_all(&self, batches: &[Masked]) {
        for masked in batches {
            self.read_batch(&self.owner, masked, None).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_that_was_cut_short_is_made_again_for_a_newer_backup_that_has_it_sealed() {
    let (mut rig, batches, [long, _]) = Rig::cut_short().await;
    rig.record(&batches, Some(long));
    rig.until_it_holds(&batches).await;
    until(async || rig.masked_pages(0).await == 0).await;
    rig.restart(0).await;
    assert!(rig.proves(0).await);
    rig.reads_all(&batches).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_that_was_cut_short_is_made_again_for_a_newer_backup_that_awaits_its_seal() {
    let (rig, batches, [long, _]) = Rig::cut_short().await;
    rig.record(&batches, None);
    rig.complete(0, &batches).await;
    assert_eq!(rig.seal_commits(0, 0).last(), Some(&long));
    rig.until_it_holds(&batches).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_that_was_cut_short_is_made_again_for_a_newer_backup_that_awaits_its_check() {
    let (rig, batches, _) = Rig::cut_short().await;
    rig.record(&batches, None);
    let due = Tick(2 * IDS_PER_HISTORY);
    let tail = TailSegment { due, ..rig.tail(&batches, Stage::Committed) };
    rig.edit_tails(0, |tails| tails.segments = vec![tail]);
    rig.until_it_holds(&batches).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_that_was_cut_short_is_made_again_although_its_replica_has_been_replaced() {
    let (mut rig, batches, [long, _]) = Rig::cut_short().await;
    rig.stop_and_wait(0).await;
    rig.record(&batches, Some(long));
    rig.edit_sector(|sector| {
        sector.retired.push(sector.seats[0].clone());
        sector.seats[0].replica = replica(3);
        sector.seats[0].node = rig.nodes[3].peer.clone();
        sector.seats[0].unsealed = 1;
    });
    rig.restart(0).await;
    rig.until_it_holds(&batches).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_is_cut_short_again_for_a_backup_that_has_it_sealed_so_and_no_batch_is_lost() {
    let (mut rig, batches, [long, short]) = Rig::cut_short().await;
    rig.record(&batches, Some(long));
    rig.until_it_holds(&batches).await;
    until(async || rig.masked_pages(0).await == 0).await;

    rig.record(&batches[..1], Some(short));
    rig.until_it_holds(&batches[..1]).await;
    rig.wait_for_calls::<RosterOf>(AUDITS).await;
    rig.restart(0).await;
    assert!(rig.proves(0).await);
    rig.reads_all(&batches).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_audits_itself_as_soon_as_the_ledger_is_restored() {
    let rig = Rig::with_profile(1, |profile| profile.window_slots = 10_000).await;
    // The audits at the nodes' start cannot account for so many.
    for _ in 0..=rig.nodes.len() {
        let before = rig.book().times_asked::<RosterOf>();
        rig.edit_tails(0, |tails| tails.version += IDS_PER_HISTORY);
        until(async || rig.book().times_asked::<RosterOf>() > before).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an honest node failed a challenge")]
async fn a_segment_that_was_cut_short_is_proved_before_it_is_made_again() {
    let (rig, batches, [long, _]) = Rig::cut_short().await;
    // The challenge comes before the node has heard of the newer backup.
    rig.book().halted = true;
    rig.record(&batches, Some(long));
    let (replica, layout) = (replica(0), Layout::new(SEGMENT_BYTES).unwrap());
    let challenge = Challenge { round: RoundId(1), targets: vec![Target::sealed(replica, 1, 0)] };
    let opening = rig.call(&rig.verifier, 0, challenge).await.openings.remove(0);
    let is_proved =
        opening.is_some_and(|it| it.verify(&Commitment::of(&[long]), &layout, 1, 0).is_ok());
    assert!(is_proved, "an honest node failed a challenge");
}

/// The verifiers may die just after they have saved a batch, before any node has seen it listed.
#[tokio::test(flavor = "multi_thread")]
async fn a_challenged_batch_that_a_restored_ledger_does_not_have_outlasts_the_trash_period() {
    let (rig, batches) = Rig::with_tail().await;
    let bytes = vec![3; PAGE_BYTES].into();
    let call = MaskBatch { first_page: 3, pad: Some(batches[0].pad), ..first_batch(0, bytes) };
    let last = rig.mask(0, call).await.unwrap();
    assert!(rig.proves_masked(&last).await);

    rig.edit_tails(0, |tails| tails.version += IDS_PER_HISTORY);
    rig.complete(0, &batches).await;
    rig.edit_tails(0, |tails| tails.segments.clear());
    until(async || rig.masked_pages(0).await <= 1).await;
    rig.wait_for_calls::<RosterOf>(AUDITS).await;
    rig.reads_all(&[batches[0], batches[1], last]).await;
}
