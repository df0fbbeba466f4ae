//! No secret reaches a log, even at the most talkative level, or a file that others may read.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use rig::{Rig, Setup, random_bytes};
use walkdir::WalkDir;

use crate::damage::three_nodes;

/// Enough to be no accident, and whole in base64.
const TELLTALE_BYTES: usize = 15;

pub(crate) fn files(rig: &Rig) -> impl Iterator<Item = PathBuf> {
    let entries = WalkDir::new(rig.path("")).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path)
}

/// The rig's own folder does not count, since an operator's need not be private.
fn others_may_read(rig: &Rig, file: &Path) -> bool {
    let mode = |path: &Path| path.metadata().unwrap().permissions().mode();
    let mut folders = file.ancestors().skip(1).take_while(|folder| **folder != rig.path(""));
    mode(file) & 0o044 != 0 && folders.all(|folder| mode(folder) & 0o011 != 0)
}

/// The ways in which a program is likely to write out the start of some bytes.
pub(crate) fn spellings(secret: &[u8]) -> [Vec<u8>; 6] {
    let start = &secret[..TELLTALE_BYTES];
    let list = format!("{start:?}").trim_matches(['[', ']']).to_owned();
    let [hex, upper, base64] =
        [hex::encode(start), hex::encode_upper(start), BASE64_STANDARD.encode(start)];
    [
        start.into(),
        hex.into(),
        upper.into(),
        base64.into(),
        list.replace(' ', "").into(),
        list.into(),
    ]
}

fn keys_and_shares(rig: &Rig) -> Vec<(String, Vec<u8>)> {
    let secret_in = |file: PathBuf| {
        let (name, label) = (file.file_name()?.to_str()?, file.display().to_string());
        if name.starts_with("share-") {
            // The file ends with the scalar.
            let bytes = fs::read(&file).unwrap();
            return Some((label, bytes[bytes.len() - 32..].to_vec()));
        }
        name.ends_with(".key").then(|| (label, daemon::load_key(&file).unwrap().seed().to_vec()))
    };
    files(rig).filter_map(secret_in).collect()
}

#[tokio::test]
async fn no_secret_is_in_a_log_at_trace_level_or_in_a_file_that_others_may_read() {
    check_secrets(three_nodes()).await;
}

#[tokio::test]
async fn no_secret_is_in_a_log_when_the_catalogue_is_in_postgres() {
    check_secrets(Setup { postgres: true, ..three_nodes() }).await;
}

async fn check_secrets(setup: Setup) {
    let rig = Setup { log_filter: Some("trace"), ..setup }.start().await;
    let bytes = random_bytes(200_000);
    let receipt = rig.save("file", &bytes).await;
    rig.read("file").await.unwrap();
    rig.cli(["receipt", "s3://lab/file", "--out=receipt"]).await.ok();
    rig.stop().await;
    assert!(rig.processes().iter().all(|process| process.log().contains("TRACE")));

    let mut secrets = keys_and_shares(&rig);
    assert_eq!(secrets.len(), 8 + 3 + 1 + 4, "members, operators, the treasury and shares");
    secrets.extend([
        ("an access key".into(), rig.credentials().secret().into()),
        ("a file's key".into(), receipt.claim.entry.parts()[0].key.0.into()),
        ("a record's key".into(), receipt.claim.record.key.0.into()),
        ("a file's bytes".into(), bytes.into()),
    ]);
    let is_log = |file: &Path| file.to_string_lossy().ends_with("log");
    let mut leaks = Vec::new();
    for file in files(&rig).filter(|file| is_log(file) || others_may_read(&rig, file)) {
        let text = fs::read(&file).unwrap();
        let has = |spelling: &Vec<u8>| memchr::memmem::find(&text, spelling).is_some();
        let leaked = secrets.iter().filter(|(_, secret)| spellings(secret).iter().any(has));
        leaks.extend(leaked.map(|(name, _)| format!("{name} is in {}", file.display())));
    }
    assert!(leaks.is_empty(), "{leaks:#?}");
}
