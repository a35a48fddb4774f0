# An advisory matches `protobuf` 2.28

**Found by** comparing `Cargo.lock` with RustSec's database of 2027-01-01. RUSTSEC-2024-0437 is unbounded recursion while skipping unknown groups.

**It is out of reach.** raft-engine calls the parser in three places. Two are `get_message` and `scan_messages`, which the store never calls.
The third reads an entry of the node's own log, after its checksum. Only `to_stored` makes entries, each as a `BytesValue` with its one known field, so no unknown group can be in one.
What clients and peers send is postcard, and ends up inside that field, which is copied and never parsed. Logs' files never pass between nodes.

raft-engine's interface is in terms of version 2, and the fix is only in version 3, so nothing was upgraded. `deny.toml` names the advisory.

**Test.** `an_entry_of_nested_protobuf_groups_is_read_back_unparsed` shows the last step of that argument. It passed before too.
