//! Which workers the membership service lets in, as the cluster's version rises.

use leaseflow_machines::Meta;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::store::{MetaRequest, Reply};
use leaseflow_protocol::version::{ClusterVersion, Program, Versions};

fn at_version_20() -> Meta {
    let mut meta = Meta::before_any_entry();
    meta.enter(ClusterVersion(20));
    meta
}

fn begin(meta: &mut Meta, name: &str, oldest: u32, newest: u32) -> Result<Tenure, String> {
    let versions = Versions { oldest: ClusterVersion(oldest), newest: ClusterVersion(newest) };
    let (name, url, peer_address) = (name.into(), name.into(), name.into());
    let program = Program::speaking(versions);
    let profile = Profile { name, url, peer_address, lease_timeout_ms: 2000, program, zone: None };
    match meta.apply(MetaRequest::Begin { profile, nonce: 0 }, 0) {
        Reply::Begun(tenure, _) => Ok(tenure),
        Reply::Refused(problem) => Err(problem.message),
        other => panic!("{other:?}"),
    }
}

fn raise_floor(meta: &mut Meta) -> bool {
    meta.apply(MetaRequest::RaiseVersionFloor { floor: ClusterVersion(21), by: None }, 0)
        == Reply::Done
}

#[test]
fn a_revoked_token_finalizes_no_upgrade_though_its_request_comes_late() {
    let mut meta = at_version_20();
    begin(&mut meta, "new", 20, 21).unwrap();
    let late = MetaRequest::RaiseVersionFloor { floor: ClusterVersion(21), by: Some([7; 32]) };
    assert_eq!(meta.apply(late, 0), Reply::Revoked);
    begin(&mut meta, "old", 20, 20).unwrap();
}

#[test]
fn the_floor_rises_only_once_every_tenure_of_the_previous_release_is_retired() {
    let mut meta = at_version_20();
    assert!(!raise_floor(&mut meta), "nobody speaks it");
    let old = begin(&mut meta, "old", 20, 20).unwrap();
    begin(&mut meta, "new", 20, 21).unwrap();
    assert!(!raise_floor(&mut meta));
    meta.apply(MetaRequest::Resign(old), 0);
    assert!(!raise_floor(&mut meta), "it can run until it is sealed");
    meta.apply(MetaRequest::Retire(old), 0);
    assert!(raise_floor(&mut meta) && raise_floor(&mut meta));
    assert_eq!(meta.view().version, ClusterVersion(20));
    assert!(begin(&mut meta, "old", 20, 20).unwrap_err().contains("run a later release as old"));
}

#[test]
fn a_worker_that_no_longer_speaks_the_clusters_version_is_refused() {
    let mut meta = at_version_20();
    let before = meta.view();
    assert!(begin(&mut meta, "new", 21, 22).unwrap_err().contains("an earlier release first"));
    assert_eq!(meta.view(), before);
}

#[test]
fn the_version_never_falls_and_each_rise_is_a_new_view() {
    let mut meta = at_version_20();
    begin(&mut meta, "new", 20, 21).unwrap();
    let revision = meta.view().revision;
    [21, 20, 21].into_iter().for_each(|version| meta.enter(ClusterVersion(version)));
    assert_eq!((meta.view().version, meta.view().revision), (ClusterVersion(21), revision + 1));
}
