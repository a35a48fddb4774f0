//! An id that has been forgotten stays so, wherever its key goes.

use leaseflow_machines::{MemoryTable, Records};
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::store::{RecordRequest, Reply};
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record};

#[test]
fn a_forgotten_id_stays_forgotten_after_a_move() {
    // Rows move whole, so one table stands for both.
    let (mut parent, mut child, mut table) = <(Records, Records, MemoryTable)>::default();
    let (key, value) = (Key::id("old"), Some(encode_date(5).to_vec().into()));
    let record = Record { value, token: FencingToken(2), ..Record::default() };
    parent.apply(
        &mut table,
        &RecordRequest::WriteBack(vec![AfterImage { key: key.clone(), record }].into()),
    );
    parent.apply(&mut table, &RecordRequest::ForgetIds { before_ms: 6, cursor: None });

    parent.apply(&mut table, &RecordRequest::ForgetExpired { before_ms: 7, cursor: None });

    child.inherit(&parent);
    assert_eq!(child.expired_before_ms(), 7);
    let Ok(Reply::Records(read)) = child.answer(&table, &RecordRequest::Read(vec![key])) else {
        panic!("not records")
    };
    assert_eq!(read[0].value, None);
}
