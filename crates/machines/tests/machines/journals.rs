//! Journals take only their next entry, and a seal is for ever.

use leaseflow_machines::{Journals, PAGE_BYTES};
use leaseflow_protocol::store::{JournalRequest, Reply, Sequence};
use leaseflow_protocol::{Tenure, Value};

const OWNER: Tenure = Tenure(1);

fn append(journals: &mut Journals, sequence: u64, entry: impl Into<Value>) -> Reply {
    let request = JournalRequest::Append { sequence: Sequence(sequence), entry: entry.into() };
    journals.apply(OWNER, request)
}

fn trim(journals: &mut Journals, through: u64) {
    journals.apply(OWNER, JournalRequest::Trim { through: Sequence(through) });
}

fn read(journals: &mut Journals, after: u64) -> Vec<(u64, Value)> {
    match journals.apply(OWNER, JournalRequest::Read { after: Sequence(after) }) {
        Reply::Entries { entries, .. } => {
            entries.into_iter().map(|(sequence, entry)| (sequence.0, entry)).collect()
        }
        other => panic!("a read was answered with {other:?}"),
    }
}

fn standing(end: u64, sealed: bool) -> Reply {
    Reply::Journal { end: Sequence(end), sealed }
}

#[test]
fn only_the_next_append_is_taken() {
    let mut journals = Journals::default();
    assert_eq!(append(&mut journals, 0, "zero"), standing(0, false));
    assert_eq!(append(&mut journals, 2, "early"), standing(0, false));
    assert_eq!(append(&mut journals, 1, "first"), standing(1, false));
    assert_eq!(append(&mut journals, 1, "repeat"), standing(1, false));
    assert_eq!(read(&mut journals, 0), [(1, "first".into())]);
}

#[test]
fn a_seal_outlives_trimming_and_a_snapshot() {
    let mut journals = Journals::default();
    append(&mut journals, 1, "first");
    assert_eq!(journals.apply(OWNER, JournalRequest::Seal), standing(1, true));
    trim(&mut journals, 1);
    let snapshot = postcard::to_stdvec(&journals).unwrap();
    assert!(snapshot.len() < 10);
    let mut journals = postcard::from_bytes(&snapshot).unwrap();
    assert_eq!(append(&mut journals, 2, "late"), standing(1, true));
}

#[test]
fn a_journal_can_be_sealed_before_its_first_append() {
    let mut journals = Journals::default();
    journals.apply(OWNER, JournalRequest::Seal);
    assert_eq!(append(&mut journals, 1, "late"), standing(0, true));
}

#[test]
fn trimming_keeps_positions_and_never_drops_later_entries() {
    let mut journals = Journals::default();
    append(&mut journals, 1, "a");
    trim(&mut journals, u64::MAX);
    append(&mut journals, 2, "b");
    append(&mut journals, 3, "c");
    trim(&mut journals, 1);
    assert_eq!(read(&mut journals, 0), [(2, "b".into()), (3, "c".into())]);
    assert_eq!(read(&mut journals, 2), [(3, "c".into())]);
    assert_eq!(read(&mut journals, u64::MAX), []);
    assert_eq!(journals.untrimmed_bytes(), 2);
}

#[test]
fn a_page_is_bounded_but_holds_at_least_one_entry() {
    let mut journals = Journals::default();
    append(&mut journals, 1, vec![0; 2 * PAGE_BYTES]);
    append(&mut journals, 2, "small");
    assert_eq!(read(&mut journals, 0).len(), 1);
    assert_eq!(read(&mut journals, 1), [(2, "small".into())]);
}
