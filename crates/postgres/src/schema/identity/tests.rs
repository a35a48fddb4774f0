//! Workers replay one log of the membership service, so two with different rules could each be
//! given the same tenure. The rules of a version that has been released must therefore never change,
//! and nor must the tables that the migrations start from.

use leaseflow_machines::Meta;
use leaseflow_protocol::access::{Scope, TokenList, TokenSpec};
use leaseflow_protocol::compat::v19;
use leaseflow_protocol::membership::{DeploymentId, Note, Profile, Renewal, Stall};
use leaseflow_protocol::self_describing::convert;
use leaseflow_protocol::store::MetaRequest;
use leaseflow_protocol::version::{ClusterVersion, Program, Versions};
use leaseflow_protocol::{IdWindow, Tenure};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::SCHEMA;

/// `draw` gives a number below the one that it is given.
fn any_request(meta: &Meta, draw: &mut impl FnMut(u64) -> u64) -> MetaRequest {
    let view = meta.view();
    let member = |place| view.members.get(place as usize).map(|member| member.tenure);
    let tenure = member(draw(5)).unwrap_or(Tenure(0));
    match draw(40) {
        0..3 => {
            let (address, oldest) = (draw(5), meta.version());
            let newest = ClusterVersion(oldest.0 + u32::from(address > 0));
            let profile = Profile {
                name: String::new(),
                url: String::new(),
                peer_address: address.to_string(),
                lease_timeout_ms: 1000,
                program: Program::speaking(Versions { oldest, newest }),
                zone: None,
            };
            MetaRequest::Begin { profile, nonce: draw(2) }
        }
        3 => MetaRequest::Resign(tenure),
        4..10 => MetaRequest::Retire(tenure),
        10 => MetaRequest::Deploy {
            code: "code".into(),
            nonce: draw(2000),
            note: Note::default(),
            replaces: (draw(2) == 0).then(|| DeploymentId(view.deployment.0 + draw(2))),
            by: None,
        },
        11 => MetaRequest::HoldSnapshot { nonce: draw(2), is_stalled: draw(2) == 0 },
        12 => MetaRequest::EndSnapshot { nonce: draw(2) },
        13 => {
            let window = IdWindow { length_ms: Some(1000 + draw(1000)), horizon_ms: 0 };
            MetaRequest::SetIdWindow { window, revision: view.revision, by: None }
        }
        14 => MetaRequest::ReplaceTokens(TokenList::default()),
        _ => MetaRequest::Renew(Renewal {
            tenure,
            revision: view.revision,
            serving: view.deployment,
            snapshot: view.snapshot,
            silent: member(draw(8)).into_iter().collect(),
            gone: member(draw(40)).into_iter().collect(),
            stall: [None, None, Some(Stall::Waiting), Some(Stall::Failing)][tenure.0 as usize % 4],
        }),
    }
}

/// One that meets the rules which came with cluster versions.
fn any_versioned_request(meta: &Meta, draw: &mut impl FnMut(u64) -> u64) -> MetaRequest {
    let (view, hash) = (meta.view(), [draw(2) as u8; 32]);
    let by = Some(hash);
    match draw(4) {
        0 => MetaRequest::RaiseVersionFloor { floor: ClusterVersion(view.version.0 + 1), by },
        1 => {
            let (code, note) = ("code".into(), Note::default());
            MetaRequest::Deploy { code, nonce: draw(2000), note, replaces: None, by }
        }
        2 => {
            let window = IdWindow { length_ms: Some(1000 + draw(1000)), horizon_ms: 0 };
            MetaRequest::SetIdWindow { window, revision: view.revision, by }
        }
        _ => {
            let tokens = vec![(hash, TokenSpec::new("a", vec![Scope::Admin]))];
            MetaRequest::ReplaceTokens(TokenList::new(view.tokens_revision, tokens))
        }
    }
}

/// Of the tables, and of the state after each of many requests.
fn digest_of_rules(version: ClusterVersion) -> String {
    let mut digest = Xxh3::new();
    let code = SCHEMA.lines().filter(|line| !line.trim_start().starts_with("--"));
    code.flat_map(str::split_whitespace).for_each(|word| digest.update(word.as_bytes()));

    // No library's generator promises the same numbers for ever.
    let mut draws = 0_u64;
    let mut draw = |bound| {
        draws += 1;
        xxh3_64(&draws.to_le_bytes()) % bound
    };
    let (mut meta, mut wall_ms) = (Meta::before_any_entry(), 0);
    meta.enter(version);
    for _ in 0..20_000 {
        wall_ms += if draw(20) == 0 { draw(1000) } else { draw(50) };
        if version >= ClusterVersion::BASE && draw(20) == 0 {
            meta.apply(any_versioned_request(&meta, &mut draw), wall_ms);
            digest.update(&meta.view().version_floor.0.to_le_bytes());
        }
        let request = any_request(&meta, &mut draw);
        meta.apply(request.clone().shortened(version), wall_ms);
        let as_of_old: (v19::MetaRequest, v19::Meta) = convert(&(request, &meta)).unwrap();
        digest.update(&postcard::to_stdvec(&as_of_old).unwrap());
    }
    format!("{:016x}", digest.digest())
}

#[test]
fn the_first_tables_and_the_meta_shards_rules_in_each_version_never_change() {
    let digests = [
        (19, "fb0606692b717ff5"),
        (20, "f448b30581b56e54"),
        (21, "f66f76bcd5f3e126"),
        (22, "52c4ad4738cf62ba"),
        (23, "56b258167d537e35"),
        (24, "6d6d7f8946c027d9"),
        (25, "7125af582aea54b2"),
        (26, "270f2ba4ccca84b5"),
        (27, "209cf0f0db6ae5bf"),
    ];
    assert_eq!(ClusterVersion(digests[digests.len() - 1].0), ClusterVersion::NEWEST);
    assert_eq!(
        digests.map(|(version, _)| digest_of_rules(ClusterVersion(version))),
        digests.map(|(_, digest)| digest),
        "add a migration or a cluster version, and leave the earlier ones as they are"
    );
}
