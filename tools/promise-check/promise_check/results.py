"""What each check has found on the program as it is now, so that they can be run a few at a time.

A broken promise stays broken until the program changes: a later pass does not take it back.
"""

import functools
import hashlib
import json
from pathlib import Path
from typing import NamedTuple

from .lab import PROGRAM, ROOT

HELD, BROKEN, KNOWN_ISSUE, UNCLEAR = "held", "BROKEN", "known issue", "could not tell"


class Result(NamedTuple):
    check: str
    verdict: str
    commit: str
    seen: str = ""
    # Those that were added to the part's own.
    flags: str = ""
    seconds: int = 0


@functools.cache
def folder():
    """It also has the logs."""
    digest = hashlib.sha256(Path(PROGRAM).read_bytes()).hexdigest()
    path = ROOT / "target/promises" / digest[:12]
    path.mkdir(parents=True, exist_ok=True)
    return path


def save(result):
    with open(folder() / "results.jsonl", "a") as file:
        file.write(json.dumps(result._asdict()) + "\n")


def load():
    path = folder() / "results.jsonl"
    lines = path.read_text().splitlines() if path.exists() else []
    return [Result(**json.loads(line)) for line in lines]


def verdict_of(check, results):
    """None if it has not been run."""
    verdicts = {result.verdict for result in results if result.check == check}
    return next((it for it in (BROKEN, KNOWN_ISSUE, HELD, UNCLEAR) if it in verdicts), None)
