# A worker that was cut off while idle said that it was ready

## How it showed

Twenty seconds after its zone was cut off, a worker had failed 40 payments of 40, and its `/readyz` gave 200. So a load balancer went on sending it work.

## Cause

Readiness looked only for a stalled append. Work that cannot claim its keys never makes one.

## Fix

| Option | Verdict |
|---|---|
| Not ready once renewals go unanswered for a lease | No. Workers commit while only the meta group is down, and a balancer would drop them all. |
| An append each second from every idle worker | No. It costs a durable write for ever, to cover a rare case. |
| Once renewals go unanswered for a lease, keep making the trial append that checks a worker's own link | Yes. It stalls if the worker is cut off, says `sealed` if it has been expired, and passes if only the meta group is down. |

A secured worker is also not ready while its copy of the tokens is out of date, since it then turns every token away.

A stale holder that reaches only its journal now finds out by itself. The scripts of rules 1 and 2 need one that does not, so they lose that append.
