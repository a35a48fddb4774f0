"""An event's lease, while the store is there and while it is out."""

import time

from ..lab import until
from .cluster import Cluster, kill, start
from .expecting import expect, insist

LEASE_SECONDS = 20


def event_leases():
    cluster = Cluster()

    def receive(worker):
        request = "POST", "/v1/topics/t/receive", {"leaseMs": 1000 * LEASE_SECONDS}
        return [
            event["id"] for event in insist(cluster.call, *request, worker=worker).body["events"]
        ]

    insist(cluster.run, "emit", {"topic": "t", "value": 1}, "emit")
    # So the lease cannot have begun before this.
    asked_at = time.monotonic()
    first = until(lambda: receive(0), 20)
    assert first, "the event never came"
    expect("no other consumer gets an event that is leased", not receive(1))

    kill(*cluster.stores)
    outage_s = LEASE_SECONDS + 2
    time.sleep(outage_s)
    start(*cluster.stores)
    again = until(lambda: receive(1), 3 * LEASE_SECONDS)
    leased_s = time.monotonic() - asked_at - outage_s
    print(f"it came again after {leased_s:.1f} s, beside the outage")
    expect("it comes again, with its id", again == first, (first, again))
    expect("its lease did not run down in the outage", leased_s > LEASE_SECONDS - 1, leased_s)
