"""Every probe, by the name that follows `probe:` or `known:`."""

from . import (
    bounds,
    bulk,
    callers,
    dates,
    disks,
    events,
    inputs,
    operations,
    outcomes,
    sdks,
    security,
    times,
    upgrades,
)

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

# Each shows an open bug. Once that is fixed, move it to PROBES.
KNOWN_ISSUES = {
    probe.__name__.replace("_", "-"): probe
    for probe in [
        *[disks.log_rewrite, disks.snapshot_does_not_fit, disks.beside_a_hung_disk],
        *[dates.restore_by_a_wrong_clock, dates.promotion_time, dates.feed_until],
        *[dates.fast_boot, dates.fast_boot_pruning],
        *[dates.token_ends_early, dates.promotion_drops_tokens, dates.audit_dates],
        callers.caller_in_an_outage,
    ]
}
