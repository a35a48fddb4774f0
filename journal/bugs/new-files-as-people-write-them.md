# Files as people write them were misread, or refused with no cause

| Input | What happened | Now |
|---|---|---|
| A counter exported as `100.00` | Every `tx.add` threw | `count_of` reads any spelling of a whole number, exactly |
| A byte order mark, or UTF-16 | "expected value" at line 1 | `encoding_rs_io` decodes imports, settings and PEM files |
| A field beside `key` and `value` | Dropped in silence | Refused |
| CSV, gzip, a JSON array, `NaN` | The parser's complaint | Named, but only once the line has been refused, so nothing is guessed |
| A bad value in a node's file | An error about a flag that nobody had typed | The file and the line, from the flag's own parser |

Respelling numbers as they are imported was the other way to mend the first. It would have left data that was imported already as it was, and an export would no longer give back what went in.

A setting such as `cache-mib = 512.0` is taken only where the flag is a count, since `cluster-id = 1e10` is a float to TOML and hexadecimal to us.
