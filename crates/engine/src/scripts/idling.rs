//! A worker in a crowd asks to be woken seldom, but in time for all that others wait for.

use super::world::World;
use super::{A, B};
use crate::{Action, Engine};

/// Wakes `engine` only when it asks, for a second, and answers nothing. Gives the actions of each turn.
fn left_alone(engine: &mut Engine, began_ms: u64) -> Vec<(u64, Vec<Action>)> {
    let mut turns = vec![(began_ms, engine.poll_actions(began_ms).collect())];
    while let now_ms = engine.poll_timeout()
        && now_ms <= began_ms + 1000
    {
        turns.push((now_ms, engine.poll_actions(now_ms).collect()));
    }
    turns
}

/// Between the turns that have such an action.
fn gaps_ms(turns: &[(u64, Vec<Action>)], is_it: impl Fn(&Action) -> bool) -> Vec<u64> {
    let times = turns.iter().filter(|(_, actions)| actions.iter().any(&is_it)).map(|it| it.0);
    Vec::from_iter(times).windows(2).map(|pair| pair[1] - pair[0]).collect()
}

fn crowded() -> World {
    World::with(|config| config.call_interval_ms = 3)
}

#[test]
fn an_idle_worker_in_a_crowd_wakes_seldom_and_renews_on_time() {
    let mut world = crowded();
    let (began_ms, engine) = (world.now_ms, world.engine(A));
    // Its renewals then fall between the rounds of its upkeep.
    let turns = left_alone(engine, began_ms + 220);
    assert!(turns.len() <= 27, "{}", turns.len());
    assert_eq!(gaps_ms(&turns, |it| matches!(it, Action::Store(..))), [200; 5]);
}

#[test]
fn an_idle_worker_in_a_crowd_pings_on_time() {
    let mut world = crowded();
    let (began_ms, silent) = (world.now_ms + 20, world.tenure(B));
    world.engine(A).handle_peer_gone(began_ms, silent);
    let turns = left_alone(world.engine(A), began_ms + 10);
    let is_ping = |it: &Action| matches!(it, Action::Send(envelope) if envelope.to == silent);
    assert_eq!(gaps_ms(&turns, is_ping), [100; 9]);
    let first = turns.iter().find(|(_, actions)| actions.iter().any(is_ping));
    assert_eq!(first.unwrap().0, began_ms + 100);
}
