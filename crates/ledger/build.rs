//! Hashes the source code that decides what a block does to the ledger. See `SOURCE_DIGEST`.

use std::error::Error;

use walkdir::WalkDir;

/// This crate and the crates that it imports.
const CRATES: [&str; 5] = ["codec", "ledger", "proof", "protocol", "seal"];

fn main() -> Result<(), Box<dyn Error>> {
    let mut hasher = blake3::Hasher::new();
    let sources = CRATES.map(|name| format!("../{name}/src"));
    for root in sources.iter().map(String::as_str).chain(["../../Cargo.lock"]) {
        println!("cargo::rerun-if-changed={root}");
        for entry in WalkDir::new(root).sort_by_file_name() {
            let entry = entry?;
            if entry.file_type().is_file() {
                hasher.update(blake3::hash(&std::fs::read(entry.path())?).as_bytes());
            }
        }
    }
    println!("cargo::rustc-env=SOURCE_DIGEST={}", hasher.finalize());
    Ok(())
}
