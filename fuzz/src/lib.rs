//! What the targets share: a way to damage honest bytes, and a ceiling on any one allocation.

pub mod gateway;
pub mod receipt;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;

use arbitrary::Arbitrary;
use serde::{Serialize, de::DeserializeOwned};
use tokio::runtime::Runtime;

/// Inputs are a few kilobytes, so anything larger was sized by a number in one.
const MAX_ALLOCATION_BYTES: usize = 16 << 20;

/// For the targets that run a server. A panic on any thread is a crash.
pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());

pub fn http() -> &'static reqwest::Client {
    static HTTP: LazyLock<reqwest::Client> =
        LazyLock::new(|| reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap());
    &HTTP
}

struct Ceiling;

#[global_allocator]
static ALLOCATOR: Ceiling = Ceiling;

// SAFETY: it is the system's allocator, but for refusing some requests, which any allocator may.
unsafe impl GlobalAlloc for Ceiling {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match layout.size() {
            // SAFETY: the caller's promises are passed on.
            ..=MAX_ALLOCATION_BYTES => unsafe { System.alloc(layout) },
            _ => std::ptr::null_mut(),
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block came from `System`.
        unsafe { System.dealloc(block, layout) }
    }
}

/// Edits to an honest encoding, which get much further into a decoder than random bytes do.
#[derive(Arbitrary, Debug)]
pub struct Damage {
    length: Option<u16>,
    flips: Vec<(u16, u8)>,
    /// These replace one byte, so that a short number can become a huge one.
    splice: Option<(u16, Vec<u8>)>,
}

impl Damage {
    pub fn to_bytes(&self, honest: &[u8]) -> Vec<u8> {
        let mut bytes = honest.to_vec();
        bytes.resize(self.length.map_or(honest.len(), usize::from), 0);
        let place = |at: u16, bytes: &[u8]| usize::from(at).checked_rem(bytes.len());
        for &(at, mask) in &self.flips {
            if let Some(at) = place(at, &bytes) {
                bytes[at] ^= mask;
            }
        }
        if let Some((at, new)) = &self.splice
            && let Some(at) = place(*at, &bytes)
        {
            bytes.splice(at..=at, new.iter().copied());
        }
        bytes
    }

    pub fn to_value<T: Serialize + DeserializeOwned>(&self, honest: &T) -> Option<T> {
        codec::decode(&self.to_bytes(&codec::encode(honest))).ok()
    }
}

/// Decodes bytes. Whatever they decode to must survive being sent on.
pub fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value = codec::decode(bytes).ok()?;
    let encoded = codec::encode(&value);
    assert_eq!(encoded, codec::encode(&codec::decode::<T>(&encoded).unwrap()));
    Some(value)
}
