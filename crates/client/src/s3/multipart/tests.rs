use std::cell::RefCell;
use std::os::unix::fs::FileExt;

use md5::{Digest, Md5};
use tempfile::NamedTempFile;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Barrier;

use super::*;
use crate::s3::{Credentials, S3};

const LAST_PART: &[u8] = b"the last part";
const COMPLETION: &str = "completion";

fn file_of_two_parts() -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    file.as_file().write_all_at(LAST_PART, MIN_PART_BYTES).unwrap();
    file
}

fn md5(bytes: &[u8]) -> String {
    hex::encode(Md5::digest(bytes))
}

fn document(name: &str, contents: &str) -> String {
    format!("<{name} xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">{contents}</{name}>")
}

/// Sends a file to a gateway that takes each part's ETag from `etag_of`. With `has_last_part`, it has
/// an upload that lacks only the first. Also gives the parts and the completions that reached it.
async fn send(
    file: &NamedTempFile,
    has_last_part: bool,
    etag_of: impl AsyncFn(&[u8]) -> String,
) -> (Result<(), S3Error>, Vec<&'static str>) {
    let (listener, seen) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), RefCell::new(vec![]));
    let answer = async |line: &str, body: &[u8]| {
        let xml = match (&line[..4], line.contains("uploadId=")) {
            ("PUT ", _) => {
                seen.borrow_mut().push(if body == LAST_PART { "last" } else { "first" });
                return (format!("etag: \"{}\"\r\n", etag_of(body).await), String::new());
            }
            ("POST", true) => {
                seen.borrow_mut().push(COMPLETION);
                "</CompleteMultipartUploadResult>".into()
            }
            ("POST", false) => document("InitiateMultipartUploadResult", "<UploadId>1</UploadId>"),
            (_, true) => document(
                "ListPartsResult",
                &format!(
                    "<Part><PartNumber>2</PartNumber><ETag>{}</ETag><Size>1</Size>\
                 <LastModified>2020-01-01T00:00:00Z</LastModified></Part>\
                 <MaxParts>9</MaxParts><IsTruncated>false</IsTruncated>",
                    md5(LAST_PART)
                ),
            ),
            _ if has_last_part => {
                "<R><Upload><Key>key</Key><UploadId>0</UploadId></Upload></R>".into()
            }
            _ => "<R></R>".into(),
        };
        (String::new(), xml)
    };
    let serve = async |socket: TcpStream| {
        let mut socket = BufReader::new(socket);
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") && socket.read_line(&mut head).await? > 0 {}
        let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        socket.read_exact(&mut body).await?;
        let (header, xml) = answer(&head, &body).await;
        let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n{header}content-length");
        socket.write_all(format!("{head}: {}\r\n\r\n{xml}", xml.len()).as_bytes()).await
    };
    let sockets = stream::repeat(()).then(async |()| listener.accept().await.unwrap().0);
    let url = format!("http://{}", listener.local_addr().unwrap());
    let s3 = S3::new(&url, Credentials::new("key", "secret")).unwrap();
    let upload = s3.upload("lab", "key", file.path(), &[]).unwrap();
    let sent = tokio::select! {
        sent = upload.send(|_| ()) => sent,
        () = sockets.for_each_concurrent(None, async |it| _ = serve(it).await) => unreachable!(),
    };
    (sent, seen.take())
}

#[tokio::test]
async fn no_part_waits_for_the_answer_to_the_first() {
    let both = Barrier::new(2);
    let etag_of = async |part: &[u8]| {
        let met = tokio::time::timeout(std::time::Duration::from_secs(60), both.wait()).await;
        met.map(|_| md5(part)).expect("a part came alone")
    };
    assert_eq!(send(&file_of_two_parts(), false, etag_of).await.0, Ok(()));
}

#[tokio::test]
async fn an_upload_is_taken_up_although_its_first_part_never_arrived() {
    let sent = send(&file_of_two_parts(), true, async |part| md5(part)).await;
    assert_eq!(sent, (Ok(()), vec!["first", COMPLETION]));
}

#[tokio::test]
async fn an_upload_is_not_completed_if_a_part_was_altered_on_its_way() {
    let (sent, seen) = send(&file_of_two_parts(), false, async |part| md5(&part[1..])).await;
    assert!(sent == Err(S3Error::Garbled) && !seen.contains(&COMPLETION), "{sent:?}");
}

#[tokio::test]
async fn an_upload_is_not_completed_if_the_file_no_longer_has_a_part_that_was_sent() {
    let file = file_of_two_parts();
    let edit_afterwards = async |part: &[u8]| {
        if part == LAST_PART {
            file.as_file().write_all_at(b"T", MIN_PART_BYTES).unwrap();
        }
        md5(part)
    };
    let (sent, seen) = send(&file, false, edit_afterwards).await;
    assert!(sent == Err(S3Error::Changed) && !seen.contains(&COMPLETION), "{sent:?}");
}
