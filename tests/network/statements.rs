//! What a lab is told that it was charged.

use gateway::Bill;
use rig::{Rig, Setup, random_bytes};
use serde_json::Value;

use crate::clients::write_folder;
use crate::gateways::lose_the_catalogue;
use crate::s3::{config, usage};

/// The sum of a column of the CSV, in units of its last decimal, over the rows that have `words`.
fn sum(csv: &str, column: &str, words: &str) -> u64 {
    let at = csv.lines().next().unwrap().split(',').position(|it| it == column).unwrap();
    let rows = csv.lines().skip(1).filter(|row| row.contains(words));
    rows.map(|row| row.split(',').nth(at).unwrap().replace('.', "").parse::<u64>().unwrap()).sum()
}

async fn statement_with_a_key(rig: &Rig, limits: [&str; 2]) -> rig::Ran {
    let issue = [&["access-key", "issue", "--for=1d", "--json"][..], &limits].concat();
    let key: Value = rig.cli(issue).await.json();
    let mut command = rig.command(rig::binary());
    command.env("AWS_ACCESS_KEY_ID", key["access_key_id"].as_str().unwrap());
    command.env("AWS_SECRET_ACCESS_KEY", key["secret_access_key"].as_str().unwrap());
    rig::Ran::of(command.args(["statement", "all"])).await
}

async fn a_statement_adds_up_to_what_was_charged_and_survives_a_rebuild(postgres: bool) {
    let rig = Setup { gateways: 2, postgres, ..Setup::default() }.start().await;
    write_folder(&rig);
    rig.cli(["put", "in", "s3://1e5"]).await.ok();
    let first_bucket = usage(&rig).spent.0;
    rig.s3_at(1).ensure_bucket("maps").await.unwrap();
    rig.s3_at(1).put("maps", "sky", random_bytes(100_000)).await.unwrap();
    rig.aws(["s3", "rb", "--force", "s3://maps"]).await.ok();
    let bill: Bill = rig.cli(["statement", "all", "--json"]).await.json();
    assert!(bill.not_itemised == 0 && bill.months[0].amount.is_none());

    let tenants = || std::fs::read(config(&rig).tenants_file).unwrap();
    let before = tenants();
    for (words, why) in [
        (["1,50", "EUR", "--from=2020-01"], "write the amount as"),
        (["1.50", "€", "--from=2020-01"], "three letters"),
        (["1.50", "EUR", "--from=01/2020"], "write the month as"),
    ] {
        rig.cli([&["gateway", "price", "--per=1"][..], &words].concat()).await.fails_with(why);
    }
    assert!(tenants() == before);
    rig.cli(["statement", "2030-13"]).await.fails_with("give a month");
    rig.cli(["gateway", "price", "30", "chf", "--per=1000", "--from=2020-01"]).await.ok();
    rig.cli(["gateway", "price", "99", "USD", "--per=1", "--from=2999-01"]).await.ok();

    let (csv, used) = (rig.cli(["statement", "all", "--csv"]).await.ok(), usage(&rig));
    assert_eq!(sum(&csv, "credits", ",s3://1e5,"), first_bucket);
    assert_eq!(sum(&csv, "credits", ",s3://maps,"), used.spent.0 - first_bucket);
    let totals = ["amount", "files_saved", "bytes_saved"].map(|column| sum(&csv, column, ",CHF"));
    assert_eq!(totals, [3 * used.spent.0, used.versions, used.bytes]);

    assert!(
        statement_with_a_key(&rig, ["--all-buckets", "--read-only"]).await.ok().contains("CHF")
    );
    for limits in [["s3://1e5", "--read-write"], ["--all-buckets", "--write-only"]] {
        statement_with_a_key(&rig, limits).await.fails_with("AccessDenied");
    }

    lose_the_catalogue(&rig).await;
    let other = rig.s3_endpoint(1);
    assert_eq!(rig.cli(["statement", "all", "--csv", "--endpoint-url", &other]).await.ok(), csv);
}

#[tokio::test]
async fn a_statement_adds_up_to_what_was_charged_and_survives_a_rebuild_in_sqlite() {
    a_statement_adds_up_to_what_was_charged_and_survives_a_rebuild(false).await;
}

#[tokio::test]
async fn a_statement_adds_up_to_what_was_charged_and_survives_a_rebuild_in_postgres() {
    a_statement_adds_up_to_what_was_charged_and_survives_a_rebuild(true).await;
}
