//! `-` in the place of a path is standard input or output, or is refused. It never names a file.

use std::fs;

use rig::{BUCKET, Rig, binary, random_bytes, stand_in};

use crate::interceptor::{Verdict, intercepted};

/// Whether a command succeeded, and exactly what it wrote to standard output.
async fn piped(rig: &Rig, args: &[&str]) -> (bool, Vec<u8>) {
    let output = rig.command(binary()).args(args).output().await.unwrap();
    assert!(!rig.path("-").is_file(), "{args:?} made a file");
    (output.status.success(), output.stdout)
}

#[tokio::test]
async fn get_writes_a_file_and_nothing_else_by_either_route() {
    let rig = stand_in().await;
    for size_bytes in [0, 1, 1_000_000] {
        let (bytes, key) = (random_bytes(size_bytes), format!("file-{size_bytes}"));
        let url = &format!("s3://lab/{key}");
        rig.save(&key, &bytes).await;
        let (_, receipt) = piped(&rig, &["receipt", url, "--out=-"]).await;
        fs::write(rig.path("receipt"), receipt).unwrap();
        for from in [url, "receipt"] {
            assert!(piped(&rig, &["get", from, "-"]).await == (true, bytes.to_vec()), "{from}");
        }
    }
    assert_eq!(fs::read_dir(rig.path("devnet/receipts/lab")).unwrap().count(), 3);
}

#[tokio::test]
async fn get_decrypts_what_it_writes() {
    let (rig, url, bytes) = (stand_in().await, "s3://lab/file", random_bytes(300_000));
    fs::write(rig.path("key"), random_bytes(32)).unwrap();
    fs::write(rig.path("file"), &bytes).unwrap();
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    // The second upload has other ciphertext than the receipt that was kept of the first.
    for _ in 0..2 {
        rig.aws(["s3", "cp", "file", url, "--sse-c=AES256", "--sse-c-key=fileb://key"]).await.ok();
        assert_eq!(piped(&rig, &["get", url, "-"]).await, (false, Vec::new()));
        let get = ["get", url, "-", "--sse-c-key-file=key"];
        assert!(piped(&rig, &get).await == (true, bytes.to_vec()));
    }
}

#[tokio::test]
async fn get_writes_no_byte_that_has_not_passed_its_check() {
    let (rig, text) = (stand_in().await, "a".repeat(200_000));
    rig.save("file", &text.clone().into()).await;
    let spoilt = [text[1..].to_owned() + "b", text[1..].into(), text.clone() + "b", "b".into()];
    for body in spoilt {
        let body: &str = body.leak();
        let spoil = |line: &str| match line.starts_with("GET /lab/file?") {
            true if !line.contains("receipt") => Verdict::Serve(body),
            _ => Verdict::Carry,
        };
        let ran = intercepted(&rig, &["get", "s3://lab/file", "-"], spoil).await;
        ran.fails_with("the output is incomplete");
        assert!(text.starts_with(&ran.stdout), "a wrong byte was written");
        assert!(ran.stdout.len() < text.len() - 1 || body.len() > text.len());
    }
}

#[tokio::test]
async fn get_writes_no_change_that_the_lab_has_not_accepted() {
    let (rig, get) = (stand_in().await, ["get", "s3://lab/file", "-"]);
    fs::write(rig.path("file"), "monday").unwrap();
    rig.cli(["put", "file", "s3://lab/"]).await.ok();
    rig.save("file", &"monday".into()).await;
    assert_eq!(rig.cli(get).await.ok(), "monday");
    rig.save("file", &"friday".into()).await;
    let ran = rig.cli(get).await;
    ran.fails_with("--accept-changes");
    assert_eq!(ran.stdout, "");
    assert_eq!(rig.cli([&get[..], &["--accept-changes"]].concat()).await.ok(), "friday");
}

#[tokio::test]
async fn whatever_cannot_take_a_dash_refuses_it() {
    let rig = stand_in().await;
    rig.save("run/file", &"bytes".into()).await;
    rig.cli(["receipts", "s3://lab", "--receipts=kept"]).await.ok();
    let dash = "cannot stand for standard input or output";
    let refusals = [
        ("get s3://lab/run -", "a folder cannot go"),
        ("get kept/lab -", "a folder cannot go"),
        ("get s3://lab/run/file - --json", "leave one out"),
        ("receipt s3://lab/run/file --out=- --json", "leave one out"),
        ("get - out", dash),
        ("get s3://lab/run/file out --receipts=-", dash),
        ("get s3://lab/run/file out --sse-c-key-file=-", dash),
        ("audit s3://lab --out=-", dash),
        ("receipts s3://lab --data=-", dash),
        ("verify -", dash),
        ("key new -", dash),
    ];
    for (command, words) in refusals {
        let ran = rig.cli(command.split(' ')).await;
        ran.fails_with(words);
        assert!(ran.stdout.is_empty() && !rig.path("-").exists(), "{command}");
    }
    rig.cli(["get", "s3://lab/run/file", "./-"]).await.ok();
    assert_eq!(fs::read(rig.path("-")).unwrap(), b"bytes");
}
