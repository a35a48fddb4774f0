//! Rebuilds each list from the glimpses of it, and derives the order of the jobs.
//!
//! A list only grows, and each element names the job that appended it. So all
//! glimpses of one list must agree on every position, and a glimpse's length
//! tells which writes came before it and which after.

use std::collections::BTreeMap;

use crate::anomaly::{Anomaly, Findings};
use crate::effects::fault_of_write;
use crate::job::{Jobs, Number};
use crate::order::{Order, Read};

/// Far beyond any run. It keeps a corrupt length from exhausting memory.
const LIST_LENGTH_MAX: usize = 1 << 27;

/// The end of a list, as one job found it.
#[derive(Clone, Copy, Debug)]
pub struct Glimpse<'a> {
    /// The job, and the length that it found.
    pub read: Read,
    /// The last elements.
    pub tail: &'a [Number],
    /// How often the job then appended to it, if that committed.
    pub appended: usize,
    /// Whether every write had ended.
    pub is_final: bool,
}

/// Every list, as far as it has been seen.
#[derive(Default)]
pub struct Lists(BTreeMap<String, List>);

#[derive(Default)]
struct List {
    /// By position. There is a gap only where more appends in a row went
    /// unanswered than a tail can show.
    elements: Vec<Option<Element>>,
    /// Elements whose position already had another.
    rivals: BTreeMap<(usize, Number), Element>,
    reads: Vec<Read>,
    final_read: Option<Read>,
}

#[derive(Clone, Copy)]
struct Element {
    writer: Number,
    /// A job that says it is there. The writer's own word is preferred.
    witness: Number,
}

impl Lists {
    /// Glimpses may come in any order.
    pub fn observe(&mut self, key: &str, glimpse: Glimpse<'_>, findings: &mut Findings) {
        let Glimpse { read, tail, appended, is_final } = glimpse;
        let (job, length) = (read.reader, read.length as usize);
        if length > LIST_LENGTH_MAX || tail.len() > length || (tail.is_empty() && length > 0) {
            let explanation = format!("job {job} saw a malformed {key}");
            return findings.add(Anomaly::Garbage, &[job], explanation);
        }
        let list = self.0.entry(key.to_owned()).or_default();
        list.reads.push(read);
        if is_final {
            list.final_read = Some(read);
        }
        let writers = tail.iter().copied().chain(std::iter::repeat_n(job, appended));
        for (position, writer) in (length - tail.len()..).zip(writers) {
            list.place(position, Element { writer, witness: job });
        }
    }

    /// Once every job's fate is settled. What the lists say of the order is added to `order`.
    pub fn check<'a>(&'a self, jobs: &Jobs, order: &mut Order<'a>, findings: &mut Findings) {
        let mut append_counts = BTreeMap::<Number, usize>::new();
        for (key, list) in &self.0 {
            list.check_rivals(key, findings);
            list.check_final_read(key, findings);
            for &Element { writer, witness } in
                list.elements.iter().flatten().chain(list.rivals.values())
            {
                let append_count = append_counts.entry(writer).or_default();
                *append_count += 1;
                let job = jobs.get(&writer);
                let is_repeat = job.is_some_and(|job| *append_count > job.append_count);
                if let Some((anomaly, fault)) = fault_of_write(job.map(|job| job.fate), is_repeat) {
                    let seen = format!("job {witness} saw job {writer} in {key}, which {fault}");
                    findings.add(anomaly, &[writer, witness], seen);
                }
            }
            let writers = list.elements.iter().map(|element| element.map(|it| it.writer));
            order.add_key(key, &writers.collect::<Vec<_>>(), &list.reads);
        }
    }
}

impl List {
    fn place(&mut self, position: usize, element: Element) {
        if self.elements.len() <= position {
            self.elements.resize(position + 1, None);
        }
        let mut placed = self.elements[position].get_or_insert(element);
        if placed.writer != element.writer {
            placed = self.rivals.entry((position, element.writer)).or_insert(element);
        }
        if element.is_acknowledged() {
            *placed = element;
        }
    }

    fn check_rivals(&self, key: &str, findings: &mut Findings) {
        for (&(position, _), rival) in &self.rivals {
            let first = self.elements[position].expect("a rival's position is taken");
            let anomaly = if first.is_acknowledged() && rival.is_acknowledged() {
                Anomaly::Fork
            } else if [(first, *rival), (*rival, first)].iter().any(|(lost, kept)| {
                lost.is_acknowledged()
                    && self.final_read.is_some_and(|read| read.reader == kept.witness)
            }) {
                Anomaly::LostWrite
            } else {
                Anomaly::DirtyRead
            };
            let explanation = format!(
                "position {position} of {key} holds job {} says job {}, and job {} says job {}",
                first.writer, first.witness, rival.writer, rival.witness
            );
            let jobs = [first.writer, first.witness, rival.writer, rival.witness];
            findings.add(anomaly, &jobs, explanation);
        }
    }

    fn check_final_read(&self, key: &str, findings: &mut Findings) {
        let Some(Read { reader, length }) = self.final_read else {
            return findings.add(Anomaly::NoFinalAnswer, &[], format!("{key} has no final read"));
        };
        for element in self.elements[length as usize..].iter().flatten() {
            let Element { writer, witness } = *element;
            let anomaly =
                if element.is_acknowledged() { Anomaly::LostWrite } else { Anomaly::DirtyRead };
            let explanation = format!(
                "job {witness} says that job {writer} appended to {key}, \
                 but it is gone in the final read, job {reader}"
            );
            findings.add(anomaly, &[writer, witness, reader], explanation);
        }
    }
}

impl Element {
    fn is_acknowledged(&self) -> bool {
        self.writer == self.witness
    }
}
