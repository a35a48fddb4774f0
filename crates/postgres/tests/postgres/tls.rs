//! Certificates, modes and parameters, with `psql` as the judge of what libpq accepts.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::process::Command;

use leaseflow_cluster::postgres::find_program;
use leaseflow_postgres::{Config, Error, PostgresStore};

use crate::servers::{Servers, open, trusting_names};

const AUTHORITY: &str = "basicConstraints=critical,CA:TRUE";
const LOCALHOST: &str = "subjectAltName=DNS:localhost";

struct Lab(Servers);

impl Lab {
    async fn start() -> Self {
        let lab = Self(Servers::start().await);
        lab.certify("root", "root", None, &[AUTHORITY], 30);
        lab
    }

    fn path(&self, file: &str) -> String {
        self.0.primary().dir.join(file).display().to_string()
    }

    /// With no extensions it is of version 1. Its file also has its issuers, but for the root.
    fn certify(&self, file: &str, name: &str, issuer: Option<&str>, extensions: &[&str], days: u8) {
        let dir = &self.0.primary().dir;
        let openssl = |words: String| {
            let done = Command::new("openssl").args(words.split(' ')).current_dir(dir).output();
            assert!(done.as_ref().unwrap().status.success(), "{words}: {done:?}");
        };
        let key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256";
        openssl(format!("req -new -nodes {key} -subj /CN={name} -keyout {file}.key -out request"));
        fs::write(dir.join("extensions"), extensions.join("\n")).unwrap();
        let more = if extensions.is_empty() { "" } else { " -extfile extensions" };
        let signer = issuer.map_or(format!("-signkey {file}.key"), |issuer| {
            format!("-CA {issuer}.crt -CAkey {issuer}.key -CAcreateserial")
        });
        openssl(format!("x509 -req -in request -days {days} {signer} -out {file}.crt{more}"));
        if days == 0 {
            // It is good for the second in which it was made.
            std::thread::sleep(std::time::Duration::from_secs(2));
        }
        if let Some(issuer) = issuer.filter(|issuer| *issuer != "root") {
            let read = |file| fs::read_to_string(self.path(&format!("{file}.crt"))).unwrap();
            fs::write(self.path(&format!("{file}.crt")), read(file) + &read(issuer)).unwrap();
        }
    }

    /// Has the primary show a new certificate.
    async fn show(&self, name: &str, issuer: Option<&str>, extensions: &[&str], days: u8) {
        let file = format!("shown{:x}", rand::random::<u64>());
        self.certify(&file, name, issuer, extensions, days);
        fs::copy(self.path(&format!("{file}.crt")), self.path("own.crt")).unwrap();
        let (primary, key) = (self.0.primary(), format!("{file}.key"));
        chown(self.path(&key), Some(primary.dir.metadata().unwrap().uid()), None).unwrap();
        primary.sql("alter system set ssl = on").await.unwrap();
        primary.sql(&format!("alter system set ssl_key_file = '{key}'")).await.unwrap();
        self.0.set("ssl_cert_file", &format!("{file}.crt")).await;
    }

    /// The user `shop` is let in by this line of `pg_hba.conf` alone.
    async fn admit(&self, kind: &str, method: &str) {
        let rules =
            format!("host all,replication postgres all trust\n{kind} all shop all {method}\n");
        fs::write(self.path("pg_hba.conf"), rules).unwrap();
        self.0.primary().sql("create user shop superuser password 'secret'").await.ok();
        self.0.set("application_name", &format!("{kind} {method}")).await;
    }

    fn url(&self, user: &str, host: &str, query: &str) -> String {
        let port = self.0.primary().peer_address.port();
        format!("postgres://{user}@{host}:{port}/postgres?{}", query.replace('~', &self.path("")))
    }

    /// Gives the worker's refusal, if there is one, where libpq is no guide.
    async fn refusal(&self, host: &str, query: &str) -> Option<String> {
        open(&trusting_names(vec![self.url("postgres", host, query)])).await.err()
    }

    /// Gives the worker's refusal, if there is one, and checks that `psql` agrees.
    async fn judge(&self, user: &str, host: &str, query: &str) -> Option<String> {
        let url = self.url(user, host, query);
        let mut psql = Command::new(find_program("psql").unwrap());
        let theirs = psql.args(["-Xw", "--command=select", &url]).output().unwrap();
        let refusal = open(&trusting_names(vec![url])).await.err();
        assert_eq!(refusal.is_none(), theirs.status.success(), "{query}: {refusal:?}, {theirs:?}");
        refusal
    }

    async fn verify(&self, host: &str, root: &str) -> Option<String> {
        self.judge("postgres", host, &format!("sslmode=verify-full&sslrootcert=~{root}.crt")).await
    }
}

#[track_caller]
fn assert_says(refusal: Option<String>, words: &str) {
    assert!(refusal.as_ref().is_some_and(|refusal| refusal.contains(words)), "{refusal:?}");
}

#[tokio::test]
async fn certificates_are_accepted_as_postgresqls_manual_makes_them() {
    let lab = Lab::start().await;
    lab.certify("middle", "middle", Some("root"), &[AUTHORITY], 30);
    lab.certify("other", "root", None, &[AUTHORITY], 30);
    for issuer in [None, Some("root"), Some("middle")] {
        for extensions in [&[][..], &[AUTHORITY], &[LOCALHOST], &["keyUsage=digitalSignature"]] {
            lab.show("localhost", issuer, extensions, 30).await;
            let root = if issuer.is_some() { "root" } else { "own" };
            assert_eq!(lab.verify("localhost", root).await, None, "{issuer:?} {extensions:?}");
            assert_says(lab.verify("localhost", "other").await, "no trusted authority");
            assert_says(lab.verify("127.0.0.1", root).await, "not for 127.0.0.1");
        }
    }
    lab.show("localhost", Some("root"), &[], 30).await;
    let older = "sslmode=verify-full&sslrootcert=~root.crt&ssl_max_protocol_version=TLSv1.2";
    assert_eq!(lab.judge("postgres", "localhost", older).await, None);
}

#[tokio::test]
async fn no_such_certificate_passes_if_it_is_out_of_date_or_its_issuer_had_no_right() {
    let lab = Lab::start().await;
    let limited = [AUTHORITY, "nameConstraints=permitted;DNS:example.com"];
    lab.certify("server", "server", Some("root"), &["basicConstraints=CA:FALSE"], 30);
    lab.certify("plain", "plain", Some("root"), &[], 30);
    lab.certify("expired", "expired", Some("root"), &[AUTHORITY], 0);
    lab.certify("signer", "signer", Some("root"), &[AUTHORITY, "keyUsage=digitalSignature"], 30);
    lab.certify("last", "last", Some("root"), &[&format!("{AUTHORITY},pathlen:0")], 30);
    lab.certify("deep", "deep", Some("last"), &[AUTHORITY], 30);
    lab.certify("forged", "root", None, &[AUTHORITY], 30);
    for issuer in ["server", "plain", "expired", "signer", "deep", "forged"] {
        lab.show("localhost", Some(issuer), &[], 30).await;
        assert_says(lab.verify("localhost", "root").await, "no trusted authority");
    }
    for (issuer, root) in [(None, "own"), (Some("root"), "root")] {
        lab.show("localhost", issuer, &[], 0).await;
        assert_says(lab.verify("localhost", root).await, "check the dates");
    }
    lab.show("localhost", Some("root"), &[AUTHORITY, "extendedKeyUsage=clientAuth"], 30).await;
    assert_says(lab.verify("localhost", "root").await, "no trusted authority");

    lab.certify("limited", "limited", Some("root"), &limited, 30);
    let query = "hostaddr=127.0.0.1&sslmode=verify-full&sslrootcert=~root.crt";
    for extensions in [&[][..], &["basicConstraints=CA:FALSE"]] {
        lab.show("db.example.org", Some("limited"), extensions, 30).await;
        assert!(lab.judge("postgres", "db.example.org", query).await.is_some());
    }
}

#[tokio::test]
async fn a_name_is_checked_as_libpq_checks_it() {
    let lab = Lab::start().await;
    let query = "hostaddr=127.0.0.1&sslmode=verify-full&sslrootcert=~root.crt";
    lab.show("common.test", Some("root"), &["subjectAltName=DNS:*.db.test,IP:127.0.0.1"], 30).await;
    for host in ["a.db.test", "A.DB.test", "127.0.0.1"] {
        assert_eq!(lab.judge("postgres", host, query).await, None);
    }
    for host in ["common.test", "db.test", "a.b.db.test", "127.0.0.2"] {
        assert_says(lab.judge("postgres", host, query).await, "its certificate is for");
    }
}

#[tokio::test]
async fn a_host_may_end_in_a_dot() {
    let lab = Lab::start().await;
    lab.show("any", Some("root"), &["subjectAltName=DNS:db.test,DNS:*.db.test"], 30).await;
    let query = "hostaddr=127.0.0.1&sslrootcert=~root.crt";
    for host in ["db.test.", "a.db.test."] {
        assert_eq!(lab.refusal(host, query).await, None);
    }
    assert_says(lab.refusal("other.test.", query).await, "its certificate is for");
}

#[tokio::test]
async fn a_name_goes_unchecked_only_if_the_url_says_so() {
    let lab = Lab::start().await;
    lab.show("project:instance", Some("root"), &["basicConstraints=CA:FALSE"], 30).await;
    lab.certify("other", "other", None, &[AUTHORITY], 30);
    let refusal = async |root: &str, more: &str| {
        lab.refusal("localhost", &format!("sslmode=verify-ca&sslrootcert={root}{more}")).await
    };
    assert_says(refusal("~root.crt", "").await, "sslcheckname=0");
    assert_eq!(refusal("~root.crt", "&sslcheckname=0").await, None);
    assert_says(refusal("~other.crt", "&sslcheckname=0").await, "no trusted");
    assert_says(refusal("system", "&sslcheckname=0").await, "your own authorities");
}

#[tokio::test]
async fn a_server_is_verified_under_require_though_no_authority_is_given() {
    let lab = Lab::start().await;
    lab.show("localhost", None, &[LOCALHOST], 30).await;
    assert_says(lab.refusal("localhost", "sslmode=require").await, "PGSSLROOTCERT");
    assert_says(lab.refusal("localhost", "ssl=true").await, "PGSSLROOTCERT");
}

#[tokio::test]
async fn a_key_that_is_only_for_signing_certificates_is_no_servers() {
    let lab = Lab::start().await;
    lab.show("localhost", Some("root"), &[AUTHORITY, "keyUsage=keyCertSign"], 30).await;
    assert_says(lab.verify("localhost", "root").await, "no trusted authority");
}

#[tokio::test]
async fn authorities_that_are_given_are_heeded_under_any_mode() {
    let lab = Lab::start().await;
    lab.0.open().await;
    lab.show("elsewhere", Some("root"), &[], 30).await;
    for mode in ["disable", "allow", "prefer", "require", "verify-ca", "verify-full"] {
        for root in [lab.path("root.crt"), lab.path("root.key"), String::new(), "system".into()] {
            let urls = vec![format!("{}?sslmode={mode}", lab.0.primary().url)];
            let defaults = [("sslrootcert".to_owned(), root.clone())].into();
            let error =
                PostgresStore::connect(&Config { defaults, ..trusting_names(urls) }).await.err();
            assert!(matches!(error, Some(Error::Refused(_))), "{mode} {root}: {error:?}");
        }
    }
}

#[tokio::test]
async fn each_mode_reaches_the_servers_that_it_does_in_libpq() {
    let lab = Lab::start().await;
    let require = "sslmode=require&sslrootcert=~root.crt";
    assert_says(lab.judge("postgres", "localhost", require).await, "not support TLS");
    lab.show("localhost", Some("root"), &[], 30).await;
    for (kind, refused) in [("hostssl", "sslmode=disable"), ("hostnossl", require)] {
        lab.admit(kind, "trust").await;
        for query in ["", "sslmode=disable", "sslmode=allow", "sslmode=prefer", require] {
            assert_eq!(lab.judge("shop", "localhost", query).await.is_some(), query == refused);
        }
    }
}

#[tokio::test]
async fn channel_binding_is_done_when_it_is_required_or_the_server_is_refused() {
    let lab = Lab::start().await;
    lab.show("localhost", Some("root"), &[LOCALHOST], 30).await;
    lab.admit("host", "scram-sha-256").await;
    let hosted = "sslmode=require&channel_binding=require&target_session_attrs=primary\
        &gssencmode=disable&keepalives_count=3&options=-c%20work_mem%3D8MB";
    assert_eq!(lab.judge("shop:secret", "localhost", hosted).await, None);
    assert_says(lab.judge("shop", "localhost", hosted).await, "PGPASSWORD");
    assert_says(lab.judge("postgres", "localhost", hosted).await, "channel binding");
    let plain = "sslmode=disable&channel_binding=require";
    assert_says(lab.judge("shop:secret", "localhost", plain).await, "channel binding");
}

#[tokio::test]
async fn a_worker_logs_in_with_a_certificate_of_its_own() {
    let lab = Lab::start().await;
    lab.show("localhost", Some("root"), &[], 30).await;
    lab.0.set("ssl_ca_file", "root.crt").await;
    lab.admit("hostssl", "cert").await;
    lab.certify("shop", "shop", Some("root"), &[], 30);
    let require = "sslmode=require&sslrootcert=~root.crt";
    let query = format!("{require}&sslcert=~shop.crt&sslkey=~shop.key");
    assert_eq!(lab.judge("shop", "localhost", &query).await, None);
    assert_says(lab.judge("shop", "localhost", require).await, "client certificate");
}

#[tokio::test]
async fn certificates_and_keys_may_begin_with_a_byte_order_mark() {
    let lab = Lab::start().await;
    lab.show("localhost", Some("root"), &[], 30).await;
    lab.0.set("ssl_ca_file", "root.crt").await;
    lab.admit("hostssl", "cert").await;
    lab.certify("shop", "shop", Some("root"), &[], 30);
    for file in ["root.crt", "shop.crt", "shop.key"].map(|file| lab.path(file)) {
        let text = fs::read_to_string(&file).unwrap().replace('\n', "\r\n");
        fs::write(file, format!("\u{feff}{text}")).unwrap();
    }
    let query = "sslmode=verify-full&sslrootcert=~root.crt&sslcert=~shop.crt&sslkey=~shop.key";
    assert_eq!(lab.judge("shop", "localhost", query).await, None);
}

#[tokio::test]
async fn a_secured_worker_verifies_a_server_that_is_not_named_as_loopback_unless_told_otherwise() {
    let lab = Lab::start().await;
    let refusal = async |host, query| {
        let config = trusting_names(vec![lab.url("postgres", host, query)]);
        open(&Config { is_secured: true, ..config }).await.err()
    };
    // Only the resolver knows that this is loopback.
    let far = "127.1";
    assert!(refusal(far, "").await.unwrap().contains("PGSSLROOTCERT"));
    assert_eq!(refusal(far, "sslmode=prefer").await, None);
    assert_eq!(refusal("127.0.0.1", "").await, None);
    lab.show("localhost", Some("root"), &[LOCALHOST], 30).await;
    assert!(refusal("localhost", "hostaddr=127.1").await.unwrap().contains("PGSSLROOTCERT"));
    assert_eq!(refusal("localhost", "hostaddr=127.1&sslrootcert=~root.crt").await, None);
}
