# A token outlived its revocation at a standby

**Found by** an independent check of the standby and the archive.

**How it showed.** At a standby, `revoke` said that no token had the name, which means that it is dead, and it paid after the promotion. After a promotion, `revoke ann` took the standby's own `ann`, and left the one in use.

**Cause.** The primary's tokens come only at the opening, where those whose names were taken were renamed in silence.

**Fix.** At a standby, `revoke` fails unless the archive shows that the primary has no such token. At the opening the standby's own are renamed, and `promote` says so.

**Cost.** None.

**Test.** `a_revocation_at_a_standby_is_never_said_to_be_complete_while_the_token_is_good`.
