//! How soon a segment is wanted.

/// The two queues. They share no segment and no append, so bulk never holds up a prompt file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    /// Sent at once, to be sealed as quickly as can be.
    Prompt,
    /// Gathered into long appends, to be sealed as cheaply as can be.
    Bulk,
}
