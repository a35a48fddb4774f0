"""One key's history, from a real archive."""

from datetime import datetime

import pytest

from leaseflow import AbortedError, RefusedError


def test_a_history_has_each_change_and_abort_over_several_pages(
    client, cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr("leaseflow._async.PAGE_KEYS", 2)
    cluster.operate("archive", "start", f"file://{tmp_path}/archive")
    for _ in range(3):
        client.run("increment", {"keys": ["told/é"]})
    with pytest.raises(AbortedError):
        client.run("regret", [["get", "told/é"]])
    *lines, aborted = client.history("told/é")
    assert [line["changes"] for line in lines] == [
        [{"before": {"value": count} if count else {}, "after": {"value": count + 1}}]
        for count in range(3)
    ]
    assert aborted["aborted"] == "regretted"
    at_ms = round(datetime.fromisoformat(lines[2]["at"].replace("Z", "+00:00")).timestamp() * 1000)
    fed = [line for line in client.changes(since_ms=at_ms, until_ms=at_ms) if "changes" in line]
    assert fed[-1]["cursor"] == lines[2]["cursor"]
    with pytest.raises(RefusedError, match="cursor_expired"):
        list(client.history("told/é", since_ms=1))
