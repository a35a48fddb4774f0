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

**Certificates.** rustls refuses a server's certificate of version 1, or one that is marked as an authority, and reads no common name. OpenSSL is banned from the build. So [those two kinds](../../crates/postgres/src/connection/certificate.rs) are followed to a root
by hand, with rustls's own signature algorithms, and never through an authority that limits names. All others are still rustls's to judge. Names are matched by libpq's rules.

**Modes** are libpq's, with one exception. libpq ignores the name under `require`, and may ignore the authorities under weaker modes. Our docs had promised a full check whenever they are given, and that stays.
At first `verify-ca` skipped the name, and `require` with no file checked nothing, with a warning. Both broke what `cab0d3a5` promised, and an independent check took them back.
Some services' certificates name no host, so `sslcheckname=0` skips the name, which no older URL can have said. `require` with no file trusts the system's authorities, or else channel binding if that is required: between them they cover the URLs that hosts hand out.
`prefer` stays the default. It checks nothing, but it replaces plain text.

**Parameters** are [parsed here](../../crates/postgres/src/connection/parameters.rs), since the driver's parser cannot be told of others. One that asks for a check which we lack is refused.

**Waiting.** An error in a handshake that is not the network's is a refusal. A primary whose first commit hangs says that it waits for standbys.

**Addresses.** A node's are tried 100 ms apart. A database's are all tried at once, as its URL's hosts are.

## Test

`crates/postgres/tests/postgres/tls.rs` gives each URL to `psql` too, and demands the same verdict. The list is in `standbys.rs`, and `a_silent_address_does_not_hide_a_names_others` is in `crates/net`.

The independent check found one certificate that passed by hand and that libpq refuses: an authority's, whose key is only for signing certificates, shown as a server's. Forged, expired, too deep and name-limited chains were refused.
Unlike libpq, and as before, rustls takes any certificate in the file for a root, whatever its dates or its issuer.

## Cost

A server that offers TLS now gets it by default, as from libpq. `sslmode=disable` spares that work.
