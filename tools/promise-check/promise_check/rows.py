"""Reads docs/promise-list.md, which is the only place that says what checks each promise."""

import re
from typing import NamedTuple

from . import parts
from .lab import ROOT

LIST = ROOT / "docs/promise-list.md"
UNCHECKED = "*Not checked:*"


class Row(NamedTuple):
    number: str
    promise: str
    # The names of parts, and of the project's own tests.
    checks: list[str]
    # What the row promises that none of them would notice.
    unchecked: str = ""


def read():
    rows = []
    for line in LIST.read_text().splitlines():
        if re.match(r"\| P\d+ ", line):
            number, promise, _, named = (cell.strip() for cell in line.strip("|").split("|"))
            named, _, unchecked = named.partition(UNCHECKED)
            names = re.findall(r"`([^`]+)`", named)
            checks = [check for name in names for check in parts.named(name) or [name]]
            rows.append(Row(number, promise, list(dict.fromkeys(checks)), unchecked.strip()))
    return sorted(rows, key=lambda row: int(row.number[1:]))
