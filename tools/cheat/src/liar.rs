//! A gateway that lies to labs. It stands in front of a real one, whose keys it has.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use client::s3::S3;
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use protocol::{Receipt, SecretKey};
use rig::{BUCKET, Rig};
use tokio::net::TcpListener;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;

/// What it lies about, for files in [`BUCKET`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lie {
    /// Nothing, which shows that standing in between is not what gets it caught.
    Nothing,
    /// Says that an upload is saved, and keeps the version before.
    DropsUploads,
    /// Does that once, and is honest afterwards.
    DropsOneUpload,
    /// Drops every upload, and shows the first receipt that it was ever asked for.
    ReplaysReceipt,
    /// Really saves an upload, with one bit changed.
    AltersUploads,
    /// Serves a file with one bit changed.
    AltersDownloads,
    /// Serves a file without its last byte.
    CutsDownloads,
    /// Serves a file with a megabyte too many.
    PadsDownloads,
    /// Answers with the bytes and the true receipt of the file of this name.
    Swaps(&'static str),
    /// Does the same, and writes the name that was asked for into the receipt.
    Renames(&'static str),
    /// Names a node in the receipt that holds nothing.
    InventsNodes,
}

/// A lying gateway that is running. Dropping it ends it.
pub struct Liar {
    address: SocketAddr,
    _serving: JoinSet<()>,
}

struct Front {
    lie: Lie,
    s3: S3,
    endpoint: String,
    first_receipt: OnceCell<Receipt>,
    /// What it shows for every file once it has been asked to copy one.
    substitute: Option<Receipt>,
    has_copied: AtomicBool,
    has_dropped: AtomicBool,
}

impl Liar {
    /// Stands in front of the rig's first gateway.
    pub async fn start(rig: &Rig, lie: Lie) -> Self {
        Self::listen(rig, lie, None).await
    }

    /// Answers a renewal with `substitute` instead of making a copy, and shows it from then on.
    pub async fn substituting(rig: &Rig, substitute: Receipt) -> Self {
        Self::listen(rig, Lie::Nothing, Some(substitute)).await
    }

    async fn listen(rig: &Rig, lie: Lie, substitute: Option<Receipt>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port");
        let address = listener.local_addr().expect("an address");
        let front = Arc::new(Front {
            lie,
            s3: rig.s3(),
            endpoint: rig.s3_endpoint(0),
            first_receipt: OnceCell::new(),
            substitute,
            has_copied: AtomicBool::new(false),
            has_dropped: AtomicBool::new(false),
        });
        let mut serving = JoinSet::new();
        serving.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((socket, _)) = listener.accept().await {
                let front = front.clone();
                let service = service_fn(move |request| front.clone().respond(request));
                connections
                    .spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
            }
        });
        Self { address, _serving: serving }
    }

    /// Where it serves S3.
    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Front {
    async fn respond(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Full<Bytes>>> {
        let (head, body) = request.into_parts();
        let key = head.uri.path().strip_prefix(&format!("/{BUCKET}/")).unwrap_or_default();
        let query = head.uri.query().unwrap_or_default();
        let body = match head.method {
            _ if key.is_empty() => {
                let url = format!("{}{}", self.endpoint, head.uri);
                let client = reqwest::Client::builder().no_proxy().build()?;
                let body = body.collect().await?.to_bytes();
                let passed_on =
                    client.request(head.method, url).headers(head.headers).body(body).send();
                passed_on.await?.error_for_status()?.bytes().await?.into()
            }
            Method::PUT if head.headers.contains_key("x-amz-copy-source") => {
                self.has_copied.store(true, Ordering::Relaxed);
                b"<CopyObjectResult></CopyObjectResult>".to_vec()
            }
            Method::PUT => self.put(key, body.collect().await?.to_bytes().into()).await?,
            _ if query.split(['&', '=']).any(|word| word == "receipt") => {
                serde_json::to_vec(&self.receipt(key).await?)?
            }
            _ => self.get(key).await?,
        };
        Ok(Response::new(body.into()))
    }

    async fn put(&self, key: &str, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
        bytes[0] ^= u8::from(self.lie == Lie::AltersUploads);
        let drops = match self.lie {
            Lie::DropsUploads | Lie::ReplaysReceipt => true,
            Lie::DropsOneUpload => !self.has_dropped.swap(true, Ordering::Relaxed),
            _ => false,
        };
        if !drops {
            self.s3.put(BUCKET, key, bytes.into()).await?;
        }
        Ok(Vec::new())
    }

    async fn get(&self, key: &str) -> Result<Vec<u8>> {
        let mut bytes = self.s3.get(BUCKET, self.instead_of(key)).await?;
        bytes[0] ^= u8::from(self.lie == Lie::AltersDownloads);
        bytes.truncate(bytes.len() - usize::from(self.lie == Lie::CutsDownloads));
        if self.lie == Lie::PadsDownloads {
            bytes.resize(bytes.len() + (1 << 20), 0);
        }
        Ok(bytes)
    }

    async fn receipt(&self, key: &str) -> Result<Receipt> {
        if let Some(substitute) = &self.substitute
            && self.has_copied.load(Ordering::Relaxed)
        {
            return Ok(substitute.clone());
        }
        let fetch = || self.s3.receipt(BUCKET, self.instead_of(key));
        let mut receipt = match self.lie {
            Lie::ReplaysReceipt => self.first_receipt.get_or_try_init(fetch).await?.clone(),
            _ => fetch().await?,
        };
        match self.lie {
            Lie::Renames(_) => receipt.claim.entry.label.key = key.into(),
            Lie::InventsNodes => {
                receipt.certificates[0].statement.replicas[2].node = SecretKey::generate().public();
            }
            _ => {}
        }
        Ok(receipt)
    }

    fn instead_of<'a>(&self, key: &'a str) -> &'a str {
        match self.lie {
            Lie::Swaps(other) | Lie::Renames(other) => other,
            _ => key,
        }
    }
}
