# An operator's variables, and the worker's unit, broke the manual's own steps

## How it showed

A secured cluster was set up by hand from the manual, upgraded, archived, and restored into a second.

## Causes and fixes

| Problem | Fix | Rejected |
|---|---|---|
| The first cluster's `LEASEFLOW_CA` overrode the second's `--tls-dir`. | The flag overrides that variable, but not `--ca`. | Trusting both, since `--ca` means the only authorities |
| The first cluster's token hid the certificate. | The refusal says to unset it. | Dropping the token, which would silently give a narrow one every right |
| A node inherited the operator's `LEASEFLOW_TLS_DIR` and joined, but no client could reach it. | It is refused if that replaces its file's certificate with one that names no host. Any other such certificate is warned of. | Refusing all of them, since a store node works with one, and must still start after an upgrade |
| `stores` with no certificate said that the connection was closed, and at the HTTP port that a frame was malformed. | Both name the certificate and the peer address. | |
| `ProtectSystem=strict` made every `file://` archive read-only. | One writable path, `/var/lib/leaseflow-archive`. `/tmp` and `/var/tmp` are shut, since `PrivateTmp` would delete an archive there. | `full`, which was tried first, and let a worker write wherever its user can |
| `restore --to` a local time marked `Z`, and so past the archive's end, silently took the latest cut. | It says how much earlier that cut is. | Refusing, since "at or before" is promised, and a lost cluster's archive ends early |

## Test

`crates/cli/tests/end_to_end/security/mistakes.rs`, `a_cluster_that_is_killed_whole_is_restored_to_a_chosen_second`, and `packaging/debian/test-units`.

## Cost

Under systemd, an archive in any other folder takes a line of `ReadWritePaths`.
