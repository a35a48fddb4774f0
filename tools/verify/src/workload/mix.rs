//! Which jobs are sent, and in what manner.
//!
//! Each family of keys leads the engine down a different path. The same seed
//! gives the same jobs, though a real cluster never runs them the same way twice.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{ACCOUNTS_PER_BANK, BANK_COUNT, BUDGET, FEES, HOT_KEYS, Job, Step, TAKINGS};

/// Read by every worker, and seldom written.
const READ_MOSTLY_KEY_COUNT: u32 = 2;
/// Wanted often enough to be handed between workers all the time.
const WARM_KEY_COUNT: u32 = 48;
/// For each worker. Nobody else asks for them, so another's fault should not touch them.
const PRIVATE_KEY_COUNT: u32 = 16;
/// Cold keys keep being born, are used a few times, and then lie idle until picked again.
const JOBS_PER_NEW_COLD_KEY: u32 = 16;
const YOUNG_COLD_KEY_COUNT: u32 = 32;
/// Three hundred takes want a little more than this.
const TOP_UP: i64 = 12_000;

const COLLECTION_COUNT: u32 = 4;
/// As ranges, side by side.
const LISTS_PER_COLLECTION: u32 = 8;

/// Something for one client to do.
pub(crate) struct Task {
    /// Where it is sent first.
    pub worker: usize,
    pub manner: Manner,
}

pub(crate) enum Manner {
    /// A plain read of one list.
    Get(String),
    /// Without an id, so never again.
    Once(Job),
    /// Without an id, and with a timeout so short that it races with the commit.
    Hasty(Job),
    /// With an id, and again at other workers until it has an outcome.
    Retried(Job),
    /// With an id, and first with a timeout so short that it races with the commit.
    Impatient(Job),
    /// With an id, and only ever to this worker.
    Private(Job),
    /// With an id, to several workers at once.
    Copied(Job),
    /// With an id that another worker is asked to cancel.
    Cancelled(Job),
    /// With an id that is looked up before, during and after.
    Watched(Job),
    /// Two different jobs under one id.
    Contested(Job, Job),
}

pub(crate) struct Mix {
    random: StdRng,
    worker_count: usize,
    task_count: u32,
    /// All its jobs are on lists in sorted collections.
    is_sorted: bool,
}

impl Mix {
    pub(crate) fn new(seed: u64, worker_count: usize) -> Self {
        Self { random: StdRng::seed_from_u64(seed), worker_count, task_count: 0, is_sorted: false }
    }

    pub(crate) fn sorted(seed: u64, worker_count: usize) -> Self {
        Self { is_sorted: true, ..Self::new(seed, worker_count) }
    }

    pub(crate) fn next_task(&mut self) -> Task {
        self.task_count += 1;
        let worker = self.random.random_range(0..self.worker_count);
        let manner = match self.random.random_range(0..100) {
            choice if self.is_sorted => self.on_collections(choice),
            0..10 => Manner::Get(self.shared_key()),
            10..20 => Manner::Once(self.read_only()),
            20..33 => Manner::Once(self.update()),
            33..35 => Manner::Hasty(self.update()),
            35..40 => Manner::Once(Job::Audit { bank: self.bank() }),
            // With no id to claim, these need nothing but their worker's cache and its journal.
            40..48 => Manner::Once(self.private_update(worker)),
            48..55 => Manner::Private(self.private_update(worker)),
            55..58 => Manner::Retried(self.read_only()),
            58..76 => Manner::Retried(self.write()),
            76..80 => Manner::Impatient(self.write()),
            80..88 => Manner::Copied(self.write()),
            88..93 => Manner::Cancelled(self.write()),
            93..97 => Manner::Watched(self.write()),
            _ => Manner::Contested(self.write(), self.write()),
        };
        Task { worker, manner }
    }

    /// Every list that a job so far may have touched.
    pub(crate) fn lists(&self) -> Vec<String> {
        let family = |name: &str, count: u32| {
            (0..count).map(|index| format!("{name}/{index}")).collect::<Vec<_>>()
        };
        if self.is_sorted {
            let lists = (0..COLLECTION_COUNT * LISTS_PER_COLLECTION).map(sorted_list);
            return lists.filter(|_| self.task_count > 0).collect();
        }
        let mut keys = HOT_KEYS.map(String::from).to_vec();
        keys.extend(family("read-mostly", READ_MOSTLY_KEY_COUNT));
        keys.extend(family("warm", WARM_KEY_COUNT));
        keys.extend(family("cold", self.cold_key_count()));
        for worker in 0..self.worker_count {
            keys.extend(family(&format!("private/{worker}"), PRIVATE_KEY_COUNT));
        }
        keys
    }

    fn on_collections(&mut self, choice: u32) -> Manner {
        let mut step = || {
            let list = self.random.random_range(0..COLLECTION_COUNT * LISTS_PER_COLLECTION);
            let (append, hidden) = (self.random.random(), self.random.random_ratio(1, 5));
            Step { append, hidden, ..Step::read(sorted_list(list)) }
        };
        let mut steps = vec![step(), step()];
        // It ties their order to that of all other jobs.
        steps.push(Step::read(self.key("warm", WARM_KEY_COUNT)));
        let job = Job::Lists { steps, abort: self.random.random_ratio(1, 10) };
        match choice {
            0..30 => Manner::Once(job),
            30..80 => Manner::Retried(job),
            80..90 => Manner::Copied(job),
            _ => Manner::Cancelled(job),
        }
    }

    fn write(&mut self) -> Job {
        match self.random.random_range(0..4) {
            0 => self.transfer(),
            1 => self.count(),
            _ => self.update(),
        }
    }

    /// A top-up is enough to split the budget, and is usually spent before the next.
    fn count(&mut self) -> Job {
        let scale = 1 << self.random.random_range(0..10);
        let budget = match self.random.random_range(0..300) {
            0..6 => return Job::read_counters(),
            6 => TOP_UP,
            _ => -self.random.random_range(1..=scale),
        };
        let fee = self.random.random_range(1..=100);
        let changes = [(FEES.into(), fee), (BUDGET.into(), budget), (TAKINGS.into(), fee)];
        Job::Count { changes: changes.into(), abort: self.random.random_ratio(1, 10) }
    }

    fn update(&mut self) -> Job {
        let mut steps = match self.random.random_range(0..200) {
            0 => vec![Step::append(self.key("read-mostly", READ_MOSTLY_KEY_COUNT))],
            1..20 => HOT_KEYS.map(Step::append).to_vec(),
            20..80 => vec![Step::read(self.key("read-mostly", READ_MOSTLY_KEY_COUNT))],
            _ => Vec::new(),
        };
        for _ in 0..self.random.random_range(1..=3) {
            let append = self.random.random_ratio(2, 3);
            steps.push(Step { append, ..self.step(Self::busy_key) });
        }
        Job::Lists { steps, abort: self.random.random_ratio(1, 10) }
    }

    fn read_only(&mut self) -> Job {
        Job::lists((0..self.random.random_range(1..=5)).map(|_| self.step(Self::shared_key)))
    }

    fn private_update(&mut self, worker: usize) -> Job {
        let family = format!("private/{worker}");
        Job::lists(
            [Step::read, Step::append].map(|step| step(self.key(&family, PRIVATE_KEY_COUNT))),
        )
    }

    fn step(&mut self, key: fn(&mut Self) -> String) -> Step {
        let step = Step::read(key(self));
        match self.random.random_range(0..10) {
            0 => Step { hidden: true, ..step },
            1 => Step { hidden: true, or: Some(key(self)), ..step },
            _ => step,
        }
    }

    fn shared_key(&mut self) -> String {
        if self.random.random_ratio(1, 4) {
            self.key("read-mostly", READ_MOSTLY_KEY_COUNT)
        } else {
            self.busy_key()
        }
    }

    /// A key that may be written as often as it is read.
    fn busy_key(&mut self) -> String {
        let cold_key_count = self.cold_key_count();
        match self.random.random_range(0..10) {
            0..3 => HOT_KEYS.choose(&mut self.random).expect("there are hot keys").to_string(),
            3..7 => self.key("warm", WARM_KEY_COUNT),
            7 => self.key("cold", cold_key_count),
            _ => {
                let age = self.random.random_range(1..=YOUNG_COLD_KEY_COUNT);
                format!("cold/{}", cold_key_count - age)
            }
        }
    }

    fn cold_key_count(&self) -> u32 {
        YOUNG_COLD_KEY_COUNT + self.task_count / JOBS_PER_NEW_COLD_KEY
    }

    fn key(&mut self, family: &str, count: u32) -> String {
        format!("{family}/{}", self.random.random_range(0..count))
    }

    fn transfer(&mut self) -> Job {
        let bank = self.bank();
        let from = self.random.random_range(0..ACCOUNTS_PER_BANK);
        let to = (from + self.random.random_range(1..ACCOUNTS_PER_BANK)) % ACCOUNTS_PER_BANK;
        Job::Transfer {
            from: format!("bank/{bank}/{from}"),
            to: format!("bank/{bank}/{to}"),
            cents: self.random.random_ratio(3, 4).then(|| self.random.random_range(1..=60)),
        }
    }

    /// Skewed, so that some deleted accounts lie idle until their records are removed.
    fn bank(&mut self) -> u32 {
        let bound = self.random.random_range(1..=BANK_COUNT);
        self.random.random_range(0..bound)
    }
}

fn sorted_list(number: u32) -> String {
    format!("sorted/{}#{}", number / LISTS_PER_COLLECTION, number % LISTS_PER_COLLECTION)
}
