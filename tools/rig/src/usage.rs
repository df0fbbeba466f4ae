//! What the kernel says that a process has used.

use std::fmt::Display;
use std::fs;

/// The most memory that a process has held, unless it has ended.
pub fn peak_memory_mib(pid: impl Display) -> Option<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<f64>().ok()? / 1024.0)
}

/// The name of the process or thread in this folder of `/proc`, and its seconds on a core.
pub fn cpu_time(folder: &str) -> Option<(String, f64)> {
    /// Counted from the field after the name.
    const USER_TIME_FIELD: usize = 11;
    let stat = fs::read_to_string(format!("{folder}/stat")).ok()?;
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
    let user_and_system = fields.split(' ').skip(USER_TIME_FIELD).take(2);
    let ticks: f64 = user_and_system.map(|field| field.parse::<f64>().ok()).sum::<Option<_>>()?;
    Some((name.into(), ticks / rustix::param::clock_ticks_per_second() as f64))
}
