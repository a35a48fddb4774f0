//! An S3 server that a standby cannot rely on.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;

use leaseflow_cluster::Cluster;

use crate::harness::{Api, BINARY, Finished, Place};

/// Has only an archive's identity, and says that it has made whatever is put.
fn agree_to_everything(listener: TcpListener) {
    for mut stream in listener.incoming().flatten() {
        let lines = BufReader::new(&stream).lines().map_while(Result::ok);
        let head: String = lines.take_while(|line| !line.is_empty()).collect();
        let (status, body) = match head {
            _ if head.starts_with("PUT") => (200, ""),
            _ if head.contains("archive.json") => (200, r#"{"format":1,"owner":"old"}"#),
            _ => (404, ""),
        };
        let headers = format!("ETag: 1\r\nConnection: close\r\nContent-Length: {}", body.len());
        write!(stream, "HTTP/1.1 {status} -\r\n{headers}\r\n\r\n{body}").ok();
    }
}

#[tokio::test]
async fn a_standby_refuses_a_server_that_ignores_the_condition_of_a_put() {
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
}
