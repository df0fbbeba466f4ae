//! Pairs of writes at two gateways, of which the second was prepared before the first took its turn.

use metadata::encryption::CustomerKey;
use metadata::lock::{BucketLock, Lock, LockRecord, Period};
use metadata::settings::Settings;
use metadata::{PartId, Tags};
use protocol::RetentionMode;

use super::*;

on_both! {
    a_copy_carries_no_tags_that_are_being_replaced_or_have_been,
    either_a_bucket_is_deleted_or_a_version_in_it_is_locked,
    a_write_does_not_join_one_whose_lock_has_changed_since,
    a_file_is_prepared_again_if_its_bucket_s_default_has_changed,
    a_file_is_priced_again_if_its_bytes_were_saved_meanwhile,
    a_resent_encrypted_part_takes_nothing_from_under_a_completion,
}

/// Two gateways, and a bucket whose key `a` has version 3.
struct Race([(Catalogue, RunId); 2]);

impl Race {
    async fn new(site: &Site) -> Self {
        let race = Self([sharing::join(site, "here").await, sharing::join(site, "there").await]);
        race.land(Serial(1), "", Kind::Bucket).await;
        race.land(Serial(3), "a", file()).await;
        race
    }

    async fn begin(&self, at: usize, key: &str, fill: impl FnOnce(&mut Intent)) -> (Serial, Turn) {
        let (catalogue, run) = &self.0[at];
        let mut intent = Intent::bare(*run, bucket().key(key), Credits::ZERO, SectorId(0));
        fill(&mut intent);
        catalogue.begin(intent).await.unwrap()
    }

    async fn turn_on(&self, premises: Premises) -> Turn {
        self.begin(0, "a", |it| it.premises = premises).await.1
    }

    async fn land(&self, version: Serial, key: &str, kind: Kind) {
        self.0[1].0.record(receipt(version.0 as usize, key, kind)).await.unwrap();
    }
}

async fn a_copy_carries_no_tags_that_are_being_replaced_or_have_been(site: Site) {
    let (race, version) = (Race::new(&site).await, Serial(3));
    let tags = Tags::from([("state".into(), "withdrawn".into())]);
    let copy = async |to, tags| {
        let basis = Basis { version, is_newest: false, tags: Some(tags) };
        race.begin(0, to, |it| it.basis = Some(basis)).await.1
    };
    let (change, _) = race.begin(1, "a", |it| it.retags = Some(version)).await;
    assert_eq!(copy("a", Tags::new()).await, Turn::Outdated);
    race.land(change, "a", Kind::Tags { file: version, tags: tags.clone() }).await;
    for to in ["a", "b"] {
        assert_eq!(copy(to, Tags::new()).await, Turn::Outdated);
    }
    race.land(Serial(5), "a", file()).await;
    assert_eq!(copy("a", tags).await, Turn::Go);
}

async fn either_a_bucket_is_deleted_or_a_version_in_it_is_locked(site: Site) {
    let (race, file) = (Race::new(&site).await, Serial(3));
    race.land(Serial(5), "a", Kind::Deletion).await;
    let (set_aside, from_reserve) = (Credits::ZERO, Credits::ZERO);
    let change = LockChange { file, replaces: file, set_aside, from_reserve, releases: false };
    let lock = async || race.begin(0, "a", |it| it.condition = Some(Condition::Lock(change))).await;
    let deletion = |it: &mut Intent| {
        it.deletes_bucket = true;
        it.fingerprint = Some(fingerprint(&Kind::Deletion, Vec::new()));
    };

    let (locking, turn) = lock().await;
    assert_eq!((turn, race.begin(1, "", deletion).await.1), (Turn::Go, Turn::BucketContended));
    race.0[0].0.withdraw(locking).await.unwrap();
    let (deleting, turn) = race.begin(1, "", deletion).await;
    assert_eq!((turn, lock().await.1), (Turn::Go, Turn::BucketContended));
    race.land(deleting, "", Kind::Deletion).await;
    assert_eq!(lock().await.1, Turn::NoSuchBucket);
}

async fn a_write_does_not_join_one_whose_lock_has_changed_since(site: Site) {
    let (race, file) = (Race::new(&site).await, Serial(3));
    let retry = |it: &mut Intent| {
        it.fingerprint = Some(blake3::hash(b"a"));
        it.unheard = Some(file);
    };
    assert_eq!(race.begin(0, "a", retry).await.0, file);
    let record = LockRecord { file, lock: Lock::default(), paid: Window(100), was_listed: true };
    race.land(Serial(5), "a", Kind::Lock(record)).await;
    assert_eq!(race.begin(0, "a", retry).await.1, Turn::Go);
}

async fn a_file_is_prepared_again_if_its_bucket_s_default_has_changed(site: Site) {
    let race = Race::new(&site).await;
    let lock = BucketLock { default: Some((RetentionMode::Compliance, Period::Years(10))) };
    let under = |lock| Premises { default_lock: Some(lock), ..Premises::default() };
    assert_eq!(race.turn_on(under(BucketLock::default())).await, Turn::Go);
    let settings = Settings { object_lock: Some(lock), ..Settings::default() };
    race.land(Serial(5), "", Kind::Settings(settings.into())).await;
    assert_eq!(race.turn_on(under(BucketLock::default())).await, Turn::Stale);
    assert_eq!(race.turn_on(under(lock)).await, Turn::Go);
}

/// The fixture's file has no parts, so an empty list of checksums means its bytes.
async fn a_file_is_priced_again_if_its_bytes_were_saved_meanwhile(site: Site) {
    let (race, other) = (Race::new(&site).await, protocol::Checksum([1; 32]));
    for (seen, checksums, turn) in
        [(0, vec![], Turn::Stale), (3, vec![], Turn::Go), (0, vec![other], Turn::Go)]
    {
        let new_bytes = Some((Serial(seen), checksums));
        assert_eq!(race.turn_on(Premises { new_bytes, ..Premises::default() }).await, turn);
    }
}

async fn a_resent_encrypted_part_takes_nothing_from_under_a_completion(site: Site) {
    let race = Race::new(&site).await;
    let there = &race.0[1].0;
    let upload = there.add_upload(bucket().key("a"), Plan::default()).await.unwrap();
    let send = async |sending: u8| {
        let part = Part {
            size_bytes: 10,
            blake3: protocol::Checksum([sending; 32]),
            md5: [0; 16],
            checksum: None,
            modified_ms: 0,
            encryption: Some(CustomerKey([0; 32]).new_part()),
        };
        let file = Spooled { part: part.id(upload, 1), sending: sending.into() };
        (file.part, there.add_part(part, file).await.unwrap())
    };
    let complete = async |part: PartId| {
        let fill = |it: &mut Intent| {
            it.upload = Some(upload);
            it.premises.parts = vec![part];
        };
        race.begin(0, "a", fill).await.1
    };
    let ((first, _), (second, _)) = (send(1).await, send(2).await);
    assert_eq!([complete(first).await, complete(second).await], [Turn::Outdated, Turn::Go]);
    assert_eq!(send(3).await.1, Added::Needless);
    assert!(there.spooled(second).await.unwrap().is_some());
}
