//! Rebuilding a catalogue: the gaps that are left to read, and the usage that the network forgets.

use metadata::{Renewed, now_ms};
use proof::{DataRoot, SectorRoot};
use protocol::{Contents, Window};

use super::sharing::{intent, join};
use super::*;

on_both! {
    a_catalogue_knows_what_it_lacks_once_a_rebuild_has_listed_its_gaps,
    each_claim_gets_its_own_certificate_when_a_restore_has_cut_a_segment_short,
    gaps_outlast_a_restart_and_later_writes_outrank_what_is_in_them,
    an_ended_tombstone_is_kept_while_a_gap_may_hold_what_it_hides,
    a_rebuild_from_a_statement_charges_every_write_exactly_once,
    a_statement_that_a_deposed_gateway_makes_erases_no_charge_of_its_successor,
    a_renewal_whose_entry_is_lost_with_the_catalogue_is_refunded_once,
    a_gap_does_not_swallow_a_longer_one_with_the_same_start,
    an_entry_that_had_ended_is_not_charged_for_again_when_it_is_read_again,
}

/// A sealed receipt for a version that is alone in sector 1, whose only segment has this root.
async fn sealed_under(version: usize, root: DataRoot) -> Arc<Receipt> {
    let label = &receipt(version, "file", file()).claim.entry.label;
    let mut sealed = Receipt::clone(&*saved_in(1, 100, label).await);
    sealed.claim.record.batch = root;
    sealed.claim.record.place = Place::in_segments(SectorId(1), &[root], 0, None).unwrap();
    let data_root = SectorRoot::of(&[root]);
    sealed.certificates[0].statement.contents = Contents::Segments { count: 1, data_root };
    Arc::new(sealed)
}

async fn each_claim_gets_its_own_certificate_when_a_restore_has_cut_a_segment_short(site: Site) {
    let catalogue = open(&site).await;
    let root = |byte| DataTree::build(&[byte; 64 * CHUNK_BYTES]).unwrap().root();
    // Each of three histories has certified the segment, the last for two files.
    let mut sealed = Vec::new();
    for (version, byte) in [(1, 1), (2, 2), (3, 3), (4, 3)] {
        sealed.push(sealed_under(version, root(byte)).await);
    }
    catalogue.record(sealed[0].clone()).await.unwrap();
    catalogue.record(saved_in(1, 100, &sealed[1].claim.entry.label).await).await.unwrap();
    catalogue.replace_receipt(sealed[1].clone()).await.unwrap();
    for receipt in &sealed[2..] {
        catalogue.record(receipt.clone()).await.unwrap();
    }
    for (version, given) in (1..).map(Serial).zip(&sealed) {
        let claim = catalogue.claim(version).await.unwrap().unwrap();
        assert!(catalogue.receipt(claim).await.unwrap() == **given, "version {}", version.0);
    }

    catalogue.forget_certificates(SectorId(1)).await.unwrap();
    let sql = "SELECT 1 FROM rival_certificates";
    assert!(!catalogue.db.read(move |db| sql::exists(db, sql, ())).await.unwrap());
}

fn gap(sector: u64) -> Gap {
    Gap::new(SectorId(sector), 0..8, SectorId(0))
}

async fn a_catalogue_knows_what_it_lacks_once_a_rebuild_has_listed_its_gaps(site: Site) {
    let (catalogue, run) = join(&site, "here").await;
    catalogue.add_gaps(&[gap(1)]).await.unwrap();
    assert!(!catalogue.knows_what_it_lacks().await.unwrap());
    let progress = Progress { listed: Vec::new(), next: SectorId(2), held: <_>::default() };
    catalogue.move_bookmark(run, progress).await.unwrap();
    assert!(catalogue.knows_what_it_lacks().await.unwrap());
    assert!(catalogue.has_gaps().await.unwrap());
}

async fn gaps_outlast_a_restart_and_later_writes_outrank_what_is_in_them(site: Site) {
    let (catalogue, _) = join(&site, "here").await;
    let second =
        Gap { own_root: Some(proof::SectorRoot::of(&[proof::DataRoot([2; 32])])), ..gap(2) };
    catalogue.add_gaps(&[gap(1), second.clone()]).await.unwrap();
    assert_eq!(catalogue.unread_sectors().await.unwrap(), []);
    catalogue.narrow_gap(gap(1), Vec::new()).await.unwrap();
    catalogue.narrow_gap(second.clone(), vec![3..4, 6..7]).await.unwrap();

    let (catalogue, run) = join(&site, "here").await;
    let left = [6..7, 3..4].map(|segments| Gap { segments, has_failed: true, ..second });
    assert_eq!(catalogue.gaps().await.unwrap(), left);
    catalogue.number_from(protocol::Tick(1)).await.unwrap();
    catalogue.become_level(run, run).await.unwrap();
    assert_eq!(catalogue.unread_sectors().await.unwrap(), [SectorId(2)]);

    // The gateway that wrote into the gap had a clock that ran a day ahead.
    let unread = Serial((now_ms() + 24 * 3600 * 1000) * 1000);
    let (later, _) = catalogue.begin(intent(run, "key", "a")).await.unwrap();
    assert!(unread < later);
    catalogue.record(receipt(later.0 as usize, "key", file())).await.unwrap();
    assert_eq!(catalogue.new_statement(Statement::default(), Window(0)).await.unwrap(), None);
    catalogue.record(receipt(unread.0 as usize, "key", Kind::Deletion)).await.unwrap();
    assert_eq!(catalogue.version(&bucket().key("key"), None).await.unwrap().unwrap().id, later);

    for gap in left {
        catalogue.narrow_gap(gap, Vec::new()).await.unwrap();
    }
    assert!(!catalogue.has_gaps().await.unwrap());
}

async fn an_ended_tombstone_is_kept_while_a_gap_may_hold_what_it_hides(site: Site) {
    let catalogue = open(&site).await;
    catalogue.add_gaps(&[gap(1)]).await.unwrap();
    catalogue.record(receipt(2, "key", Kind::Deletion)).await.unwrap();
    catalogue.end_term(Serial(2), Window(9)).await.unwrap();
    catalogue.record(receipt(1, "key", file())).await.unwrap();
    assert!(catalogue.list_objects(Query::all(bucket())).await.unwrap().items.is_empty());
}

async fn a_rebuild_from_a_statement_charges_every_write_exactly_once(site: Site) {
    let folder = tempfile::tempdir().unwrap();
    let (lost, run) = join(&file_in(&folder), "here").await;
    let write = async |key| {
        let intent = Intent { credit: Credits::MAX_SUPPLY, ..intent(run, key, "a") };
        receipt(lost.begin(intent).await.unwrap().0.0 as usize, key, file())
    };
    let (ended, in_flight, kept) = (write("a").await, write("b").await, write("c").await);
    lost.record(ended).await.unwrap();
    lost.record(kept.clone()).await.unwrap();
    let statement = lost.new_statement(Statement::default(), Window(0)).await.unwrap().unwrap();
    assert_eq!(lost.new_statement(statement.clone(), Window(0)).await.unwrap(), None);

    let (rebuilt, receipts) = (open(&site).await, [in_flight, kept, write("d").await]);
    for catalogue in [&lost, &rebuilt, &rebuilt] {
        catalogue.restore_usage(statement.clone()).await.unwrap();
        for receipt in &receipts {
            catalogue.record(receipt.clone()).await.unwrap();
        }
        let usage = catalogue.usage("lab".into()).await.unwrap();
        assert_eq!(usage, Usage { spent: Credits(28), bytes: 40, versions: 4 });
    }
}

async fn spent(catalogue: &Catalogue) -> u64 {
    catalogue.usage("lab".into()).await.unwrap().spent.0
}

async fn a_statement_that_a_deposed_gateway_makes_erases_no_charge_of_its_successor(site: Site) {
    let folder = tempfile::tempdir().unwrap();
    let (deposed, successor) = (open(&site).await, open(&file_in(&folder)).await);
    let an_hour_ago = (now_ms() as usize - 3_600_000) * 1000;
    let [ours, theirs] = [(0, "a"), (2, "b")].map(|(n, key)| receipt(an_hour_ago + n, key, file()));
    deposed.record(ours.clone()).await.unwrap();
    for receipt in [&ours, &theirs] {
        successor.record(receipt.clone()).await.unwrap();
    }
    let written = successor.new_statement(Statement::default(), Window(0)).await.unwrap().unwrap();
    deposed.new_statement(written.clone(), Window(0)).await.unwrap().unwrap();

    deposed.restore_usage(written).await.unwrap();
    deposed.record(theirs).await.unwrap();
    assert_eq!(spent(&deposed).await, 14);
}

async fn a_renewal_whose_entry_is_lost_with_the_catalogue_is_refunded_once(site: Site) {
    let folder = tempfile::tempdir().unwrap();
    let (lost, rebuilt) = (open(&file_in(&folder)).await, open(&site).await);
    let renewal = |version, paid| {
        receipt(
            version,
            "",
            Kind::Renewal(vec![Renewed { version: Serial(1), paid: Window(paid) }]),
        )
    };
    let [file, ended, found, forgotten] =
        [receipt(1, "a", file()), renewal(2, 150), renewal(3, 200), renewal(4, 250)];
    for receipt in [&file, &ended, &found, &forgotten] {
        lost.record(receipt.clone()).await.unwrap();
    }
    let statement = lost.new_statement(Statement::default(), Window(0)).await.unwrap().unwrap();
    let refund = async |it: &Catalogue| it.refund_lost_renewals(Some(Window(150))).await.unwrap().0;
    assert_eq!(refund(&lost).await, 0);

    rebuilt.restore_usage(statement.clone()).await.unwrap();
    rebuilt.add_gaps(&[gap(1)]).await.unwrap();
    rebuilt.record(file).await.unwrap();
    assert_eq!(refund(&rebuilt).await, 0, "the gap may hold any of them");
    rebuilt.record(found).await.unwrap();
    rebuilt.narrow_gap(gap(1), Vec::new()).await.unwrap();
    assert_eq!([refund(&rebuilt).await, refund(&rebuilt).await], [7, 0]);
    rebuilt.restore_usage(statement).await.unwrap();
    rebuilt.record(renewal(5, 250)).await.unwrap();
    assert_eq!((refund(&rebuilt).await, spent(&rebuilt).await), (0, spent(&lost).await));
}

async fn a_gap_does_not_swallow_a_longer_one_with_the_same_start(site: Site) {
    let catalogue = open(&site).await;
    let short = Gap { segments: 0..3, floor: SectorId(1), ..gap(1) };
    for gap in [&short, &gap(1), &short] {
        catalogue.add_gaps(std::slice::from_ref(gap)).await.unwrap();
    }
    catalogue.narrow_gap(short, Vec::new()).await.unwrap();
    assert_eq!(catalogue.gaps().await.unwrap(), [gap(1)]);
}

async fn an_entry_that_had_ended_is_not_charged_for_again_when_it_is_read_again(site: Site) {
    let (catalogue, ended) = (open(&site).await, receipt(2, "key", file()));
    catalogue.record(ended.clone()).await.unwrap();
    catalogue.new_statement(Statement::default(), Window(0)).await.unwrap().unwrap();
    catalogue.end_term(Serial(2), Window(9)).await.unwrap();
    assert!(catalogue.claim(Serial(2)).await.unwrap().is_none());
    catalogue.record(ended).await.unwrap();
    assert_eq!(spent(&catalogue).await, 7);
}

#[tokio::test]
async fn each_holder_of_the_key_outranks_all_that_an_earlier_one_wrote_whatever_the_clocks_say() {
    use protocol::Tick;
    use serials::TICKS_PER_RESTORE;

    let mut last = Serial((now_ms() + 10 * 365 * 24 * 3600 * 1000) * 1000);
    for tick in [1, 2, 500_000_000, TICKS_PER_RESTORE + 1, 255 * TICKS_PER_RESTORE + 1] {
        let folder = tempfile::tempdir().unwrap();
        let (catalogue, run) = join(&file_in(&folder), "here").await;
        catalogue.number_from(Tick(tick)).await.unwrap();
        catalogue.become_level(run, run).await.unwrap();
        let (first, _) = catalogue.begin(intent(run, "key", "a")).await.unwrap();
        assert!(first > last, "at tick {tick}");
        last = Serial(first.0 + 2 * 100_000);
    }
}
