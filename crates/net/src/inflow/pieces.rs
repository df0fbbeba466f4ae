//! Counting TLS records and HTTP/2 frames as their bytes go by, however those are split up.

/// A record's type and authentication tag.
const RECORD_TRAILER_BYTES: usize = 17;
/// What a caller sends before its first frame.
const PREFACE_BYTES: usize = 24;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;

/// A stream of pieces, each with a header of `N` bytes that gives the length of the rest.
pub(super) struct Pieces<const N: usize> {
    header: [u8; N],
    header_bytes: usize,
    /// What is still to come of the piece, once its header is whole.
    rest_bytes: usize,
}

pub(super) type Records = Pieces<5>;
pub(super) type Frames = Pieces<9>;

/// The frames that some bytes have completed.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Seen {
    pub(super) frames: u32,
    pub(super) headers: u32,
    pub(super) settings: u32,
    /// Counted as they come, also in a frame that is not yet whole.
    pub(super) body_bytes: usize,
}

impl<const N: usize> Pieces<N> {
    pub(super) fn new() -> Self {
        Self { header: [0; N], header_bytes: 0, rest_bytes: 0 }
    }

    pub(super) fn is_mid_piece(&self) -> bool {
        self.header_bytes > 0
    }

    /// Tells `note` of each piece's header, how much of its rest is here, and whether that ends it.
    fn walk(
        &mut self,
        mut bytes: &[u8],
        length: fn(&[u8; N]) -> usize,
        mut note: impl FnMut(&[u8; N], usize, bool),
    ) {
        while !bytes.is_empty() {
            if self.header_bytes < N {
                let taken = bytes.len().min(N - self.header_bytes);
                self.header[self.header_bytes..][..taken].copy_from_slice(&bytes[..taken]);
                self.header_bytes += taken;
                bytes = &bytes[taken..];
                if self.header_bytes < N {
                    return;
                }
                self.rest_bytes = length(&self.header);
            }
            let taken = bytes.len().min(self.rest_bytes);
            self.rest_bytes -= taken;
            bytes = &bytes[taken..];
            note(&self.header, taken, self.rest_bytes == 0);
            if self.rest_bytes == 0 {
                self.header_bytes = 0;
            }
        }
    }
}

impl Records {
    /// How many records these bytes complete, and how long their contents are together.
    pub(super) fn count(&mut self, bytes: &[u8]) -> (usize, usize) {
        let length = |header: &[u8; 5]| usize::from(u16::from_be_bytes([header[3], header[4]]));
        let mut records = 0;
        let mut content_bytes = 0;
        self.walk(bytes, length, |header, _, is_whole| {
            if is_whole {
                records += 1;
                content_bytes += length(header).saturating_sub(RECORD_TRAILER_BYTES);
            }
        });
        (records, content_bytes)
    }
}

impl Frames {
    /// The preface passes for the rest of one frame of no known kind.
    pub(super) fn after_preface() -> Self {
        Self { header: [u8::MAX; 9], header_bytes: 9, rest_bytes: PREFACE_BYTES }
    }

    pub(super) fn count(&mut self, bytes: &[u8]) -> Seen {
        let length = |it: &[u8; 9]| u32::from_be_bytes([0, it[0], it[1], it[2]]) as usize;
        let mut seen = Seen::default();
        self.walk(bytes, length, |&[_, _, _, kind, ..], bytes, is_whole| {
            seen.frames += u32::from(is_whole);
            match kind {
                DATA => seen.body_bytes += bytes,
                HEADERS => seen.headers += u32::from(is_whole),
                SETTINGS => seen.settings += u32::from(is_whole),
                _ => {}
            }
        });
        seen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_counted_alike_however_they_are_split() {
        let frame = |kind, length: u8| {
            [vec![0, 0, length, kind, 0, 0, 0, 0, 1], vec![SETTINGS; length.into()]].concat()
        };
        let preface = vec![b'P'; PREFACE_BYTES];
        let bytes = [preface, frame(SETTINGS, 0), frame(HEADERS, 5), frame(DATA, 200)].concat();
        for size in 1..=bytes.len() {
            let mut frames = Frames::after_preface();
            let mut sum = Seen::default();
            for seen in bytes.chunks(size).map(|chunk| frames.count(chunk)) {
                sum.frames += seen.frames;
                sum.headers += seen.headers;
                sum.settings += seen.settings;
                sum.body_bytes += seen.body_bytes;
            }
            assert_eq!(sum, Seen { frames: 4, headers: 1, settings: 1, body_bytes: 200 });
        }
    }
}
