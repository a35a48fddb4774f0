"""Finds and runs those of the project's own tests that the list names.

A name is a Rust test's function, a test function of the Python, Go or Java SDK, or the path of a
file of other tests. They test this source tree, whatever LEASEFLOW_BIN says.
"""

import functools
import os
import re
import subprocess
from typing import NamedTuple

from .lab import ROOT, SDK_PYTHON
from .results import BROKEN, HELD, KNOWN_ISSUE, UNCLEAR

ATTRIBUTES = r"((?:^ *#\[.*\]\n)+) *(?:async )?fn (\w+)"
DECORATORS = r"((?:^@.*\n(?:^[ )].*\n)*)*)^def (test_\w+)"
NODE_FOLDERS = ["sdk/typescript/test", "docs/tests", "dashboard/test", "examples/*"]
# Files of tests that have a command of their own.
COMMANDS = {
    "sdk/typescript/test/types.ts": "npx tsc",
    "packaging/test": "make dist-test PROGRAM=target/release/leaseflow",
}


class Test(NamedTuple):
    language: str
    # It is expected to fail, and its suite passes only while it does.
    is_known_issue: bool = False


def matches(pattern, *globs):
    for path in (path for glob in globs for path in ROOT.glob(glob)):
        yield from re.findall(pattern, path.read_text(), re.MULTILINE)


@functools.cache
def find():
    """Every test that a row could name."""
    tests = {}
    for attributes, name in matches(ATTRIBUTES, "crates/**/*.rs", "tools/**/*.rs"):
        if re.search(r"#\[(\w+::)?test\b", attributes) and "#[ignore" not in attributes:
            tests[name] = Test("rust", "known issue" in attributes)
    for decorators, name in matches(DECORATORS, "sdk/python/tests/*.py"):
        tests[name] = Test("python", "xfail" in decorators)
    for _, name in matches(DECORATORS, "packaging/helm-test/test_*.py"):
        tests[name] = Test("chart")
    for name in matches(r"^func (Test\w+)\(t ", "sdk/go/*_test.go"):
        tests[name] = Test("go")
    for name in matches(r"^  void (\w+)\(", "sdk/java/src/test/java/leaseflow/*Test.java"):
        tests[name] = Test("java")
    for path in (path for folder in NODE_FOLDERS for path in ROOT.glob(f"{folder}/*.test.js")):
        tests[str(path.relative_to(ROOT))] = Test("node", path.name == "known-issues.test.js")
    return tests | {name: Test("command") for name in COMMANDS if (ROOT / name).exists()}


def passed_in_rust(names, log):
    words = ["cargo", "test", "--release", "--workspace", "--locked", "--no-fail-fast", "--"]
    done = subprocess.run(
        words + names, cwd=ROOT, stdout=subprocess.PIPE, stderr=log, text=True, check=False
    )
    log.write(done.stdout)
    for name in names:
        pattern = rf"^test (?:\S+::)?{name}(?: - should panic)? \.\.\. (ok|FAILED)"
        ends = re.findall(pattern, done.stdout, re.MULTILINE)
        yield name, "FAILED" not in ends if ends else None


def passed_alone(name, language, log):
    env = os.environ | {"LEASEFLOW_BIN": str(ROOT / "target/release/leaseflow")}
    if language in {"python", "chart"}:
        words = [SDK_PYTHON, "-B", "-m", "pytest", "-p", "no:cacheprovider", "-k", name]
        folder = ROOT / ("sdk/python" if language == "python" else "packaging/helm-test")
    elif language == "go":
        words, folder = ["go", "test", "-count=1", "-run", f"^{name}$", "."], ROOT / "sdk/go"
    elif language == "java":
        words, folder = ["mvn", "--batch-mode", "test", f"-Dtest=*#{name}"], ROOT / "sdk/java"
    elif language == "command":
        words, folder = COMMANDS[name].split(), ROOT
    else:
        words, folder = ["node", "--test", name], ROOT
    done = subprocess.run(words, cwd=folder, env=env, stdout=log, stderr=log, check=False)
    failure = 2 if language == "command" else 1
    return {0: True, 1: False, failure: False}.get(done.returncode)


def run(names, log):
    """Gives each test's verdict."""
    in_rust = [name for name in names if find()[name].language == "rust"]
    passed = dict(passed_in_rust(in_rust, log)) if in_rust else {}
    for name in names:
        test = find()[name]
        if name not in passed:
            passed[name] = passed_alone(name, test.language, log)
        on_passing = KNOWN_ISSUE if test.is_known_issue else HELD
        yield name, {True: on_passing, False: BROKEN, None: UNCLEAR}[passed[name]]
