"""Files of certificates as people save them. The nodes and the other SDKs read the same samples."""

import shutil
from pathlib import Path

import pytest

from leaseflow._trust import Trust, _certificates, _keys_in

SAMPLES = Path(__file__).parents[3] / "crates/net/src/tls/samples"
LINES = (SAMPLES / "expected.txt").read_text().splitlines()


@pytest.mark.parametrize("line", [line for line in LINES if not line.startswith("#")])
def test_each_sample_gives_its_certificates_or_the_cause_of_its_refusal(line):
    name, *expected = line.split(" | ")
    for read, choices in zip([lambda file: _certificates(file, False), _keys_in], expected):
        try:
            count = len(read(SAMPLES / name))
        except ValueError as error:
            assert any(it in str(error) for it in choices.split(" or ") if not it.isdigit())
        else:
            assert str(count) in choices.split(" or ")


def test_a_list_of_revocations_that_is_a_link_to_nothing_is_not_taken_for_none(tmp_path):
    trust = Trust(shutil.copy(SAMPLES / "clean.pem", tmp_path / "ca.pem"))
    (tmp_path / "revoked.pem").symlink_to("gone")
    with pytest.raises(OSError, match=r"revoked\.pem"):
        trust.check(_certificates(SAMPLES / "clean.pem", False)[0][1])
