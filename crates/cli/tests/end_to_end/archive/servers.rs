//! An S3 server that no archive or standby can rely on.

use std::io::{BufRead, BufReader, Read, Write, read_to_string};
use std::net::TcpListener;
use std::process::Command;

use leaseflow_cluster::Cluster;

use crate::harness::{Api, BINARY, Finished, Place};

/// Has only the identity that was last put, and says that it has made whatever is put.
fn agree_to_everything(listener: TcpListener) {
    let mut identity = r#"{"format":1,"owner":"old"}"#.to_owned();
    for mut stream in listener.incoming().flatten() {
        let mut reader = BufReader::new(&stream);
        let lines = (&mut reader).lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        let sent = read_to_string(reader.take(length.unwrap_or(0))).unwrap_or_default();
        let request = head.first().map_or("", String::as_str);
        let (status, body) = match (request.starts_with("PUT"), request.contains("archive.json")) {
            (true, is_identity) => {
                identity = if is_identity { sent } else { identity };
                (200, "")
            }
            (false, true) if request.contains("/new/") && identity.contains("old") => (404, ""),
            (false, true) => (200, &*identity),
            _ if request.contains("list-type") => (200, "<ListBucketResult></ListBucketResult>"),
            _ => (404, ""),
        };
        let headers = format!("ETag: 1\r\nConnection: close\r\nContent-Length: {}", body.len());
        write!(stream, "HTTP/1.1 {status} -\r\n{headers}\r\n\r\n{body}").ok();
    }
}

#[tokio::test]
async fn an_archive_and_a_standby_refuse_a_server_that_ignores_the_condition_of_a_put() {
    let (place, listener) = (Place::new().await, TcpListener::bind("127.0.0.1:0").unwrap());
    let mut up = Command::new(BINARY);
    up.env("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap()));
    up.envs([("AWS_ACCESS_KEY_ID", "tester"), ("AWS_SECRET_ACCESS_KEY", "only-for-tests")]);
    up.env("AWS_ALLOW_HTTP", "true").current_dir(place.path(""));
    up.args(["cluster", "up", "--dir=new", "--workers=1", "--stores=1", "--base-port"]);
    Finished::from(up.arg(place.base_port.to_string()).output().unwrap()).succeeds();
    let cluster = Cluster::open(&place.path("new")).unwrap().down_on_drop();
    std::thread::spawn(move || agree_to_everything(listener));
    let new = Api::new(cluster.worker_urls().remove(0));
    new.command(&["standby", "follow", "s3://bucket/old"]).fails_saying("ignores If-None-Match");
    new.command(&["archive", "start", "s3://bucket/new"]).fails_saying("ignores If-None-Match");
}
