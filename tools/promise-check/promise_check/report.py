"""A verdict for each row, from the results of its checks."""

import collections
import re

from . import own_tests
from .lab import ROOT
from .parts import PARTS
from .results import BROKEN, HELD, KNOWN_ISSUE, UNCLEAR, verdict_of

PAGE = ROOT / "journal/promise-results.md"
# What comes before this on the page is written by hand.
GENERATED = "<!-- `tools/promise-check/run --record` writes the rest of this page. -->\n"
IN_PART, NOT_CHECKED = "held in part", "not checked"


def judge(row, results):
    """Gives the verdict, and the checks that kept it from `held`."""
    by_verdict = collections.defaultdict(list)
    for check in row.checks:
        by_verdict[verdict_of(check, results)].append(check)
    for verdict in BROKEN, KNOWN_ISSUE, UNCLEAR:
        if verdict in by_verdict:
            return verdict, by_verdict[verdict]
    if HELD not in by_verdict:
        return NOT_CHECKED, []
    return (IN_PART, by_verdict[None]) if None in by_verdict or row.unchecked else (HELD, [])


def explain(verdict, checks):
    names = ", ".join(f"`{check}`" for check in checks[:3])
    more = f" and {len(checks) - 3} more" if len(checks) > 3 else ""
    return ("not run: " if verdict == IN_PART and checks else "") + names + more


def summary(rows, results):
    counts = collections.Counter(judge(row, results)[0] for row in rows)
    lines = [f"Of {len(rows)} rows: " + ", ".join(f"{n} {it}" for it, n in counts.most_common())]
    named = {check for row in rows for check in row.checks}
    for name, test in own_tests.find().items():
        if test.is_known_issue and name not in named:
            lines.append(
                f"No row names the known issue `{name}`, so one of them only seems to hold"
            )
    return ".\n".join(lines) + "."


def show(rows, results):
    for row in rows:
        verdict, checks = judge(row, results)
        promise = row.promise if len(row.promise) <= 80 else row.promise[:77] + "..."
        print(f"{row.number:5}{verdict:15}{promise:82}{explain(verdict, checks)}".rstrip())


def table(*lines):
    head, *body = ("| " + " | ".join(map(str, cells)) + " |\n" for cells in lines)
    return head + "|---" * len(lines[0]) + "|\n" + "".join(body)


def record(rows, results):
    """Writes every run, the failed ones too, and every row's verdict to the page of results."""
    runs = []
    for run in sorted(results, key=lambda run: run.check):
        if run.check in PARTS:
            command = f"`{run.check} {run.flags}".strip() + "`"
            # The paths of scratch folders mean nothing to a reader.
            seen = re.sub(r"\S*/promise-check-\w+", "", run.seen).replace("|", "/")
            runs.append((command, f"`{run.commit}`", run.seconds, run.verdict, seen[:300]))
    tests = [result for result in results if result.check not in PARTS]
    commits = ", ".join(sorted({f"`{test.commit}`" for test in tests})) or "no commit"
    verdicts = []
    for row in rows:
        verdict, checks = judge(row, results)
        verdicts.append((row.number, verdict, explain(verdict, checks)))
    sections = [
        PAGE.read_text().partition(GENERATED)[0] + GENERATED,
        "## What was run\n",
        table(("Part", "Commit", "Seconds", "Verdict", "Seen"), *runs),
        f"And {len({test.check for test in tests})} of the project's own tests, at {commits}.\n",
        "## Each row\n",
        summary(rows, results) + "\n",
        table(("Row", "Verdict", "By"), *verdicts),
    ]
    PAGE.write_text("\n".join(sections))
