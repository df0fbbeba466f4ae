//! The calls that cross between roles.

pub mod directory;
pub mod faults;
pub mod history;
pub mod lanes;
pub mod node;
pub mod question;
pub mod release;
pub mod report;
pub mod tails;
pub mod traffic;
pub mod verifier;
pub mod witness;

/// Implements [`crate::Call`]: the type, its path, its reply, and any constants to override.
macro_rules! call {
    ($call:ty, $name:literal => $reply:ty $(, $constant:ident: $type:ty = $value:expr)*) => {
        impl $crate::Call for $call {
            const NAME: &'static str = $name;
            $(const $constant: $type = $value;)*
            type Reply = $reply;
        }
    };
}
use call;

/// Implements [`question::Question`], and the call that carries it.
macro_rules! asks {
    ($call:ty, $name:literal => $answer:ty $(, $constant:ident: $type:ty = $value:expr)*) => {
        $crate::calls::call!($call, $name => Option<$answer>,
            MAX_REPLY_BYTES: usize = 4 << 20 $(, $constant: $type = $value)*);

        impl $crate::calls::question::Question for $call {
            type Answer = $answer;
        }
    };
}
use asks;
