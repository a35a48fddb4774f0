//! One serial order fits all that was seen, and agrees with real time.
//!
//! A history is strictly serializable exactly when the order that its data
//! implies, joined with the order of real time, has no cycle. Real time would
//! take an edge for nearly every pair of jobs, so it is drawn as one chain of
//! moments: a job leads to the moment when its outcome was known, and is led to
//! by the last moment before it was sent.

use petgraph::algo::{astar, kosaraju_scc, toposort};
use petgraph::graph::{DiGraph, EdgeReference, NodeIndex};
use petgraph::visit::{EdgeFiltered, EdgeRef};

use crate::anomaly::{Anomaly, Findings};
use crate::job::{Jobs, NEVER, Number};

/// Searches within one tangle. Each starts on the best cycle so far, and may shorten it.
const SEARCHES_MAX: usize = 8;
/// Tangles to find a cycle in. Each search may walk much of the graph.
const TANGLES_MAX: usize = 3;

/// Why one job comes before another.
#[derive(Clone, Copy, Debug)]
pub enum Reason {
    /// The later job's write follows the earlier one's.
    Followed,
    /// The later job saw the earlier one's write.
    Saw,
    /// The earlier job did not see the later one's write.
    Missed,
}

/// One job's read of a key.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    /// Which job.
    pub reader: Number,
    /// How many of the key's writes came before it.
    pub length: u32,
}

/// Which jobs must come before which.
pub struct Order<'a> {
    graph: Graph,
    numbers: Vec<Number>,
    keys: Vec<&'a str>,
}

/// Nodes are jobs, or else moments. Edges are dependencies, or else the passing of time.
type Graph = DiGraph<Option<Number>, Option<(Reason, KeyIndex)>>;
type KeyIndex = u32;

impl<'a> Order<'a> {
    /// At first, only real time orders them.
    pub fn new(jobs: &Jobs) -> Self {
        let numbers = jobs.keys().copied().collect();
        Self { graph: in_real_time(jobs), numbers, keys: Vec::new() }
    }

    /// Adds one dependency, which `key` shows.
    pub fn add(&mut self, earlier: Number, later: Number, reason: Reason, key: &'a str) {
        if self.keys.last() != Some(&key) {
            self.keys.push(key);
        }
        let node = |number| self.numbers.binary_search(&number).ok().map(NodeIndex::new);
        // A writer that was never sent is for `effects` to report.
        if let (true, Some(earlier), Some(later)) = (earlier != later, node(earlier), node(later)) {
            self.graph.add_edge(earlier, later, Some((reason, self.keys.len() as KeyIndex - 1)));
        }
    }

    /// Adds all that one key shows. `writers` are in order, with a gap for each that nobody saw.
    pub fn add_key(&mut self, key: &'a str, writers: &[Option<Number>], reads: &[Read]) {
        let from = |position: usize| writers[position..].iter().flatten().copied();
        for (earlier, later) in from(0).zip(from(0).skip(1)) {
            self.add(earlier, later, Reason::Followed, key);
        }
        for &Read { reader, length } in reads {
            if let Some(&Some(seen)) = writers[..length as usize].last() {
                self.add(seen, reader, Reason::Saw, key);
            }
            if let Some(missed) = from(length as usize).next() {
                self.add(reader, missed, Reason::Missed, key);
            }
        }
    }

    /// Looks for jobs that must each come before the next, all the way round.
    pub fn check(&self, findings: &mut Findings) {
        let graph = &self.graph;
        if toposort(graph, None).is_ok() {
            return;
        }
        let mut tangles = kosaraju_scc(graph);
        tangles.retain(|tangle| tangle.len() > 1);
        tangles.sort_by_key(Vec::len);
        for mut tangle in tangles.into_iter().take(TANGLES_MAX) {
            tangle.sort();
            let cycle = short_cycle(graph, &tangle);
            let jobs: Vec<Number> = cycle.iter().filter_map(|&node| graph[node]).collect();
            findings.add(Anomaly::Cycle, &jobs, explain(graph, &cycle, &self.keys));
        }
    }
}

/// The jobs come first, in order of number.
fn in_real_time(jobs: &Jobs) -> Graph {
    let mut graph = Graph::new();
    let mut endings = Vec::new();
    for (&number, job) in jobs {
        let node = graph.add_node(Some(number));
        if job.known != NEVER {
            endings.push((job.known, node));
        }
    }
    endings.sort_unstable();
    let moment = |index: usize| NodeIndex::new(jobs.len() + index);
    for (index, &(_, node)) in endings.iter().enumerate() {
        graph.add_node(None);
        graph.add_edge(node, moment(index), None);
        if index > 0 {
            graph.add_edge(moment(index - 1), moment(index), None);
        }
    }
    for (index, job) in jobs.values().enumerate() {
        let ended_count = endings.partition_point(|&(known, _)| known < job.sent);
        if ended_count > 0 {
            graph.add_edge(moment(ended_count - 1), NodeIndex::new(index), None);
        }
    }
    graph
}

/// A cycle with few jobs on it, starting at a job. `tangle` is sorted and strongly connected.
fn short_cycle(graph: &Graph, tangle: &[NodeIndex]) -> Vec<NodeIndex> {
    let jobs_on = |cycle: &[NodeIndex]| -> Vec<NodeIndex> {
        cycle.iter().copied().filter(|&node| graph[node].is_some()).collect()
    };
    let mut best = shortest_cycle_through(graph, tangle, tangle[0]);
    for search in 1..SEARCHES_MAX {
        let jobs = jobs_on(&best);
        let cycle = shortest_cycle_through(graph, tangle, jobs[search % jobs.len()]);
        if jobs_on(&cycle).len() < jobs.len() {
            best = cycle;
        }
    }
    best
}

fn shortest_cycle_through(graph: &Graph, tangle: &[NodeIndex], job: NodeIndex) -> Vec<NodeIndex> {
    let inside = EdgeFiltered::from_fn(graph, |edge: EdgeReference<_>| {
        tangle.binary_search(&edge.target()).is_ok()
    });
    let closes_cycle = |node| graph.contains_edge(node, job);
    let jobs_added = |edge: EdgeReference<_>| u32::from(graph[edge.target()].is_some());
    let path = astar(&inside, job, closes_cycle, jobs_added, |_| 0);
    path.expect("every node of a tangle is on a cycle").1
}

fn explain(graph: &Graph, cycle: &[NodeIndex], keys: &[&str]) -> String {
    let mut clauses = Vec::new();
    let mut earlier = graph[cycle[0]].expect("a cycle starts at a job");
    for (&from, &to) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
        let Some(later) = graph[to] else { continue };
        let edge = graph.find_edge(from, to).expect("a cycle follows edges");
        let because = match graph[edge].map(|(reason, key)| (reason, keys[key as usize])) {
            None => format!("{earlier} was answered before {later} was sent"),
            Some((Reason::Followed, key)) => format!("{later} wrote {key} after {earlier}"),
            Some((Reason::Saw, key)) => format!("{later} saw {earlier} in {key}"),
            Some((Reason::Missed, key)) => format!("{earlier} did not see {later} in {key}"),
        };
        clauses.push(format!("{earlier} comes before {later}, as {because}"));
        earlier = later;
    }
    format!("no order fits these jobs: {}", clauses.join("; "))
}
