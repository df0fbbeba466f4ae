//! Trying again when a gateway refuses, since then nothing was saved, or when it has gone away.

use std::collections::BTreeSet;
use std::io::IsTerminal;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use client::s3::S3Error;
use daemon::lock;
use tokio::time::{Instant, sleep};

use crate::output::note;

/// The last is repeated.
const PAUSES_S: [u64; 4] = [1, 2, 4, 8];
const WAIT_PAUSE: Duration = Duration::from_secs(4);
/// How long to go on trying while nothing gets through.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The same for a gateway that this command has never reached.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for a gateway that is only busy, or is restarting. Nodes that have run out of pads get
/// them back as they seal, which can take a quarter of a window.
const LONG_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The same for a read, whatever else gets through.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
const READ_PAUSE: Duration = Duration::from_millis(500);

/// How many attempts of this whole command have succeeded.
static SUCCESSES: AtomicU64 = AtomicU64::new(0);
/// How many there had been when the user was last told of an outage.
static OUTAGE_NOTED: AtomicU64 = AtomicU64::new(u64::MAX);
/// The reasons for waiting that the user has been told.
static REASONS_NOTED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// Counts as a success, for a long attempt that has got further.
pub(super) fn note_progress() {
    SUCCESSES.fetch_add(1, Ordering::Relaxed);
}

/// Gives up only after a long time in which nothing else got through either. A large folder meets
/// many refusals while the nodes seal what they have taken.
pub(super) async fn despite_refusals<T>(
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<T, S3Error> {
    retry(S3Error::is_refusal, attempt).await
}

/// Also outlasts a proxy that has lost one gateway, and may have another.
pub(super) async fn despite_proxy_errors<T>(
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<T, S3Error> {
    retry(|error| error.is_refusal() || error.is_from_a_proxy(), attempt).await
}

/// Also outlasts a broken link or a gateway's restart, for a request that may safely be repeated.
pub(super) async fn despite_outages<T>(
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<T, S3Error> {
    retry(|error| error.is_refusal() || error.is_cut_off(), attempt).await
}

/// For a command's first request. A gateway that is restarting looks just like a mistyped endpoint,
/// so the wait is short. It fails only if there is no answer.
pub(super) async fn first_answer<T>(
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<Result<T, S3Error>, S3Error> {
    let give_up_at = Instant::now() + RESTART_TIMEOUT;
    let mut should_tell = std::io::stderr().is_terminal();
    loop {
        match attempt().await {
            Ok(answer) => return Ok(Ok(answer)),
            Err(error) if !error.is_cut_off() => return Ok(Err(error)),
            Err(error) if Instant::now() >= give_up_at => return Err(error),
            Err(error) if std::mem::take(&mut should_tell) => {
                note(format_args!("waiting {RESTART_TIMEOUT:?}, in case of a restart: {error}"));
            }
            Err(_) => sleep(Duration::from_secs(PAUSES_S[0])).await,
        }
    }
}

/// For a read, which a load balancer may give to a sound gateway next time. A lost file is refused
/// for good, so the wait is short.
pub(super) async fn despite_one_bad_gateway<T>(
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<T, S3Error> {
    let mut first_refused = None;
    loop {
        match attempt().await {
            Err(error)
                if (error.is_refusal() || error.is_from_a_proxy())
                    && first_refused.get_or_insert_with(Instant::now).elapsed() < READ_TIMEOUT =>
            {
                sleep(READ_PAUSE.mul_f64(rand::random_range(0.5..1.5))).await;
            }
            outcome => return outcome,
        }
    }
}

/// The same for a file's bytes. Nodes refuse the reads that they cannot decode soon, and a folder's
/// thousands are enough for that, so those take their turns for as long as any gets through.
pub(super) async fn despite_busy_nodes<T>(
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<T, S3Error> {
    let in_turn = async || match retry(S3Error::is_busy, &attempt).await {
        // It has had all the time that it is to get.
        Err(error) if error.is_busy() => Ok(Err(error)),
        outcome => outcome.map(Ok),
    };
    despite_one_bad_gateway(in_turn).await?
}

/// For a request that is refused until a seal or a repair is done, which may rightly take days.
pub(super) async fn however_long_refused<T>(
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<T, S3Error> {
    loop {
        match retry(S3Error::is_cut_off, &attempt).await {
            Err(error) if error.is_refusal() => sleep(WAIT_PAUSE).await,
            outcome => return outcome,
        }
    }
}

async fn retry<T>(
    may_pass: fn(&S3Error) -> bool,
    attempt: impl AsyncFn() -> Result<T, S3Error>,
) -> Result<T, S3Error> {
    let mut was_cut_off = false;
    let mut successes = SUCCESSES.load(Ordering::Relaxed);
    let mut stalled_since = Instant::now();
    let mut refusals = 0;
    loop {
        let refusal = match attempt().await {
            Err(error) if may_pass(&error) => error,
            outcome => {
                SUCCESSES.fetch_add(outcome.is_ok().into(), Ordering::Relaxed);
                return outcome;
            }
        };
        let latest = SUCCESSES.load(Ordering::Relaxed);
        if refusals == 0 || latest > successes {
            successes = latest;
            stalled_since = Instant::now();
        }
        was_cut_off |= refusal.is_cut_off();
        if let S3Error::Broken(cause) = &refusal {
            // Thousands of files may find this out together.
            if OUTAGE_NOTED.swap(latest, Ordering::Relaxed) != latest {
                note(format_args!("lost the gateway ({cause}); waiting for it to come back"));
            }
        }
        if let S3Error::Answered { message, .. } = &refusal
            && refusal.is_busy()
            && lock(&REASONS_NOTED).insert(message.clone())
        {
            note(format_args!("waiting to try again, because the gateway says: {message}"));
        }
        let is_patient = refusal.is_busy() || was_cut_off;
        if stalled_since.elapsed() >= if is_patient { LONG_TIMEOUT } else { TIMEOUT } {
            return Err(refusal);
        }
        let pause = Duration::from_secs(PAUSES_S[refusals.min(PAUSES_S.len() - 1)]);
        sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        refusals += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn refused_for(seconds: u64, code: &str) -> Result<(), S3Error> {
        let until = Instant::now() + Duration::from_secs(seconds);
        let refusal = S3Error::Answered { status: 503, code: code.into(), message: String::new() };
        let attempt = async || if Instant::now() < until { Err(refusal.clone()) } else { Ok(()) };
        despite_refusals(attempt).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_gateway_is_given_the_time_that_seals_take_and_a_broken_one_a_minute() {
        assert!(refused_for(50, "ServiceUnavailable").await.is_ok());
        assert!(refused_for(90, "ServiceUnavailable").await.is_err());
        assert!(refused_for(600, "SlowDown").await.is_ok());
        assert!(refused_for(1000, "SlowDown").await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_waits_for_nodes_that_are_busy_and_not_for_a_file_that_is_lost() {
        let is_read_after = async |seconds, code: &str| {
            let (until, code) = (Instant::now() + Duration::from_secs(seconds), code.into());
            let refusal = S3Error::Answered { status: 503, code, message: String::new() };
            let read = async || if Instant::now() < until { Err(refusal.clone()) } else { Ok(()) };
            despite_busy_nodes(read).await.is_ok()
        };
        assert!(is_read_after(10, "ServiceUnavailable").await);
        assert!(!is_read_after(20, "ServiceUnavailable").await);
        assert!(is_read_after(600, "SlowDown").await);
        assert!(!is_read_after(1000, "SlowDown").await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_the_gateway_gave_up_waiting_for_is_sent_again() {
        let until = Instant::now() + Duration::from_secs(300);
        let code = "RequestTimeout".into();
        let gave_up = S3Error::Answered { status: 400, code, message: String::new() };
        let send = async || if Instant::now() < until { Err(gave_up.clone()) } else { Ok(()) };
        assert_eq!(despite_outages(send).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_seal_is_awaited_for_days_but_a_gateway_that_is_gone_is_not() {
        let sealed_at = Instant::now() + Duration::from_secs(3 * 24 * 3600);
        let code = "ServiceUnavailable".into();
        let not_yet = S3Error::Answered { status: 503, code, message: String::new() };
        let ask = async || {
            sleep(Duration::from_secs(600)).await;
            if Instant::now() < sealed_at { Err(not_yet.clone()) } else { Ok(()) }
        };
        assert_eq!(however_long_refused(ask).await, Ok(()));
        let gone = async || Err::<(), _>(S3Error::Broken("refused".into()));
        assert!(however_long_refused(gone).await.is_err());
    }
}
