//! A node that has lost its disk may have stood in an election that only a silent peer remembers.

use super::scripts::{append, call, settled};
use crate::consensus::{Leadership, Vote};
use crate::shape::Group;
use crate::storage::{Disk, Header, LogWrite};

const JOURNALS: Group = Group::Journals(0);

/// Node 0 leads, and node 1 comes back with a later vote for it, in the same term or the next.
#[test]
fn a_leader_that_is_shown_a_vote_for_itself_that_it_has_forgotten_stands_again() {
    for (terms_ahead, committed) in itertools::iproduct!([0, 1], [false, true]) {
        let mut world = settled();
        world.kill(&[1]);
        let disk = world.nodes[1].disk.clone();
        let header = disk.header(JOURNALS).unwrap();
        let current = world.nodes[0].disk.header(JOURNALS).unwrap().vote.unwrap().leader_id;
        let leader_id = Leadership::last_of(current.term + terms_ahead, 0);
        let header = Header { vote: Some(Vote { leader_id, committed }), ..header };
        let write = LogWrite { group: JOURNALS, entries: Vec::new(), header, index: None };
        disk.state().durable.apply([&write]);
        world.start(1);
        world.run_for(3000);
        call(&mut world, &[0, 1, 2], append(1)).unwrap();
        let last = world.nodes[0].disk.header(JOURNALS).unwrap().last.unwrap();
        assert!(last.leader_id > leader_id, "it leads by an election that it did not hold");
    }
}
