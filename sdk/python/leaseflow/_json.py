"""JSON that changes no value in silence."""

import json
import math
from decimal import Decimal
from typing import Any

# From here a workflow writes a number with an exponent, and with no more than so many digits.
FLOAT_MIN = 1e21
FLOAT_DIGITS_MAX = 17

_encode = json.JSONEncoder(allow_nan=False, ensure_ascii=False, separators=(",", ":")).encode


def to_json(value: Any) -> str:
    text = _encode(value)
    _check_names(value)
    return text


def _check_names(value: Any) -> None:
    """`1` and `"1"` are two keys of a dict, and one name in JSON."""
    if isinstance(value, dict):
        for name, member in value.items():
            if not isinstance(name, str) and _encode(name) in value:
                raise ValueError(f"JSON would merge the keys {name!r} and {_encode(name)!r}")
            _check_names(member)
    elif isinstance(value, (list, tuple)):
        for item in value:
            _check_names(item)


def _number(text: str) -> float | int:
    """A counter beyond 2^53 may have been imported with a point or an exponent."""
    rounded = float(text)
    if not 2**53 <= abs(rounded) < math.inf:
        return rounded
    mantissa, _, exponent = text.lower().partition("e")
    digits = mantissa.replace(".", "").strip("-0")
    is_float = exponent and abs(rounded) >= FLOAT_MIN and len(digits) <= FLOAT_DIGITS_MAX
    exact = Decimal(text)
    return rounded if is_float or exact != int(exact) else int(exact)


from_json = json.JSONDecoder(parse_float=_number).decode
