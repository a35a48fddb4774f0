"""Workflows that misbehave, values that JSON cannot carry, and bad requests and modules."""

import math
import os
import random
import re
import signal
import struct
import threading
import time

from ..lab import together, until
from . import wire
from .cluster import MODULE, Cluster, send
from .expecting import expect, insist

PAST_A_LIMIT = [
    "for (let i = 0; i < 65; i++) tx.get('k' + i)",
    "tx.get('k'.repeat(513))",
    "tx.put('k', 'x'.repeat(65536))",
    "for (;;);",
    "const a = []; for (;;) a.push('x'.repeat(1e6) + a.length)",
    "(function f() { f(); })()",
    "/(a+)+$/.test('a'.repeat(60) + 'b')",
    "new ArrayBuffer(2 ** 30)",
    "for (let i = 0; i < 257; i++) tx.emit('t', i)",
    "tx.emit('t', 'x'.repeat(65536))",
    "(7n ** 300000n).toString().length; for (;;);",
    "JSON.parse('['.repeat(1e6))",
    "for (let i = 0; i < 5; i++) tx.emit('t', 'x'.repeat(60000))",
]
ASYNCHRONOUS = [
    "Promise.reject(1)",
    "Promise.resolve().then(() => tx.put('k', 1))",
    "return (async () => 1)()",
]
NOT_JSON = [
    *["NaN", "Infinity", "1n", "2 ** 53 + 2", "[-(2 ** 60)]", "new Number(NaN)"],
    *["() => 1", "Symbol()", "new Map()", "new Date()", "new Error()", "new Uint8Array(1)"],
    *["new Proxy({}, {})", "[undefined]", "[, 1]", "'\\ud800'", "({ '\\udc00': 1 })"],
    *["({ a: { b: NaN } })", "({ toJSON: () => NaN })"],
    "(() => { const a = []; a[0] = a; return a })()",
]
WOULD_BE_ROUNDED = [
    *["9007199254740993", "-9007199254740993", "9007199254740993.0", "9.007199254740993e15"],
    *["0.12345678901234567891", "1e-400", "1e400", "1" + "0" * 25 + "1"],
]
ODD_KEYS = [
    *["\0", "a\0b", "é😀", " ", "a/b/../c", "%2F", "\n", "__proto__", "i/t"],
    *["k" * 512, "\U0010ffff", "\u2028"],
]
BAD_BODIES = [
    *[b"{", b"\xff\xfe", b'"\\ud800"', b"1 2", b"NaN", b"01", b'{"a":1,}'],
    *[b"[" * 100000, b"[" * 128 + b"]" * 128],
]
JUNK = [
    *["", "-1", "1e9", "9" * 30, "18446744073709551615", "4294967296", "0"],
    *["x", "%", "%ff", "%00", "a" * 2000],
]
PATHS_WITH_A_GAP = [
    *["keys/{}", "leases/{}", "outcomes/{}", "outcomes/{}/cancel", "workflows/{}", "dry-runs/{}"],
    *["keys?limit={}", "keys?reverse=true&start={}", "keys?values=true&prefix={}"],
    *["export?prefix={}", "tokens/{}", "deployments/{}/rollback", "topics/{}/receive"],
]
# Sound calls of the batched protocol, to be mangled.
FRAMES = [
    b"\x01\x84\x07\x00\x04echo\x02{}\x01\x02id\x01\x05",
    b"\x07\x84\x07\x01\x03ann",
    b"\x02\x64\x03\x02id\x00",
    b"\x02\x64\x08\x04echo\x011\x00\x00\x01x",
]
ONE_WORKFLOW = 'import { workflow } from "leaseflow"; export const only = workflow({ run() {} });'
BAD_MODULES = [
    "syntax error here",
    MODULE + "throw 1",
    MODULE + "for (;;);",
    MODULE + "const a = []; for (;;) a.push([a.length]);",
    'import "node:fs";' + MODULE,
    MODULE + "export const big = workflow({ limits: { keys: 257 }, run() {} });",
    MODULE + f"export const s = '{'x' * 5_000_000}';",
    # It would remove the others.
    ONE_WORKFLOW,
]


def limits():
    cluster = Cluster()

    def aborts(source, code):
        answer = cluster.run("code", source)
        is_so = answer.status == 409 and answer.field("code") == code
        expect(f"`{source}` aborts with {code}", is_so, answer)

    def returns(source, result):
        answer = cluster.run("code", source)
        expect(f"`{source}` gives {result}", answer.field("result") == result, answer)

    for source in PAST_A_LIMIT:
        aborts(source, "limit_exceeded")
        aborts(f"try {{ {source} }} catch {{ }} finally {{ return 1 }}", "limit_exceeded")
    aborts("return 'x'.repeat(65536)", "limit_exceeded")
    aborts("try { abort('mine') } catch { } finally { return 1 }", "mine")
    for source in ASYNCHRONOUS:
        aborts(source, "exception")
    message = cluster.run("code", "tx.step('charge', () => null.x)").field("message", "")
    is_placed = re.search(r'step "charge", at \S+:\d+', message)
    expect("an exception names its step, file and line", is_placed, message)
    expect("no abort had an effect", cluster.get("effect").status == 404 and not cluster.export())

    too_large, largest = cluster.run("none", "x" * 2**20), cluster.run("none", "x" * (2**20 - 2))
    expect("arguments over 1 MiB are refused", too_large.status in (413, None), too_large)
    expect("arguments of 1 MiB are taken", largest.status == 200, largest)
    cluster.run("put", {"key": "hidden", "value": 7}, worker=1)
    returns("try { return tx.get('hid' + 'den') } catch { return 'caught' }", 7)
    ways_out = ["fetch", "setTimeout", "require", "process", "std", "os"]
    returns(f"return {ways_out}.filter((name) => name in globalThis)", [])
    carried = together(lambda _: cluster.run("carry", 0).field("result"), range(500), 8)
    expect("nothing carries over", all(seen == [0, 0, 0] for seen in carried))
    expect("no node died", all(node.is_alive() for node in cluster.nodes))


def values():
    cluster = Cluster()
    for source in NOT_JSON:
        for use in f"tx.put('k', {source})", f"return {source}", f"tx.emit('t', {source})":
            answer = cluster.run("code", use)
            expect(f"`{use}` is an error", answer.status == 409, answer)
    for number in WOULD_BE_ROUNDED:
        answer = cluster.run("echo", f'{{"a":[{number}]}}'.encode())
        expect(f"{number} is refused in arguments", answer.status == 400, answer)
        code = cluster.exit_code("import", "-", input=f'{{"key":"big","value":{{"a":{number}}}}}\n')
        expect(f"{number} stops an import", code == 1 and cluster.get("big").status == 404)

    doubles = [struct.unpack("d", os.urandom(8))[0] for _ in range(2000)]
    doubles += [random.uniform(-1e6, 1e6) for _ in range(500)] + [2**53, -(2**53), 5e-324]
    doubles = [it for it in doubles if abs(it) <= 2**53 or 1e21 <= abs(it) < math.inf]
    cluster.run("put", {"key": "some", "value": doubles[:1200]})
    cluster.run("put", {"key": "more", "value": doubles[1200:]})
    some = cluster.run("code", "return tx.get('some')", worker=1).field("result")
    expect("doubles read back exactly", some + cluster.value("more") == doubles)

    for key in ODD_KEYS:
        is_put = cluster.run("put", {"key": key, "value": {key: key}}).status == 200
        expect(f"the key {key[:9]!r} is kept", is_put and cluster.value(key, 1) == {key: key})
    exported = cluster.export()
    expect("odd keys are exported", all(exported.get(key) == {key: key} for key in ODD_KEYS))

    add = "tx.add('count', 2 ** 53 - 1)"
    together(lambda number: cluster.run("code", add, worker=number % 2), range(3000), 8)
    counts = [cluster.value("count"), cluster.export()["count"]]
    expect("a counter is exact beyond 2^53", counts == [3000 * (2**53 - 1)] * 2, counts)
    expect("tx.get will not round it", cluster.run("code", "return tx.get('count')").status == 409)


def junk_requests():
    for word in JUNK:
        for path in PATHS_WITH_A_GAP:
            for method in "GET", "POST", "DELETE":
                yield method, "/v1/" + path.format(word), b"{}", {}
        for name in "Leaseflow-Timeout-Ms", "Leaseflow-First-Sent", "traceparent":
            headers = {"Idempotency-Key": f"h{word[:9]}", name: word}
            yield "POST", "/v1/workflows/none", b"{}", headers
    for word in [*JUNK, '["x"]', '[""]', "null"]:
        for verb, name in ("receive", "max"), ("receive", "leaseMs"), ("ack", "ids"):
            yield "POST", f"/v1/topics/t/{verb}", f'{{"{name}":{word}}}'.encode(), {}
    for path in "/v1/deployments", "/v1/tokens":
        for size in 0, 1, 100, 100000:
            yield "POST", path, os.urandom(size), {}


def mangled_frames(count):
    other_operations = [
        b"\x01\x64" + bytes([operation, *random.choices(range(4), k=12)])
        for operation in range(4, 14)
        for _ in range(8)
    ]
    for _ in range(count):
        body = bytearray(random.choice(FRAMES + other_operations))
        for _ in range(random.randrange(3)):
            byte = random.choice([0, 1, 2, 127, 255, random.randrange(256)])
            body[random.randrange(len(body))] = byte
        yield wire.frame(body[: random.choice([99, 99, random.randrange(1, 16)])])


def bad_input():
    cluster = Cluster()
    for body in BAD_BODIES:
        answer = cluster.run("echo", body, "free")
        is_refused = answer.status == 400 and answer.field("status") == "refused"
        expect(f"the body {body[:12]} is refused", is_refused, answer)
    expect("a refusal leaves its id free", cluster.run("echo", 1, "free").status == 200)
    for method, path, body, headers in junk_requests():
        answer = cluster.call(method, path, body, headers)
        is_explained = answer.status in range(400, 500) and answer.field("code")
        is_unknown = answer.status == 500 and answer.field("status") == "unknown"
        is_answered = is_explained or is_unknown or answer.status in (200, 409, 429, 503, 504)
        expect(f"{method} {path:.40} {body[:30]} {headers!s:.90} is answered", is_answered, answer)

    for frame in mangled_frames(4000):
        with wire.upgraded(cluster.urls[0]) as connection:
            connection.sendall(frame)
            connection.recv(999)
    for address in (address for node in cluster.nodes for address in node.addresses):
        noise = [os.urandom(size) for size in (1, 5, 40, 70000)]
        for data in *noise, b"\xff" * 64, bytes(64), b"GET / HTTP/1.1\r\n\r\n":
            wire.send_unanswered(address, data).close()
    time.sleep(1)
    for node in cluster.nodes:
        expect(f"{node.name} lives", node.is_alive() and "panicked" not in node.log())
    expect("it still serves", insist(cluster.run, "add", {"key": "n"}, "after").status == 200)


def deploys():
    cluster = Cluster()
    for source in BAD_MODULES:
        done = cluster.deploy(source, check=False)
        is_explained = done.returncode == 1 and done.stderr
        expect(f"`{source[-40:]}` fails with a message", is_explained, done.stderr[-200:])
    count = len(cluster.call("GET", "/v1/deployments").field("deployments"))
    expect("none changed anything", count == 1 and cluster.run("none", 0, worker=1).status == 200)

    sleeper = cluster.workers[1]
    send(signal.SIGSTOP, sleeper)
    cluster.deploy(MODULE.replace("() => null", "() => 2"), worker=0)
    threading.Timer(0.3, send, [signal.SIGCONT, sleeper]).start()
    answer = insist(cluster.run, "none", 0, "slept", worker=1)
    expect("a worker that slept through a deploy runs no old code", answer.field("result") == 2)
    cluster.cli("rollback", 1)
    results = [cluster.run("none", 0, worker=worker).field("result", 0) for worker in (0, 1)]
    expect("a rollback reaches every worker", results == [None, None], results)

    cluster.run("set", {"name": "orphan", "when": {"afterMs": 3000}})
    cluster.deploy(ONE_WORKFLOW, "--allow-removing")
    time.sleep(5)
    cluster.deploy(MODULE, "--allow-removing")
    has_rung = until(lambda: cluster.get("rung/orphan").status == 200, 20)
    expect("a timer waits for its workflow to come back", has_rung)
