//! Two races of soft claims that are too narrow for seeded faults. Either would give a key two holders.
//! And how clients hear that a grace period is over.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_protocol::store::{
    Claimed, RecordRequest, Reply, Request, Shard, Store, Unavailable,
};
use leaseflow_protocol::{Key, Tenure};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::scripts::{SHAPE, call, leads_all};
use super::soft_claims::add_crowd;
use super::world::World;
use crate::net::{Notice, Purpose};
use crate::shape::Shape;

const FIRST: Tenure = Tenure(1);
const RIVAL: Tenure = Tenure(2);

fn settled(nodes: u16) -> World {
    let mut world = World::new(1, Shape { nodes, replicas: nodes, ..SHAPE }, 1 << 20);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    world
}

fn claim(tenure: Tenure, name: &str) -> Request {
    Request::Records(Shard(0), RecordRequest::claim(tenure, vec![Key::user(name)], Vec::new()))
}

fn holder_in(reply: Result<Reply, Unavailable>) -> Option<Tenure> {
    let Reply::Claimed(claimed) = reply.ok()? else { unreachable!() };
    match &claimed[0] {
        Claimed::Record(record) => record.holder,
        Claimed::Hint { holder, .. } => Some(*holder),
    }
}

/// Has the rival claim "key" until it is told who holds that.
fn add_rival(world: &mut World) -> Rc<Cell<Option<Tenure>>> {
    let holder = Rc::new(Cell::new(None));
    let told = holder.clone();
    world.add_client(async move |client| {
        while told.get().is_none() {
            told.set(holder_in(client.call(claim(RIVAL, "key")).await));
            sleep(Duration::from_millis(10)).await;
        }
    });
    holder
}

/// Its leader has granted "key" and restarted, and the taker is cut off from it.
fn in_grace() -> World {
    // With one replica, nobody else can lead in between.
    let (mut world, holder) = (settled(1), Rc::new(Cell::new(None)));
    let told = holder.clone();
    let taker = world.add_client(async move |client| {
        told.set(holder_in(client.call(claim(FIRST, "key")).await));
        std::future::pending().await
    });
    world.run_until("granted", |_| holder.get() == Some(FIRST));
    world.kill(&[0]);
    world.cut(taker, 0);
    world.start(0);
    world.run_until("led again", |world| world.is_ready() && leads_all(world, 0));
    world
}

#[test]
fn s01_a_leader_that_restarts_begins_a_new_epoch_and_awaits_its_grants() {
    let mut world = in_grace();
    let holder = add_rival(&mut world);
    world.run_for(1000);
    assert_eq!(holder.get(), None, "only the taker knows of the grant");
    world.heal();
    world.run_until("ended its grace period", |_| holder.get().is_some());
    assert_eq!(holder.get(), Some(FIRST));
}

#[test]
fn a_leader_announces_its_epoch_again_once_it_grants() {
    let (mut world, announcements) = (in_grace(), Rc::new(Cell::new(0)));
    let heard = announcements.clone();
    world.add_client(async move |client| {
        let mut link = client.directory.dial(0, Purpose::Claims).await.unwrap();
        while let Ok(notice) = link.receive().await {
            let leads = matches!(notice, Notice::Epochs(led) if !led.is_empty());
            heard.set(heard.get() + u32::from(leads));
        }
    });
    world.run_for(1000);
    assert_eq!(announcements.get(), 1);
    world.heal();
    world.run_until("announced the end of its grace period", |_| announcements.get() == 2);
}

#[test]
fn claims_that_wait_out_a_grace_period_are_retried_seldom_and_all_granted_as_it_ends() {
    const CLAIMS: u64 = 20;
    let (mut world, granted) = (in_grace(), Rc::new(Cell::new(0)));
    add_crowd(&mut world, 3);
    let (count, router) = (granted.clone(), Rc::new(RefCell::new(None)));
    let slot = router.clone();
    world.add_client(async move |client| {
        // Until it has heard that the store is crowded.
        sleep(Duration::from_secs(1)).await;
        client.call(claim(RIVAL, "registering")).await.ok();
        slot.replace(Some(client.router.clone()));
        let claim = async |number: u64| {
            let holder = holder_in(client.call(claim(RIVAL, &number.to_string())).await);
            count.set(count.get() + u64::from(holder == Some(RIVAL)));
        };
        join_all((0..CLAIMS).map(claim)).await;
    });
    world.run_until("began to claim", |_| router.borrow().is_some());
    let calls = || router.borrow().as_ref().unwrap().calls_on_links();
    world.run_for(100);
    let before = calls();
    world.run_for(500);
    assert!((1..=5).contains(&(calls() - before)), "{} calls", calls() - before);
    // Just after a retry, so that the next is far off.
    let before = calls();
    world.run_until("retried", |_| calls() > before);
    call(&mut world, &[0, 1, 2], Request::Records(Shard(0), RecordRequest::Retire(FIRST))).unwrap();
    world.run_for(50);
    assert_eq!(granted.get(), CLAIMS);
}

#[test]
fn s07_a_grant_that_is_still_unread_when_its_client_concludes_is_ignored() {
    let (mut world, has_arrived) = (settled(3), Rc::new(Cell::new(false)));
    let (may_read, reply) = (Rc::new(Notify::new()), Rc::new(RefCell::new(None)));
    let (arrived, reading, slot) = (has_arrived.clone(), may_read.clone(), reply.clone());
    world.add_client(async move |client| {
        client.call(claim(FIRST, "registering")).await.unwrap();
        // It is sent now, but its grant is kept only when this is polled.
        let unread = client.call(claim(FIRST, "key"));
        sleep(Duration::from_millis(100)).await;
        arrived.set(true);
        reading.notified().await;
        slot.replace(Some(unread.await));
    });
    world.run_until("answered", |_| has_arrived.get());
    world.kill(&[0]);
    let holder = add_rival(&mut world);
    world.run_until("granted again", |_| holder.get().is_some());
    assert_eq!(holder.get(), Some(RIVAL), "the first grant was meant to be lost");
    may_read.notify_one();
    world.run_until("read its reply", |_| reply.borrow().is_some());
    assert_eq!(holder_in(reply.take().unwrap()), Some(RIVAL));
}
