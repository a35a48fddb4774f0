# A secured worker talked to PostgreSQL in the clear

**Found by** an independent check, though it was documented. A proxy declined TLS, and read the keys that a secured worker committed.

**Cause.** The default `sslmode` was libpq's `prefer`.

**Fix.** For a secured worker it is `require`, which here verifies the server, unless every host is named as loopback. A refusal says how to give the authority, or ask for less.

**Cost.** Such a worker does not start against a server with no TLS until its URL says so.

**Test.** `a_secured_worker_verifies_a_server_that_is_not_named_as_loopback_unless_told_otherwise`.
