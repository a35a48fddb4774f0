# A stream that was cut passed for whole

## How it showed

An independent check of the clients killed a worker behind two proxies, of which the outer spoke HTTP/1.0. `export` exited with 0 and wrote its cursor after 1% of the keys. `changes` and the three SDKs ended early with no error.

## Cause

Only HTTP's last chunk marked the end, and a worker can see only whether its own hop has chunks. The SDKs also wanted a `resolved` last, but every piece of the feed ends with one.

## Fix

A client asks for a last line, `{"end":true}`, with `Accept: application/jsonl; end=marked`. If the answer's type says that it is marked, the client requires that line and strips it. A follower in the Rust client never ends cleanly. `export` empties its cursor file first, so that an earlier cursor cannot vouch for a failed export.

| Way | Verdict |
|---|---|
| Always send the line | Every released reader would take it for a key or a change. |
| Ask in the query | A released worker refuses unknown parameters there, so it fails during a roll. |
| Ask and answer in a header of our own | A proxy that passes only known headers would turn the check off. |
| **`Accept` and `Content-Type`** | Chosen. |

It costs 13 bytes. Between a released client or worker and a new one, only the last chunk is checked, as before.

## Test

`an_export_that_was_cut_fails_behind_a_proxy_that_has_no_chunks`, `marked_lines_are_whole_only_with_their_last`, and in each SDK "a feed whose end is marked goes on until that mark".
