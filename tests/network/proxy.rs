//! nginx before the gateways, with the configuration in `deploy/`.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use client::s3::{Credentials, S3};
use rig::{BUCKET, Ran, free_address, wait_for};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use crate::damage::three_nodes;
use crate::s3::python;
use crate::tls;

const NAME: &str = "s3.example.org";

async fn start_nginx(folder: &Path, site: &str, address: SocketAddr) -> Child {
    let paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let paths = paths.map(|kind| format!("{kind}_temp_path {kind};")).concat();
    let main =
        "daemon off; master_process off; pid nginx.pid; error_log stderr; user root; events {}";
    let config = folder.join("nginx.conf");
    fs::write(&config, format!("{main} http {{ access_log off; {paths} {site} }}")).unwrap();
    let mut nginx = Command::new("nginx");
    nginx.args(["-e", "stderr", "-p"]).arg(folder).arg("-c").arg(config);
    let running = nginx.kill_on_drop(true).spawn().unwrap();
    wait_for("nginx", async || TcpStream::connect(address).await.is_ok()).await;
    running
}

#[tokio::test]
async fn nginx_sends_no_write_twice_and_passes_all_that_a_file_can_have() {
    let rig = three_nodes().start().await;
    let files = tls::certify(&rig, NAME).await;
    let gateway = tls::serve(&rig, NAME).await.replace("https://", "");
    let (failing, address) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), free_address());
    let [certificate, key] =
        [files.certificate_file, files.key_file].map(|it| it.display().to_string());
    let site = include_str!("../../deploy/nginx.conf")
        // So it fails only the first request, however long the others take.
        .replace("10.0.0.1:9000", &format!("{} fail_timeout=1h", failing.local_addr().unwrap()))
        .replace("10.0.0.2:9000", &gateway)
        .replace("listen 443", &format!("listen {address}"))
        .replace("/etc/lanternvault/fullchain.pem", &certificate)
        .replace("/etc/ssl/certs/ca-certificates.crt", &certificate)
        .replace("/etc/lanternvault/privkey.pem", &key);
    tokio::spawn(async move { while failing.accept().await.is_ok() {} });

    let _running = start_nginx(&rig.path(""), &site, address).await;

    let mut python = python(&rig);
    python.env("AWS_ENDPOINT_URL", format!("https://{address}"));
    python.env("AWS_CA_BUNDLE", &certificate).env("SSL_CERT_FILE", &certificate);
    Ran::of(python.args([
        "-m",
        "unittest",
        "proxied",
        "many_headers.ManyHeaders.test_as_many_keys_of_metadata_as_fit",
    ]))
    .await
    .ok();
}

/// Gives every request that status.
async fn start_stand_in(status: u16) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            _ = socket.read(&mut [0; 4096]).await;
            let answer = format!("HTTP/1.1 {status} \r\nconnection: close\r\n\r\n");
            _ = socket.write_all(answer.as_bytes()).await;
        }
    });
    address
}

/// See `journal/bug-commands-failed-behind-nginx.md`.
#[tokio::test]
#[should_panic(expected = "it goes on using that gateway")]
async fn nginx_leaves_out_a_gateway_that_refuses_everything() {
    let (folder, address) = (tempfile::tempdir().unwrap(), free_address());
    let without_tls = include_str!("../../deploy/nginx.conf")
        .replace("10.0.0.1:9000", &start_stand_in(503).await.to_string())
        .replace("10.0.0.2:9000", &start_stand_in(200).await.to_string())
        .replace("listen 443 ssl", &format!("listen {address}"))
        .replace("https://", "http://");
    let site = Vec::from_iter(without_tls.lines().filter(|line| !line.contains("ssl_")));
    let _running = start_nginx(folder.path(), &site.join("\n"), address).await;
    let s3 = S3::new(&format!("http://{address}"), Credentials::new("key", "secret")).unwrap();
    let mut refusals = 0;
    for _ in 0..20 {
        refusals += u32::from(s3.get(BUCKET, "file").await.is_err_and(|it| it.is_refusal()));
    }
    assert!(refusals <= 2, "it goes on using that gateway");
}
