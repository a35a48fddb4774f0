# A restore made revoked tokens good again

**Found by** an independent check of upgrades and backups. A token was revoked after a backup, and could run and read at the cluster that was restored from it.

**Cause.** A list of good tokens was copied from a source that had stopped hearing of revocations. There were four such sources:

| Source | Fix |
|---|---|
| A backup's file | Its tokens are left out and named, unless `--with-tokens` is given. |
| An archive that was stopped, or whose standby was promoted | The same, since its cluster may have gone on without it. |
| A live archive that lagged behind the revocation | `revoke` waits until the archive has no token that the cluster lacks. |
| The store itself, after it went back | Each secured node remembers the tokens that it saw go. It refuses one that reappears, and takes it off the store's list. |

**Rejected.** Refusing a restore until the operator chooses would stop every script on its worst day. Writing revocations into a stopped archive would
keep its tokens by default, but a cluster would have to remember every archive that it ever had, and a revocation would depend on folders that may be gone.
Having `revoke` write the archive itself would let a copy of the cluster write it.

**Cost.** A restore needs a flag to keep its programs' tokens. With the archive on, `revoke` takes up to one more cut, and is `unknown` while the archive is down.

An independent check of that fix found more:

| It found | Now |
|---|---|
| A promotion took a stopped archive's tokens. | It leaves them out, and `promote` names the tokens that are good. |
| `revoke` at a replaced primary succeeded, though the token paid at the new one. | It fails, and says where to go. |
| With the archive down, a mistyped name was said to be able to do nothing more. | It says that nothing was revoked. |

**Left.** If the store goes back and every node has restarted, nothing remembers the revocation.
And an archive that looks like a lost cluster's gives its tokens unasked, though that cluster may have gone on: by an earlier restore, or by a stop while the archive was out of reach.
Asking for `--with-tokens` always would end that. It would also break the plain restore after a disaster, which is promised to bring the tokens, so it was not done then. [It has been since](r3-11-archive-gives-its-tokens-unasked.md).

**Tests.** `no_source_gives_its_tokens_unasked_and_a_live_archive_gives_none_that_was_revoked`, `a_token_stays_revoked_when_the_store_goes_back`.
`tokens_come_back_with_a_backup_and_none_that_was_revoked_with_an_archive` now passes the flag.
