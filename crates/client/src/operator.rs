//! What a node's operator is told, both by `node status` and by the dashboard.

use std::time::Duration;

use daemon::words::{count, size, span};
use protocol::calls::faults::Faults;
use protocol::calls::traffic::Traffic;

/// The period for which expected pay is given.
pub const DAY: Duration = Duration::from_hours(24);

/// A sentence for each thing that went wrong in a window, and each move of collateral.
pub fn reasons(faults: Faults) -> impl Iterator<Item = String> {
    let Faults {
        silent,
        unheard,
        unopened,
        unserved,
        overdue,
        lost,
        maintenance,
        repair_fees,
        suspended,
        redeemed,
        forfeit_for_loss,
        forfeit_for_forgery,
    } = faults;
    let replicas = [
        (silent, "unpaid: no proof came in time (down, cut off or too slow)"),
        (unheard, "unpaid: verifiers heard almost no node (no collateral at risk)"),
        (unopened, "unpaid: the node answered, but not with their bytes"),
        (unserved, "unpaid: the node did not hand over a segment when asked"),
        (overdue, "unpaid: the node did not seal their new segments in time"),
        (lost, "unpaid: given up, or failed when decoded in full"),
        (maintenance, "unpaid: not proved during maintenance (no collateral at risk)"),
    ];
    let credits = [
        (repair_fees, "of collateral taken: the fee for replacing replicas that kept failing"),
        (suspended, "of collateral suspended: it comes back when the node proves those copies"),
        (redeemed, "of suspended collateral given back"),
        (forfeit_for_loss, "of collateral taken: replicas were lost, or were not proved in time"),
        (forfeit_for_forgery, "of collateral taken: a seal was wrong (bad memory?)"),
    ];
    let replicas = replicas.map(|(number, why)| (number.into(), "replica", why));
    let credits = credits.map(|(amount, why)| (amount.0, "credit", why));
    let reasons = replicas.into_iter().chain(credits).filter(|(number, ..)| *number > 0);
    reasons.map(|(number, noun, why)| format!("{} {why}", count(number, noun)))
}

/// A node's use of its link, in all and on average.
pub fn bandwidth(traffic: Traffic) -> String {
    let Traffic { sent_bytes, received_bytes, elapsed_s } = traffic;
    if elapsed_s == 0 {
        return "not known until the node has run for a window".into();
    }
    let words = |bytes: u64| {
        let mbit_per_s = bytes as f64 * 8e-6 / elapsed_s as f64;
        format!("{} ({mbit_per_s:.2} Mbit/s)", size(bytes))
    };
    let time = span(Duration::from_secs(elapsed_s));
    format!("sent {} and received {} in {time}", words(sent_bytes), words(received_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bandwidth_is_told_in_bytes_and_as_a_rate() {
        let traffic =
            Traffic { sent_bytes: 9_000_000_000, received_bytes: 900_000, elapsed_s: 7200 };
        let words = "sent 9.0 GB (10.00 Mbit/s) and received 900.0 kB (0.00 Mbit/s) in 2 hours";
        assert_eq!(bandwidth(traffic), words);
    }
}
