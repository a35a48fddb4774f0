use leaseflow_protocol::overview::HealingActivity as Activity;
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::version::ClusterVersion;
use proptest::prelude::*;

use super::decide::{Action, decide};
use super::state::HealingConfig;
use super::survey::{GroupView, Liveness, NodeView, Survey};
use crate::consensus::LogId;
use crate::control::placement::PlacementMap;
use crate::membership::{FIRST_LOG_ID, Membership, Nodes};
use crate::shape::{ClusterId, Group, Identity, NodeIndex, Shape};
use crate::status::NodeStatus;

/// Three founders have every group. There is one letter for each node's zone, or `-` for none.
fn store(zones: &str) -> Survey {
    let shape = Shape::for_nodes(3);
    let node = |zone: char| NodeView {
        zone: (zone != '-').then(|| zone.into()),
        liveness: Liveness::Sound,
        is_settled: true,
        is_unwanted: false,
        is_excused: false,
        free_bytes: None,
    };
    Survey {
        shape,
        config: HealingConfig::default(),
        version: ClusterVersion::HEALING,
        paused_ms: 0,
        is_commanded: false,
        nodes: (0..).zip(zones.chars().map(node)).collect(),
        groups: shape.groups().map(|it| (it, group([0, 1, 2].into(), 1 << 30))).collect(),
        stalled: [].into(),
        uncompared: [].into(),
    }
}

fn group(voters: Nodes, bytes: u64) -> GroupView {
    GroupView {
        membership: Membership::founding(voters),
        has_leader: true,
        bytes,
        is_splitting: false,
    }
}

fn node(survey: &mut Survey, node: NodeIndex) -> &mut NodeView {
    survey.nodes.get_mut(&node).unwrap()
}

fn replicas_on(survey: &Survey, node: NodeIndex) -> usize {
    survey.groups.values().filter(|it| it.membership.nodes().contains(&node)).count()
}

/// Carries out decisions until there is none. A parent's table stays as large as it was.
fn settle(survey: &mut Survey) -> (Vec<Action>, Activity) {
    let mut actions = Vec::new();
    loop {
        let decision = decide(survey);
        let Some(action) = decision.action else { return (actions, decision.report.activity) };
        match action.clone() {
            Action::Place(it, voters) => {
                survey.groups.get_mut(&it).unwrap().membership = Membership::founding(voters)
            }
            Action::Excuse(nodes) => {
                nodes.iter().for_each(|it| node(survey, *it).is_excused = true)
            }
            Action::Split(child, nodes) => {
                let bytes = survey.groups[&survey.shape.parent_of(child).unwrap()].bytes;
                survey.groups.insert(child, group(nodes, bytes / 2));
            }
        }
        actions.push(action);
        assert!(actions.len() < 200, "it never ends");
    }
}

#[test]
fn a_store_with_zones_gets_a_journal_group_for_each_even_while_it_is_new() {
    let added = |zones, adds_journal_groups| {
        let mut survey = store(zones);
        survey.config.adds_journal_groups = adds_journal_groups;
        survey.nodes.values_mut().for_each(|node| node.is_settled = false);
        settle(&mut survey).0
    };
    let split = |number| Action::Split(Group::Journals(number), [0, 1, 2].into());
    assert_eq!(added("abc", true), [split(1), split(2)]);
    for (zones, adds_journal_groups) in
        [("abc", false), ("aaa", true), ("ab-", true), ("---", true)]
    {
        assert_eq!(added(zones, adds_journal_groups), []);
    }
}

#[test]
fn a_node_in_use_that_keeps_an_uncompared_replica_takes_its_share_of_the_other_groups() {
    let (shape, since) = (Shape::for_nodes(3), Some(LogId { index: 9, ..FIRST_LOG_ID }));
    let meta = Membership { since, ..Membership::founding([1, 2, 3]) };
    let map = PlacementMap::of_group(Group::Meta, meta);
    for kept in shape.groups().filter(|group| *group != Group::Meta) {
        let status = |index| NodeStatus {
            knows_its_groups: true,
            uncompared: Vec::from_iter((index == 3).then(|| kept.to_string())),
            ..NodeStatus::new("store", None, Identity { cluster: ClusterId(1), shape, index })
        };
        let statuses = (0..4).map(|index| (index, Some(status(index)))).collect();
        let mut survey =
            Survey::of((shape, HealingConfig::default(), 0), &map, &statuses, &[].into());
        survey.version = ClusterVersion::HEALING;
        assert_eq!(settle(&mut survey).1, Activity::Idle);
        assert!(replicas_on(&survey, 3) > 1);
        assert!(!survey.groups[&kept].membership.voters.contains(&3));
    }
}

fn with_node_0_dead(zones: &str) -> Survey {
    let mut survey = store(zones);
    node(&mut survey, 0).liveness = Liveness::Dead;
    survey
}

#[test]
fn a_dead_node_is_excused_and_then_replaced_in_meta_first_even_by_a_node_that_is_new() {
    let mut survey = with_node_0_dead("----");
    node(&mut survey, 3).is_settled = false;
    let (actions, activity) = settle(&mut survey);
    let place = |group| Action::Place(group, [1, 2, 3].into());
    assert_eq!(
        actions[..3],
        [Action::Excuse([0].into()), place(Group::Meta), place(Group::Journals(0))]
    );
    assert_eq!((replicas_on(&survey, 0), activity), (0, Activity::Idle));
}

#[test]
fn there_is_nowhere_to_heal_to_without_a_wanted_node_that_has_room_and_suits_the_zones() {
    let spoilers: [fn(&mut NodeView); 4] = [
        |spare| spare.zone = Some("b".into()),
        |spare| spare.is_unwanted = true,
        |spare| spare.free_bytes = Some(2 << 30),
        |spare| spare.liveness = Liveness::Troubled,
    ];
    for spoil in spoilers {
        let mut survey = with_node_0_dead("abca");
        spoil(node(&mut survey, 3));
        assert_eq!(settle(&mut survey).1, Activity::Stuck);
        assert!(decide(&survey).report.note.contains("nowhere left"));
        assert_eq!(replicas_on(&survey, 3), 0);
    }
}

#[test]
fn a_group_with_no_leader_is_left_for_a_person_and_the_rest_are_healed() {
    let mut survey = with_node_0_dead("abca");
    survey.groups.get_mut(&Group::Journals(0)).unwrap().has_leader = false;
    assert_eq!(settle(&mut survey).1, Activity::Stuck);
    assert_eq!(replicas_on(&survey, 0), 1);
}

#[test]
fn nothing_moves_while_healing_is_off_or_paused_or_a_command_runs() {
    let holds: [fn(&mut Survey); 4] = [
        |it| it.config.replace_after = None,
        |it| it.version = ClusterVersion::HEARTBEATS,
        |it| it.paused_ms = 1,
        |it| it.is_commanded = true,
    ];
    for hold in holds {
        let mut survey = with_node_0_dead("----");
        hold(&mut survey);
        assert_eq!(decide(&survey).action, None);
    }
}

#[test]
fn a_copy_that_has_stalled_gives_way_to_any_other() {
    let mut survey = with_node_0_dead("-----");
    survey.groups.get_mut(&Group::Meta).unwrap().membership.learners.insert(3);
    survey.stalled.insert((Group::Meta, 3));
    settle(&mut survey);
    assert_eq!([0, 3].map(|node| replicas_on(&survey, node)), [0, 0]);
}

#[test]
fn a_new_node_gets_its_share_once_it_has_settled_and_every_other_is_sound() {
    let mut survey = store("----");
    node(&mut survey, 3).is_settled = false;
    assert_eq!(decide(&survey).action, None);
    node(&mut survey, 3).is_settled = true;
    node(&mut survey, 1).liveness = Liveness::Troubled;
    assert_eq!(decide(&survey).action, None);
    node(&mut survey, 1).liveness = Liveness::Sound;
    assert_eq!(settle(&mut survey).0.len(), 6);
    assert!((0..4).all(|node| replicas_on(&survey, node) == 6));
}

#[test]
fn large_groups_are_split_once_for_each_doubling_and_only_up_to_a_limit() {
    for (gib, count) in [(16, 6), (17, 12), (33, 24), (1000, 24)] {
        let mut survey = store("abc");
        survey.groups.values_mut().for_each(|group| group.bytes = gib << 30);
        settle(&mut survey);
        assert_eq!(survey.groups.keys().next_back(), Some(&Group::Records(Shard(count - 1))));
    }
}

proptest! {
    #[test]
    fn no_deaths_or_returns_ever_put_a_majority_in_one_zone(
        zones in "abc[abcd]{0,6}",
        rounds in prop::collection::vec(any::<(u16, u16)>(), 1..5),
        gib in 1..40_u64,
    ) {
        let mut survey = store(&zones);
        survey.groups.values_mut().for_each(|group| group.bytes = gib << 30);
        for (one, other) in rounds.into_iter().chain([(0, 0)]) {
            for (index, view) in &mut survey.nodes {
                let is_dead = (one & other) >> index & 1 == 1;
                view.liveness = if is_dead { Liveness::Dead } else { Liveness::Sound };
            }
            for action in settle(&mut survey).0 {
                let (Action::Place(_, nodes) | Action::Split(_, nodes)) = action else { continue };
                let used = nodes.iter().map(|node| zones.as_bytes()[usize::from(*node)].into());
                prop_assert_eq!(used.collect::<Nodes>().len(), 3);
            }
        }
    }
}

#[test]
fn splitting_fills_the_gap_that_an_interrupted_spread_has_left() {
    let mut survey = store("---");
    survey.config.split_above_bytes = 1 << 20;
    let [missing, later] = [0, 1].map(|it| Group::Records(Shard(survey.shape.record_groups + it)));
    survey.groups.insert(later, group([0, 1, 2].into(), 1 << 30));
    assert_eq!(decide(&survey).action, Some(Action::Split(missing, [0, 1, 2].into())));
}
