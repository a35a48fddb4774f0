"""Checks the promises of docs/promise-list.md, and prints a verdict for each row.

Flags after `--` go to each part. It exits with 1 if a check failed, and 2 if one could not tell.
"""

import argparse
import os
import sys

from . import parts, report, results, runner
from . import rows as promise_list
from .lab import OLD_PROGRAM, PROGRAM, ROOT, shell, together
from .parts import PARTS
from .results import BROKEN, UNCLEAR


def parse_options():
    parser = argparse.ArgumentParser(prog="tools/promise-check/run", description=__doc__)
    flag = parser.add_argument
    flag("names", nargs="*", help="parts, kinds of part, tests, `tests` or rows; by default all")
    flag("--jobs", type=int, default=1, help="parts at once; each wants about four cores")
    flag("--commit", help="what LEASEFLOW_BIN was built from, for the results")
    flag("--list", action="store_true", help="name the checks, and run nothing")
    flag("--report", action="store_true", help="give the verdicts so far, and run nothing")
    flag("--record", action="store_true", help="and write them to journal/promise-results.md")
    words = sys.argv[1:] + ["--"]
    options = parser.parse_args(words[: words.index("--")])
    options.flags = words[words.index("--") + 1 : -1]
    return options


def select(names, rows):
    tests = [check for row in rows for check in row.checks if check not in PARTS]
    meanings = {row.number: row.checks for row in rows} | {test: [test] for test in tests}
    meanings["tests"] = tests
    checks = [] if names else [*PARTS, *tests]
    for name in names:
        meant = parts.named(name) or meanings.get(name)
        checks += meant or sys.exit(f"nothing is called {name}; --list names the checks")
    return list(dict.fromkeys(checks))


def run(checks, options):
    """Gives their verdicts."""
    if os.geteuid() != 0:
        sys.exit("this makes namespaces and mounts, so run it as root")
    if not OLD_PROGRAM and set(checks) & set(parts.NEED_AN_OLD_BUILD):
        print(f"LEASEFLOW_OLD_BIN names no older build, so not run: {parts.NEED_AN_OLD_BUILD}")
        checks = [check for check in checks if check not in parts.NEED_AN_OLD_BUILD]
    described = shell("git", "describe", "--always", "--dirty", cwd=ROOT, check=False)
    source = described.stdout.strip() or "unknown"
    commit = options.commit or ("unknown" if os.environ.get("LEASEFLOW_BIN") else source)

    def run_part(name):
        return runner.run_part(name, options.flags, commit)

    timed = [check for check in checks if check in parts.named("bench")]
    others = [check for check in checks if check in PARTS and check not in timed]
    tests = [check for check in checks if check not in PARTS]
    verdicts = together(run_part, others, options.jobs) + [run_part(name) for name in timed]
    return verdicts + (runner.run_tests(tests, source) if tests else [])


def main():
    options, rows = parse_options(), promise_list.read()
    checks = select(options.names, rows)
    if options.list:
        print("\n".join(checks))
        return 0
    if not os.path.exists(PROGRAM):
        sys.exit(f"there is no {PROGRAM}; run `make build`, or set LEASEFLOW_BIN")
    if options.report or options.record:
        verdicts = [results.verdict_of(check, results.load()) for check in checks]
    else:
        verdicts = run(checks, options)
    found = results.load()
    report.show([row for row in rows if set(row.checks) & set(checks)], found)
    print(report.summary(rows, found))
    if options.record:
        report.record(rows, found)
    return 1 if BROKEN in verdicts else 2 if UNCLEAR in verdicts else 0


if __name__ == "__main__":
    sys.exit(main())
