//! The case of the names of response headers. HTTP says that it does not matter, but many clients
//! look for S3's: htslib gives up an upload unless it finds `ETag`, and boto3 takes the keys of user
//! metadata as they come. So these names are spelled as S3 does, and all others are in lower case.

use std::convert::Infallible;
use std::sync::OnceLock;

use hyper::body::Incoming;
use hyper::http::Extensions;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use s3s::HttpResponse;
use tokio::sync::OnceCell;

const NAMES: &str = "Accept-Ranges Access-Control-Allow-Credentials Access-Control-Allow-Headers \
    Access-Control-Allow-Methods Access-Control-Allow-Origin Access-Control-Expose-Headers \
    Access-Control-Max-Age Cache-Control Connection Content-Disposition Content-Encoding \
    Content-Language Content-Length Content-Range Content-Security-Policy Content-Type Date ETag \
    Expires Last-Modified Location Transfer-Encoding Vary X-Content-Type-Options";

pub(crate) async fn spell_as_s3(response: &mut HttpResponse) {
    static SPELLINGS: OnceCell<Extensions> = OnceCell::const_new();
    response.extensions_mut().extend(SPELLINGS.get_or_init(|| Box::pin(learn())).await.clone());
}

/// `hyper` takes spellings only as a proxy would give them: in the extensions of a message that it
/// has parsed. So it is given one to parse.
async fn learn() -> Extensions {
    let line = |name| match name {
        "Transfer-Encoding" => format!("{name}: chunked\r\n"),
        _ => format!("{name}: 0\r\n"),
    };
    // A length after a transfer coding would be skipped, so the names are in this order.
    let head = format!("GET / HTTP/1.1\r\n{}\r\n", String::from_iter(NAMES.split(' ').map(line)));
    let learned = OnceLock::new();
    let service = service_fn(|request: Request<Incoming>| {
        _ = learned.set(request.extensions().clone());
        async { Ok::<_, Infallible>(Response::new(String::new())) }
    });
    let wire = TokioIo::new(tokio::io::join(head.as_bytes(), tokio::io::sink()));
    _ = http1::Builder::new().preserve_header_case(true).serve_connection(wire, service).await;
    learned.into_inner().expect("the request is well formed")
}
