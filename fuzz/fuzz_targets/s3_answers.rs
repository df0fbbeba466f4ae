//! A lying gateway's answers, as our own client reads them.

#![no_main]

use std::sync::{LazyLock, Mutex};

use arbitrary::Arbitrary;
use axum::http::StatusCode;
use client::s3::{Credentials, S3};
use fuzz::gateway::GATEWAY;
use fuzz::{Damage, RUNTIME};
use tokio::net::TcpListener;

#[derive(Arbitrary, Debug, Clone, Copy)]
enum Asked {
    Buckets,
    Listing,
    Receipt,
    Quote,
    Refusal,
}

/// A real gateway's answers, in that order.
static HONEST: LazyLock<[String; 5]> = LazyLock::new(|| {
    let listing = "GET /runs?delimiter=-&list-type=2";
    ["GET /", listing, "GET /runs/kept?receipt", "POST /?quote\n\n[1]", "GET /runs/absent"]
        .map(|request| GATEWAY.send(&GATEWAY.request(request)).unwrap().body)
});

/// What the next requests get. There are few, or a listing could go on for ever.
static ANSWERS: Mutex<Vec<(StatusCode, Vec<u8>)>> = Mutex::new(Vec::new());

static CLIENT: LazyLock<S3> = LazyLock::new(|| {
    let listener = RUNTIME.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let next = async || ANSWERS.lock().unwrap().pop().unwrap_or((StatusCode::GONE, Vec::new()));
    RUNTIME.spawn(axum::serve(listener, axum::Router::new().fallback(next)).into_future());
    S3::new(&endpoint, Credentials::new("id", "secret")).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: (Asked, Damage)| {
    let (client, (asked, damage)) = (&*CLIENT, input);
    let status = if let Asked::Refusal = asked { StatusCode::NOT_FOUND } else { StatusCode::OK };
    *ANSWERS.lock().unwrap() =
        vec![(status, damage.to_bytes(HONEST[asked as usize].as_bytes())); 2];
    RUNTIME.block_on(async {
        match asked {
            Asked::Buckets | Asked::Refusal => drop(client.buckets().await),
            Asked::Listing => drop(client.survey("runs", "", Some("-")).await),
            Asked::Receipt => drop(client.receipt("runs", "kept").await),
            Asked::Quote => drop(client.quote(&[1]).await),
        }
    });
});
