//! What TCP's congestion control lets a connection send, since a request that does not fit its window
//! waits for round trips. See `journal/congestion-windows.md`.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// The name of a call that every server answers and whose body it ignores. It widens a window.
pub(crate) const PADDING_CALL: &str = "net/padding/1";
pub(crate) const MAX_PADDING_BYTES: usize = 1 << 20;

/// Over a shorter round trip, waiting for a window costs too little to matter.
const FAR: Duration = Duration::from_millis(5);
/// A path that loses more than one packet in this many is taken to be full.
const FULL_PATH_PACKETS_PER_LOSS: u64 = 200;
/// One that loses fewer than one in this many delays too few requests to matter.
const CLEAN_PATH_PACKETS_PER_LOSS: u64 = 5000;
/// BBR's window while it measures the delay.
const LEAST_WINDOW_PACKETS: u32 = 4;

/// One socket's state, as the kernel reports it.
#[derive(Default, Clone, Copy)]
pub(crate) struct Congestion {
    pub(crate) least_round_trip: Duration,
    /// How much may be unacknowledged.
    pub(crate) window_bytes: usize,
    /// Whether the window is cut for the moment, to repair a loss or to measure the delay.
    pub(crate) is_window_cut: bool,
    pub(crate) unacknowledged_bytes: usize,
    pub(crate) unsent_bytes: usize,
    /// Both are counted over the connection's life.
    pub(crate) sent_packets: u64,
    pub(crate) lost_packets: u64,
    /// All that has arrived in order, whether or not it has been read.
    pub(crate) received_bytes: u64,
    /// How long ago the last of that arrived.
    pub(crate) quiet_for: Duration,
}

impl Congestion {
    #[allow(unsafe_code, reason = "no library that we use wraps TCP_INFO")]
    pub(crate) fn of(socket: impl AsFd) -> io::Result<Self> {
        // SAFETY: the structure has only integers, so zeros are a valid value.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let (socket, mut size) =
            (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
        // SAFETY: the kernel writes at most `size` bytes, and `info` has that many.
        let failed = unsafe {
            libc::getsockopt(
                socket,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &raw mut size,
            )
        };
        if failed != 0 {
            return Err(io::Error::last_os_error());
        }
        let bytes = |packets| packets as usize * info.tcpi_snd_mss as usize;
        Ok(Self {
            least_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            window_bytes: bytes(info.tcpi_snd_cwnd).min(info.tcpi_snd_wnd as usize),
            is_window_cut: info.tcpi_ca_state != 0 || info.tcpi_snd_cwnd <= LEAST_WINDOW_PACKETS,
            unacknowledged_bytes: bytes(info.tcpi_unacked),
            unsent_bytes: info.tcpi_notsent_bytes as usize,
            sent_packets: info.tcpi_data_segs_out.into(),
            // The peer reports those that were sent again needlessly.
            lost_packets: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups).into(),
            received_bytes: info.tcpi_bytes_received,
            quiet_for: Duration::from_millis(info.tcpi_last_data_recv.into()),
        })
    }

    pub(crate) fn is_far(&self) -> bool {
        self.least_round_trip >= FAR
    }

    /// What the socket holds that the peer has not acknowledged.
    pub(crate) fn held_bytes(&self) -> usize {
        self.unacknowledged_bytes + self.unsent_bytes
    }

    /// Whether bytes are waiting for room in the window.
    pub(crate) fn is_stuck(&self) -> bool {
        self.unsent_bytes > 0 && self.held_bytes() > self.window_bytes
    }

    /// How many round trips the last of so many bytes would wait, if the window doubled in each.
    pub(crate) fn waits_for(&self, bytes: usize) -> u32 {
        bytes.div_ceil(self.window_bytes.max(1)).max(1).ilog2()
    }

    pub(crate) fn is_path_full(&self) -> bool {
        self.lost_packets * FULL_PATH_PACKETS_PER_LOSS > self.sent_packets
    }

    /// Whether the path loses packets although it has room for more.
    pub(crate) fn is_path_lossy(&self) -> bool {
        self.lost_packets * CLEAN_PATH_PACKETS_PER_LOSS > self.sent_packets && !self.is_path_full()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_wait_a_round_trip_for_each_doubling_of_the_window() {
        let socket = Congestion { window_bytes: 10, ..Congestion::default() };
        assert_eq!([0, 10, 11, 30, 31, 70].map(|it| socket.waits_for(it)), [0, 0, 1, 1, 2, 2]);
    }

    #[test]
    fn a_path_is_lossy_only_between_clean_and_full() {
        let path =
            |lost_packets| Congestion { sent_packets: 100_000, lost_packets, ..Default::default() };
        assert_eq!([1, 100, 2000].map(|it| path(it).is_path_lossy()), [false, true, false]);
    }
}
