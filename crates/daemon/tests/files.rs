//! Configuration, keys and data folders.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use daemon::{DataDir, Mounts, create_key, load_key, read_config, write_atomically};

#[derive(Debug, PartialEq, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Config {
    disk: Disk,
}

#[derive(Debug, PartialEq, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Disk {
    size_bytes: u64,
}

#[test]
fn a_bad_configuration_gets_one_line_that_names_the_file_and_the_field() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.toml");
    for (text, expected) in [
        ("[disk]\nsize_bytes = 'big'", "`disk.size_bytes`, line 2: invalid type"),
        ("[disk]\nsize = 1", "unknown field `size`"),
        ("[disk]", "missing field `size_bytes`"),
        ("", "missing field `disk`"),
        ("\n\n[disk", "line 3"),
        ("data_dir = '~/data'", "`data_dir`, ~/data: only a shell knows `~`"),
        ("[[extra_disks]]\npath = '~ann/data'", "`path`, ~ann/data: only a shell knows `~`"),
    ] {
        fs::write(&path, text).unwrap();
        let error = read_config::<Config>(&path).unwrap_err().to_string();
        assert!(error.contains("node.toml: ") && error.contains(expected), "{error}");
        assert_eq!(error.lines().count(), 1);
    }
    fs::write(&path, "disk.size_bytes = 7").unwrap();
    assert_eq!(read_config::<Config>(&path).unwrap(), Config { disk: Disk { size_bytes: 7 } });
}

#[test]
fn a_key_file_is_private_and_never_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("new/folder/node.key");
    let key = create_key(&path).unwrap();
    assert!(create_key(&path).is_err());
    assert_eq!(load_key(&path).unwrap().public(), key.public());
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

    fs::write(&path, "abcd").unwrap();
    assert!(load_key(&path).unwrap_err().to_string().contains("not a key file"));
}

#[test]
fn a_file_is_replaced_whole_and_nothing_is_left_beside_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("state");
    write_atomically(&path, b"the old").unwrap();
    let open_meanwhile = fs::File::open(&path).unwrap();
    write_atomically(&path, b"new").unwrap();
    assert_eq!(std::io::read_to_string(open_meanwhile).unwrap(), "the old");
    assert_eq!(fs::read(&path).unwrap(), b"new");
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}

#[test]
fn a_data_folder_serves_one_process_of_one_role_and_network() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("data");
    let refusal = |role, network| DataDir::open(&path, role, network).unwrap_err().to_string();

    let held = DataDir::open(&path, "node", "alpha").unwrap();
    assert!(refusal("node", "alpha").contains("another process"));
    drop(held);
    assert!(
        refusal("node", "beta").contains("a node of network alpha, not to a node of network beta")
    );
    assert!(refusal("gateway", "alpha").contains("not to a gateway"));
    assert_eq!(DataDir::open(&path, "node", "alpha").unwrap().path(), path);
}

#[test]
fn a_stamp_with_any_bit_flipped_is_corrected() {
    let folder = tempfile::tempdir().unwrap();
    let (network, stamp) = ("5a".repeat(96), folder.path().join("STAMP"));
    drop(DataDir::open(folder.path(), "node", &network).unwrap());
    let sound = fs::read(&stamp).unwrap();
    for byte in 0..sound.len() {
        let mut rotten = sound.clone();
        rotten[byte] ^= 1 << (byte % 8);
        fs::write(&stamp, rotten).unwrap();
        drop(DataDir::open(folder.path(), "node", &network).unwrap());
        assert_eq!(fs::read(&stamp).unwrap().trim_ascii(), sound.trim_ascii());
    }
    assert!(DataDir::open(folder.path(), "node", "6b".repeat(96)).is_err());
}

#[test]
fn a_stamp_that_is_cut_short_is_called_damaged_and_not_another_s() {
    let folder = tempfile::tempdir().unwrap();
    let (network, stamp) = ("5a".repeat(96), folder.path().join("STAMP"));
    drop(DataDir::open(folder.path(), "node", &network).unwrap());
    let sound = fs::read(&stamp).unwrap();
    for length in [0, 5, sound.len() / 2, sound.len() - 2] {
        fs::write(&stamp, &sound[..length]).unwrap();
        let refusal = DataDir::open(folder.path(), "node", &network).unwrap_err().to_string();
        assert!(refusal.contains("STAMP is damaged"), "{refusal}");
        assert_eq!(fs::read(&stamp).unwrap(), sound[..length]);
    }
}

#[test]
fn an_empty_folder_is_used_only_on_the_mount_where_it_last_was() {
    // The test runs itself again, with mounts of its own.
    let Some(home) = std::env::var_os("MOUNTS_HOME").map(PathBuf::from) else {
        let (home, mut again) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
        again.args(["--map-root-user", "--mount"]).arg(std::env::current_exe().unwrap());
        again.arg("an_empty_folder_is_used_only").env("MOUNTS_HOME", home.path());
        let ran = again.output().unwrap();
        let said = String::from_utf8_lossy(&ran.stdout);
        return assert!(said.contains("ok. 1 passed"), "{ran:?}");
    };
    let run = |script: &str| {
        let ran = Command::new("sh").args(["-ec", script]).current_dir(&home).output().unwrap();
        assert!(ran.status.success(), "{ran:?}");
    };
    let mounts = Mounts::beside(&home.join("keys/key"));
    let admits = |folder| mounts.admit(&home.join(folder), false).is_ok();
    run("mkdir keys disk data box; mount -nt tmpfs none box; mkdir box/volume box/other");

    run("mount -n --bind disk data");
    assert!(admits("data"));
    run("umount -n data");
    assert!(!admits("data"), "the bare mount point passes for a folder that was bound there");
    run("mount -n --bind data data");
    assert!(!admits("data"), "it passes once it is bound onto itself");
    run("mount -n --bind disk data");
    assert!(admits("data"));

    let volumes = ["box/volume", "box/volume/inside"];
    run("mount -nt tmpfs none disk; mount -n --bind disk box/volume");
    assert_eq!(volumes.map(admits), [true; 2]);
    run("umount -n box/volume disk; mount -n --bind disk box/volume");
    assert_eq!(volumes.map(admits), [false; 2], "the host's bare mount point passes for its disk");
    run("umount -n box/volume; mount -nt tmpfs none disk; mount -n --bind disk box/volume");
    assert_eq!(volumes.map(admits), [true; 2], "a new disk is refused");

    run("umount -n box/volume disk; mount -n --bind disk box/volume");
    mounts.admit(&home.join(volumes[0]), true).unwrap();
    assert!(
        admits(volumes[0]),
        "a folder that was moved with its data stays tied to its old mount"
    );

    run("mount -n --bind -o ro keys keys; mount -n --bind disk box/other");
    assert!(!admits("box/other"), "a volume that cannot be recorded is taken on trust");
    mounts.admit(&home.join("box/other"), true).unwrap();
}
