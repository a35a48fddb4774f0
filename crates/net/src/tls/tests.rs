//! Who gets through a peer port, over real sockets.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use axum::Router;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use leaseflow_protocol::access::Need;
use rcgen::{CertificateParams, ExtendedKeyUsagePurpose, KeyPair};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use crate::access::{Caller, Entrance, bounded_http, guard};
use crate::tls::files::{AUTHORITIES_FILE, NODE_FILE};
use crate::tls::{Authority, NODE_NAME, Port, Stream, Transport};

/// Only a test that is going to fail waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

pub(super) fn authority() -> (Authority, TempDir) {
    let dir = TempDir::new().unwrap();
    (Authority::at(dir.path()), dir)
}

pub(super) fn issue(authority: &Authority, name: &str) -> std::path::PathBuf {
    authority.issue(name, &[], 1).unwrap();
    authority.node_dir(name)
}

pub(super) fn node(dir: &Path) -> Transport {
    Transport::secured(dir).unwrap()
}

pub(super) async fn link(
    from: &Transport,
    to: &Transport,
) -> (io::Result<Stream>, io::Result<Stream>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (far, _) = listener.accept().await.unwrap();
    tokio::join!(from.connect(near), to.accept(Port::Peer, far))
}

pub(super) async fn carries((near, far): &mut (io::Result<Stream>, io::Result<Stream>)) -> bool {
    let (Ok(near), Ok(far)) = (near, far) else { return false };
    near.write_u8(7).await.is_ok() && near.flush().await.is_ok() && far.read_u8().await.is_ok()
}

pub(super) async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.unwrap();
}

/// The stranger trusts the node, so it is the node that says no.
pub(super) async fn assert_shut_out(stranger: &Path, own: &Transport) {
    assert!(link(&node(stranger), own).await.1.is_err(), "it was let in");
    assert!(link(own, &node(stranger)).await.0.is_err(), "it was taken for a node");
}

/// A node that wakes from a pause has thousands of handshakes to make.
#[tokio::test]
async fn nodes_use_the_cheap_key_exchange() {
    let (authority, _dir) = authority();
    let (near, _far) = link(&node(&issue(&authority, "a")), &node(&issue(&authority, "b"))).await;
    assert_eq!(near.unwrap().key_exchange(), Some(rustls::NamedGroup::X25519));
}

#[tokio::test]
async fn another_clusters_certificate_opens_nothing() {
    let ((ours, _our_dir), (theirs, _their_dir)) = (authority(), authority());
    let (own, stranger) = (node(&issue(&ours, "a")), issue(&theirs, "b"));
    fs::copy(ours.ca_file(), stranger.join(AUTHORITIES_FILE)).unwrap();
    assert_shut_out(&stranger, &own).await;
}

#[tokio::test]
async fn the_authority_alone_does_not_make_a_certificate_a_nodes() {
    let (authority, _dir) = authority();
    let (own, other) = (node(&issue(&authority, "a")), issue(&authority, "b"));
    let give = |name: &str, has_expired| {
        let mut parameters = CertificateParams::new([name.to_owned()]).unwrap();
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];
        if has_expired {
            parameters.not_after = rcgen::date_time_ymd(2001, 1, 1);
        }
        let key = KeyPair::generate().unwrap();
        let certificate = parameters.signed_by(&key, &authority.issuer().unwrap()).unwrap();
        fs::write(other.join(NODE_FILE), certificate.pem() + &key.serialize_pem()).unwrap();
    };
    give(NODE_NAME, false);
    assert!(carries(&mut link(&node(&other), &own).await).await);
    give("a-client.example", false);
    assert_shut_out(&other, &own).await;
    give(NODE_NAME, true);
    assert_shut_out(&other, &own).await;
}

#[tokio::test]
async fn revoking_cuts_a_nodes_open_connections_and_no_others() {
    let (authority, dir) = authority();
    let [own, friend] = ["a", "b"].map(|name| node(&issue(&authority, name)));
    let stolen = dir.path().join("stolen");
    fs::rename(issue(&authority, "c"), &stolen).unwrap();
    let (mut kept, mut cut) = (link(&friend, &own).await, link(&node(&stolen), &own).await);
    assert!(carries(&mut cut).await);

    authority.revoke("c").unwrap();
    until(async || !carries(&mut cut).await).await;
    assert!(carries(&mut kept).await);
    assert_shut_out(&stolen, &own).await;
    assert!(carries(&mut link(&node(&issue(&authority, "c")), &own).await).await);
}

#[tokio::test]
async fn a_call_that_is_waiting_is_no_longer_allowed_once_its_certificate_is_revoked() {
    let (authority, _dir) = authority();
    let own = node(&issue(&authority, "a"));
    let (near, far) = link(&node(&issue(&authority, "b")), &own).await;
    let (mut near, far) = (near.unwrap(), far.unwrap());
    let (sender, mut callers) = mpsc::unbounded_channel();
    let router = Router::new().fallback(async move |caller: Caller| sender.send(caller).unwrap());
    let router = guard(router, Arc::default(), |_, _| Some(Need::Admin));
    let entrance = Entrance::new(router, &own, &far);
    let service = service_fn(move |request| entrance.call(request));
    tokio::spawn(bounded_http().serve_connection(TokioIo::new(far), service));
    near.write_all(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n").await.unwrap();
    near.flush().await.unwrap();
    let caller = callers.recv().await.unwrap();
    let passes_elsewhere = || caller.bearer().unwrap().check(None, &own.revoked_keys()).is_ok();
    assert!(caller.confirm().is_ok() && passes_elsewhere());

    authority.revoke("b").unwrap();
    until(async || caller.confirm().is_err()).await;
    assert!(caller.is_shut_out() && !passes_elsewhere());
}

#[tokio::test]
async fn a_connection_ends_when_its_certificate_expires() {
    let (authority, _dir) = authority();
    let (own, other) = (node(&issue(&authority, "a")), issue(&authority, "b"));
    let (mut open, mut lifetime) = (None, Duration::from_secs(2));
    // On a slow machine it may expire before it has been used.
    until(async || {
        let mut parameters = CertificateParams::new([NODE_NAME.to_owned()]).unwrap();
        parameters.not_after = (SystemTime::now() + lifetime).into();
        lifetime *= 2;
        let key = KeyPair::generate().unwrap();
        let certificate = parameters.signed_by(&key, &authority.issuer().unwrap()).unwrap();
        fs::write(other.join(NODE_FILE), certificate.pem() + &key.serialize_pem()).unwrap();
        carries(open.insert(link(&node(&other), &own).await)).await
    })
    .await;
    until(async || !carries(open.as_mut().unwrap()).await).await;
}

#[tokio::test]
async fn a_nodes_expiry_is_its_authoritys_if_that_comes_first() {
    let (authority, _dir) = authority();
    let dir = issue(&authority, "a");
    let (mut root, root_key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    root.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    root.not_after = rcgen::date_time_ymd(2001, 1, 1);
    let others = fs::read_to_string(authority.ca_file()).unwrap();
    let authorities = others + &root.self_signed(&root_key).unwrap().pem();
    fs::write(dir.join(AUTHORITIES_FILE), authorities).unwrap();
    let end_of_root = root.not_after.unix_timestamp().try_into().ok();
    assert!(node(&dir).expiry_seconds() > end_of_root);

    let key = KeyPair::generate().unwrap();
    let own = CertificateParams::new([NODE_NAME.to_owned()]).unwrap();
    let own = own.signed_by(&key, &rcgen::Issuer::new(root, root_key)).unwrap();
    fs::write(dir.join(NODE_FILE), own.pem() + &key.serialize_pem()).unwrap();
    assert_eq!(node(&dir).expiry_seconds(), end_of_root);
}

#[tokio::test]
async fn an_authority_is_replaced_with_no_moment_at_which_nodes_cannot_connect() {
    let (authority, dir) = authority();
    let [first, second] = ["a", "b"].map(|name| node(&issue(&authority, name)));
    let left_behind = issue(&authority, "c");
    // With no record of it, only its issuer can tell against it.
    fs::remove_file(dir.path().join("issued/c.pem")).unwrap();
    let all_reach = async |probe: &Transport| {
        assert!(carries(&mut link(&first, &second).await).await);
        carries(&mut link(probe, &first).await).await
            && carries(&mut link(probe, &second).await).await
    };
    authority.rotate().unwrap();
    let newcomer = node(&issue(&authority, "d"));
    until(async || all_reach(&newcomer).await).await;

    issue(&authority, "a");
    issue(&authority, "b");
    // It trusts only the new authority, and so can tell when the others have switched.
    let strict = dir.path().join("strict");
    fs::rename(issue(&authority, "e"), &strict).unwrap();
    let both = fs::read_to_string(authority.ca_file()).unwrap();
    fs::write(strict.join(AUTHORITIES_FILE), &both[..both.rfind("-----BEGIN").unwrap()]).unwrap();
    let strict = node(&strict);
    until(async || all_reach(&strict).await).await;

    authority.retire().unwrap();
    until(async || link(&node(&left_behind), &first).await.1.is_err()).await;
    assert!(all_reach(&newcomer).await);
}

#[test]
fn a_damaged_key_is_not_quoted() {
    let (authority, _dir) = authority();
    let dir = issue(&authority, "a");
    fs::write(dir.join(NODE_FILE), "-----BEGIN PRIVATE KEY-----secret\n").unwrap();
    let error = Transport::secured(&dir).unwrap_err().to_string();
    assert!(error.contains("node.pem: it has no private key;"), "{error}");
}

#[tokio::test]
async fn certificates_may_be_saved_as_windows_does() {
    let (authority, _dir) = authority();
    let (plain, saved) = (issue(&authority, "plain"), issue(&authority, "saved"));
    let windows = |file| {
        let text = fs::read_to_string(saved.join(file)).unwrap().replace('\n', "\r\n");
        format!("\u{feff}{text}")
    };
    let utf16: Vec<_> = windows(NODE_FILE).encode_utf16().flat_map(u16::to_le_bytes).collect();
    fs::write(saved.join(NODE_FILE), utf16).unwrap();
    fs::write(saved.join(AUTHORITIES_FILE), windows(AUTHORITIES_FILE)).unwrap();
    assert!(carries(&mut link(&node(&saved), &node(&plain)).await).await);
}
