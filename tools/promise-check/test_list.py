"""The list names only checks that exist, and a row's verdict is no better than its checks'."""

import pytest

from promise_check import own_tests, report, rows, runner
from promise_check.parts import PARTS, Part
from promise_check.results import BROKEN, HELD, KNOWN_ISSUE, UNCLEAR, Result

ROWS = rows.read()


def test_the_rows_are_numbered_in_order_and_none_is_gone():
    assert [row.number for row in ROWS] == [f"P{n + 1}" for n in range(max(len(ROWS), 122))]


def test_every_row_names_checks_and_all_of_them_exist():
    existing = PARTS.keys() | own_tests.find().keys()
    assert [row.number for row in ROWS if not row.checks] == []
    missing = [(row.number, name) for row in ROWS for name in row.checks if name not in existing]
    assert missing == [], "rename these in docs/promise-list.md too"


def test_a_row_with_a_part_that_nothing_checks_holds_only_in_part():
    row = rows.Row("P1", "", ["a"], unchecked="the 10 s")
    assert report.judge(row, [Result("a", HELD, "commit")])[0] == report.IN_PART


def test_every_part_is_named_by_a_row():
    assert PARTS.keys() - {check for row in ROWS for check in row.checks} == set()


@pytest.mark.parametrize(
    ("first", "second", "verdict"),
    [
        ([HELD], [HELD], HELD),
        ([HELD], [], report.IN_PART),
        ([], [], report.NOT_CHECKED),
        ([HELD], [UNCLEAR], UNCLEAR),
        ([HELD], [UNCLEAR, HELD], HELD),
        ([HELD], [KNOWN_ISSUE], KNOWN_ISSUE),
        ([KNOWN_ISSUE], [BROKEN], BROKEN),
        ([HELD], [BROKEN, HELD], BROKEN),
    ],
)
def test_a_row_holds_only_if_every_check_ran_and_none_ever_failed(first, second, verdict):
    results = [Result("a", it, "commit") for it in first]
    results += [Result("b", it, "commit") for it in second]
    assert report.judge(rows.Row("P1", "", ["a", "b"]), results)[0] == verdict


@pytest.mark.parametrize(
    ("exit_code", "last_line", "verdict"),
    [
        (1, "BROKEN: 1 commits survive, 4 at most once", HELD),
        (1, "BROKEN: recovery", BROKEN),
        (0, "held: 4 faults", BROKEN),
        (2, "COULD NOT TELL: 1 commits survive", UNCLEAR),
    ],
)
def test_a_sabotage_must_be_caught_as_lost_commits(exit_code, last_line, verdict):
    assert runner.interpret(PARTS["sabotage:old-disks"], exit_code, last_line)[0] == verdict


@pytest.mark.parametrize(
    ("exit_code", "last_line", "verdict"),
    [
        (1, "BROKEN: 1 of 1 expectations", KNOWN_ISSUE),
        (0, "held: 1 expectations", BROKEN),
        (2, "COULD NOT TELL: AssertionError()", UNCLEAR),
        (1, "ImportError: cannot import name", UNCLEAR),
    ],
)
def test_a_known_issue_passes_only_while_its_bug_shows(
    exit_code: int, last_line: str, verdict: str
) -> None:
    assert runner.interpret(Part([], is_known_issue=True), exit_code, last_line)[0] == verdict
