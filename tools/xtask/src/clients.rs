//! Installs the stock S3 clients that do not come from PyPI, and the proxies.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::run;
use crate::test::install_programs;

/// Debian's samtools is one of those that need S3's spelling of headers.
const FROM_DEBIAN: &[(&str, &str)] = &[("s3cmd", "s3cmd"), ("samtools", "samtools")];
/// Debian 12 lacks mc and s5cmd, its AWS CLI is too old to send what today's does, and its nginx
/// starts a service.
const FROM_CONDA_FORGE: [&str; 4] =
    ["awscli=2.36.47", "minio-client=2025.08.13.08.35.41", "s5cmd=2.3.0", "nginx=1.31.1"];
/// Each program, and the name by which the tests run it. The rest stay off the path.
const LINKS: [(&str, &str); 4] =
    [("bin/aws", "aws2"), ("bin/mc", "mc"), ("bin/s5cmd", "s5cmd"), ("sbin/nginx", "nginx")];

/// Returns the folder that has those of them that are not on `path`.
pub(crate) fn install(path: &OsStr) -> Result<PathBuf> {
    install_programs(FROM_DEBIAN, path)?;
    let folder = std::path::absolute("target/clients")?;
    let bin = folder.join("bin");
    install_from_conda_forge(&folder, &bin)?;
    let mut folders = std::env::split_paths(path).chain([bin.clone()]);
    if !folders.any(|it| it.join("haproxy").is_file()) {
        unpack_haproxy(&bin).context("cannot unpack Debian's haproxy: install it as root")?;
    }
    Ok(bin)
}

/// Installing Debian's package would start a service, so this installs only what it depends on.
fn unpack_haproxy(bin: &Path) -> Result<()> {
    let shell = Shell::new()?;
    let stage = shell.create_temp_dir()?;
    shell.change_dir(stage.path());
    shell.set_var("DEBIAN_FRONTEND", "noninteractive");
    cmd!(shell, "apt-get update").run()?;
    cmd!(shell, "apt-get download haproxy").run()?;
    let package = shell.read_dir(".")?.pop().context("apt-get has downloaded nothing")?;
    let needs = cmd!(shell, "dpkg-deb --field {package} Depends").read()?;
    cmd!(shell, "apt-get satisfy --yes --no-install-recommends {needs}").run()?;
    cmd!(shell, "dpkg-deb --extract {package} files").run()?;
    Ok(shell.copy_file("files/usr/sbin/haproxy", bin)?)
}

fn install_from_conda_forge(folder: &Path, bin: &Path) -> Result<()> {
    let conda = folder.join("conda");
    let (wanted, installed) = (FROM_CONDA_FORGE.join("\n"), folder.join("installed.txt"));
    if fs::read_to_string(&installed).is_ok_and(|it| it == wanted) {
        return Ok(());
    }
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    let mut create = Command::new("micromamba");
    create.args(["create", "--yes", "--quiet", "--override-channels", "--channel", "conda-forge"]);
    run(create.arg("--prefix").arg(&conda).args(FROM_CONDA_FORGE)).context(
        "cannot install AWS CLI 2, mc, s5cmd and nginx from conda-forge: micromamba must be on the path",
    )?;
    fs::create_dir(bin)?;
    for (program, name) in LINKS {
        symlink(conda.join(program), bin.join(name))?;
    }
    Ok(fs::write(installed, wanted)?)
}
