# A deploy said that it had failed, and its code was live

**Found by** an independent check of access.

**How it showed.** The token file was replaced and the old token revoked while a deploy waited for a worker. It exited with 1, saying that the token was wrong.

**Cause.** The worker rightly answered `unknown`. The client sent again only what was refused, and the command printed both kinds of failure alike.

**Fix.** A change that is conditional or idempotent is sent again with the new token. A deploy's second copy is refused if the first was stored. The client then finds its own code's digest next in the list, and waits for the workers itself.
Any change that ends in doubt says so, whatever a later copy was told.

To let a revoked token's call wait to its end would have been simpler, but a revocation ends calls on purpose.

**Still open.** The beginning of a trial is reported as not known, since a trial's status has no digest. So are the making of a token or a rule, and a revocation.

**Cost.** The audit log has the change twice, once under each token.

**Test.** `a_change_whose_token_is_replaced_while_it_waits_is_seen_through`.
