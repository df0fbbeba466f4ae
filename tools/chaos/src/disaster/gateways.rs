//! Disasters at the gateway: one that lies, and one that must rebuild its catalogue from too little.

use anyhow::{Context, Result, ensure};
use client::s3::S3;
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use protocol::Profile;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rig::{Process, Setup, wait_for};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::owner::{BUCKET, Route, url_of};
use super::scene::Scene;
use crate::harm::{Ailment, Loss};
use crate::record::{Fact, Outcome, Renewal};
use crate::{Content, Lab, PART_BYTES};

/// It is sent in parts, so its checksums cannot be compared with those of a copy in one part.
const SWAPPED_KEY: &str = "in-parts";
const SWAPPED_BYTES: u64 = PART_BYTES + 1;

pub(super) async fn swap_at_renewal(mut scene: Scene<'_>) -> Result<()> {
    let (rig, owner) = (scene.rig, &scene.owner);
    let content = Content { seed: scene.dice.random(), size_bytes: SWAPPED_BYTES };
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let through_liar = format!("--endpoint-url=http://{}", listener.local_addr()?);
    let mut liar = JoinSet::new();
    liar.spawn(serve_lies(listener, rig.s3_endpoint(0), rig.s3()));

    let renewals = async {
        let network = rig.network().genesis().key;
        let lab = Lab::open_bucket(BUCKET, &rig.s3_endpoint(0), rig.credentials(), network).await?;
        let is_saved = lab.put_in_parts(SWAPPED_KEY, content).await == Outcome::Saved;
        // The download leaves the lab with the true receipt.
        let is_fetched = owner.succeeds(&["get", &url_of(SWAPPED_KEY), SWAPPED_KEY]).await;
        ensure!(is_saved && is_fetched, "cannot save and fetch the file that is to be swapped");
        let mut renewals = Vec::new();
        for key in [&scene.files[0].key, SWAPPED_KEY] {
            let receipts = owner.kept_receipts();
            let approved = owner.succeeds(&["renew", &url_of(key), &through_liar]).await;
            let kept_new_receipt = !owner.kept_receipts().is_subset(&receipts);
            renewals.push(Renewal {
                key: key.into(),
                was_swapped: key == SWAPPED_KEY,
                approved,
                kept_new_receipt,
            });
        }
        ensure!(!lab.holds(SWAPPED_KEY, content).await, "`renew` did not ask for a copy");
        Ok(renewals)
    };
    let renewals = scene.stage.machines.during(renewals).await??;
    scene.stage.recorder.with(|record| record.aftermath.renewals = renewals);
    scene.assert(Fact::Unreadable(SWAPPED_KEY.into()));
    scene.wait(scene.stage.recorder.with(|record| record.time_to_notice())).await?;
    scene.stage.machines.during(scene.owner.audit(SWAPPED_KEY, &["--read"])).await
}

/// Passes every request on to the real gateway, except that it saves zeros in place of one copy.
async fn serve_lies(listener: TcpListener, gateway: String, s3: S3) {
    let mut connections = JoinSet::new();
    while let Ok((socket, _)) = listener.accept().await {
        let (gateway, s3) = (gateway.clone(), s3.clone());
        let service = service_fn(move |request| respond(request, gateway.clone(), s3.clone()));
        connections.spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
    }
}

async fn respond(
    request: Request<Incoming>,
    gateway: String,
    s3: S3,
) -> Result<Response<Full<Bytes>>> {
    let (head, body) = request.into_parts();
    if head.headers.contains_key("x-amz-copy-source") && head.uri.path().ends_with(SWAPPED_KEY) {
        s3.put(BUCKET, SWAPPED_KEY, vec![0; SWAPPED_BYTES as usize].into()).await?;
        return Ok(Response::new("<CopyObjectResult></CopyObjectResult>".into()));
    }
    let http = reqwest::Client::builder().no_proxy().build()?;
    let request = http.request(head.method, format!("{gateway}{}", head.uri)).headers(head.headers);
    let answer = request.body(body.collect().await?.to_bytes()).send().await?;
    let mut response = Response::builder().status(answer.status());
    *response.headers_mut().context("a valid status")? = answer.headers().clone();
    Ok(response.body(answer.bytes().await?.into())?)
}

/// The rebuild is interrupted once. No answer may be stale meanwhile, and when the dark sector's nodes
/// return, so must every file.
pub(super) async fn rebuild_with_a_dark_sector(mut scene: Scene<'_>) -> Result<()> {
    let file = scene.files.choose(&mut scene.dice).context("no files")?;
    let dark_nodes = scene.holders(file.receipt.claim.record.place.sector).await?;
    let killed = scene.kill_nodes(&dark_nodes)?;
    scene.inflict(scene.gateways(), Ailment::Emptied(Loss::Data))?;
    scene.wait(scene.stage.profile.window() * 2).await?;
    for gateway in scene.gateways() {
        scene.stage.machines.restart(gateway, |_| ())?;
    }
    scene.wait(scene.stage.profile.window() * 2).await?;
    scene.stage.machines.lift(killed)?;
    scene.retrieve_all(Route::Gateway).await
}

/// The storm's network keeps files for days, so this takes a second one whose terms are short.
pub(super) async fn rebuild_after_a_term(scene: Scene<'_>) -> Result<()> {
    let profile = Profile { open_windows: 2, term_windows: 6, ..scene.stage.profile.clone() };
    let rebuild = async {
        let rig = Setup { profile, nodes: 3, ..Setup::default() }.start().await;
        rig.make_bucket_without_renewal(rig::BUCKET).await;
        let ends = rig.save("ended", &rig::random_bytes(100_000)).await.ends();
        wait_for("a term to end", async || rig.status().await.window > ends.after(2)).await;
        let before = rig.s3().account().await?.balance;
        rig.restart_gateway(Process::empty_data_dir).await;
        rig.wait_for_gateway().await;
        anyhow::Ok([before, rig.s3().account().await?.balance])
    };
    let balances = scene.stage.machines.during(rebuild).await??;
    scene.stage.recorder.with(|record| record.aftermath.balances = Some(balances));
    Ok(())
}
