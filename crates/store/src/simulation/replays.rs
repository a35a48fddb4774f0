//! A seed replays exactly. The crate's `clippy.toml` keeps most sources of chance out.

use std::fs;
use std::path::Path;

use itertools::Itertools;
use walkdir::WalkDir;

use super::going_back::go_back_one_after_the_other;
use super::{false_alarms, faults, moves, seeds};
use crate::codec::encode;

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..2 {
        assert!(faults::run(seed) == faults::run(seed), "seed {seed} ran in two ways");
    }
    assert!(
        false_alarms::run(1) == false_alarms::run(1),
        "a seed with quick faults ran in two ways"
    );
    assert!(moves::run(0) == moves::run(0), "a seed with moves ran in two ways");
}

/// A new incarnation wakes every connection of every worker at once.
#[test]
fn a_seed_with_a_new_incarnation_replays_exactly() {
    let end_of = |seed| {
        let world = go_back_one_after_the_other(seed);
        let nodes = world.nodes.iter().map(|node| {
            let durable = &node.disk.state().durable;
            let entries = world.shape.groups().flat_map(|group| durable.entries_of(group));
            (node.bytes_read(), encode(&(entries.collect_vec(), &durable.placement)))
        });
        (world.sim.elapsed(), nodes.collect_vec())
    };
    for seed in seeds(0..3) {
        assert!([seed; 3].map(end_of).iter().all_equal(), "seed {seed} ran in two ways");
    }
}

/// No lint can see this.
#[test]
fn every_select_polls_its_branches_in_order() {
    let files =
        WalkDir::new(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).into_iter().map(Result::unwrap);
    let is_simulated = |path: &Path| {
        path.extension().is_some_and(|it| it == "rs") && !path.ends_with("node/mod.rs")
    };
    for file in files.filter(|entry| is_simulated(entry.path())) {
        let source = fs::read_to_string(file.path()).unwrap();
        for (line, next) in source.lines().tuple_windows() {
            let is_random = line.ends_with("select! {") && next.trim() != "biased;";
            assert!(!is_random, "a select in {} is not biased", file.path().display());
        }
    }
}
