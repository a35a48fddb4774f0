"""Every probe, by the name that follows `probe:`."""

from . import bounds, bulk, events, inputs, operations, outcomes, sdks, security, times, upgrades

PROBES = {
    probe.__name__.replace("_", "-"): probe
    for probe in [
        *[outcomes.ids, outcomes.no_majority, outcomes.syncs, outcomes.leases, outcomes.clocks],
        *[inputs.limits, inputs.values, inputs.bad_input, inputs.deploys],
        events.event_leases,
        *[bulk.listing, bulk.imports, bulk.each, bulk.restores],
        *[operations.stopping, operations.folders, operations.giving_up, operations.dev],
        *[bounds.memory, bounds.overload, bounds.ping_pong, bounds.descriptors],
        *[bounds.forgotten_ids, bounds.deleted_keys, bounds.reporting],
        *[security.access, security.certificates],
        *[times.failovers, times.slow_follower, times.frozen_watch, times.cuts, times.revocations],
        *[sdks.sdks, sdks.routes],
        *[upgrades.formats, upgrades.old_backup],
    ]
}
