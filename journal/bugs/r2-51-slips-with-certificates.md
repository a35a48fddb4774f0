# A slip with certificates stopped the cluster

**Found by** an independent check of certificates. Each command exited with 0, and running nodes took whatever their folders had.

| Slip | Now |
|---|---|
| `certs retire` before every node has a new certificate | It refuses, and names them. |
| `certs issue` in the wrong folder | It says that it has made a new authority, and where. |
| A host with a port, a scheme or a space | It is refused before anything is written. |
| `certs issue NAME` dropped that node's hosts | It keeps them. `NAME=` drops them. |
| A rotation cut short left a key that nobody trusted | `issue` and `retire` refuse it. |

One rule covers the slips that no command sees, such as copying the wrong file: a running node keeps its old files if the new ones share no authority with them, or do not vouch for its own certificate.

**Cost.** To change the authority in one step, nodes must restart.

**Tests.** Those in `crates/net/src/tls/mistakes.rs`, and `issuing_says_when_it_has_made_an_authority_and_makes_none_for_a_bad_host`.
The test of a rotation now removes the record of the certificate that it leaves behind, and the probe of certificates renews the operator's too, since `retire` would refuse.

An independent check then put back a node's own earlier folder, which passed that rule. A node now also keeps its files against a key that it knows to be revoked, and against an older certificate whose `ca.pem` does not vouch for its present one.
