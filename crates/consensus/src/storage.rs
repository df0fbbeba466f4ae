//! How commonware's journals and archives are laid out. Each is a folder named for its era.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::Path;
use std::{fs, io};

use commonware_runtime::buffer::paged::CacheRef;
use commonware_storage::archive::prunable;
use commonware_storage::translator::EightCap;
use commonware_utils::{NZU16, NZU64, NZUsize};

use crate::membership::Era;

pub(crate) const BUFFER_BYTES: NonZeroUsize = NZUsize!(64 << 10);

/// Archives are pruned in whole sections.
pub(crate) const SECTION_BLOCKS: NonZeroU64 = NZU64!(256);

/// With its checksum, a page fills 4 KiB.
pub(crate) fn page_cache() -> CacheRef {
    CacheRef::new(NZU16!(4084), NZUsize!(512))
}

pub(crate) fn partition(era: &Era, name: &str) -> String {
    match era.lineage {
        0 => format!("{}-{name}", era.number),
        lineage => format!("{}-history-{lineage}-{name}", era.number),
    }
}

pub(crate) fn archive<C>(era: &Era, name: &str, codec_config: C) -> prunable::Config<EightCap, C> {
    let name = partition(era, name);
    prunable::Config {
        translator: EightCap,
        metadata_partition: format!("{name}-metadata"),
        key_partition: format!("{name}-keys"),
        value_partition: format!("{name}-values"),
        key_page_cache: page_cache(),
        compression: None,
        codec_config,
        items_per_section: SECTION_BLOCKS,
        key_write_buffer: BUFFER_BYTES,
        value_write_buffer: BUFFER_BYTES,
        replay_buffer: BUFFER_BYTES,
    }
}

/// Deletes whatever `folder` holds of the eras before `era`.
pub(crate) fn remove_eras_before(folder: &Path, era: u64) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name();
        let owner = name.to_str().and_then(|name| name.split_once('-')?.0.parse::<u64>().ok());
        if owner.is_some_and(|owner| owner < era) {
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}
