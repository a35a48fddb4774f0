//! A worker learns which cold keys are worth keeping, and what it pays to learn is small.

use super::world::World;
use super::{A, B, C};
use crate::Counter;

#[test]
fn a_worker_stops_keeping_keys_that_are_always_wanted_elsewhere_next() {
    let mut world = World::new();
    let mut handoffs = 0;
    for worker in [A, B, C, A, B, C, A, B] {
        handoffs = world.count(Counter::Handoffs);
        (0..3000).for_each(|number| drop(world.run(worker, "add", &[&number.to_string()])));
        handoffs = world.count(Counter::Handoffs) - handoffs;
        world.wait(100);
    }
    assert!(handoffs < 300, "{handoffs} of the last 3,000 uses needed a handoff");
}

#[test]
fn keys_that_wander_are_let_go_while_those_beside_them_are_kept() {
    let mut world = World::new();
    let (mut handoffs, mut claims) = (0, 0);
    for lap in 0..8 {
        (handoffs, claims) = (world.count(Counter::Handoffs), world.count(Counter::Claims));
        for number in 0..1500 {
            // In each lap, one wanderer in five is away from home.
            let (home, is_away) = (number % 3, (number / 3 + lap) % 5 == 0);
            let wanderer = if is_away { number / 3 * 3 + (home + 1) % 3 } else { number };
            world.run(home, "add", &[&format!("a{wanderer}"), &format!("b{number}")]);
        }
        world.wait(5000);
    }
    assert!(world.count(Counter::Handoffs) - handoffs < 30);
    assert!((1400..1600).contains(&(world.count(Counter::Claims) - claims)));
}

#[test]
fn the_busier_a_role_the_fewer_of_its_keys_are_kept_as_a_sample() {
    let mut world = World::new();
    let mut handoffs = 0;
    for worker in [A, B].repeat(3) {
        handoffs = world.count(Counter::Handoffs);
        (0..12_800).for_each(|number| drop(world.run(worker, "add", &[&number.to_string()])));
        handoffs = world.count(Counter::Handoffs) - handoffs;
        world.wait(1000);
    }
    assert!((1..100).contains(&handoffs), "{handoffs} of the last 12,800 uses needed a handoff");
}

#[test]
fn keys_that_are_wanted_in_two_places_at_once_are_not_held_against_keeping() {
    let mut world = World::new();
    let names: Vec<String> = (0..50).map(|number| number.to_string()).collect();
    for name in &names {
        world.run(A, "add", &[name]);
        world.run(B, "add", &[name]);
    }
    world.run(C, "add", &["stayer"]);
    world.wait(100);
    world.run(A, "add", &["stayer"]);
    world.wait(100);
    assert_eq!(world.holder("stayer"), Some(A));
}

#[test]
fn keys_that_were_kept_before_their_role_was_known_to_wander_are_let_go() {
    let mut world = World::new();
    (0..3000).for_each(|number| drop(world.run(A, "add", &[&number.to_string()])));
    world.wait(100);
    (0..100).for_each(|number| drop(world.run(B, "add", &[&number.to_string()])));
    world.wait(1000);
    let kept = (100..3000).filter(|number| world.holder(&number.to_string()) == Some(A)).count();
    assert!(kept < 100, "{kept} are still there to be handed off");
}
