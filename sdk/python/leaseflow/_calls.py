"""The calls that a program makes, as plans that either client can follow."""

import json
import os
import re
import ssl
import time
import uuid
from collections.abc import Iterable
from typing import Any
from urllib.parse import quote, urlencode

from ._answers import AbortedError, Event, LeaseflowError, Outcome, RefusedError, outcome_of
from ._http import Body, Request
from ._workers import PASSING_CODES, Plan, T, Workers

URL_DEFAULT = "http://127.0.0.1:7400"
TIMEOUT_S_DEFAULT = 10.0
PAGE_KEYS = 1000
EVENTS_MAX_DEFAULT = 100
LEASE_S_DEFAULT = 30.0
# Within the time that a worker is given to answer.
RECEIVE_WAIT_S = 0.5
VISIBLE_ASCII = re.compile("[!-~]+")

Urls = str | Iterable[str] | None
File = str | os.PathLike[str] | None


class Calls:
    def __init__(self, urls: Urls, token: str | None, ca_file: File, timeout_s: float) -> None:
        if urls is None:
            urls = os.environ.get("LEASEFLOW_URL") or URL_DEFAULT
        token = token or os.environ.get("LEASEFLOW_TOKEN")
        # HTTP's own complaint would print the token.
        if token and not VISIBLE_ASCII.fullmatch(token):
            raise ValueError("a token is made of visible ASCII characters, with no line break")
        self.workers = Workers(urls.split(",") if isinstance(urls, str) else list(urls), token)
        self.tls = None
        if any(worker.is_secure for worker in self.workers.all):
            ca_file = ca_file or os.environ.get("LEASEFLOW_CA") or None
            self.tls = ssl.create_default_context(cafile=ca_file)
        self._timeout_s = timeout_s

    def run(
        self,
        name: str,
        args: Any,
        id: str | None,
        first_sent_ms: int | None,
        timeout_s: float | None,
    ) -> Plan[Any]:
        id = uuid.uuid4().hex if id is None else id
        if not VISIBLE_ASCII.fullmatch(id):
            raise RefusedError("bad_request", "an id must be made of visible ASCII characters")
        first_sent_ms = first_sent_ms or time.time_ns() // 1_000_000
        headers = {"content-type": "application/json", "idempotency-key": id}
        headers |= _dated(first_sent_ms)
        sending = json.dumps(args, allow_nan=False, ensure_ascii=False, separators=(",", ":"))
        request = Request("POST", f"/v1/workflows/{_encode(name)}", headers, sending.encode())
        body = yield from self._settle(request, timeout_s, id, first_sent_ms)
        if body["status"] == "aborted":
            raise AbortedError(body["code"], body["message"])
        return body["result"]

    def get(self, key: str, default: Any, timeout_s: float | None) -> Plan[Any]:
        body = yield from self._settle(Request("GET", f"/v1/keys/{_encode(key)}"), timeout_s)
        return body.get("value", default)

    def page(
        self, prefix: str, start: str, timeout_s: float | None
    ) -> Plan[tuple[list[str], str | None]]:
        query = urlencode({"prefix": prefix, "start": start, "limit": PAGE_KEYS})
        body = yield from self._settle(Request("GET", f"/v1/keys?{query}"), timeout_s)
        return body["keys"], body["next"]

    def outcome(
        self, id: str, first_sent_ms: int | None, timeout_s: float | None
    ) -> Plan[Outcome | None]:
        request = Request("GET", f"/v1/outcomes/{_encode(id)}", _dated(first_sent_ms))
        body = yield from self._settle(request, timeout_s, id, first_sent_ms)
        return outcome_of(body) if "status" in body else None

    def cancel(self, id: str, first_sent_ms: int | None, timeout_s: float | None) -> Plan[Outcome]:
        request = Request("POST", f"/v1/outcomes/{_encode(id)}/cancel", _dated(first_sent_ms))
        return outcome_of((yield from self._settle(request, timeout_s, id, first_sent_ms)))

    def receive(
        self, topic: str, max: int, lease_s: float, timeout_s: float | None
    ) -> Plan[list[Event]]:
        ask = {"max": max, "leaseMs": round(lease_s * 1000), "waitMs": round(RECEIVE_WAIT_S * 1000)}
        body = yield from self._settle(_to_topic(topic, "receive", ask), timeout_s)
        return [Event(event["id"], event["value"]) for event in body["events"]]

    def ack(self, topic: str, ids: Iterable[str], timeout_s: float | None) -> Plan[None]:
        yield from self._settle(_to_topic(topic, "ack", {"ids": list(ids)}), timeout_s)

    def _settle(
        self,
        request: Request,
        timeout_s: float | None,
        id: str | None = None,
        first_sent_ms: int | None = None,
    ) -> Plan[Body]:
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        return self.workers.settle(request, timeout_s, id, first_sent_ms)


def outlast(plan: Plan[T]) -> Plan[T | None]:
    """Pauses and gives `None` after an error that will pass."""
    try:
        return (yield from plan)
    except LeaseflowError as error:
        if error.code not in PASSING_CODES:
            raise
    yield RECEIVE_WAIT_S
    return None


def _to_topic(topic: str, verb: str, body: Body) -> Request:
    path, headers = f"/v1/topics/{_encode(topic)}/{verb}", {"content-type": "application/json"}
    return Request("POST", path, headers, json.dumps(body).encode())


def _dated(first_sent_ms: int | None) -> dict[str, str]:
    return {"leaseflow-first-sent": str(first_sent_ms)} if first_sent_ms else {}


def _encode(text: str) -> str:
    return quote(text, safe="")
