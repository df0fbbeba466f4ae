//! A link to the gateway that spoils chosen requests of a lab's command.

use std::io;

use futures::StreamExt;
use protocol::READ_ONLY_HEADER;
use rig::{Ran, Rig, binary};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const SUCCESS: &[u8] = b"HTTP/1.1 2";

/// What becomes of a request.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Verdict {
    Carry,
    /// The link breaks before the gateway has it.
    HangUp,
    /// The link breaks once the gateway has answered with a success. A busy gateway's refusal is carried.
    LoseAnswer,
    /// The same, but the link only falls silent.
    HoldAnswer,
    /// A success is marked as coming from a gateway in read-only mode.
    MarkReadOnly,
    /// The link itself answers, with this status and an error of this code.
    Answer(u16, &'static str),
    /// The link itself answers, with this body.
    Serve(&'static str),
}

/// Runs a command, and asks `judge` about the first line of each request. Dropping this kills it.
pub(crate) async fn intercepted(rig: &Rig, args: &[&str], judge: impl Fn(&str) -> Verdict) -> Ran {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = rig.command(binary());
    command.env("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
    let connections = futures::stream::repeat(()).then(async |()| listener.accept().await.unwrap());
    let serve =
        connections.for_each_concurrent(None, async |(lab, _)| _ = carry(rig, lab, &judge).await);
    tokio::select! {
        ran = Ran::of(command.args(args).kill_on_drop(true)) => ran,
        () = serve => unreachable!(),
    }
}

async fn carry(rig: &Rig, mut lab: TcpStream, judge: impl Fn(&str) -> Verdict) -> io::Result<()> {
    let mut gateway = TcpStream::connect(&rig.s3_endpoint(0)["http://".len()..]).await?;
    let (mut up, mut down) = (vec![0; 64 << 10], vec![0; 64 << 10]);
    let mut verdict = Verdict::Carry;
    loop {
        tokio::select! {
            length = lab.read(&mut up) => {
                let bytes = &up[..length?];
                let line = bytes.split(|byte| *byte == b'\r').next().unwrap_or_default();
                if let Ok(line) = str::from_utf8(line) && line.ends_with(" HTTP/1.1") {
                    verdict = judge(line);
                    if let Verdict::Answer(status, code) = verdict {
                        lab.write_all(error(status, code).as_bytes()).await?;
                    } else if let Verdict::Serve(body) = verdict {
                        let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}", body.len());
                        lab.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await?;
                    }
                }
                match verdict {
                    _ if bytes.is_empty() => return Ok(()),
                    Verdict::HangUp => return Ok(()),
                    Verdict::Answer(..) | Verdict::Serve(_) => {}
                    _ => gateway.write_all(bytes).await?,
                }
            }
            length = gateway.read(&mut down) => match (length?, verdict) {
                (0, _) => return Ok(()),
                (_, Verdict::LoseAnswer) if down.starts_with(SUCCESS) => return Ok(()),
                (_, Verdict::HoldAnswer) if down.starts_with(SUCCESS) => {}
                (length, Verdict::MarkReadOnly) if down.starts_with(SUCCESS) => {
                    let end = down.iter().position(|byte| *byte == b'\n').unwrap() + 1;
                    let mark = format!("{READ_ONLY_HEADER}: true\r\n");
                    lab.write_all(&[&down[..end], mark.as_bytes(), &down[end..length]].concat()).await?;
                }
                (length, _) => lab.write_all(&down[..length]).await?,
            },
        }
    }
}

fn error(status: u16, code: &str) -> String {
    let body = format!("<Error><Code>{code}</Code></Error>");
    let length = body.len();
    format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}")
}
