//! What every long-running role shares: files, logs, metrics, signals and background jobs.

mod addresses;
mod blocking;
mod cache;
mod config;
mod data_dir;
mod files;
mod jobs;
mod keys;
mod lock;
mod metrics;
mod mounts;
mod paths;
mod pid_file;
mod process;
mod runtime;
pub mod web;
pub mod words;

pub use addresses::{ListenError, is_dialable, listen};
pub use blocking::{blocking, is_simulated, simulate_blocking};
pub use cache::Cache;
pub use config::{read_config, read_genesis};
pub use data_dir::DataDir;
pub use files::{FileError, create_folder, free_bytes, rename_durably, write_atomically};
pub use jobs::Jobs;
pub use keys::{create_key, load_key};
pub use lock::lock;
pub use metrics::{registered, registry, serve_metrics};
pub use mounts::Mounts;
pub use paths::{has_files, is_mount_point, refuse_tilde};
pub use pid_file::PidFile;
pub use process::{
    Priority, init_logs, lower_thread_priority, raise_open_files_limit, stop_signal,
};
pub use runtime::SideRuntime;
