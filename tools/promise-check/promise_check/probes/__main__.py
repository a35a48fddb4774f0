"""Runs the probe that is named."""

import sys
import traceback

from ..lab import Broken, conclude
from .catalog import KNOWN_ISSUES, PROBES
from .expecting import failed, held


def check(probe):
    try:
        probe()
    except Exception:
        # What follows a broken promise often makes no sense, and must not hide it.
        if not failed:
            raise
        traceback.print_exc()
    if failed:
        raise Broken(f"{len(failed)} of {len(failed) + len(held)} expectations: {failed[:5]}")
    assert held, "it expected nothing"
    return f"{len(held)} expectations"


if __name__ == "__main__":
    conclude(lambda: check((PROBES | KNOWN_ISSUES)[sys.argv[1]]))
