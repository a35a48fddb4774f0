//! What a worker stores: in journals, in the values of its own keys, and in backups.

use leaseflow_contract::golden;
use leaseflow_protocol::backup::Section;
use leaseflow_protocol::id::Posted;
use leaseflow_protocol::portion::Portion;
use leaseflow_protocol::restore::Mark;

use super::format::{Links, Message, Post, Stamp, Timer};
use super::index::{Index, Pointer};
use crate::decision::Decision;
use crate::{Entry, Split};

#[test]
fn what_a_worker_stores_keeps_its_bytes() {
    golden::check(include_str!("golden.txt"), |sample| match sample.type_name {
        "Entries" => sample.encoded::<Vec<Entry>>(),
        "Decisions" => sample.encoded::<Vec<Decision>>(),
        "Split" => sample.encoded::<Split<i128>>(),
        "SplitValue" => sample.encoded::<Split<Portion>>(),
        "Posts" => sample.encoded::<Vec<Post<'_>>>(),
        "Links" => sample.encoded::<Links>(),
        "Messages" => sample.encoded::<Vec<Message>>(),
        "Stamp" => sample.encoded::<Stamp>(),
        "Timers" => sample.encoded::<Vec<Timer>>(),
        "Posted" => sample.encoded::<Posted>(),
        "Index" => sample.encoded::<Index>(),
        "Pointers" => sample.encoded::<Vec<Pointer>>(),
        "Marks" => sample.encoded::<Vec<Mark>>(),
        "Sections" => sample.encoded::<Vec<Section>>(),
        other => panic!("{other} is not a stored type"),
    });
}
