# Clients that find every worker

**The problem.** A client with one URL sent everything to one worker, and followed no route, since advice names workers by other URLs than the client's. A new client also failed if the name's first address accepted connections and then hung. In Java, a dead first address was enough.

## Who says which workers there are

| Option | Verdict |
|---|---|
| A worker lists the others | Behind a proxy or a port forward those addresses cannot be reached, or lead to strangers. Pods' certificates do not name their addresses. |
| **The name server** | Chosen. It only gives addresses that the client might have dialled anyway, and each certificate is checked against the URL's name, as before. A proxy's addresses count as workers, and advice matches none of them. |

## The rules

- **Greetings are raced, and not connections.** An address that accepts and hangs wins a race of connections. A greeting has no effects, so several may be in flight, and the request still leaves once. This deleted the dialling races of Go and Python.
- **The race is within one URL.** Between URLs nothing has changed, nor for a URL that has an address.
- **A client still stays with one worker.** Taking turns would move each warm key at each use. It spreads by routes, by overload, and by its number: a new address takes a random place in each client's order, so one of four draws a quarter of the clients.
- **An SDK looks again only as it makes calls**, so it needs no timer, which a fork would lose and which would keep Node alive. After a minute's rest it waits for the lookup, and goes back to its addresses if that fails.
- **A lookup that fails changes nothing.** In an outage of the store no pod is ready, and so a headless service has no address.
- **In Rust an address joins once it has answered**, from a task of its own. There a request that cannot connect is `unknown` if it has an id, so `localhost`'s unused `::1` would have turned later refusals into unknown outcomes. A name with one address is dialled by name, until that address changes.

## Java speaks HTTP by itself

The JDK's client cannot be told an address. With the address in the URL it also sends that as `Host`, and a proxy with several sites would pass the token to its default one. The batched connection already had a plain socket, so `Link` now serves both, and the JDK's client is gone.
The price is a thread for each plain request in flight, so at most 256 go to one worker at once, besides those that wait there. A socket that has rested is read for a millisecond first, in case a proxy has closed it.

## Two workers become four

One TypeScript client had one secured URL, whose name came from a hosts file. It kept 64 calls in flight on 16 keys, with a workflow that loops 8,000 times, at workers of one thread each. This is one run, on a busy machine. The name gained two addresses after about 17 s. All 153,479 runs took effect once, and none failed.

| Calls sent in the 5 s up to | First | Second | Third | Fourth |
|---|---|---|---|---|
| 15 s | 10,357 | 1,202 | | |
| 25 s | 7,483 | 1,485 | 7,855 | 0 |
| 30 s | 7,219 | 1,293 | 7,345 | 988 |
| 50 s | 7,090 | 1,289 | 5,682 | 3,522 |

With one of the four then frozen and another killed, six runs of `leaseflow get` took 0.28 s at most.

## What gives way

- A single client spreads only as hot keys do. With a plain increment, 4,000 runs a second all stayed at one of two workers, as they would with a list of URLs.
- With no TLS, only [its cluster's id](one-cluster.md) shows whose worker is at an address. While lookups fail, a client goes on trying the addresses that it last had.
- A name that gives another few of its addresses each time moves its clients each 10 s.
