//! What TCP's congestion control lets a connection send, since a request that does not fit its window
//! waits for round trips. See `journal/congestion-windows.md`.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// The name of a call that every server answers and whose body it ignores. It widens a window.
pub(crate) const PADDING_CALL: &str = "net/padding/1";
pub(crate) const MAX_PADDING_BYTES: usize = 1 << 20;

/// One socket's state, as the kernel reports it.
pub(crate) struct Congestion {
    pub(crate) least_round_trip: Duration,
    /// What may be sent before anything more is acknowledged. It may be negative.
    pub(crate) room_bytes: i64,
    /// Whether bytes are waiting for room.
    pub(crate) is_stuck: bool,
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
        let bytes = |packets| i64::from(packets) * i64::from(info.tcpi_snd_mss);
        let window_bytes = bytes(info.tcpi_snd_cwnd).min(info.tcpi_snd_wnd.into());
        let room_bytes =
            window_bytes - bytes(info.tcpi_unacked) - i64::from(info.tcpi_notsent_bytes);
        Ok(Self {
            least_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            room_bytes,
            is_stuck: room_bytes < 0 && info.tcpi_notsent_bytes > 0,
            received_bytes: info.tcpi_bytes_received,
            quiet_for: Duration::from_millis(info.tcpi_last_data_recv.into()),
        })
    }
}
