"""The run's timeline, what went wrong in it, and the verdict on each group of promises."""

import collections
import re
import time

from ..lab import Broken

FIVE_PROMISES = {
    "1": "1 commits survive",
    "2": "2 strict serializability",
    "3": "3 no stale writes",
    "4": "4 at most once",
    "5": "5 aborts have no effects",
}
# An anomaly of outside-check's that has one of these words is about what the documents add.
GROUP_BY_WORD = {
    "backup": "backups and exports",
    "export": "backups and exports",
    "event": "events and timers",
    "timer": "events and timers",
    "dead letter": "dead letters",
    "redone": "dead letters",
    "deploy": "deploys",
    "barred": "tokens and the id window",
    "expired": "tokens and the id window",
}
# As documented, a worker whose clock is behind sets timers early, and a store whose clock is ahead
# shrinks the id window.
ALLOWED_WITH_WRONG_CLOCKS = ["4: timer early by our clock", "4: expired too soon"]
ENDURANCE = "going on without a minority"
HEALTHY_DATA = "keeping healthy data"

began = time.monotonic()
problems = collections.defaultdict(list)


def say(text):
    print(f"{time.strftime('%H:%M:%S')} {time.monotonic() - began:6.1f} {text}")


def problem(group, text):
    problems[group].append(text)
    if len(problems[group]) <= 5:
        say(f"PROBLEM with {group}: {text}")


def take_anomalies(report, allowed):
    """Files the anomalies of outside-check's report, and gives those that are allowed instead."""
    excused = []
    for anomaly, times in re.findall(r"^BROKEN promise (.*), (\d+) times", report, re.MULTILINE):
        text = f"{anomaly}, {times} times"
        if anomaly in allowed:
            excused.append(text)
        else:
            groups = [group for word, group in GROUP_BY_WORD.items() if word in anomaly]
            problems[groups[0] if groups else FIVE_PROMISES[anomaly[0]]].append(text)
    return excused


def judge(options, report, exit_code, counts):
    """Prints each group's verdict, and gives a summary if all held."""
    is_outside = options.checker == "outside"
    excused = take_anomalies(report, ALLOWED_WITH_WRONG_CLOCKS if counts["wrong_clock"] else [])
    jobs = re.search(r"(\d+) jobs; calls by HTTP status", report)
    is_judged = bool(jobs) if is_outside else exit_code == 0
    if not is_outside and exit_code == 1:
        problems["the five promises"].append("see the report of `leaseflow verify` above")

    checked = [*FIVE_PROMISES.values(), *(GROUP_BY_WORD.values() if is_outside else [])]
    own = ["crashes", "recovery", "memory", HEALTHY_DATA] + [ENDURANCE] * options.endure
    for group in dict.fromkeys([*checked, *own, *problems]):
        if group in problems:
            result = "BROKEN: " + problems[group][0].split("\n")[0][:200]
        else:
            result = "held" if is_judged or group in own else "not checked"
        print(f"  {group:30} {result}")

    if problems:
        raise Broken(", ".join(sorted(problems)))
    assert is_judged, "the checker gave no verdict"
    seen = [f"{counts.total()} faults"] + ([f"{int(jobs[1]):,} jobs"] if jobs else [])
    if options.doctor and excused:
        seen.append("no forgeries, which need a history with no anomaly")
    elif options.doctor:
        assert exit_code == 0, "a forgery was missed, or something was never tried"
        seen.append("every forgery caught")
    return "; ".join(seen + [f"allowed by a wrong clock: {text}" for text in excused])
