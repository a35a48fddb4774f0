//! Healing goes on beside a lost group, and heeds what operators have last said.

use std::time::Duration;

use leaseflow_protocol::overview::HealingActivity as Activity;

use super::healing::{DELAY_MS, await_shares, config, heal_without, is, share_of, start};
use super::operators::play;

#[test]
fn a_group_with_no_majority_does_not_stop_the_healing_of_the_others() {
    let world = &mut start(1, "-----", config(DELAY_MS)).world;
    await_shares(world, 2);
    let groups: Vec<_> = world.statuses().flat_map(|status| status.groups).collect();
    let meta = &groups.iter().find(|group| group.name == "meta").unwrap().replicas;
    let survivors = |replicas: &[u16]| replicas.iter().filter(|it| meta.contains(it)).count();
    assert!([1, 2].iter().all(|left| groups.iter().any(|it| survivors(&it.replicas) == *left)));

    world.cut_power(&Vec::from_iter((0..5).filter(|node| !meta.contains(&(*node as u16)))));
    world.run_until("had done all that it could", |world| is(world, Activity::Stuck));
    world.run_until("healed every group with a majority", |world| {
        world.statuses().flat_map(|status| status.groups).all(|it| survivors(&it.replicas) != 2)
    });
}

#[test]
fn a_node_that_does_not_know_the_time_sets_only_a_pause_with_no_end() {
    let world = &mut start(2, "---", config(DELAY_MS)).world;
    await_shares(world, 1);
    world.kill(&[0, 1, 2]);
    world.start(0);
    world.run_for(1000);
    play(world, async |client| {
        assert!(client.pause_healing(Duration::from_secs(3600)).await.is_err());
        client.pause_healing(Duration::MAX).await.unwrap();
    });
    (1..3).for_each(|node| world.start(node));
    world.run_until("heard of it", |world| is(world, Activity::Paused));
}

#[test]
fn a_node_that_was_added_again_is_wanted_until_it_is_removed_again() {
    let world = &mut start(3, "----", config(300)).world;
    await_shares(world, 1);
    play(world, async |client| {
        client.rearrange(&[], &[3], drop).await.unwrap();
        client.rearrange(&[3], &[], drop).await.unwrap();
    });
    heal_without(world, 3);
    play(world, async |client| client.rearrange(&[], &[], drop).await.unwrap());
    world.start(3);
    world.run_until("gave it a share", |world| share_of(world, 3) > 0);
    await_shares(world, 1);

    play(world, async |client| client.rearrange(&[], &[3], drop).await.unwrap());
    world.run_for(10_000);
    assert_eq!(share_of(world, 3), 0);
}

#[test]
fn a_command_is_told_that_it_would_give_a_zone_a_majority() {
    let world = &mut start(4, "abcac", config(u32::MAX.into())).world;
    world.run_until("started", |world| world.is_ready());
    play(world, async |client| {
        let gaining =
            async |added, removed| client.zone_gaining_a_majority(added, removed).await.unwrap();
        assert_eq!(gaining(&[3], &[2, 4]).await.as_deref(), Some("a"));
        assert_eq!(gaining(&[4], &[2]).await, None);
    });
}
