"""A JWT that is replaced while it is being exchanged."""

import asyncio

import pytest

from leaseflow._token_file import TokenFile


@pytest.mark.parametrize("latest, code", [("new.jwt", "unavailable"), ("old.jwt", "forbidden")])
def test_a_refused_exchange_is_final_only_if_the_file_still_has_that_jwt(tmp_path, latest, code):
    async def exchange(_):
        path.write_text(latest)
        return {"status": "refused", "code": "forbidden", "message": ""}

    async def main():
        await file.renew(exchange, was_refused=False)

    (path := tmp_path / "token").write_text("old.jwt")
    file = TokenFile(path)
    asyncio.run(main())
    assert file.failure["code"] == code
