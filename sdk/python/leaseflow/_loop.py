"""The event loop on which the blocking clients of a process make their calls."""

import asyncio
import os
import selectors
import socket
import sys
import threading
from collections.abc import Coroutine, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Any, TypeVar

T = TypeVar("T")


class Loop(asyncio.SelectorEventLoop):
    """One that may share a real thread with the rest of the program, as it does under gevent.

    Python notes the running loop for each real thread. So whenever this one waits, and others may
    run, it puts back what they had there.
    """

    def __init__(self) -> None:
        self._pid = os.getpid()
        self._theirs: asyncio.AbstractEventLoop | None = None
        # Not a subclass, since gevent may replace the default after this module is loaded.
        selector = selectors.DefaultSelector()
        select = selector.select

        def select_unseen(timeout: float | None = None) -> Any:
            with self._unseen():
                return select(timeout)

        selector.select = select_unseen  # type: ignore[method-assign]
        super().__init__(selector)

    def run_forever(self) -> None:
        self._theirs = asyncio._get_running_loop()
        asyncio._set_running_loop(None)
        super().run_forever()

    @contextmanager
    def _unseen(self) -> Iterator[None]:
        asyncio._set_running_loop(self._theirs)
        try:
            yield
        finally:
            if os.getpid() != self._pid:
                # A greenlet survives a fork, and would take its parent's answers.
                threading.Event().wait()
            self._theirs = asyncio._get_running_loop()
            asyncio._set_running_loop(self)

    async def getaddrinfo(self, *args: Any, **options: Any) -> Any:
        """Looks the name up on a thread of its own, which nobody joins.

        Python joins a pool's threads at exit, and after a fork made in C it waits for ever.
        """
        found: Future[Any] = Future()
        found.set_running_or_notify_cancel()

        def look_up() -> None:
            try:
                found.set_result(socket.getaddrinfo(*args, **options))
            except Exception as error:  # noqa: BLE001 - the caller is given it
                found.set_exception(error)

        with self._unseen():
            threading.Thread(target=look_up, name="leaseflow", daemon=True).start()
        return await asyncio.wrap_future(found)


class LoopThread:
    """An event loop, which is started when it is first needed."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._thread: threading.Thread | None = None

    def wait(self, call: Coroutine[Any, Any, T]) -> T:
        with self._lock:
            if not self._loop:
                loop = Loop()
                self._thread = threading.Thread(
                    target=loop.run_forever, name="leaseflow", daemon=True
                )
                self._thread.start()
                self._loop = loop
        future = asyncio.run_coroutine_threadsafe(call, self._loop)
        try:
            return future.result()
        finally:
            # The wait may have been interrupted.
            future.cancel()

    def can_wait(self) -> bool:
        """What cleans up may be collected on the loop's own thread, or after that has stopped."""
        return threading.current_thread() is not self._thread and not sys.is_finalizing()


_threads: dict[int, LoopThread] = {}
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_threads.clear)


def own_thread() -> LoopThread:
    """This process's own. A fork made in C, as by uWSGI, runs none of Python's hooks.

    No lock is taken, since a thread that did not survive the fork may hold it.
    """
    pid = os.getpid()
    if pid not in _threads:
        # An ancestor's pid may be given out again.
        for ancestor in set(_threads) - {pid}:
            _threads.pop(ancestor, None)
        _threads.setdefault(pid, LoopThread())
    return _threads[pid]
