# Clients stopped at a legal value, or at a fault that would pass

**Found by** independent checks of the clients, and of the systems around them.

| How it showed | Cause | Fix |
|---|---|---|
| A member's name of over 50,000 characters stopped Java's loops and feed, in silence | Jackson's default limits | They are lifted, since a worker's bound what it sends. |
| No SDK could read the history of a trimmed collection | Any answer of over 8 MiB was taken for no worker's | A history's page may have 256 MiB. |
| A mirror exited when its token ended while its JWT could not be exchanged | The Rust client dropped the exchange's error, and reported the old token's refusal | It reports the exchange's, if that may pass, as the SDKs do. |
| Java's loops threw `NoSuchMethodError` on Jackson 2.18 | `valueStream` came with 2.19 | The tests now run on 2.18. |
| A Java call with the longest timeout never ended | Its deadline overflowed | A caller's duration is capped at a century. |
| Java refused `100.00` as a `long`, and read 200 as the `byte` -56 | Jackson goes by the spelling | The default codec reads again with whole numbers spelled plainly, and checks narrow types. |
| Java refused a host with an underscore | `URI` gives it no host, and the JDK's check of certificates refuses it | Such a name is split by hand, and must be in the certificate exactly. It gets no SNI. |
| Python refused a name with a final dot | The certificate was checked against the dot too | Only the lookup has it. |
| A token file with a byte order mark was refused | | Every client skips it. |
| A restore through one name used one worker | The command counted URLs | It waits until each address has had its turn to join, and counts those. |

Letting Jackson take fractions for whole numbers, and checking them in the parser, was rejected: `BigInteger` and buffered values go round that check, and would be cut short.

**Cost.** A Java program that read a long fraction as a `float` now gets `DecodeException`.

**Tests.** Java's `LimitsTest`, `HostsTest` and `theLongestTimeoutIsAsGoodAsAny`, Python's `test_host.py` and `test_a_page_of_a_history_may_be_larger_than_any_other_answer`, the tests of token files in Python and Go, `work_is_spread_over_each_address_of_a_name`, and `a_token_that_ends_while_its_jwt_cannot_be_exchanged_is_a_passing_fault`.
