//! An id is the same with or without quotes, and one that was stored with them stays decided.

use std::cell::RefCell;

use leaseflow_machines::{MemoryStore, Meta};
use leaseflow_protocol::id::{PLACEHOLDER, encode_date};
use leaseflow_protocol::request::{Answer, Code, Operation, Outcome};
use leaseflow_protocol::store::Layout;
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{Fingerprint, Key, Value};

use super::going_back::check_queues;
use super::host::{Worker, finish, workers};
use super::world::World;
use crate::decision::Decision;
use crate::stats::Counter;

const SPELLINGS: [&str; 3] = [r#""a\\b""#, r"a\b", r#""\"a\\\\b\"""#];

impl Worker<'_> {
    /// Stores `value` under exactly this name.
    fn plant(&self, name: &str, value: Value) {
        let pairs = vec![(name.into(), value)];
        let answer = self.ask(Operation::Restore { id: self.id(&format!("plant-{name}")), pairs });
        assert!(matches!(answer, Answer::Decided { .. }), "{answer:?}");
    }

    fn plant_commit(&self, name: &str, result: &str) -> Answer {
        let outcome = Outcome::Committed { result: result.into() };
        let fingerprint = Fingerprint::of("add", &Value::from(r#"["x"]"#)).ok();
        let decision = Decision { fingerprint, outcome: outcome.clone() };
        let value = postcard::to_extend(&decision, encode_date(1).to_vec()).unwrap();
        self.plant(name, value.into());
        Answer::Decided { outcome, replayed: true }
    }
}

#[test]
fn an_id_has_one_outcome_however_it_is_quoted() {
    for first in SPELLINGS {
        let world = RefCell::new(World::new());
        let [a, b, c] = workers(&world);
        assert_eq!(a.commit("add", &["x"], Some(first)), [1]);
        let outcome = Outcome::Committed { result: "[1]".into() };
        let replay = Answer::Decided { outcome, replayed: true };
        for id in SPELLINGS {
            assert_eq!(c.ask(Operation::Outcome { id: c.id(id) }), replay);
            assert_eq!(a.ask(Operation::Cancel { id: a.id(id) }), replay);
            assert_eq!(b.commit("add", &["x"], Some(id)), [1]);
        }
    }
}

#[test]
fn a_timers_id_is_the_same_in_quotes() {
    for (timer, client) in [(r#""due""#, "due"), ("due", r#""due""#)] {
        let world = RefCell::new(World::new());
        let [a, b, _] = workers(&world);
        a.commit("schedule_undeclared", &["add", "0", timer], None);
        assert_eq!(b.commit("add", &["x"], Some(client)), [1]);
        a.pass(100);
        finish(a.queues.run_due_timers(&a)).unwrap();
        assert_eq!(a.commit("read", &["x"], None), [1]);
    }
}

#[test]
fn an_id_that_was_stored_with_its_quotes_does_not_run_again() {
    let world = RefCell::new(World::new());
    let [a, b, c] = workers(&world);
    let paid = a.plant_commit(r#""paid""#, "[7]");
    assert_eq!(b.commit("add", &["x"], Some(r#""paid""#)), [7]);
    assert_eq!(c.ask(Operation::Cancel { id: c.id("paid") }), paid);
    assert_eq!(b.commit("add", &["x"], Some("paid")), [7]);

    let seen = a.plant_commit(r#""seen""#, "[8]");
    assert_eq!(c.ask(Operation::Outcome { id: c.id("seen") }), seen);
    assert_eq!(b.commit("add", &["x"], Some("seen")), [8]);
    assert_eq!(a.commit("read", &["x"], None), [0]);
}

/// One that the first release stored, once it has been raised.
fn world_with_quoted_ids() -> RefCell<World> {
    let mut meta = Meta::before_any_entry();
    meta.enter(ClusterVersion::BASE);
    let mut world = World::on(MemoryStore::with_meta(Layout::even(2), meta), |_| {});
    world.finalize(ClusterVersion::OLDEST_SERVED);
    RefCell::new(world)
}

#[test]
fn runs_stop_looking_for_quotes_only_if_no_id_has_them() {
    for id in ["bare", r#""quoted""#] {
        let world = world_with_quoted_ids();
        let all @ [a, ..] = &workers(&world);
        a.plant_commit(id, "[7]");
        a.pass(200);
        check_queues(all);
        assert_eq!(world.borrow_mut().engine(0).view().has_quoted_ids, id != "bare");
    }
}

#[test]
fn a_timer_under_the_id_of_one_with_no_fingerprint_is_never_dropped_in_silence() {
    let world = world_with_quoted_ids();
    let all @ [a, ..] = &workers(&world);
    let set = |workflow: &str| {
        let arguments = serde_json::to_vec(&[workflow, "100000", "hold"]).unwrap().into();
        match a.ask(Operation::Run { workflow: "schedule_undeclared".into(), arguments, id: None })
        {
            Answer::Refused(problem) => Err(problem.code),
            _ => Ok(a.commit("read", &["reused"], None)[0]),
        }
    };
    assert_eq!(set("add"), Ok(0));
    a.pass(200);
    let key = Key::id("hold");
    let mut record = world.borrow_mut().record(key.clone());
    (record.value, record.version.0) = (Some(PLACEHOLDER[..].into()), record.version.0 + 1);
    world.borrow_mut().write_back(key, record);

    assert_eq!(set("read"), Err(Code::Unavailable));
    check_queues(all);
    assert_eq!([set("add"), set("read")], [Ok(0), Ok(1)]);
}

#[test]
fn a_bare_run_or_timer_finds_what_was_stored_with_quotes() {
    let world = world_with_quoted_ids();
    let [a, b, c] = workers(&world);
    a.plant_commit(r#""paid""#, "[7]");
    a.plant_commit(r#""fired""#, "[8]");
    a.plant(r#""due""#, PLACEHOLDER[..].into());
    a.pass(1000);
    assert_eq!(b.commit("add", &["x"], Some("paid")), [7]);
    assert_eq!(b.commit("add", &["x"], Some("due")), [1]);
    assert_eq!(c.commit("add", &["x"], Some(r#""due""#)), [1]);
    assert_eq!(world.borrow().count(Counter::Reruns), 0);
    a.commit("schedule_undeclared", &["add", "0", "fired"], None);
    a.pass(100);
    finish(a.queues.run_due_timers(&a)).unwrap();
    assert_eq!(c.commit("add", &["x"], Some("new")), [2]);
}

#[test]
fn two_spellings_that_were_each_stored_keep_their_outcomes() {
    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    for (id, result) in [(r#""both""#, "[1]"), ("both", "[2]")] {
        let stored = a.plant_commit(id, result);
        assert_eq!(b.ask(Operation::Cancel { id: b.id(id) }), stored);
    }
    assert_eq!(b.commit("add", &["x"], Some(r#""both""#)), [1]);
}

#[test]
fn a_bare_cancel_stops_a_timer_that_waits_in_quotes() {
    let world = RefCell::new(World::new());
    let [a, b, c] = workers(&world);
    a.plant(r#""due""#, PLACEHOLDER[..].into());
    assert_eq!(b.ask(Operation::Outcome { id: b.id("due") }), Answer::Undecided);
    let cancelled = b.ask(Operation::Cancel { id: b.id("due") });
    let Answer::Decided { outcome, replayed: false } = cancelled else { panic!("{cancelled:?}") };
    for name in [r#""due""#, "due"] {
        let stored = Answer::Decided { outcome: outcome.clone(), replayed: true };
        let (workflow, arguments, id) = ("add".into(), r#"["x"]"#.into(), Some(c.id(name)));
        assert_eq!(c.ask(Operation::Run { workflow, arguments, id }), stored);
    }
}

#[test]
fn a_timer_that_waits_under_a_name_with_quotes_is_decided_there() {
    let world = RefCell::new(World::new());
    let [a, b, _] = workers(&world);
    a.plant(r#""due""#, PLACEHOLDER[..].into());
    assert_eq!(b.commit("add", &["x"], Some(r#""due""#)), [1]);
    a.pass(1000);
    let stored = world.borrow_mut().record(leaseflow_protocol::Key::id(r#""due""#)).value;
    assert!(Decision::decode(&stored.unwrap()).is_some());
}
