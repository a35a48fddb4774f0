"""Every fault by its kind, and which of them happen together."""

from collections.abc import Callable
from typing import NamedTuple

from . import delays, disks, network, processes, reshaping


class Fault(NamedTuple):
    kind: str
    inject: Callable
    # It harms a minority, so the rest must serve while it lasts.
    is_small: bool = False


FAULTS = [
    Fault("network", network.two_sides),
    Fault("network", network.three_sides),
    Fault("network", network.two_sides_and_a_bridge),
    Fault("network", network.random_one_way_cuts),
    Fault("network", network.isolate, is_small=True),
    Fault("network", network.one_way_cut, is_small=True),
    Fault("network", network.lose_packets, is_small=True),
    Fault("network", network.lose_large_packets, is_small=True),
    Fault("network", network.refuse_connections, is_small=True),
    Fault("network", network.cut_one_link, is_small=True),
    Fault("network", network.slow_link, is_small=True),
    Fault("network", network.lose_packets_everywhere),
    Fault("network", network.flap),
    Fault("network", network.forget_connections),
    Fault("network", network.lose_answers),
    Fault("delay", delays.delay_one, is_small=True),
    Fault("delay", delays.delay_between_sides),
    Fault("delay", delays.delay_everywhere),
    Fault("process", processes.pause_one, is_small=True),
    Fault("process", processes.pause_leader_and_worker, is_small=True),
    Fault("process", processes.kill_one, is_small=True),
    Fault("process", processes.kill_leader_and_worker, is_small=True),
    Fault("process", processes.one_loses_power, is_small=True),
    Fault("process", processes.kill_all_workers),
    Fault("process", processes.kill_the_store),
    Fault("process", processes.stop_and_start),
    Fault("process", processes.all_lose_power),
    Fault("clock", processes.suspend),
    Fault("clock", processes.wrong_clock, is_small=True),
    Fault("disk", disks.spoil_disks),
    Fault("disk", disks.spoil_the_second_copy),
    Fault("marker", disks.put_back_with_its_marker),
    Fault("sabotage", disks.turn_back_every_disk),
    Fault("shortage", disks.full_disk, is_small=True),
    Fault("shortage", disks.stalled_disk),
    Fault("shortage", processes.short_of_descriptors),
    Fault("reshape", reshaping.add_or_remove_a_node),
    Fault("reshape", reshaping.replace_a_node),
    Fault("reshape", reshaping.removed_nodes_return),
    Fault("reshape", reshaping.add_groups),
]
# What --restless adds meanwhile.
BRIEF = [processes.kill_and_start, processes.kill_and_start, processes.blink, network.flicker]
# Two of one of these kinds would harm a majority of disks, or break the rule of one `stores`
# command at a time. They are few, so each is drawn three times as often.
ONE_AT_A_TIME = ("disk", "reshape")


def choose(options, dice):
    """Gives up to three faults, each as the function that injects it."""
    wanted = set(options.kinds.split(","))
    suitable = [
        fault
        for fault in FAULTS
        if wanted & {fault.kind, fault.inject.__name__} and (fault.is_small or not options.endure)
        for _ in range(3 if fault.kind in ONE_AT_A_TIME else 1)
    ]
    chosen = []
    for _ in range(1 if options.endure else dice.choice([1, 2, 2, 3])):
        fault = dice.choice(suitable)
        is_second = any(other.kind == fault.kind for other in chosen)
        if fault not in chosen and not (is_second and fault.kind in ONE_AT_A_TIME):
            chosen.append(fault)
    return [fault.inject for fault in chosen]
