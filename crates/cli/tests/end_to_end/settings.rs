//! A node's file, variables and flags, its logs, and completions.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::harness::{BINARY, Place, leaseflow};

#[tokio::test]
async fn flags_override_variables_which_override_the_file() {
    let place = Place::new().await;
    let (port, markers) = (place.base_port, tempfile::tempdir_in("/dev/shm").unwrap());
    let text = format!(
        r#"cluster-id = "1f"
        index = 0
        name = "from-file"
        dir = "data"
        marker-dir = "{markers}"
        stores = ["127.0.0.1:{peer}"]
        listen = "127.0.0.1:{port}"
        peer-listen = "127.0.0.1:{peer}"
        insecure = false
        log-format = "json""#,
        markers = markers.path().display(),
        peer = port + 1
    );
    let file = place.write("store.toml", &text);
    let first_message = |variables: &[(&str, &str)], flags: &[&str]| {
        let mut command = Command::new(BINARY);
        command.arg("store").args(flags).env("LEASEFLOW_CONFIG", &file).envs(variables.to_vec());
        let mut node = command.current_dir(place.path("")).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(node.stderr.take().unwrap()).lines().map(Result::unwrap);
        let line = lines.find(|line| line.contains("is listening"));
        node.kill().and(node.wait()).unwrap();
        let line: Value = serde_json::from_str(&line.unwrap()).unwrap();
        line["message"].as_str().unwrap().to_owned()
    };
    let variable = [("LEASEFLOW_NAME", "from-variable")];
    assert_eq!(
        first_message(&[], &[]),
        format!("from-file is listening at http://127.0.0.1:{port}")
    );
    assert!(first_message(&variable, &[]).starts_with("from-variable "));
    assert!(first_message(&variable, &["--name", "from-flag"]).starts_with("from-flag "));
}

#[tokio::test]
async fn a_wrong_file_is_explained_and_not_quoted() {
    let place = Place::new().await;
    let start = |role, text| {
        leaseflow(&place.path(""), &[role, "--config", &place.write("node.toml", text)])
    };
    start("worker", "cache-mb = 1").fails_saying("cannot set `cache-mb`");
    start("store", "create = true").fails_saying("cannot set `create`");
    start("worker", "insecure = \"false\"").fails_saying("true or false");
    for (setting, cause) in [
        ("cache_mib = 1", "`cache_mib` must be spelled `cache-mib`"),
        ("cache-mib = \"1 GB\"", "`cache-mib` is not valid: invalid digit"),
        ("cache-mib = 1.5", "`cache-mib` is not valid: it must be a whole number"),
        ("lease-timeout-ms = 5.0", "`lease-timeout-ms` is not valid: 5 is not in 100.."),
        ("cluster-id = 1e10", "`cluster-id` is not valid: it must be in quotes"),
        ("listen = \"localhost\"", "`listen` is not valid"),
        ("listen = [\"a\", \"b\"]", "`listen` takes one value"),
        ("log-format = \"xml\"", "`log-format` is not valid: it must be one of text, json"),
        ("log = \"a=b=c\"", "`log` is not valid"),
    ] {
        let text = format!("\u{feff}name = \"w\"\r\n\r\n{setting}\r\n");
        let utf16: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [text.as_bytes(), &utf16] {
            std::fs::write(place.path("node.toml"), bytes).unwrap();
            leaseflow(&place.path(""), &["worker", "--config", "node.toml"])
                .fails_saying(&format!("node.toml: line 3: {cause}"));
        }
    }
    let broken = start("worker", "name = \"w\"\nstore = \"postgres://me:hunter2@host/db");
    assert!(!broken.stderr.contains("hunter2"));
    broken.fails_saying("node.toml: line 2");
}

#[test]
fn completions_know_the_commands_and_their_flags() {
    for shell in ["bash", "zsh", "fish"] {
        let script = leaseflow(".".as_ref(), &["completions", shell]).succeeds();
        assert!(script.contains("rollback") && script.contains("tls-dir"), "{shell}");
    }
}
