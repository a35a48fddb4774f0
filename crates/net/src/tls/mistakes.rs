//! An operator's slips with certificates neither stop a cluster nor let a revoked key in.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream};

use crate::tls::files::{AUTHORITIES_FILE, NODE_FILE, REVOKED_FILE};
use crate::tls::pem_file::PemFile;
use crate::tls::tests::{assert_shut_out, authority, carries, issue, link, node, until};
use crate::tls::trust::{Files, Trust, node_name};
use crate::tls::{Port, Transport, client_config};

fn rewrite(path: &Path, change: impl Fn(&str) -> String) {
    fs::write(path, change(&fs::read_to_string(path).unwrap())).unwrap();
}

fn lets_in(trust: &Trust, dir: &Path) -> bool {
    let chain = PemFile::read(&dir.join(NODE_FILE)).unwrap().certificates().unwrap();
    trust.check_node(&chain).is_ok()
}

#[tokio::test]
async fn a_revocation_holds_however_the_files_were_saved() {
    let ways: [fn(&str) -> String; 4] = [
        |text| text.trim_end().to_owned(),
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")),
        |text| text.replace("-----\n-----", "----------"),
        |text| text.replace('\n', " "),
    ];
    for way in ways {
        let (authority, dir) = authority();
        let [own, ann, bob] = ["own", "ann", "bob"].map(|name| issue(&authority, name));
        authority.revoke("ann").unwrap();
        for file in [REVOKED_FILE, "issued/bob.pem", "ca.key", AUTHORITIES_FILE] {
            rewrite(&dir.path().join(file), way);
        }
        authority.revoke("bob").unwrap();
        issue(&authority, "own");
        rewrite(&own.join(REVOKED_FILE), way);
        assert_shut_out(&ann, &node(&own)).await;
        assert_shut_out(&bob, &node(&own)).await;
    }
}

#[test]
fn a_list_of_revocations_that_is_cut_short_or_binary_is_refused() {
    let (authority, _dir) = authority();
    let [own, _] = ["own", "ann"].map(|name| issue(&authority, name));
    authority.revoke("ann").unwrap();
    let list = own.join(REVOKED_FILE);
    let whole = fs::read(&list).unwrap();
    let binary = PemFile::read(&list).unwrap().certificates().unwrap().remove(0);
    let wrapped =
        block("A", &whole).replace("-----BEGIN A-----", "").replace("-----END A-----", "");
    for bytes in [&whole[..200], &whole[200..], &binary, wrapped.as_bytes()] {
        fs::write(&list, bytes).unwrap();
        let error = Transport::secured(&own).unwrap_err().to_string();
        assert!(error.contains("revoked.pem: it is not in PEM format"), "{error}");
    }
}

/// What `openssl x509 -addreject clientAuth` puts after a certificate.
const SETTINGS: &[u8] = b"\x30\x0c\xa0\x0a\x06\x08\x2b\x06\x01\x05\x05\x07\x03\x02";

fn block(label: &str, contents: &[u8]) -> String {
    pem::encode(&pem::Pem::new(label, contents))
}

fn with_settings(label: &str, file: &Path) -> String {
    let certificate = PemFile::read(file).unwrap().certificates().unwrap().remove(0);
    block(label, &[&certificate[..], SETTINGS].concat())
}

#[test]
fn a_revocation_holds_in_any_form_of_certificate_and_beside_its_key() {
    for label in ["TRUSTED CERTIFICATE", "X509 CERTIFICATE", "CERTIFICATE"] {
        let (authority, dir) = authority();
        let [own, ann, bob, eve] = ["own", "ann", "bob", "eve"].map(|it| issue(&authority, it));
        let with_key = fs::read_to_string(eve.join(NODE_FILE)).unwrap();
        let list = with_settings(label, &ann.join(NODE_FILE)) + &with_key;
        let let_in = || {
            let trust = Trust::new(&Files::read(&own)).unwrap();
            [&ann, &bob, &eve].map(|it| lets_in(&trust, it))
        };
        fs::write(own.join(REVOKED_FILE), &list).unwrap();
        assert_eq!(let_in(), [false, true, false]);
        fs::write(dir.path().join(REVOKED_FILE), &list).unwrap();
        authority.revoke("bob").unwrap();
        assert_eq!(let_in(), [false; 3]);
    }
}

#[test]
fn a_block_that_is_not_understood_is_named_and_given_to_no_node() {
    let (other, _dir) = authority();
    issue(&other, "any");
    let empty = |label| block(label, b"\x30\x00");
    for (file, added, cause) in [
        (REVOKED_FILE, empty("X509 CRL"), "X509 CRL"),
        (REVOKED_FILE, empty("PKCS7"), "PKCS7"),
        (REVOKED_FILE, empty("PUBLIC KEY"), "PUBLIC KEY"),
        (REVOKED_FILE, empty("PRIVATE KEY"), "PRIVATE KEY"),
        (REVOKED_FILE, empty("CERTIFICATE"), "number 1 cannot be read"),
        (AUTHORITIES_FILE, empty("X509 CRL"), "X509 CRL"),
        (AUTHORITIES_FILE, empty("CERTIFICATE"), "number 2 cannot be read"),
        (AUTHORITIES_FILE, with_settings("TRUSTED CERTIFICATE", &other.ca_file()), "settings"),
    ] {
        let (authority, dir) = authority();
        let [own, _] = ["own", "ann"].map(|name| issue(&authority, name));
        rewrite(&dir.path().join(file), |text| format!("{text}{added}"));
        let by_command = authority.revoke("ann").unwrap_err().to_string();
        assert!(Transport::secured(&own).is_ok());
        rewrite(&own.join(file), |text| format!("{text}{added}"));
        for error in [by_command, Transport::secured(&own).unwrap_err().to_string()] {
            assert!(error.contains(file) && error.contains(cause), "{error}");
        }
    }
}

#[test]
fn a_running_node_heeds_the_certificates_in_a_list_that_it_refuses() {
    let (authority, _dir) = authority();
    let [own, ann] = ["own", "ann"].map(|name| issue(&authority, name));
    let trust = Trust::new(&Files::read(&own)).unwrap();
    authority.revoke("ann").unwrap();
    rewrite(&own.join(REVOKED_FILE), |text| block("X509 CRL", b"\x30\x00") + text);
    let (trust, taken) = trust.updated(&Files::read(&own));
    assert!(taken.is_err() && !lets_in(&trust, &ann));
}

#[test]
fn revocations_at_once_all_hold() {
    let (authority, _dir) = authority();
    let names = ["a", "b", "c", "d", "e", "f"];
    let (own, dirs) = (issue(&authority, "own"), names.map(|name| issue(&authority, name)));
    std::thread::scope(|scope| {
        for name in names {
            scope.spawn(|| authority.revoke(name).unwrap());
        }
    });
    let trust = Trust::new(&Files::read(&own)).unwrap();
    assert!(!dirs.iter().any(|dir| lets_in(&trust, dir)));
}

#[test]
fn an_authority_is_not_retired_while_a_node_depends_on_it() {
    let (authority, _dir) = authority();
    let [own, late, _] = ["own", "late", "gone"].map(|name| issue(&authority, name));
    authority.rotate().unwrap();
    issue(&authority, "own");
    let error = authority.retire().unwrap_err().to_string();
    assert!(error.contains("shut out gone, late;"), "{error}");
    assert!(lets_in(&Trust::new(&Files::read(&own)).unwrap(), &late));
    issue(&authority, "late");
    authority.revoke("gone").unwrap();
    authority.retire().unwrap();
}

#[test]
fn nothing_is_signed_by_the_key_of_a_rotation_that_was_cut_short() {
    let (authority, _dir) = authority();
    let own = issue(&authority, "own");
    let before = fs::read(authority.ca_file()).unwrap();
    authority.rotate().unwrap();
    fs::write(authority.ca_file(), before).unwrap();
    assert!(authority.issue("own", &[], 1).unwrap_err().to_string().contains("certs rotate"));
    authority.rotate().unwrap();
    assert!(lets_in(&Trust::new(&Files::read(&own)).unwrap(), &issue(&authority, "new")));
}

#[test]
fn only_hosts_that_a_client_could_match_are_taken_and_they_are_remembered() {
    let (authority, _dir) = authority();
    for host in ["127.0.0.1:7400", "https://a.example", " a", "a;b", "[::1]", "", "1.2.3", "a."] {
        assert!(authority.issue("own", &[host.to_owned()], 1).is_err(), "{host:?}");
    }
    assert!(!authority.exists());
    let hosts = ["10.0.0.1", "::1", "*.a.example", "db_1", "Api.example"].map(String::from);
    authority.issue("own", &hosts, 1).unwrap();
    assert_eq!(authority.hosts_of("own").unwrap(), hosts);
}

#[tokio::test]
async fn a_running_node_keeps_its_own_files_against_another_clusters_but_hears_of_revocations() {
    for files in [&[NODE_FILE][..], &[AUTHORITIES_FILE], &[NODE_FILE, AUTHORITIES_FILE]] {
        let ((ours, _our_dir), (theirs, _their_dir)) = (authority(), authority());
        let [dir, friend, thief] = ["own", "friend", "thief"].map(|name| issue(&ours, name));
        let (own, foreign) = (node(&dir), issue(&theirs, "own"));
        for file in files {
            fs::copy(foreign.join(file), dir.join(file)).unwrap();
        }
        fs::copy(thief.join(NODE_FILE), dir.join(REVOKED_FILE)).unwrap();
        until(async || !own.revoked_keys().is_empty()).await;
        assert_shut_out(&thief, &own).await;
        assert!(carries(&mut link(&node(&friend), &own).await).await, "{files:?}");
    }
}

#[test]
fn a_running_node_forgets_no_revocation_when_an_old_folder_is_put_back() {
    let (authority, _dir) = authority();
    let [own, thief] = ["own", "thief"].map(|name| issue(&authority, name));
    let old = Files::read(&own);
    authority.revoke("thief").unwrap();
    let (trust, _) = Trust::new(&Files::read(&own)).unwrap().updated(&old);
    assert!(!lets_in(&trust, &thief) && lets_in(&trust, &own));
}

#[test]
fn a_running_node_does_not_go_back_to_its_folder_from_before_a_revocation_or_a_rotation() {
    for rotates in [false, true] {
        let (authority, _dir) = authority();
        let old = Files::read(&issue(&authority, "own"));
        if rotates { authority.rotate() } else { authority.revoke("own") }.unwrap();
        // Certificates are dated to the second.
        std::thread::sleep(std::time::Duration::from_millis(1100));
        let trust = Trust::new(&Files::read(&issue(&authority, "own"))).unwrap();
        assert!(trust.updated(&old).1.unwrap_err().to_string().contains("from before"));
    }
}

#[tokio::test]
async fn a_running_client_does_not_believe_the_thief_of_a_revoked_key() {
    let (authority, dir) = authority();
    let (own, stolen) = (node(&issue(&authority, "own")), dir.path().join("stolen"));
    fs::rename(issue(&authority, "robbed"), &stolen).unwrap();
    let config = Arc::new(client_config(Some(&authority.ca_file()), None).unwrap());
    let believes = async |server: &Transport| {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let far = server.accept(Port::Http, listener.accept().await.unwrap().0);
        let near = tokio_rustls::TlsConnector::from(config.clone()).connect(node_name(), near);
        tokio::join!(near, far).0.is_ok()
    };
    assert!(believes(&node(&stolen)).await);
    authority.revoke("robbed").unwrap();
    assert!(!believes(&node(&stolen)).await && believes(&own).await);
}
