//! A checksum on every page of the catalogue, since SQLite believes whatever the disk returns.
//!
//! One flipped bit in a file's key would decrypt sound ciphertext to wrong bytes, and one in an index
//! would hide a file or bring back an old version. So this stands between SQLite and its usual file
//! layer. SQLite leaves the end of each page alone. On the disk that holds a hash of the page and its
//! offset; in memory it holds zeros, which is what SQLite's own sums over its log were made from.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_int, c_void};
use std::path::Path;
use std::sync::{Once, OnceLock};
use std::{ptr, slice};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

const NAME: &CStr = c"checked-pages";
/// A claim is just over half of the usual page.
const PAGE_BYTES: usize = 8192;
/// Anything longer is a page, and one of another size must not slip by unchecked.
const MAX_HEADER_BYTES: usize = 100;
const SUM_BYTES: usize = 8;
/// After a crash SQLite reads each page of its log with a header, and checks the two itself.
const FRAME_BYTES: usize = 24 + PAGE_BYTES;

/// Ours come first, so that a pointer to them is a pointer to the whole.
#[repr(C)]
struct Methods {
    checked: sqlite3_io_methods,
    plain: sqlite3_io_methods,
}

/// Opens a database, new or made by this module.
pub(crate) fn connect(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    static REGISTER: Once = Once::new();
    // SAFETY: the copy lives for ever, and all but `open` are the default layer's own functions.
    REGISTER.call_once(|| unsafe {
        let layer = sqlite3_vfs { zName: NAME.as_ptr(), xOpen: Some(open), ..*plain_layer() };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(layer)), 0);
    });
    let db = Connection::open_with_flags_and_vfs(path, flags, NAME)?;
    db.pragma_update(None, "page_size", PAGE_BYTES as u32)?;
    let (reserve, mut bytes) = (ffi::SQLITE_FCNTL_RESERVE_BYTES, SUM_BYTES as c_int);
    // SAFETY: the connection is open, and this request takes a pointer to an int.
    unsafe {
        ffi::sqlite3_file_control(db.handle(), ptr::null(), reserve, (&raw mut bytes).cast())
    };
    Ok(db)
}

fn sum(body: &[u8], offset: i64) -> [u8; SUM_BYTES] {
    let mut sum = [0; SUM_BYTES];
    blake3::Hasher::new().update(body).update(&offset.to_le_bytes()).finalize_xof().fill(&mut sum);
    sum
}

fn plain_layer() -> *mut sqlite3_vfs {
    // SAFETY: a null name asks for the default, which always exists and is never freed.
    unsafe { ffi::sqlite3_vfs_find(ptr::null()) }
}

/// Only for a file that [`open`] has given our methods.
unsafe fn plain(file: *mut sqlite3_file) -> &'static sqlite3_io_methods {
    // SAFETY: then they are the first field of a static `Methods`.
    unsafe { &(*(*file).pMethods.cast::<Methods>()).plain }
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // The plain layer has one set of methods for databases, and another for their logs.
    static DATABASE: OnceLock<Methods> = OnceLock::new();
    static LOG: OnceLock<Methods> = OnceLock::new();
    let layer = plain_layer();
    // SAFETY: the arguments are SQLite's, and a file that has opened has methods.
    unsafe {
        let code =
            (*layer).xOpen.map_or(ffi::SQLITE_MISUSE, |f| f(layer, name, file, flags, out_flags));
        if code == ffi::SQLITE_OK && flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) != 0
        {
            let plain = *(*file).pMethods;
            let checked = sqlite3_io_methods {
                xRead: Some(read),
                xWrite: Some(write),
                xDeviceCharacteristics: Some(characteristics),
                ..plain
            };
            let methods = if flags & ffi::SQLITE_OPEN_WAL == 0 { &DATABASE } else { &LOG };
            (*file).pMethods =
                ptr::from_ref(methods.get_or_init(|| Methods { checked, plain })).cast();
        }
        code
    }
}

unsafe extern "C" fn read(
    file: *mut sqlite3_file,
    to: *mut c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: the arguments are SQLite's.
    let code =
        unsafe { plain(file).xRead.map_or(ffi::SQLITE_MISUSE, |f| f(file, to, size, offset)) };
    let size = size as usize;
    if code != ffi::SQLITE_OK || size <= MAX_HEADER_BYTES {
        return code;
    }
    // SAFETY: the read has filled that many bytes, and they are ours until we return.
    let bytes = unsafe { slice::from_raw_parts_mut(to.cast::<u8>(), size) };
    let (body, stored) = bytes.split_at_mut(size - SUM_BYTES);
    if size != FRAME_BYTES && *stored != sum(body, offset) {
        tracing::error!(
            offset,
            "the catalogue has rotted: empty data_dir, or shared_dir if it is set, and it will be rebuilt"
        );
        return ffi::SQLITE_IOERR_DATA;
    }
    stored.fill(0);
    code
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    from: *const c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes that many bytes.
    let mut bytes = unsafe { slice::from_raw_parts(from.cast::<u8>(), size as usize) };
    let mut page = [0; PAGE_BYTES];
    if bytes.len() == PAGE_BYTES {
        page.copy_from_slice(bytes);
        let (body, spare) = page.split_at_mut(PAGE_BYTES - SUM_BYTES);
        if *spare != [0; SUM_BYTES] {
            return ffi::SQLITE_IOERR_DATA;
        }
        spare.copy_from_slice(&sum(body, offset));
        bytes = &page;
    }
    let from = bytes.as_ptr().cast();
    // SAFETY: the arguments are SQLite's, but for bytes of the same length.
    unsafe { plain(file).xWrite.map_or(ffi::SQLITE_MISUSE, |f| f(file, from, size, offset)) }
}

/// Keeps SQLite from reading part of a page, which could not be checked.
unsafe extern "C" fn characteristics(file: *mut sqlite3_file) -> c_int {
    // SAFETY: the file is SQLite's.
    let plain = unsafe { plain(file).xDeviceCharacteristics.map_or(0, |f| f(file)) };
    plain & !ffi::SQLITE_IOCAP_SUBPAGE_READ
}
