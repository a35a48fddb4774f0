//! Where the CPU goes in processes on this machine, by the names of their threads.
//!
//! It reads `/proc`, so it costs the nodes nothing. A thread that ends counts as it was last
//! seen. Whatever else its process used is put down to [`ENDED`].

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::Path;

use serde::Serialize;

/// The unit of times in `/proc/*/stat`, on every Linux that we run on.
const TICK_SECONDS: f64 = 0.01;
const ENDED: &str = "(ended threads)";

/// What all the threads of one name used, in all the processes of one role.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct ThreadCpu {
    pub(crate) role: &'static str,
    pub(crate) name: String,
    pub(crate) count: usize,
    /// For each commit, as are the next three.
    pub(crate) cpu_us: f64,
    /// The kernel's part of that.
    pub(crate) system_us: f64,
    /// Ready to run, with no core to run on.
    pub(crate) queued_us: f64,
    /// Times that one was put on a core.
    pub(crate) switches: f64,
    /// The share of a core that the busiest one used. Near 1, it is the bottleneck.
    pub(crate) busiest_cores: f64,
}

#[derive(Clone, Copy, Default)]
struct Times {
    cpu_s: f64,
    system_s: f64,
    queued_s: f64,
    switches: f64,
}

struct Thread {
    role: &'static str,
    name: String,
    first: Times,
    last: Times,
}

/// Counts from its first sample to its last.
#[derive(Default)]
pub(crate) struct ThreadWatch {
    threads: HashMap<u32, Thread>,
    /// Whole processes, whose times include those of the threads that have ended.
    processes: HashMap<u32, Thread>,
}

impl ThreadWatch {
    /// Takes each process's role and id.
    pub(crate) fn sample(&mut self, processes: impl IntoIterator<Item = (&'static str, u32)>) {
        let is_first = self.threads.is_empty();
        for (role, pid) in processes {
            let note = |known: &mut HashMap<_, _>, (id, name, last)| {
                let first = if is_first { last } else { Times::default() };
                known.entry(id).or_insert(Thread { role, name, first, last }).last = last;
            };
            let folder = Path::new("/proc").join(pid.to_string());
            let tasks = fs::read_dir(folder.join("task")).into_iter().flatten().flatten();
            for thread in tasks.filter_map(|task| read_thread(&task.path())) {
                note(&mut self.threads, thread);
            }
            if let Some((_, _, times)) = read_stat(&folder) {
                note(&mut self.processes, (pid, ENDED.to_owned(), times));
            }
        }
    }

    /// By role, and within one the most costly first.
    pub(crate) fn summary(&self, commits: u64, seconds: u32) -> Vec<ThreadCpu> {
        let mut groups = BTreeMap::<_, ThreadCpu>::new();
        for Thread { role, name, first, last } in self.threads.values() {
            let new = || ThreadCpu { role, name: name.clone(), ..ThreadCpu::default() };
            let group = groups.entry((role, name)).or_insert_with(new);
            let (cpu_s, commits) = (last.cpu_s - first.cpu_s, commits as f64);
            group.count += 1;
            group.cpu_us += 1e6 * cpu_s / commits;
            group.system_us += 1e6 * (last.system_s - first.system_s) / commits;
            group.queued_us += 1e6 * (last.queued_s - first.queued_s) / commits;
            group.switches += (last.switches - first.switches) / commits;
            group.busiest_cores = group.busiest_cores.max(cpu_s / f64::from(seconds));
        }
        let mut ended = BTreeMap::<_, ThreadCpu>::new();
        for Thread { role, name, first, last } in self.processes.values() {
            let rest = ended.entry(*role).or_insert_with(|| {
                let seen = groups.values().filter(|group| group.role == *role);
                let cpu_us = -seen.map(|group| group.cpu_us).sum::<f64>();
                ThreadCpu { role, name: name.clone(), cpu_us, ..ThreadCpu::default() }
            });
            rest.cpu_us += 1e6 * (last.cpu_s - first.cpu_s) / commits as f64;
        }
        let groups = groups.into_values().chain(ended.into_values());
        let mut groups: Vec<_> = groups.filter(|group| group.cpu_us > 0.0).collect();
        groups.sort_by(|one, other| {
            other.role.cmp(one.role).then(other.cpu_us.total_cmp(&one.cpu_us))
        });
        groups
    }
}

/// Its id, its name without any number at the end, and its CPU time to the nearest tick.
fn read_stat(folder: &Path) -> Option<(u32, String, Times)> {
    let stat = fs::read_to_string(folder.join("stat")).ok()?;
    let (id, rest) = stat.split_once(" (")?;
    let (name, fields) = rest.rsplit_once(") ")?;
    let name = name.trim_end_matches(|last: char| last.is_ascii_digit() || "-_ ".contains(last));
    let seconds = |place| Some(fields.split(' ').nth(place)?.parse::<f64>().ok()? * TICK_SECONDS);
    let (user_s, system_s) = (seconds(11)?, seconds(12)?);
    let times = Times { cpu_s: user_s + system_s, system_s, ..Times::default() };
    Some((id.parse().ok()?, name.to_owned(), times))
}

/// The same, with the scheduler's finer times.
fn read_thread(folder: &Path) -> Option<(u32, String, Times)> {
    let (id, name, times) = read_stat(folder)?;
    let schedstat = fs::read_to_string(folder.join("schedstat")).ok()?;
    let mut numbers = schedstat.split_whitespace().map_while(|number| number.parse::<f64>().ok());
    let (cpu_s, queued_s) = (numbers.next()? / 1e9, numbers.next()? / 1e9);
    Some((id, name, Times { cpu_s, queued_s, switches: numbers.next()?, ..times }))
}

#[cfg(test)]
mod tests {
    use std::{process, thread};

    use super::*;

    #[test]
    fn a_thread_that_lives_between_two_samples_is_counted() {
        let mut watch = ThreadWatch::default();
        watch.sample([("tests", process::id())]);
        let own = || read_thread(Path::new("/proc/thread-self")).unwrap();
        let spin = move || std::iter::repeat_with(own).find(|(_, _, times)| times.cpu_s >= 0.2);
        let (id, ..) = thread::spawn(spin).join().unwrap().unwrap();
        // The kernel lists a thread for a moment after it has been joined.
        while Path::new(&format!("/proc/self/task/{id}")).exists() {
            thread::yield_now();
        }
        watch.sample([("tests", process::id())]);
        let summary = watch.summary(1, 1);
        assert!(summary.iter().any(|it| it.name == ENDED && it.cpu_us > 1e5), "{summary:?}");
    }
}
