# A revocation succeeded, and the credential stayed good

**Found by** an independent check of tokens and certificates. The last row was a known limit.

| How it showed | Cause | Fix |
|---|---|---|
| A restore printed `checkout` for a token that it had added as `checkout-2`, so the wrong one was revoked. | The command took the names from the file. | The worker answers the last step with what those hashes are called now, on a repeat too. |
| `certs revoke` did nothing once `revoked.pem` had lost its last newline. | Files were joined as text, and the parser passed over a block that began in the middle of a line. | One reader, on the `pem` crate, reads every block or refuses the file. The authority writes only what it has parsed. |
| By reading: of two `certs revoke` at once, one was lost. | Each rewrote the file. | The folder is locked. |
| By reading: an old copy of a node's folder undid a revocation, and a damaged `node.pem` kept a new one out. | The three files were taken or left together. | A running node adds up its revocations, whatever the other files have. |
| The thief of a revoked key could pose as that node to clients. | No client read `revoked.pem`. | The commands and all SDKs read the one beside their `ca.pem`, at each new connection. |

A signed revocation list would reach `curl` too. But each authority must sign its own, and an old authority's key is gone after a rotation.

**Cost.** One small file is read for each connection, and the TypeScript SDK resumes no TLS session. Workers never offered that.

**Tests.** `a_restore_names_its_tokens_as_the_new_cluster_does`, those in `crates/net/src/tls/mistakes.rs`, and each SDK's test that a client does not believe a revoked certificate.
