//! Builds the `.deb` and the `.tar.gz`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::test::install_programs;
use crate::{cargo, released};

const VERSION: &str = env!("CARGO_PKG_VERSION");

/// These keep their places in both packages, so that the manual's links to each other work.
const SHARED: [&str; 5] = ["README.md", "CHANGELOG.md", "LICENSE", "docs", "deploy"];

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Package this program, and build none.
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Where the packages go.
    #[arg(long, default_value = "target/dist")]
    out: PathBuf,
}

pub(crate) fn build(Options { binary, out }: Options) -> Result<()> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    install_programs(&[("dpkg-shlibdeps", "dpkg-dev")], &path)?;
    if binary.is_none() {
        cargo(&["build", "--locked", "--release", "--package=lanternvault"])?;
    }
    let binary = binary.unwrap_or_else(|| released("lanternvault"));
    let shell = Shell::new()?;
    let out = shell.create_dir(out)?;
    let stage = shell.create_temp_dir()?;
    tarball(&shell, &binary, stage.path(), &out)?;
    deb(&shell, &binary, stage.path(), &out)
}

fn tarball(shell: &Shell, binary: &Path, stage: &Path, out: &Path) -> Result<()> {
    let name = format!("lanternvault-{VERSION}-{}-linux", std::env::consts::ARCH);
    cmd!(shell, "install -D --strip {binary} {stage}/{name}/bin/lanternvault").run()?;
    cmd!(shell, "cp -r {SHARED...} {stage}/{name}").run()?;
    let owner = ["--owner=0", "--group=0", "--mode=u=rwX,go=rX"];
    Ok(cmd!(shell, "tar {owner...} -C {stage} -czf {out}/{name}.tar.gz {name}").run()?)
}

fn deb(shell: &Shell, binary: &Path, stage: &Path, out: &Path) -> Result<()> {
    let root = stage.join("debian/tmp");
    let shared = shell.create_dir(root.join("usr/share/lanternvault"))?;
    let mut units = shell.read_dir("deploy")?;
    units.retain(|file| file.extension().is_some_and(|it| it == "service" || it == "slice"));
    cmd!(shell, "install -D --strip {binary} {root}/usr/bin/lanternvault").run()?;
    cmd!(shell, "install -D -m 644 -t {root}/usr/lib/systemd/system {units...}").run()?;
    cmd!(shell, "install -D -m 644 LICENSE {root}/usr/share/doc/lanternvault/copyright").run()?;
    cmd!(shell, "install -D deploy/keep-old-unit.sh {root}/DEBIAN/preinst").run()?;
    cmd!(shell, "install -D deploy/set-up.sh {root}/DEBIAN/postinst").run()?;
    cmd!(shell, "cp -r {SHARED...} {shared}").run()?;

    // `dpkg-shlibdeps` insists on being in a source package.
    let _in_stage = shell.push_dir(stage);
    shell.write_file("debian/control", "")?;
    let libraries = cmd!(shell, "dpkg-shlibdeps -O {root}/usr/bin/lanternvault").read()?;
    let libraries = libraries.trim_start_matches("shlibs:Depends=");
    let architecture = cmd!(shell, "dpkg --print-architecture").read()?;
    let control = format!(
        "Package: lanternvault\nVersion: {VERSION}\nArchitecture: {architecture}\n\
         Maintainer: The Lanternvault maintainers\nSection: net\nPriority: optional\n\
         Depends: {libraries}, ca-certificates, passwd\n\
         Description: archive whose operators keep proving that they hold three sealed copies\n"
    );
    fs::write(root.join("DEBIAN/control"), control)?;
    cmd!(shell, "chmod -R u=rwX,go=rX {root}").run()?;
    Ok(cmd!(shell, "dpkg-deb --root-owner-group -Zgzip -z6 --build {root} {out}").run()?)
}
