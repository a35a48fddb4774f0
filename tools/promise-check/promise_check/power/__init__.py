"""Commits survive a loss of power, on disks that lose or tear whatever was not flushed.

Cuts hit one store node or all of them: during the first start, under load, at a chosen flush after
a log file, a run, a manifest or an adopted table is written, during a snapshot's install, and again
during the recovery. The cluster must come back by itself, set no data aside, and have every
acknowledged write and id.
"""
