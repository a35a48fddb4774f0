"""Expectations, and waiting for answers."""

import time

from ..lab import Answer, until

held, failed = [], []


def expect(what, is_so, seen=""):
    (held if is_so else failed).append(what)
    if not is_so:
        print(f"FAILED: {what}. Seen: {seen!s:.400}")


def insist(send, *arguments, **options):
    """Repeats a call until it has a final answer, for up to a minute."""

    def final():
        answer = send(*arguments, **options)
        return answer.status in (200, 404, 409, 410) and answer

    return until(final, 60) or Answer(None, "no final answer in a minute", {})


def timed(work, *arguments, **options):
    """Gives the result, and the seconds that it took."""
    start = time.monotonic()
    return work(*arguments, **options), time.monotonic() - start
