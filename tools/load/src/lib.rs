//! Open-loop S3 traffic with every answer checked.
//!
//! Requests leave at their scheduled times whether or not earlier ones have been answered, and
//! latency counts from the schedule, so a slow network cannot hide by slowing its own load.

pub mod audit;
pub mod diary;
mod file;
mod files;
pub mod fill;
mod latency;
pub mod neighbour;
pub mod overload;
mod parts;
mod placement;
pub mod reading;
pub mod repair;
mod schedule;
pub mod sealing;
pub mod standard;
mod stock;
mod traffic;

pub use files::Files;
pub use latency::{Latency, Outcome, Sample};
pub use placement::Placement;
pub use stock::StockClient;
pub use traffic::{FILES_BEFOREHAND, Record, Traffic, TrafficLog, Workload};
