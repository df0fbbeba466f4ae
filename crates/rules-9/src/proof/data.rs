//! The root of a segment's plaintext.

codec::byte_string!(DataRoot, 32);
