//! Connections to PostgreSQL that break, and what may be behind the next ones.

use std::sync::atomic::{AtomicBool, Ordering};

use ::database::Postgres;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

use super::sharing::{intent, join};
use super::*;

async fn has_the_file(catalogue: &Catalogue) -> Result<bool> {
    Ok(catalogue.version(&bucket().key("key"), None).await?.is_some())
}

async fn assert_gives_up(catalogue: &Catalogue) {
    assert!(has_the_file(catalogue).await.is_err());
    catalogue.until_broken().await;
}

#[tokio::test]
async fn closed_connections_and_restarts_fail_no_call() {
    let server = Postgres::start();
    let ((catalogue, run), read_only) =
        (join(&site_of(&server), "here").await, open(&site_of(&server)).await);
    catalogue.record(receipt(1, "key", file())).await.unwrap();
    server.run(
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
         WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()",
    );
    for catalogue in [&catalogue, &read_only] {
        let answers = join_all((0..50).map(|_| has_the_file(catalogue))).await;
        assert!(answers.into_iter().all(Result::unwrap));
    }
    for (key, end) in [("crash", Postgres::kill as fn(_)), ("stop", Postgres::stop)] {
        end(&server);
        let restart = async { server.restart() };
        let (read, write, ()) =
            tokio::join!(has_the_file(&catalogue), catalogue.begin(intent(run, key, "a")), restart);
        assert_eq!((read.unwrap(), write.unwrap().1), (true, Turn::Go));
    }
}

#[tokio::test]
async fn a_backup_that_lacks_our_last_commit_is_not_believed() {
    let server = Postgres::start();
    let (catalogue, _) = join(&site_of(&server), "here").await;
    let backup = server.back_up();
    catalogue.record(receipt(1, "key", file())).await.unwrap();
    server.replace_disk(Some(&backup));
    assert_gives_up(&catalogue).await;
}

#[tokio::test]
async fn nor_is_one_that_has_all_of_ours_but_lacks_another_gateway_s() {
    let server = Postgres::start();
    let (here, _) = join(&site_of(&server), "here").await;
    let (there, _) = join(&site_of(&server), "there").await;
    let backup = server.back_up();
    there.record(receipt(1, "key", file())).await.unwrap();
    server.replace_disk(Some(&backup));
    tokio::join!(assert_gives_up(&here), assert_gives_up(&there));
}

#[tokio::test]
async fn nor_is_a_dump_that_is_restored_under_open_connections() {
    for writes_first in [false, true] {
        let server = Postgres::start();
        let (catalogue, run) = join(&site_of(&server), "here").await;
        let dump = server.dump_as_inserts();
        catalogue.record(receipt(1, "key", file())).await.unwrap();
        server.restore_from(&dump);
        assert!(!writes_first || catalogue.begin(intent(run, "key", "a")).await.is_err());
        assert_gives_up(&catalogue).await;
    }
}

#[tokio::test]
async fn nor_is_a_standby_that_has_been_promoted() {
    let server = Postgres::start();
    let (catalogue, _) = join(&site_of(&server), "here").await;
    let standby = server.back_up();
    std::fs::write(standby.join("standby.signal"), "").unwrap();
    server.replace_disk(Some(&standby));
    server.run("SELECT pg_promote()");
    assert_gives_up(&catalogue).await;
}

/// Passes bytes on, but hangs up in place of the first message with `COMMIT` once it is `armed`.
/// Given a `substitute`, it sends that in place of the server's word that the commit is done.
async fn relay(
    mut from: impl AsyncReadExt + Unpin,
    mut to: impl AsyncWriteExt + Unpin,
    armed: &AtomicBool,
    substitute: Option<&[u8]>,
) {
    const DONE: &[u8] = b"C\0\0\0\x0bCOMMIT\0";
    let mut bytes = Vec::with_capacity(1 << 16);
    while from.read_buf(&mut bytes).await.is_ok_and(|count| count > 0) {
        let is_commit = bytes.windows(7).any(|word| word == b"COMMIT\0");
        if is_commit && armed.swap(false, Ordering::SeqCst) {
            let Some(substitute) = substitute else { return };
            let at = bytes.windows(DONE.len()).position(|it| it == DONE).unwrap();
            bytes.splice(at..at + DONE.len(), substitute.iter().copied());
        }
        if to.write_all(&bytes).await.is_err() {
            return;
        }
        bytes.clear();
    }
}

#[tokio::test]
async fn a_write_is_made_once_whether_its_commit_or_the_answer_is_lost() {
    assert_each_write_is_made_once(&[0, 1], None).await;
}

#[tokio::test]
async fn a_commit_that_is_made_and_then_reported_as_cancelled_is_a_success() {
    assert_each_write_is_made_once(
        &[1],
        Some(b"E\0\0\0\x25SERROR\0VERROR\0C57014\0Mcanceling\0\0"),
    )
    .await;
}

/// Harms one commit in each of these directions: 0 is to the server, and 1 is from it.
async fn assert_each_write_is_made_once(directions: &[usize], substitute: Option<&'static [u8]>) {
    let (server, folder) = (Postgres::start(), tempfile::tempdir().unwrap());
    let socket = server.data_dir().with_file_name(".s.PGSQL.5432");
    let listener = UnixListener::bind(folder.path().join(socket.file_name().unwrap())).unwrap();
    let armed: &[AtomicBool; 2] = Box::leak(Box::default());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (up, down) =
                (client.into_split(), UnixStream::connect(&socket).await.unwrap().into_split());
            let both = [
                Box::pin(relay(up.0, down.1, &armed[0], None)),
                Box::pin(relay(down.0, up.1, &armed[1], substitute)),
            ];
            tokio::spawn(async { drop(futures::future::select_all(both).await) });
        }
    });
    let url = format!("postgresql:///postgres?user=gateway&host={}", folder.path().display());
    let (catalogue, _) = join(&Site::Postgres(Link { url, ca_file: None }), "here").await;
    let add = |db: Db| db.batch("UPDATE head SET sweep_from = sweep_from + 1");
    for (count, direction) in (1..).zip(directions.iter().map(|it| &armed[*it])) {
        direction.store(true, Ordering::SeqCst);
        catalogue.db.write(add).await.unwrap();
        assert!(!direction.load(Ordering::SeqCst), "the connection was not cut");
        assert_eq!(server.run("SELECT sweep_from FROM head"), format!("{count}\n"));
    }
}
