"""The same as tally.go, through the Python SDK."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from leaseflow import Client, Committed, RefusedError, UnknownError

key = sys.argv[1]
threads, seconds, calls = map(int, sys.argv[2:])
client = Client(timeout_s=1.5)
end = time.monotonic() + seconds


def add():
    try:
        client.run("add", {"key": key})
    except RefusedError:
        return "refused"
    except UnknownError as error:
        if not isinstance(client.cancel(error.id, timeout_s=60), Committed):
            return "cancelled"
    return "committed"


def work(_):
    fates = []
    while len(fates) < calls or time.monotonic() < end:
        fates.append(add())
        time.sleep(0.01)
    return fates


with ThreadPoolExecutor(threads) as pool:
    every_fate = [fate for fates in pool.map(work, range(threads)) for fate in fates]
print(*map(every_fate.count, ["committed", "refused", "cancelled"]))
