"""tools/outside-check by itself, with its own faults, on PostgreSQL. Flags are passed on to it."""

import re
import subprocess
import sys

from .lab import PROGRAM, SCRATCH, Broken, build_outside_check, conclude


def check(flags):
    words = [build_outside_check(), "-leaseflow", PROGRAM, "-dir", SCRATCH / "run", "-postgres"]
    done = subprocess.run([*words, *flags], stdout=subprocess.PIPE, text=True, check=False)
    print(done.stdout)
    if findings := re.findall(r"^(?:BROKEN promise|PROBLEM:) (.*)", done.stdout, re.MULTILINE):
        raise Broken("; ".join(findings)[:400])
    assert done.returncode == 0, "the checker gave no verdict"
    faults = len(re.findall(r"^fault ", done.stdout, re.MULTILINE))
    jobs = int(re.search(r"(\d+) jobs;", done.stdout)[1])
    return f"{faults} faults; {jobs:,} jobs"


if __name__ == "__main__":
    conclude(lambda: check(sys.argv[1:]))
