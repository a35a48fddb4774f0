use std::fs;
use std::future::poll_fn;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::symlink;
use std::sync::mpsc::channel;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use leaseflow_protocol::time::Tick;
use object_store::aws::AmazonS3Builder;
use object_store::memory::InMemory;
use tokio::time::timeout;

use super::*;

/// As a stream of cuts is left, while its reader waits for a segment.
#[tokio::test]
async fn reads_that_are_left_half_way_hold_up_no_other() {
    let archive = Archive::at(Place::of(Arc::new(InMemory::new())), "", "");
    archive.put(Timeline(1), Name::End, [7_u8]).await.unwrap();
    let read = || archive.get::<u8>(Timeline(1), Name::End).boxed();
    let reads = async {
        let mut left = Vec::new();
        for _ in 0..20 * READERS.available_permits() + 100 {
            let (mut read, mut polls) = (read(), 0);
            let poll_twice = |context: &mut std::task::Context<'_>| {
                polls += 1;
                let is_left = read.poll_unpin(context).is_ready() || polls == 2;
                if is_left { Poll::Ready(()) } else { Poll::Pending }
            };
            poll_fn(poll_twice).await;
            left.push(read);
        }
        read().await
    };
    assert_eq!(timeout(Duration::from_secs(30), reads).await, Ok(Ok(7)));
}

#[tokio::test]
async fn a_listing_is_whole_or_fails_and_a_patient_reader_waits_for_it() {
    let folder = tempfile::tempdir().unwrap();
    let archive =
        Archive::create(&format!("file://{}", folder.path().display()), "a").await.unwrap();
    // Every `stat` of a link to itself fails.
    let timelines = folder.path().join(TIMELINES);
    symlink(&timelines, &timelines).unwrap();
    assert!(matches!(archive.timelines().await, Err(Error::Unavailable(_))));

    let patient = archive.with_patience(Duration::from_secs(600));
    let mut listing = patient.timelines().boxed();
    assert!(timeout(2 * RETRY_PAUSE, &mut listing).await.is_err());
    let [whole, link] = ["whole", "link"].map(|name| folder.path().join(name));
    fs::create_dir_all(whole.join("1")).unwrap();
    symlink("2", whole.join("2")).unwrap();
    symlink(whole, &link).and_then(|()| fs::rename(link, timelines)).unwrap();
    assert_eq!(listing.await, Ok(vec![Timeline(1), Timeline(2)]));
}

#[tokio::test]
async fn no_base_is_written_to_a_server_that_takes_every_conditional_put() {
    let (listener, (sender, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let server = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_access_key_id("tester")
        .with_secret_access_key("only-for-tests");
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            sender.send(String::from_iter(lines.take_while(|line| !line.is_empty()))).unwrap();
            write!(stream, "HTTP/1.1 200 -\r\nETag: 1\r\nConnection: close\r\n\r\n").unwrap();
        }
    });
    // Only conditional puts go to that server.
    let store = Arc::new(crate::location::s3(server, "bucket").unwrap().build().unwrap());
    let archive = Archive { store, ..Archive::at(Place::of(Arc::new(InMemory::new())), "", "") };
    archive.put_identity(Default::default()).await.unwrap();
    let base = Base { after: Tick(1), good_from: Tick(2), good_from_ms: 0, pages: vec![], keys: 0 };
    let refusal = archive.put_base(Timeline(1), base).await.unwrap_err();
    assert!(refusal.to_string().contains("ignores If-None-Match"), "{refusal}");
    for request in requests.try_iter() {
        assert!(request.starts_with("PUT /bucket/probe "), "{request}");
        assert!(request.contains("x-amz-checksum-sha256"), "{request}");
    }
}

#[tokio::test]
async fn a_folder_that_hangs_holds_up_no_other_archive() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [hung, sound] = folders.each_ref().map(|it| format!("file://{}", it.path().display()));
    // A pipe holds its readers up until it has a writer.
    let pipe = folders[0].path().join("archive.json");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let reads = future::join_all((0..200).map(|_| Archive::open(&hung)));
    assert!(timeout(Duration::from_secs(1), reads).await.is_err());
    let created = timeout(Duration::from_secs(60), Archive::create(&sound, "a")).await;
    std::mem::forget(fs::File::options().read(true).write(true).open(&pipe).unwrap());
    created.unwrap().unwrap();
}
