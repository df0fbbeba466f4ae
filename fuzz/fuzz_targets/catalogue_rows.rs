//! Any value in any column of a running gateway's catalogue, under good checksums, and then a read.

#![no_main]

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use fuzz::gateway::{GATEWAY, READS};

/// A table comes after any that it depends on.
const NUMBERS: &[(&str, &str)] = &[
    ("buckets", "version modified_ms deleted"),
    ("versions", "age modified_ms size_bytes ends"),
    ("objects", "age"),
    ("usage", "spent size_bytes files"),
    ("uploads", "started_ms size_bytes"),
    ("parts", "number"),
];
const RECORDS: &[(&str, &str)] = &[
    ("claims", "claim"),
    ("certificates", "certificate"),
    ("bookmark", "bookmark"),
    ("uploads", "plan key"),
    ("parts", "part"),
    ("versions", "key"),
];

#[derive(Arbitrary, Debug)]
enum Edit {
    Number {
        column: u8,
        to: i64,
    },
    /// So many bytes from there on give way to others.
    Record {
        column: u8,
        at: u16,
        length: u8,
        to: Vec<u8>,
    },
}

/// The statements that put every table back as it was.
static RESTORE: LazyLock<String> = LazyLock::new(|| {
    let mut restore = String::new();
    for (table, _) in NUMBERS.iter().chain(RECORDS) {
        run(&format!("CREATE TABLE IF NOT EXISTS kept_{table} AS SELECT * FROM {table}")).unwrap();
        restore += &format!("DELETE FROM {table}; INSERT INTO {table} SELECT * FROM kept_{table};");
    }
    format!("BEGIN IMMEDIATE; {restore} COMMIT")
});

libfuzzer_sys::fuzz_target!(|input: (u8, Edit)| {
    let restore = &*RESTORE;
    let ((table, column), value) = match input.1 {
        Edit::Number { column, to } => (pick(NUMBERS, column), to.to_string()),
        Edit::Record { column, at, length, to } => {
            let (table, column) = pick(RECORDS, column);
            let hex: String = to.iter().map(|byte| format!("{byte:02x}")).collect();
            let (at, old) = (format!("{at} % length({column})"), format!("hex({column})"));
            let after = format!("substr({old}, 2 * ({at} + {}) + 1)", length % 4);
            ((table, column), format!("unhex(substr({old}, 1, 2 * ({at})) || '{hex}' || {after})"))
        }
    };
    if run(&format!("UPDATE {table} SET {column} = {value}")).is_ok() {
        GATEWAY.send(&GATEWAY.request(READS[usize::from(input.0) % READS.len()]));
        run(restore).unwrap();
    }
});

fn pick(tables: &[(&'static str, &'static str)], which: u8) -> (&'static str, &'static str) {
    let columns = tables.iter().flat_map(|&(table, all)| all.split(' ').map(move |it| (table, it)));
    columns.cycle().nth(which.into()).unwrap()
}

fn run(statements: &str) -> Result<(), gateway::CatalogueError> {
    gateway::run_sql(&GATEWAY.config, statements)
}
