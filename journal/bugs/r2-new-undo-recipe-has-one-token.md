# The recipe to undo a deploy failed on secured clusters

**Found by** an independent check of the clients and the language.

**How it showed.** It ended with "the token is wrong or revoked".

**Cause.** It gave the new cluster the first one's token and authority.

**Fix.** It takes `NEW_TOKEN` and `NEW_CA`.

**Cost.** None.

**Tests.** "Undo a bad deploy: the new cluster has a token and an authority of its own".
