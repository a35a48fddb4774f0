//! Rebuilds each list from the glimpses of it, and derives the order of the jobs.
//!
//! A list only grows, and each element names the job that appended it. So all
//! glimpses of one list must agree on every position, and a glimpse's length
//! tells which writes came before it and which after.

use std::collections::BTreeMap;

use super::cycles::{Dependency, Reason};
use super::{Anomaly, Fate, Findings, Transactions};
use crate::workload::{ListTail, Number, Testimony};

/// Far beyond any run. It keeps a corrupt length from exhausting memory.
const LIST_LENGTH_MAX: usize = 1 << 27;

#[derive(Default)]
pub(super) struct Lists(BTreeMap<String, List>);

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

#[derive(Clone, Copy)]
struct Read {
    reader: Number,
    length: u32,
}

impl Lists {
    pub(super) fn observe(
        &mut self,
        testimony: &Testimony,
        fate: Fate,
        is_final: bool,
        findings: &mut Findings,
    ) {
        let job = testimony.number;
        for (key, ListTail { length, tail, appended }) in &testimony.lists {
            let read = Read { reader: job, length: *length };
            let length = *length as usize;
            if length > LIST_LENGTH_MAX || tail.len() > length || (tail.is_empty() && length > 0) {
                findings.add(Anomaly::Garbage, &[job], format!("job {job} saw a malformed {key}"));
                continue;
            }
            let list = self.0.entry(key.clone()).or_default();
            list.reads.push(read);
            if is_final {
                list.final_read = Some(read);
            }
            let appended = if fate == Fate::Committed { usize::from(*appended) } else { 0 };
            let writers = tail.iter().copied().chain(std::iter::repeat_n(job, appended));
            for (position, writer) in (length - tail.len()..).zip(writers) {
                list.place(position, Element { writer, witness: job });
            }
        }
    }

    pub(super) fn check(&self, transactions: &Transactions, findings: &mut Findings) {
        let mut append_counts = BTreeMap::<Number, usize>::new();
        for (key, list) in &self.0 {
            list.check_rivals(key, findings);
            list.check_final_read(key, findings);
            for &Element { writer, witness } in
                list.elements.iter().flatten().chain(list.rivals.values())
            {
                let append_count = append_counts.entry(writer).or_default();
                *append_count += 1;
                let (anomaly, fault) = match transactions.get(&writer) {
                    None => (Anomaly::Garbage, "was never sent"),
                    Some(job) if job.fate == Fate::NoEffects => {
                        (Anomaly::AbortedRead, "was to have no effects")
                    }
                    Some(job) if *append_count > job.append_count => {
                        (Anomaly::Duplicate, "has more elements than one run of it appends")
                    }
                    Some(_) => continue,
                };
                let explanation = format!("job {witness} saw job {writer} in {key}, which {fault}");
                findings.add(anomaly, &[writer, witness], explanation);
            }
        }
    }

    pub(super) fn dependencies(&self) -> impl Iterator<Item = Dependency<'_>> {
        self.0.iter().flat_map(|(key, list)| {
            let orders = list.orders().filter(|(earlier, later, _)| earlier != later);
            orders.map(|(earlier, later, reason)| Dependency { earlier, later, reason, key })
        })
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

    fn orders(&self) -> impl Iterator<Item = (Number, Number, Reason)> {
        let writers = |from: usize| self.elements[from..].iter().flatten().map(|next| next.writer);
        let appends = writers(0).zip(writers(0).skip(1));
        let reads = self.reads.iter().flat_map(move |&Read { reader, length }| {
            let length = length as usize;
            let seen = self.elements[..length].last().copied().flatten();
            let seen = seen.map(|element| (element.writer, reader, Reason::Saw));
            let missed = writers(length).next().map(|writer| (reader, writer, Reason::Missed));
            seen.into_iter().chain(missed)
        });
        appends.map(|(earlier, later)| (earlier, later, Reason::Followed)).chain(reads)
    }
}

impl Element {
    fn is_acknowledged(&self) -> bool {
        self.writer == self.witness
    }
}
