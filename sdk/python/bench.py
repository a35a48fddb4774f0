"""How many of Kestrel's settles one process carries. ../bench runs it.

It uses `AsyncClient`, or `Client` on threads if given the argument `threads`.
"""

import asyncio
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from random import random

from leaseflow import AsyncClient, Client

USES_THREADS = sys.argv[1:] == ["threads"]
IN_FLIGHT = int(os.environ.get("IN_FLIGHT", "64" if USES_THREADS else "256"))
SECONDS_TIMED = float(os.environ.get("SECONDS_TIMED", "5"))
QUERIES = bool(os.environ.get("QUERIES"))
WARM_UP_S = 2

latencies_s = []


def below(count):
    return int(random() * count)


def new_ride():
    # About Zipf 1.0, over 600 cities.
    city = str(int(601 ** random()) - 1)
    riders = [str(below(200_000)) for _ in range(1 if below(10) else 2 + below(3))]
    ride = {"id": os.urandom(16).hex(), "riders": riders, "driver": str(below(20_000))}
    return ride | {"city": city, "fare": 500 + below(2500), "promo": city if below(2) else None}


def calls(end):
    """Each call's latency is the time until the next is asked for."""
    while time.monotonic() < end:
        call = ("balance", {"rider": str(below(1000))}) if QUERIES else ("settle", new_ride())
        start = time.monotonic()
        yield call
        latencies_s.append(time.monotonic() - start)


async def main():
    end = time.monotonic() + WARM_UP_S + SECONDS_TIMED
    client, blocking, threads = AsyncClient(), Client(), ThreadPoolExecutor(IN_FLIGHT)

    def call_blocking():
        for name, args in calls(end):
            blocking.run(name, args, id=args.get("id"))

    async def call():
        if USES_THREADS:
            return await asyncio.wrap_future(threads.submit(call_blocking))
        for name, args in calls(end):
            await client.run(name, args, id=args.get("id"))

    callers = asyncio.gather(*(call() for _ in range(IN_FLIGHT)))
    await asyncio.sleep(WARM_UP_S)
    warm, start, cpu_before_s = len(latencies_s), time.monotonic(), time.process_time()
    await callers
    seconds, cpu_s = time.monotonic() - start, time.process_time() - cpu_before_s
    await client.close()

    timed = sorted(latencies_s[warm:])
    p50, p99 = (timed[int(len(timed) * share)] * 1000 for share in (0.5, 0.99))
    print(
        f"{len(latencies_s)} committed: {len(timed) / seconds:.0f} a second,",
        f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, {cpu_s / len(timed) * 1e6:.0f} µs of CPU each",
    )


asyncio.run(main())
