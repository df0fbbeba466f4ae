//! A dry run reports whatever the real run would refuse.

use std::fs;
use std::os::unix::fs::symlink;

use gateway::{Access, Scope, Tenants};
use protocol::Credits;
use rig::{BUCKET, Ran, Rig, binary, stand_in};

use crate::s3::config;

/// Runs `put` with these arguments dry, and then for real.
async fn both_fail(rig: &Rig, env: &[(&str, &str)], args: &str) -> Ran {
    let put = async |more: &[&str]| {
        let mut put = rig.command(binary());
        Ran::of(put.envs(env.iter().copied()).arg("put").args(args.split(' ')).args(more)).await
    };
    let (dry, real) = (put(&["--dry-run"]).await, put(&[]).await);
    assert!(!real.succeeded, "{args}: {real:?}");
    assert!(!dry.succeeded, "only the real run fails: {args}: {real:?}");
    let files = |ran: &Ran| ran.stdout.lines().count();
    assert_eq!(files(&dry), files(&real), "{dry:?} {real:?}");
    dry
}

async fn with_a_file() -> Rig {
    let rig = stand_in().await;
    fs::create_dir(rig.path("in")).unwrap();
    fs::write(rig.path("in/file"), "bytes").unwrap();
    rig
}

#[tokio::test]
async fn names_that_cannot_be_saved() {
    let rig = with_a_file().await;
    both_fail(&rig, &[], "in s3://lab/a/../b").await.fails_with("cannot be named in a URL");
    both_fail(&rig, &[], "in s3://Lab/").await.fails_with("InvalidBucketName");
    fs::write(rig.path("in/file2"), "bytes").unwrap();
    let longest = format!("in s3://lab/{}", "a".repeat(1024 - "/file".len()));
    both_fail(&rig, &[], &longest).await.fails_with("in/file2: its name would be longer");
}

#[tokio::test]
async fn a_file_that_cannot_be_opened() {
    let rig = with_a_file().await;
    // Not even root can open this one for reading.
    symlink("/proc/sys/vm/compact_memory", rig.path("in/shut")).unwrap();
    let dry = both_fail(&rig, &[], "in s3://lab/ --outside-links=follow").await;
    dry.fails_with("in/shut: cannot read the file");
}

#[tokio::test]
async fn a_folder_of_receipts_that_cannot_be_made() {
    let rig = with_a_file().await;
    for args in ["in s3://lab/ --receipts=in/file", "in s3://lab/ --receipts=in/file/kept"] {
        both_fail(&rig, &[], args).await.fails_with("cannot keep receipts");
    }
}

#[tokio::test]
async fn a_key_that_may_not_write() {
    let rig = with_a_file().await;
    rig.s3().ensure_bucket(BUCKET).await.unwrap();
    let scope = Scope { access: Access::ReadOnly, ..Scope::default() };
    let key = Tenants::edit(&config(&rig).tenants_file, |it| it.issue_key("lab", scope)).unwrap();
    let env = [("AWS_ACCESS_KEY_ID", &*key.id), ("AWS_SECRET_ACCESS_KEY", key.secret.expose())];
    for args in ["in s3://lab/", "in s3://new/"] {
        both_fail(&rig, &env, args).await.fails_with("this access key is read-only");
    }
}

#[tokio::test]
async fn a_gateway_that_is_read_only() {
    let rig = with_a_file().await;
    rig.save("other", &"bytes".into()).await;
    rig.gateways()[0].reconfigure(|it: &mut gateway::Config| it.read_only = true).await;
    rig::wait_for("the gateway", async || rig.read("other").await.is_ok()).await;
    rig.cli(["put", "in", "s3://lab/", "--dry-run"]).await.fails_with("read-only");
}

#[tokio::test]
async fn an_entry_that_fails_although_the_credit_is_short_too() {
    let rig = with_a_file().await;
    symlink(rig.path("profile.toml"), rig.path("in/link")).unwrap();
    let (key, _) = rig.add_tenant("poor", Credits(1));
    let mut put = rig.command(binary());
    put.env("AWS_ACCESS_KEY_ID", &key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.expose());
    let dry = Ran::of(put.args(["put", "in", "s3://lab/", "--dry-run"])).await;
    dry.fails_with("more than you have");
    assert!(dry.stderr.contains("outside the folder"), "{dry:?}");
}
