//! Configuration files.

use std::path::Path;

use protocol::Genesis;
use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

use crate::{FileError, refuse_tilde};

/// Reads a TOML file. An error is one line that names the file, the line and the field.
pub fn read_config<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = std::fs::read_to_string(path)
        .map_err(|error| FileError::unreadable(path, error, "check the path"))?;
    parse(&text).map_err(|problem| FileError::new(path, format!("{problem}; correct the file")))
}

/// Reads and checks a network file: a [`Genesis`] as JSON.
pub fn read_genesis(path: &Path) -> Result<Genesis, FileError> {
    let advice = "name the network's genesis file, which any member can give you";
    let json = std::fs::read(path).map_err(|error| FileError::unreadable(path, error, advice))?;
    let genesis: Genesis = serde_json::from_slice(&json)
        .map_err(|_| FileError::new(path, format!("not a whole genesis; {advice}")))?;
    genesis.check().map_err(|error| FileError::new(path, error))?;
    Ok(genesis)
}

fn parse<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    let table = DeTable::parse(text).map_err(|error| describe(text, &error))?;
    check_paths("", &DeValue::Table(table.get_ref().clone()))?;
    let document = toml::Deserializer::from(table);
    serde_path_to_error::deserialize(document).map_err(|error| match error.path().iter().len() {
        0 => one_line(error.inner()),
        _ => format!("`{}`, {}", error.path(), describe(text, error.inner())),
    })
}

/// Every setting that holds a path is called `path`, or ends in `_dir` or `_file`.
fn check_paths(name: &str, value: &DeValue) -> Result<(), String> {
    match value {
        DeValue::Table(table) => {
            table.iter().try_for_each(|(name, value)| check_paths(name.get_ref(), value.get_ref()))
        }
        DeValue::Array(items) => items.iter().try_for_each(|it| check_paths(name, it.get_ref())),
        DeValue::String(text)
            if matches!(name.rsplit('_').next(), Some("path" | "dir" | "file")) =>
        {
            refuse_tilde(Path::new(text.as_ref())).map_err(|error| format!("`{name}`, {error}"))
        }
        _ => Ok(()),
    }
}

fn describe(text: &str, error: &toml::de::Error) -> String {
    match error.span().and_then(|span| text.get(..span.start)) {
        Some(before) => format!("line {}: {}", before.matches('\n').count() + 1, one_line(error)),
        None => one_line(error),
    }
}

fn one_line(error: &toml::de::Error) -> String {
    let message = error.message().trim().replace('\n', "; ");
    // Every field that there is would bury the one that is wrong.
    message.split(", expected one of").next().unwrap_or_default().into()
}
