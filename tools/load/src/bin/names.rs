//! `cargo xtask names`: whether a request costs more when the catalogue holds more names.

use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use rig::{BUCKET, Rig, Setup, allocated_bytes, random_bytes};
use serde_json::{Value, json};

/// Names are this and the numbers after it, as seven hexadecimal digits.
const FIRST_NAME: u64 = 0x100_0000;
/// So many names share their first four digits, which makes five pages.
const LISTED_NAMES: u64 = 0x1000;
const NAMES_AT_ONCE: u64 = 1_000_000;
const TABLES: [&str; 3] = ["versions", "objects", "claims"];
const PUTS_AT_ONCE: usize = 32;
const FILE_BYTES: usize = 16 << 10;
const GREATEST_RATIO: f64 = 2.0;

/// For each count, starts a small network and fills one bucket with that many synthetic names, whose
/// claims are stubs. Then it saves real files among them, reads those back, and lists at random
/// places, all through S3. Prints one JSON object.
#[derive(Parser)]
#[command(bin_name = "cargo xtask names")]
struct Options {
    /// How many names. The last is compared with the first.
    #[arg(long, value_delimiter = ',', default_value = "100000,100000000")]
    #[arg(value_parser = clap::value_parser!(u64).range(LISTED_NAMES..=250_000_000))]
    counts: Vec<u64>,
    /// Keep the catalogue in PostgreSQL, at 360 bytes a name, and not in SQLite, at 90.
    #[arg(long)]
    postgres: bool,
    /// A folder on a second disk, for a fifth of PostgreSQL's bytes.
    #[arg(long, requires = "postgres")]
    second_disk: Option<PathBuf>,
    /// How many requests of each kind.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    requests: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let (options, mut runs) = (Options::parse(), Vec::new());
    for &names in &options.counts {
        runs.push(run(&options, names).await?);
        eprintln!("{}", runs[runs.len() - 1]);
    }
    let median = |run: &Value, kind| run[kind]["p50_ms"].as_f64().unwrap_or(f64::NAN);
    let ratio = |kind| median(&runs[runs.len() - 1], kind) / median(&runs[0], kind);
    let [put, get, list] = ["put", "get", "list"].map(ratio);
    println!("{}", json!({ "runs": runs, "ratios": { "put": put, "get": get, "list": list } }));
    ensure!([put, get, list].iter().all(|ratio| *ratio <= GREATEST_RATIO), "it does not scale");
    Ok(())
}

async fn run(options: &Options, names: u64) -> Result<Value> {
    let rig = Setup { postgres: options.postgres, ..Setup::default() }.start().await;
    let s3 = rig.s3();
    s3.ensure_bucket(BUCKET).await?;
    rig.gateways()[0].stop().await;
    let began = Instant::now();
    let catalogue_bytes = tokio::task::block_in_place(|| fill(&rig, options, names))?;
    let fill_s = began.elapsed().as_secs_f64();
    rig.gateways()[0].restart().await;
    rig.wait_for_gateway().await;
    let start_s = began.elapsed().as_secs_f64() - fill_s;

    let key = |n| format!("{:x}-{n}", FIRST_NAME + rand::random_range(0..names));
    let files: Vec<_> = (0..options.requests).map(|n| (key(n), random_bytes(FILE_BYTES))).collect();
    let put = async |n: usize| Ok(s3.put(BUCKET, &files[n].0, files[n].1.clone()).await?);
    let get = async |n: usize| {
        ensure!(s3.get(BUCKET, &files[n].0).await? == files[n].1, "a read was wrong");
        Ok(())
    };
    let list = async |_| {
        let block = FIRST_NAME / LISTED_NAMES + rand::random_range(0..names / LISTED_NAMES);
        let listed = s3.list(BUCKET, &format!("{block:x}")).await?;
        let synthetic = listed.iter().filter(|key| !key.contains('-')).count() as u64;
        ensure!(synthetic == LISTED_NAMES, "a listing was wrong");
        Ok(())
    };
    let put = time(&rig, files.len(), PUTS_AT_ONCE, put).await?;
    // Each PUT has just brought its own pages into memory, which would flatter the GET.
    forget_pages(&rig).await;
    let report = json!({
        "names": names,
        "catalogue_bytes": catalogue_bytes,
        "fill_s": fill_s,
        "start_s": start_s,
        "put": put,
        "get": time(&rig, files.len(), 1, get).await?,
        "get_again": time(&rig, files.len(), 1, get).await?,
        "list": time(&rig, files.len(), 1, list).await?,
    });
    drop(rig);
    if let Some(folder) = &options.second_disk {
        fs::remove_dir_all(folder.join(names.to_string()))?;
    }
    Ok(report)
}

/// Writes the rows that so many files would have, and says what the catalogue then takes on disk.
fn fill(rig: &Rig, options: &Options, names: u64) -> Result<u64> {
    let Some(postgres) = rig.postgres() else {
        let (gateway, key) = (&rig.gateways()[0], format!("printf('%x', n + {FIRST_NAME})"));
        for sql in TABLES.into_iter().flat_map(|table| inserts(table, names, &key, "BLOB")) {
            gateway::run_sql(&gateway.config(), &sql)?;
        }
        return Ok(allocated_bytes(&gateway.data_dir));
    };
    if let Some(folder) = &options.second_disk {
        postgres.add_disk("second", &folder.join(names.to_string()));
        postgres.run("ALTER TABLE claims SET TABLESPACE second");
        postgres.run("ALTER INDEX claims_pkey SET TABLESPACE second");
    }
    std::thread::scope(|scope| {
        for table in TABLES {
            let mut statements =
                inserts(table, names, &format!("to_hex(n + {FIRST_NAME})"), "BYTEA");
            statements.push(format!("VACUUM ANALYZE {table}"));
            scope.spawn(|| statements.into_iter().for_each(|sql| drop(postgres.run(&sql))));
        }
    });
    postgres.run("CHECKPOINT");
    Ok(postgres.run("SELECT pg_database_size(current_database())").trim().parse()?)
}

/// `key` spells the `n`th name, and `bytes` is the database's word for that type.
fn inserts(table: &str, names: u64, key: &str, bytes: &str) -> Vec<String> {
    let (name, version) = (format!("1, CAST({key} AS {bytes})"), "2 * (n + 1)");
    let columns = match table {
        "versions" => format!("{name}, -{version}, 1800000000000, {FILE_BYTES}, 'e', 1000000"),
        "objects" => format!("{name}, -{version}"),
        _ => format!("{version}, CAST('' AS {bytes})"),
    };
    let insert = |first| {
        let last = names.min(first + NAMES_AT_ONCE) - 1;
        format!(
            "WITH RECURSIVE numbers (n) AS
                 (SELECT {first} UNION ALL SELECT n + 1 FROM numbers WHERE n < {last})
             INSERT INTO {table} SELECT {columns} FROM numbers"
        )
    };
    (0..names).step_by(NAMES_AT_ONCE as usize).map(insert).collect()
}

/// Restarts the gateway and its database, and has the kernel forget the catalogue's files.
async fn forget_pages(rig: &Rig) {
    let gateway = &rig.gateways()[0];
    gateway.stop().await;
    rig.postgres().inspect(|postgres| postgres.stop());
    let folder = rig.postgres().map_or(gateway.data_dir.clone(), |postgres| postgres.data_dir());
    for entry in walkdir::WalkDir::new(folder).follow_links(true).into_iter().flatten() {
        if let Ok(file) = fs::File::open(entry.path()) {
            _ = file.sync_all();
            _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }
    rig.postgres().inspect(|postgres| postgres.restart());
    gateway.restart().await;
    rig.wait_for_gateway().await;
}

/// Each request's time as its client saw it, and the mean time that it spent in the catalogue.
async fn time(
    rig: &Rig,
    requests: usize,
    at_once: usize,
    request: impl AsyncFn(usize) -> Result<()>,
) -> Result<Value> {
    let gateway = &rig.gateways()[0];
    let seconds =
        async |call| gateway.metric(&format!("catalogue_seconds_sum{{call=\"{call}\"}}")).await;
    let before = seconds("read").await + seconds("write").await;
    let timed = stream::iter(0..requests).map(async |n| {
        let began = Instant::now();
        request(n).await.map(|()| began.elapsed())
    });
    let mut times: Vec<_> = timed.buffer_unordered(at_once).try_collect().await?;
    let in_catalogue_s = seconds("read").await + seconds("write").await - before;
    times.sort();
    let ms = |percent: usize| times[(requests - 1) * percent / 100].as_secs_f64() * 1e3;
    let catalogue_ms = in_catalogue_s * 1e3 / requests as f64;
    Ok(json!({ "p50_ms": ms(50), "p99_ms": ms(99), "catalogue_ms": catalogue_ms }))
}
