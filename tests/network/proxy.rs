//! Proxies before the gateways: HAProxy with the configuration in `deploy/`, and nginx with the one
//! that earlier releases shipped.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use client::s3::{Credentials, S3};
use rig::{BUCKET, Ran, Rig, binary, free_address, random_bytes, wait_for};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use crate::damage::three_nodes;
use crate::s3::python;
use crate::tls;

const NAME: &str = "s3.example.org";
const HAPROXY: &str = include_str!("../../deploy/haproxy.cfg");
const ROOTS: &str = "/etc/ssl/certs/ca-certificates.crt";

async fn start(mut proxy: Command, address: SocketAddr) -> Child {
    let running = proxy.kill_on_drop(true).spawn().unwrap();
    wait_for("the proxy", async || TcpStream::connect(address).await.is_ok()).await;
    running
}

/// It runs as whoever runs the tests, within that user's limit on open files.
async fn start_haproxy(folder: &Path, settings: &str, address: SocketAddr) -> Child {
    let settings = settings.replace("bind :443", &format!("bind {address}"));
    let needs_root =
        |line: &str| ["user ", "group ", "maxconn "].iter().any(|it| line.starts_with(it));
    let lines = settings.split_inclusive('\n').filter(|line| !needs_root(line.trim_start()));
    fs::write(folder.join("haproxy.cfg"), String::from_iter(lines)).unwrap();
    let mut haproxy = Command::new("haproxy");
    haproxy.args(["-n", "200", "-db", "-f"]).arg(folder.join("haproxy.cfg"));
    start(haproxy, address).await
}

async fn start_nginx(folder: &Path, site: &str, address: SocketAddr) -> Child {
    let paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let paths = paths.map(|kind| format!("{kind}_temp_path {kind};")).concat();
    let main =
        "daemon off; master_process off; pid nginx.pid; error_log stderr; user root; events {}";
    let config = folder.join("nginx.conf");
    fs::write(&config, format!("{main} http {{ access_log off; {paths} {site} }}")).unwrap();
    let mut nginx = Command::new("nginx");
    nginx.args(["-e", "stderr", "-p"]).arg(folder).arg("-c").arg(config);
    start(nginx, address).await
}

/// A stand-in for a gateway. `answer` is told whether a request is for `/_ready`, and gives its
/// status, or `None` to hang up.
async fn stand_in(answer: impl Fn(bool) -> Option<u16> + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let mut head = [0; 4096];
            if let Ok(1..) = socket.read(&mut head).await
                && let Some(status) = answer(head.starts_with(b"GET /_ready "))
            {
                let rest = "content-length: 0\r\nconnection: close\r\n\r\n";
                _ = socket.write_all(format!("HTTP/1.1 {status} \r\n{rest}").as_bytes()).await;
            }
        }
    });
    format!("{address} no-ssl")
}

/// A network whose gateway speaks TLS, with that gateway's address, certificate and key.
async fn with_tls() -> (Rig, [String; 3]) {
    let rig = three_nodes().start().await;
    let files = tls::certify(&rig, NAME).await;
    let gateway = tls::serve(&rig, NAME).await.replace("https://", "");
    let [certificate, key] =
        [files.certificate_file, files.key_file].map(|it| it.display().to_string());
    (rig, [gateway, certificate, key])
}

#[tokio::test]
async fn haproxy_sends_no_write_twice_and_passes_all_that_a_file_can_have() {
    let ((rig, [gateway, certificate, key]), address) = (with_tls().await, free_address());
    let both = [&certificate, &key].map(|it| fs::read(it).unwrap()).concat();
    fs::write(rig.path("s3.pem"), both).unwrap();
    let has_failed = AtomicBool::new(false);
    let failing = stand_in(move |is_check| {
        let is_ready = !has_failed.fetch_or(!is_check, Ordering::Relaxed);
        (is_check && is_ready).then_some(200)
    });
    let settings = HAPROXY
        .replacen("10.0.0.1:9000", &failing.await, 1)
        .replace("10.0.0.1:9000", &gateway)
        .replace("10.0.0.2:9000", &gateway)
        .replace("/etc/haproxy/s3.pem", rig.path("s3.pem").to_str().unwrap())
        .replace(ROOTS, &certificate);
    let _running = start_haproxy(&rig.path(""), &settings, address).await;

    let through = |arguments: &[&str]| {
        let mut python = python(&rig);
        python.env("AWS_ENDPOINT_URL", format!("https://{address}")).args(arguments);
        python.env("AWS_CA_BUNDLE", &certificate).env("SSL_CERT_FILE", &certificate);
        python
    };
    Ran::of(&mut through(&["-m", "unittest", "proxied.FirstRequest"])).await.ok();
    let twice = ["-c", "import lab; [lab.client().list_buckets() for _ in range(2)]"];
    wait_for("its check to fail", async || Ran::of(&mut through(&twice)).await.succeeded).await;
    let metadata = "many_headers.ManyHeaders.test_as_many_keys_of_metadata_as_fit";
    Ran::of(&mut through(&["-m", "unittest", "proxied.Later", metadata])).await.ok();
    put_and_get(&rig, address, &certificate).await;
}

#[tokio::test]
async fn our_commands_work_behind_nginx() {
    let ((rig, [gateway, certificate, key]), address) = (with_tls().await, free_address());
    let site = include_str!("../nginx.conf")
        .replace("10.0.0.1:9000", &gateway)
        .replace("10.0.0.2:9000", &gateway)
        .replace("listen 443", &format!("listen {address}"))
        .replace("/etc/lanternvault/fullchain.pem", &certificate)
        .replace(ROOTS, &certificate)
        .replace("/etc/lanternvault/privkey.pem", &key);
    let _running = start_nginx(&rig.path(""), &site, address).await;
    put_and_get(&rig, address, &certificate).await;
}

async fn put_and_get(rig: &Rig, proxy: SocketAddr, root: &str) {
    let bytes = random_bytes(200_000);
    fs::write(rig.path("file"), &bytes).unwrap();
    for arguments in [["put", "file", "s3://lab/"], ["get", "s3://lab/file", "out"]] {
        let mut command = rig.command(binary());
        command.env("SSL_CERT_FILE", root).env("AWS_ENDPOINT_URL", format!("https://{proxy}"));
        Ran::of(command.args(arguments)).await.ok();
    }
    assert!(fs::read(rig.path("out")).unwrap() == bytes);
}

#[tokio::test]
async fn haproxy_leaves_out_a_gateway_that_is_not_ready_unless_none_is() {
    let (folder, address) = (tempfile::tempdir().unwrap(), free_address());
    let is_halted = Arc::new(AtomicBool::new(false));
    let seen = is_halted.clone();
    let sound =
        move |is_check| Some(if is_check && seen.load(Ordering::Relaxed) { 503 } else { 200 });
    let settings = HAPROXY
        .replace("10.0.0.1:9000", &stand_in(|_| Some(503)).await)
        .replace("10.0.0.2:9000", &stand_in(sound).await)
        .replace(" ssl crt /etc/haproxy/s3.pem alpn http/1.1", "");
    let _running = start_haproxy(folder.path(), &settings, address).await;
    let s3 = S3::new(&format!("http://{address}"), Credentials::new("key", "secret")).unwrap();
    let reads_of = async |tries| {
        let mut reads = 0;
        for _ in 0..tries {
            reads += u32::from(s3.get(BUCKET, "file").await.is_ok());
        }
        reads
    };
    wait_for("the first check", async || reads_of(2).await == 2).await;
    assert_eq!(reads_of(20).await, 20, "it goes on using that gateway");

    is_halted.store(true, Ordering::Relaxed);
    wait_for("the other's check to fail", async || reads_of(2).await < 2).await;
    assert_eq!(reads_of(20).await, 10, "it passes nothing on while none is ready");
}
