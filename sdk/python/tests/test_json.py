"""What JSON would change in silence."""

import pytest

from leaseflow._json import from_json, to_json


def test_keys_that_json_would_merge_are_an_error():
    for merged in ({1: 5, "1": 7}, [{"a": {None: 5, "null": 7}}]):
        with pytest.raises(ValueError, match="merge"):
            to_json(merged)
    assert to_json({1: 5, "2": 7}) == '{"1":5,"2":7}'


def test_a_large_counter_is_read_exactly_however_it_was_spelled():
    read = from_json("[12345678901234567891.00, -1.2345678901234567891E19, 6.02e+23, 100.00]")
    assert repr(read) == "[12345678901234567891, -12345678901234567891, 6.02e+23, 100.0]"
