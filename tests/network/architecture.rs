//! The code is held to what `docs/design/architecture.md` says of it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn text(path: impl AsRef<Path>) -> String {
    fs::read_to_string(root().join(path)).unwrap()
}

/// The row of each crate in the page's table, counted from the top.
fn rows(page: &str) -> BTreeMap<&str, usize> {
    let cells = page.lines().filter_map(|line| line.strip_prefix("| ")?.split('|').next());
    let names = cells.map(|cell| cell.split('`').skip(1).step_by(2));
    names.enumerate().flat_map(|(row, names)| names.map(move |name| (name, row))).collect()
}

#[test]
fn each_crate_imports_only_from_the_rows_below_it_and_no_tool() {
    let page = text("docs/design/architecture.md");
    let rows = rows(&page);
    for folder in fs::read_dir(root().join("crates")).unwrap() {
        let manifest = text(folder.unwrap().path().join("Cargo.toml"));
        let manifest: toml::Table = toml::from_str(&manifest).unwrap();
        let name = manifest["package"]["name"].as_str().unwrap();
        let row = rows.get(name).unwrap_or_else(|| panic!("{name} is not in the table"));
        for import in manifest["dependencies"].as_table().unwrap().keys() {
            let is_tool = root().join("tools").join(import).exists();
            let is_below = rows.get(import.as_str()).is_none_or(|theirs| theirs > row);
            assert!(is_below && !is_tool, "{name} imports {import}");
        }
    }
}

/// The crates of this repository that `name` imports, directly or through others.
fn all_imports(name: &str) -> BTreeSet<String> {
    let manifest: toml::Table = toml::from_str(&text(format!("crates/{name}/Cargo.toml"))).unwrap();
    let imports = manifest["dependencies"].as_table().unwrap().keys();
    let ours = imports.filter(|import| root().join("crates").join(import).exists());
    ours.flat_map(|import| all_imports(import).into_iter().chain([import.clone()])).collect()
}

#[test]
fn the_commands_of_a_lab_import_no_server() {
    let roles = ["gateway", "node", "verifier", "dashboard"];
    let their_layers = ["s3", "objects", "archive", "catalogue", "consensus", "ledger"];
    let imports = all_imports("lab");
    assert!(imports.contains("net"), "the search stops short: {imports:?}");
    for server in roles.into_iter().chain(their_layers) {
        assert!(!imports.contains(server), "lab imports {server}");
    }
}

#[test]
fn each_function_to_start_reading_from_is_where_its_link_leads() {
    let page = text("docs/design/architecture.md");
    let links = page.split("[`").filter_map(|rest| {
        let (name, rest) = rest.split_once("`](../../")?;
        Some((name.split_once("::")?.1, rest.split_once(')')?.0))
    });
    let links: Vec<_> = links.collect();
    assert!(!links.is_empty());
    for (function, file) in links {
        let source = text(file);
        let is_there =
            ['(', '<'].iter().any(|next| source.contains(&format!("fn {function}{next}")));
        assert!(is_there, "{file} has no {function}");
    }
}
