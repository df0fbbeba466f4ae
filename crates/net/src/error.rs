//! Why a call has no reply, and whether it may have taken effect all the same.

use hyper::StatusCode;

/// A call that got no reply.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No connection could be had in time. Not delivered.
    #[error("cannot reach the peer: {0}")]
    Unreachable(String),
    /// Whoever answered at the address holds another key. Not delivered.
    #[error("the peer at that address has a different key")]
    WrongKey,
    /// The call was turned away before its handler ran. Not delivered.
    #[error("refused: {0}")]
    Refused(#[from] Refusal),
    /// The time ran out after the request had started on its way.
    #[error("no reply in time")]
    TimedOut,
    /// The exchange broke off after the request had started on its way.
    #[error("the call broke off: {0}")]
    Interrupted(String),
    /// The reply was longer than the call allows, did not decode, or came with a flood of frames.
    #[error("the reply is oversized or malformed")]
    BadReply,
}

impl Error {
    /// Whether the handler may have run. If not, an honest peer has certainly done nothing.
    pub fn maybe_delivered(&self) -> bool {
        match self {
            Self::Unreachable(_) | Self::WrongKey | Self::Refused(_) => false,
            Self::TimedOut | Self::Interrupted(_) | Self::BadReply => true,
        }
    }
}

pub(crate) fn unreachable(cause: impl ToString) -> Error {
    Error::Unreachable(cause.to_string())
}

/// Why a request never reached its handler. Each travels as the HTTP status that is its number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The request did not decode.
    #[error("the request is malformed")]
    Malformed = 400,
    /// The role does not take this call from this caller.
    #[error("this caller may not make that call")]
    Forbidden = 403,
    /// No call of that name is served on that class.
    #[error("no such call; check the peer's role and version")]
    UnknownCall = 404,
    /// The request took too long to arrive.
    #[error("the request arrived too slowly")]
    TooSlow = 408,
    /// The server does not accept the call's cookie.
    #[error("the peer lacks what it told this caller before")]
    CookieRejected = 412,
    /// The request is longer than the call allows.
    #[error("the request is too large")]
    TooLarge = 413,
    /// The server already holds as many bytes for this caller as it will.
    #[error("the peer is busy")]
    Busy = 429,
}

impl Refusal {
    pub(crate) fn status(self) -> StatusCode {
        StatusCode::from_u16(self as u16).expect("every refusal has three digits")
    }

    pub(crate) fn from_status(status: StatusCode) -> Option<Self> {
        use Refusal::*;
        [Malformed, Forbidden, UnknownCall, TooSlow, CookieRejected, TooLarge, Busy]
            .into_iter()
            .find(|refusal| refusal.status() == status)
    }
}
