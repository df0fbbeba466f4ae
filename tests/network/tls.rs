//! S3 over HTTPS, and TLS on the link to PostgreSQL.

use std::fs;

use gateway::TlsFiles;
use rig::{BUCKET, Process, Ran, Rig, Setup, binary, free_address, random_bytes, wait_for};

use crate::gateway_faults::halt_ledger;
use crate::s3::usage;

fn files(rig: &Rig, name: &str) -> TlsFiles {
    let [certificate_file, key_file] = ["crt", "key"].map(|end| rig.path(format!("{name}.{end}")));
    TlsFiles { certificate_file, key_file }
}

/// Makes a certificate for loopback and for `name` that is its own root.
pub(crate) async fn certify(rig: &Rig, name: &str) -> TlsFiles {
    let arguments = format!(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} \
         -addext subjectAltName=IP:127.0.0.1,DNS:{name} -addext basicConstraints=CA:FALSE \
         -keyout {name}.key -out {name}.crt"
    );
    Ran::of(rig.command("openssl").args(arguments.split(' '))).await.ok();
    files(rig, name)
}

/// Restarts the gateway with that certificate, and gives its new endpoint once it is ready.
pub(crate) async fn serve(rig: &Rig, name: &str) -> String {
    let tls = Some(files(rig, name));
    rig.gateways()[0].reconfigure(|config: &mut gateway::Config| config.tls = tls).await;
    let upload = ["put", "devnet/network.json", "s3://ready/"];
    wait_for("HTTPS", async || trusting(rig, name, upload).await.succeeded).await;
    endpoint(rig)
}

fn endpoint(rig: &Rig) -> String {
    rig.s3_endpoint(0).replace("http:", "https:")
}

/// Runs our own command, which believes only this certificate.
async fn trusting(rig: &Rig, name: &str, arguments: [&str; 3]) -> Ran {
    let mut command = rig.command(binary());
    command.env("SSL_CERT_FILE", files(rig, name).certificate_file).env_remove("SSL_CERT_DIR");
    Ran::of(command.env("AWS_ENDPOINT_URL", endpoint(rig)).args(arguments)).await
}

#[tokio::test]
async fn a_certificate_is_renewed_under_an_upload_and_half_a_renewal_changes_nothing() {
    let rig = Setup::default().start().await;
    let (gateway, bytes) = (&rig.gateways()[0], random_bytes(100_000));
    rig.save("earlier", &bytes).await;
    let (served, new) = (certify(&rig, "served").await, certify(&rig, "new").await);
    fs::copy(&served.certificate_file, files(&rig, "old").certificate_file).unwrap();
    fs::write(rig.path("file"), &bytes).unwrap();
    serve(&rig, "served").await;
    assert!(rig.read("earlier").await.is_err(), "it still speaks plain HTTP");
    let (folder, earlier) = (format!("s3://{BUCKET}/"), format!("s3://{BUCKET}/earlier"));
    let ask = async |root| trusting(&rig, root, ["receipt", &earlier, "--out=receipt"]).await;

    let (before, paused) = (usage(&rig).versions, halt_ledger(&rig));
    let (upload, ()) = tokio::join!(trusting(&rig, "old", ["put", "file", &folder]), async {
        wait_for("the upload", async || gateway.metric("writes_in_flight").await == 1.).await;
        fs::copy(&new.certificate_file, &served.certificate_file).unwrap();
        wait_for("a complaint", async || gateway.log().contains("name the key that")).await;
        ask("old").await.ok();
        ask("new").await.fails_with("certificate");
        fs::copy(&new.key_file, &served.key_file).unwrap();
        wait_for("the new certificate", async || ask("new").await.succeeded).await;
        ask("old").await.fails_with("certificate");
        paused.iter().for_each(Process::resume);
    });
    upload.ok();
    assert_eq!(
        (usage(&rig).versions, gateway.metric("writes_joined_total").await),
        (before + 1, 0.)
    );
}

#[tokio::test]
async fn a_gateway_does_not_start_with_files_that_it_cannot_use() {
    let rig = Setup::default().start().await;
    let (gateway, good) = (&rig.gateways()[0], certify(&rig, "good").await);
    gateway.stop().await;
    for (key_file, advice) in [
        (rig.path("missing"), "No such file"),
        (good.certificate_file.clone(), "a private key in PEM"),
        (certify(&rig, "other").await.key_file, "name the key that"),
    ] {
        let tls = Some(TlsFiles { key_file, ..good.clone() });
        gateway.write_config(&gateway::Config { tls, ..gateway.config() });
        rig.cli(&gateway.argv[1..]).await.fails_with(advice);
    }
}

#[tokio::test]
async fn the_link_to_postgres_needs_the_right_certificate_and_never_falls_back_to_plaintext() {
    let rig = Setup { postgres: true, ..Setup::default() }.start().await;
    let (postgres, gateway) = (rig.postgres().unwrap(), &rig.gateways()[0]);
    let (ours, impostor) = (certify(&rig, "ours").await, certify(&rig, "impostor").await);
    let (port, bytes) = (free_address().port(), random_bytes(1000));
    rig.save("before", &bytes).await;
    let connect = async |host: &str, offered: Option<&TlsFiles>| {
        gateway.kill().await;
        postgres.listen_on(port, offered.map(|tls| [&*tls.certificate_file, &*tls.key_file]));
        gateway.write_config(&gateway::Config {
            postgres: Some(format!("postgresql://gateway@{host}:{port}/postgres")),
            postgres_ca_file: Some(ours.certificate_file.clone()),
            ..gateway.config()
        });
        gateway.restart().await;
    };
    let links = || {
        postgres.run(
            "SELECT DISTINCT ssl FROM pg_stat_ssl JOIN pg_stat_activity USING (pid)
             WHERE client_addr IS NOT NULL AND usename IS NOT NULL",
        )
    };

    for (host, offered, complaint) in [
        ("127.0.0.1", None, "server does not support TLS"),
        ("127.0.0.1", Some(&impostor), "UnknownIssuer"),
        ("localhost", Some(&ours), "not valid for name"),
    ] {
        connect(host, offered).await;
        let has_tried = async || gateway.log().contains(complaint) || !links().is_empty();
        wait_for(complaint, has_tried).await;
        assert_eq!(links(), "", "it connected instead of saying: {complaint}");
        assert!(rig.read("before").await.unwrap_err().is_refusal());
    }

    connect("127.0.0.1", Some(&ours)).await;
    rig.wait_for_gateway().await;
    assert_eq!(rig.read("before").await.unwrap(), bytes);
    rig.save("after", &bytes).await;
    assert_eq!(links().trim(), "t");
}
