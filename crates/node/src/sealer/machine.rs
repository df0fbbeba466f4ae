//! How busy the whole machine is just now, whichever processes are the cause.

use std::sync::LazyLock;

static CORES: LazyLock<usize> = LazyLock::new(|| {
    let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    stat.lines().skip(1).filter(|line| line.starts_with("cpu")).count()
});

/// Whether over seven eighths of the cores are wanted. A machine that cannot tell is not.
pub(super) fn is_crowded() -> bool {
    running_threads().is_some_and(|running| running > 1.max(*CORES * 7 / 8))
}

pub(super) fn has_idle_core() -> bool {
    running_threads().is_some_and(|running| running < *CORES)
}

fn running_threads() -> Option<usize> {
    running_in(&std::fs::read_to_string("/proc/loadavg").ok()?)
}

fn running_in(load: &str) -> Option<usize> {
    load.split_whitespace().nth(3)?.split_once('/')?.0.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_the_threads_running_now_that_count_and_not_an_average() {
        assert_eq!(running_in("51.95 28.60 46.89 29/1412 8821\n"), Some(29));
        assert_eq!(running_in(""), None);
    }
}
