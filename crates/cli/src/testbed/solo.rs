//! A cluster of one worker, in one thread: the real engine, runtime and store machines.
//!
//! Time passes only while the engine has nothing to do, so no test can lose a lease
//! or run into a timeout, however slow its machine.

use leaseflow_client::{Answer, Operation};
use leaseflow_engine::{Action, Command, Config, Engine, Redo, Submission, Ticket};
use leaseflow_machines::MemoryStore;
use leaseflow_protocol::expiry::StoreTime;
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::store::Layout;
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Secret, Transaction};
use leaseflow_protocol::{Key, Space};
use leaseflow_runtime::Sandbox;

pub(super) struct Solo {
    pub(super) engine: Engine,
    pub(super) store: MemoryStore,
    sandbox: Clocked,
    now_ms: u64,
    /// Also seeds each request, so that random numbers are the same in every run of a test.
    requests: u64,
}

impl Solo {
    pub(super) fn start(sandbox: Sandbox) -> Self {
        let profile = Profile {
            name: "testbed".to_owned(),
            url: String::new(),
            peer_address: String::new(),
            lease_timeout_ms: TIMEOUT_MS_DEFAULT,
            program: Default::default(),
            zone: None,
        };
        let store = MemoryStore::new(Layout::even(1));
        let config = Config { has_exact_clock: true, ..Config::new(profile) };
        let engine = Engine::new(config, store.layout().clone(), 0);
        let sandbox = Clocked { sandbox, unix_ms: 0, has_chosen: false };
        let mut solo = Self { engine, store, sandbox, now_ms: 0, requests: 0 };
        while !solo.engine.is_ready() {
            solo.step();
        }
        solo
    }

    /// `now_unix_ms` is what a workflow sees as `tx.now`.
    pub(super) fn perform(&mut self, command: Command, now_unix_ms: u64) -> Answer {
        self.requests += 1;
        self.sandbox.unix_ms = now_unix_ms;
        let (seed, runner) = (self.requests, &mut self.sandbox);
        match Submission::new(
            command,
            TIMEOUT_MS_DEFAULT,
            now_unix_ms,
            seed,
            Secret::default(),
            runner,
        ) {
            Ok(submission) => self.engine.handle_request(self.now_ms, Ticket(seed), submission),
            Err(problem) => return Answer::Refused(problem),
        }
        loop {
            match self.step() {
                Some(Answer::Held(nonce)) => {
                    return self.perform(Operation::Confirm(nonce).into(), now_unix_ms);
                }
                Some(answer) => return answer,
                None => {}
            }
        }
    }

    /// In order. As a listing does, it first has the journal written back.
    /// Whether the last run was aborted by its own call of `abort`.
    pub(super) fn has_chosen_to_abort(&self) -> bool {
        self.sandbox.has_chosen
    }

    pub(super) fn keys(&mut self, prefix: &str) -> Vec<String> {
        let tenure = self.engine.tenure().expect("the engine is ready");
        let mut redo = Redo::new(tenure, self.store.layout().clone());
        while let Some((call, request)) = redo.poll(self.now_ms) {
            redo.handle(self.now_ms, call, self.store.apply(request, self.now_ms));
        }
        assert!(redo.is_done(), "a store in memory answers every call");
        let keys = self.store.records().filter(|(key, record)| {
            key.space() == Space::User && key.name().starts_with(prefix) && record.value.is_some()
        });
        let mut names = Vec::from_iter(keys.map(|(key, _)| key.name().to_owned()));
        names.sort_unstable();
        names
    }

    fn step(&mut self) -> Option<Answer> {
        let actions: Vec<_> = self.engine.poll_actions(self.now_ms).collect();
        if actions.is_empty() {
            self.now_ms = self.engine.poll_timeout();
        }
        let mut answered = None;
        for action in actions {
            match action {
                Action::Answer(_, answer) => answered = Some(answer),
                Action::Store(call, request) => {
                    let reply = self.store.apply(request, self.now_ms);
                    self.engine.handle_store(self.now_ms, call, reply);
                }
                Action::Advise(..) | Action::Time(..) => {}
                Action::Execute(part) => {
                    self.engine.handle_executed(self.now_ms, part.execute(&mut self.sandbox));
                }
                Action::Send(_) => unreachable!("the only worker has nobody to send to"),
            }
        }
        answered
    }
}

/// A sandbox whose store has the test's own time.
struct Clocked {
    sandbox: Sandbox,
    unix_ms: u64,
    has_chosen: bool,
}

impl Runner for Clocked {
    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<Key> {
        self.sandbox.keys(invocation)
    }

    fn run(&mut self, invocation: Invocation<'_>, transaction: &mut dyn Transaction) -> Ending {
        let ending = self.sandbox.run(invocation, transaction);
        self.has_chosen = matches!(ending, Ending::Finished(Outcome::Aborted { .. }));
        ending
    }

    fn is_query(&self, workflow: &str) -> bool {
        self.sandbox.is_query(workflow)
    }

    fn store_time(&self) -> StoreTime {
        StoreTime::at(self.unix_ms)
    }
}
