# PostgreSQL that `psql` could use was refused, or waited for with no advice

## How it showed

- CloudNativePG lists the primary in `synchronous_standby_names`, under a name that is not its `cluster_name`. Three servers were counted as four, and refused.
- Certificates that were made by PostgreSQL's manual were turned away, and the worker tried for ever.
- `channel_binding=require` never connected. `sslmode=require` with no file, `sslrootcert` and `target_session_attrs=primary` were refused. `hostaddr` was ignored, and so was `?port=` after a host.
- A name whose first address was silent, or was a standby's, hid its others.

## Cause

We had tested only against servers that we set up ourselves, and took rustls and the driver for OpenSSL and libpq. tokio-postgres-rustls 0.13 could not read a certificate for channel binding.

## Fix

**The list.** One name is taken for the primary's if the list would otherwise be no majority, the URL names as many servers as the list, and not every name is following. A flag says the same for a URL that names a service.
A flag with the primary's name would be wrong after a failover. To guess from a name that is absent would pass four servers of which one is down. To wait for two standbys would be safe, and would stop at the first failover.

**Certificates.** rustls refuses a server's certificate of version 1, or one that is marked as an authority, and reads no common name. OpenSSL is banned from the build. So [those two kinds](../../crates/postgres/src/certificate.rs) are followed to a root
by hand, with rustls's own signature algorithms, and never through an authority that limits names. All others are still rustls's to judge. Names are matched by libpq's rules.

**Modes** are libpq's, with one exception. libpq ignores the name under `require`, and may ignore the authorities under weaker modes. Our docs had promised a full check whenever they are given, and that stays.
Only `verify-ca` now skips the name, since that is what it asks for, and some services' certificates name no host.

**Parameters** are [parsed here](../../crates/postgres/src/parameters.rs), since the driver's parser cannot be told of others. One that asks for a check which we lack is refused.

**Waiting.** An error in a handshake that is not the network's is a refusal. A primary whose first commit hangs says that it waits for standbys.

**Addresses.** A node's are tried 100 ms apart. A database's are all tried at once, as its URL's hosts are.

## Test

`crates/postgres/tests/postgres/tls.rs` gives each URL to `psql` too, and demands the same verdict. The list is in `standbys.rs`, and `a_silent_address_does_not_hide_a_names_others` is in `crates/net`.

## Cost

A server that offers TLS now gets it by default, as from libpq. `sslmode=disable` spares that work.
