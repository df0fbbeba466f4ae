//! Keeps a socket ready to send a burst at once. See `journal/receipts-and-tcp.md`.
//!
//! Every 10 s BBR cuts a connection's window to four packets for 200 ms and a round trip, so that the
//! queue which it has built drains and it can measure the path's delay. A connection with no backlog
//! has built none, and its calls would wait for nothing. So BBR is restarted on it before that is due.
//! The window survives a restart, and BBR then paces a window's bytes out in a third of a round trip.

use std::io;
use std::time::{Duration, Instant};

use socket2::SockRef;
use tokio::net::TcpStream;

use crate::congestion::Congestion;
use crate::wire::UNSENT_BYTES;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// It leaves most of BBR's 10 s in which to find a moment with no backlog.
const RESTART_INTERVAL: Duration = Duration::from_secs(3);
/// A long body may have this part of a window waiting in the socket, so that a fast link does not
/// run dry whenever the writer is woken late.
const UNSENT_PARTS: usize = 4;

pub(crate) struct Tuning {
    looked_at: Instant,
    restarted_at: Instant,
    /// How much may wait in the socket, if that is bounded.
    unsent_bytes: Option<u32>,
}

impl Tuning {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        Self { looked_at: now, restarted_at: now, unsent_bytes: None }
    }

    /// From now on, lets little more wait in the socket than the link is about to take.
    pub(crate) fn bound_unsent(&mut self, socket: &TcpStream) -> io::Result<()> {
        self.unsent_bytes = Some(UNSENT_BYTES);
        SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES)
    }

    pub(crate) fn before_write(&mut self, socket: &TcpStream) -> io::Result<()> {
        let now = Instant::now();
        if now < self.looked_at + LOOK_INTERVAL {
            return Ok(());
        }
        self.looked_at = now;
        let (state, socket) = (Congestion::of(socket)?, SockRef::from(socket));
        let wanted = unsent_bytes(&state);
        if let Some(bound) = self.unsent_bytes.as_mut().filter(|it| **it != wanted) {
            *bound = wanted;
            socket.set_tcp_notsent_lowat(wanted)?;
        }
        if now >= self.restarted_at + RESTART_INTERVAL && may_restart(&state) {
            self.restarted_at = now;
            // A machine that forbids it has only slower calls.
            _ = restart_bbr(&socket);
        }
        Ok(())
    }
}

/// Only the window of a far peer says how fast the link is. A near one may be a relay to a slow link.
fn unsent_bytes(state: &Congestion) -> u32 {
    let part = if state.is_far() { state.window_bytes / UNSENT_PARTS } else { 0 };
    UNSENT_BYTES.max(part as u32)
}

/// A restart that overruns the path's queue causes losses, and those end the restarts.
fn may_restart(state: &Congestion) -> bool {
    state.unsent_bytes == 0 && !state.is_window_cut && !state.is_path_full()
}

/// Linux starts a controller afresh only when it changes, and lets anyone choose these two.
fn restart_bbr(socket: &SockRef) -> io::Result<()> {
    if socket.tcp_congestion()?.starts_with(b"bbr\0") {
        socket.set_tcp_congestion(b"reno")?;
        socket.set_tcp_congestion(b"bbr")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_may_be_filling_its_path_is_left_to_bbr() {
        let calm = Congestion { sent_packets: 1000, lost_packets: 1, ..Congestion::default() };
        let others = [
            Congestion { unsent_bytes: 1, ..calm },
            Congestion { is_window_cut: true, ..calm },
            Congestion { lost_packets: 20, ..calm },
        ];
        assert!(may_restart(&calm) && !others.iter().any(may_restart));
    }

    #[test]
    fn a_restart_keeps_the_operators_controller() {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = SockRef::from(&socket);
        for _ in ["the machine's own", "Reno"] {
            let before = socket.tcp_congestion().unwrap();
            restart_bbr(&socket).unwrap();
            assert_eq!(socket.tcp_congestion().unwrap(), before);
            socket.set_tcp_congestion(b"reno").unwrap();
        }
    }
}
