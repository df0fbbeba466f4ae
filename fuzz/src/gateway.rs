//! A whole gateway on loopback, in front of a stand-in for the network, and honest requests to it.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::Path;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use gateway::{AccessKey, Config, Tenants};
use protocol::Credits;
use reqwest::{Method, StatusCode, Url};
use serde_json::json;
use standin::StandIn;

use crate::{RUNTIME, http};

/// A method and a path, any headers, and after an empty line a body.
pub const READS: &[&str] = &[
    "GET /",
    "GET /runs?list-type=2&delimiter=/&max-keys=2&prefix=k",
    "GET /runs?encoding-type=url&marker=kept",
    "GET /runs?key-marker=kept&version-id-marker={version}&versions",
    "GET /runs?key-marker=open&upload-id-marker={upload}&uploads",
    "GET /runs?uploads",
    "GET /runs/kept",
    "GET /runs/kept?versionId={version}\nrange: bytes=1-4\nif-match: {etag}",
    "GET /runs/kept?receipt",
    "GET /runs/kept-parts?partNumber=1\nx-amz-checksum-mode: ENABLED",
    "GET /runs/kept-parts?attributes\nx-amz-object-attributes: ObjectParts,Checksum,ETag",
    "GET /runs/open?max-parts=1&uploadId={upload}",
    "HEAD /runs/kept\nif-modified-since: Mon, 04 Jan 2027 10:00:00 GMT",
    "POST /?quote\n\n[0,70000]",
];
pub const WRITES: &[&str] = &[
    "PUT /runs/new\nx-amz-meta-lab: a\nif-none-match: *\n\n123456789",
    "PUT /runs/new\nx-amz-checksum-crc32: y/Q5Jg==\ncontent-md5: JfnnlDI7RTiF9RgfG2JNCw==\n\n123456789",
    "PUT /runs/new\nx-amz-copy-source: runs/kept?versionId={version}\nx-amz-metadata-directive: REPLACE",
    "PUT /runs/open?partNumber=2&uploadId={upload}\n\n123456789",
    "PUT /runs/open?partNumber=2&uploadId={upload}\nx-amz-copy-source: runs/kept\nx-amz-copy-source-range: bytes=0-3",
    "PUT /other",
    "DELETE /other",
    "DELETE /runs/new",
    "DELETE /runs/open?uploadId={upload}",
    "POST /runs?delete\n\n<Delete><Object><Key>new</Key></Object></Delete>",
    "POST /runs/new?uploads\nx-amz-checksum-algorithm: CRC32\nx-amz-checksum-type: FULL_OBJECT",
    COMPLETE,
];
const COMPLETE: &str = "POST /runs/open?uploadId={upload}\n\n<CompleteMultipartUpload><Part>\
    <PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>";
/// Of `123456789`, which every honest file and part holds.
const ETAG: &str = "\"25f9e794323b453885f5181f1b624d0b\"";

pub static GATEWAY: LazyLock<Gateway> = LazyLock::new(Gateway::start);

pub struct Gateway {
    pub config: Config,
    key: AccessKey,
    /// What stands for `{upload}`, `{version}` and `{etag}`.
    words: Mutex<BTreeMap<&'static str, String>>,
}

#[derive(Debug, Clone)]
pub struct Request {
    pub method: Method,
    pub path: String,
    pub query: BTreeMap<String, String>,
    pub headers: BTreeMap<String, String>,
    pub body: Vec<u8>,
}

#[derive(Debug)]
pub struct Answer {
    pub status: StatusCode,
    pub version: Option<String>,
    pub body: String,
}

/// A gateway's configuration, with a key and one tenant.
pub fn configure(folder: &Path) -> (Config, AccessKey) {
    let listen = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let [key_file, network_file, tenants_file, data_dir, shared_dir] =
        ["key", "network.json", "tenants.toml", "data", "shared"].map(|name| folder.join(name));
    std::fs::create_dir(&shared_dir).unwrap();
    daemon::create_key(&key_file).unwrap();
    let key = Tenants::edit(&tenants_file, |it| it.enrol("lab", Credits::MAX_SUPPLY));
    let config = json!({
        "key_file": key_file, "network_file": network_file, "tenants_file": tenants_file,
        "data_dir": data_dir, "shared_dir": shared_dir, "listen": listen,
    });
    (serde_json::from_value(config).unwrap(), key.unwrap())
}

impl Gateway {
    fn start() -> Self {
        let (config, key) = configure(&tempfile::tempdir().unwrap().keep());
        let network = Box::leak(Box::new(RUNTIME.block_on(StandIn::start(3))));
        std::fs::write(&config.network_file, serde_json::to_vec(&network.genesis).unwrap())
            .unwrap();
        let running = gateway::run(config.clone());
        RUNTIME.spawn(async { running.await.unwrap() });
        let gateway = Self { config, key, words: Mutex::new([("{etag}", ETAG.into())].into()) };
        while !gateway.send(&gateway.request("PUT /runs")).is_some_and(|it| it.status.is_success())
        {
            std::thread::sleep(Duration::from_millis(100));
        }
        let version = gateway.insist("PUT /runs/kept\nx-amz-meta-lab: a\n\n123456789").version;
        gateway.words.lock().unwrap().insert("{version}", version.unwrap());
        gateway.begin_upload("kept-parts");
        gateway.insist(&COMPLETE.replace("open", "kept-parts"));
        gateway.begin_upload("open");
        gateway
    }

    /// With one part in it.
    pub fn begin_upload(&self, key: &str) {
        let xml = self.insist(&format!("POST /runs/{key}?uploads")).body;
        let id = xml.split_once("<UploadId>").unwrap().1.split_once('<').unwrap().0;
        self.words.lock().unwrap().insert("{upload}", id.into());
        self.insist(&format!("PUT /runs/{key}?partNumber=1&uploadId={{upload}}\n\n123456789"));
    }

    fn insist(&self, request: &str) -> Answer {
        let answer = self.send(&self.request(request)).unwrap();
        assert!(answer.status.is_success(), "{request}: {answer:?}");
        answer
    }

    pub fn request(&self, text: &str) -> Request {
        let words = self.words.lock().unwrap();
        let text = words.iter().fold(text.to_owned(), |text, (word, to)| text.replace(word, to));
        let (head, body) = text.split_once("\n\n").unwrap_or((&text, ""));
        let (line, headers) = head.split_once('\n').unwrap_or((head, ""));
        let (method, target) = line.split_once(' ').unwrap();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let pairs = |text: &str, between, within| {
            let split = |pair| str::split_once(pair, within).unwrap_or((pair, ""));
            text.split_terminator(between).map(split).map(|(a, b)| (a.into(), b.into())).collect()
        };
        Request {
            method: method.parse().unwrap(),
            path: path.into(),
            query: pairs(query, '&', "="),
            headers: pairs(headers, '\n', ": "),
            body: body.into(),
        }
    }

    /// Signs and sends it. `None` if it cannot be put in HTTP, or the answer is cut short.
    pub fn send(&self, request: &Request) -> Option<Answer> {
        let Request { method, path, query, headers, body } = request;
        let mut url = Url::parse(&format!("http://{}", self.config.listen)).unwrap();
        url.set_path(path);
        let verb = match method.as_str() {
            "GET" => rusty_s3::Method::Get,
            "HEAD" => rusty_s3::Method::Head,
            "PUT" => rusty_s3::Method::Put,
            "POST" => rusty_s3::Method::Post,
            _ => rusty_s3::Method::Delete,
        };
        let [query, signed] = [query, headers].map(|it| it.iter().map(|(a, b)| (&**a, &**b)));
        let (now, AccessKey { id, secret }) = (jiff::Timestamp::now(), &self.key);
        let url = rusty_s3::signing::sign(
            &now,
            verb,
            url,
            id,
            secret.expose(),
            None,
            "us-east-1",
            600,
            query,
            signed,
        );
        let mut sending = http().request(method.clone(), url).header("content-length", body.len());
        sending =
            headers.iter().fold(sending, |sending, (name, value)| sending.header(name, value));
        RUNTIME.block_on(async {
            let response = sending.body(body.clone()).send().await.ok()?;
            let version = response.headers().get("x-amz-version-id");
            let version = version.and_then(|it| it.to_str().ok()).map(String::from);
            Some(Answer { status: response.status(), version, body: response.text().await.ok()? })
        })
    }
}
