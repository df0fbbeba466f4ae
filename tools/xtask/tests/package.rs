//! The program installs, and its packages run the README's first commands outside the checkout.

use std::path::Path;

use toml::{Table, Value};
use xshell::{Shell, cmd};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The README's two shells in one script, without the dashboard, which never ends.
fn first_commands(readme: &str) -> String {
    let lines = readme.lines().skip_while(|line| *line != "    source devnet/env");
    let commands = lines.take_while(|line| !line.contains("lanternvault dashboard"));
    let start = "lanternvault devnet & trap \"kill $!; wait\" EXIT
        until [ -e devnet/devnet.json ]; do kill -0 $!; sleep 0.2; done";
    [start].into_iter().chain(commands).collect::<Vec<_>>().join("\n")
}

#[test]
fn each_package_runs_the_first_commands_of_its_readme() {
    let shell = Shell::new().unwrap();
    let folder = shell.create_temp_dir().unwrap();
    let (xtask, out) = (Path::new(env!("CARGO_BIN_EXE_xtask")), folder.path().join("dist"));
    let binary = xtask.with_file_name("lanternvault");
    cmd!(shell, "{xtask} package --binary {binary} --out {out}").run().unwrap();

    let [tarball, deb] = shell.read_dir(out).unwrap().try_into().unwrap();
    let [untarred, root] =
        ["tar", "deb"].map(|it| shell.create_dir(folder.path().join(it)).unwrap());
    cmd!(shell, "tar -xf {tarball} --strip-components=1 -C {untarred}").run().unwrap();
    cmd!(shell, "dpkg-deb --extract {deb} {root}").run().unwrap();
    assert!(cmd!(shell, "dpkg-deb --field {deb} Depends").read().unwrap().starts_with("libc6"));
    for unit in ["-node@.service", "-verifier.service", "-gateway.service", ".slice"] {
        assert!(root.join(format!("usr/lib/systemd/system/lanternvault{unit}")).is_file());
    }
    assert!(cmd!(shell, "dpkg-deb --info {deb} preinst").read().unwrap().contains("lanternvault@"));

    for (bin, shared) in [
        (untarred.join("bin"), untarred),
        (root.join("usr/bin"), root.join("usr/share/lanternvault")),
    ] {
        assert!(shared.join("deploy/gateway.toml").is_file());
        let script = first_commands(&shell.read_file(shared.join("README.md")).unwrap());
        let home = shell.create_temp_dir().unwrap();
        let _at_home = shell.push_dir(home.path());
        let path = format!("{}:/usr/bin:/bin", bin.display());
        cmd!(shell, "bash -ec {script}").env("PATH", path).env("HOME", home.path()).run().unwrap();
        assert_eq!(shell.read_file("copy.txt").unwrap(), shell.read_file("data.txt").unwrap());
    }
}

#[test]
fn an_install_without_the_lock_file_gets_the_same_release_of_commonware() {
    let shell = Shell::new().unwrap();
    shell.change_dir(ROOT);
    let [lock, workspace, consensus] = ["Cargo.lock", "Cargo.toml", "crates/consensus/Cargo.toml"]
        .map(|file| shell.read_file(file).unwrap().parse::<Table>().unwrap());
    let pins = [&workspace["workspace"], &consensus["target"]["cfg(any())"]];
    let locked = lock["package"].as_array().unwrap().iter();
    let locked = locked.map(|it| ["name", "version"].map(|field| it[field].as_str().unwrap()));
    let locked: Vec<_> = locked.filter(|[name, _]| name.starts_with("commonware-")).collect();
    assert!(!locked.is_empty());
    for [name, version] in locked {
        let pin = pins.iter().find_map(|it| it["dependencies"].get(name));
        assert_eq!(pin, Some(&Value::from(format!("={version}"))), "pin {name}");
    }
}
