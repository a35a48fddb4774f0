"""Which servers a client believes."""

import os
import re
import ssl
from base64 import b64decode
from pathlib import Path
from tempfile import TemporaryDirectory

_BLOCK = re.compile(r"-----BEGIN ([^-\n]+)-----(.*?)-----END \1-----", re.DOTALL)


class Trust:
    """The authorities in a file, less what `revoked.pem` beside it has. Or the system's."""

    def __init__(self, file: str | os.PathLike[str] | None) -> None:
        # The program may change its directory. Links stay, since they may be swapped.
        self._file = Path(file).absolute() if file else None
        self.read()

    def read(self) -> None:
        try:
            blocks = _certificates(self._file) if self._file else []
        except ValueError as error:
            raise ssl.SSLError(0, str(error)) from None
        # Given no text at all, it would trust the system's.
        text = "".join(_encode(*it) for it in blocks) + "\n" if self._file else None
        try:
            if text and "-----BEGIN TRUSTED CERTIFICATE-----" in text:
                # OpenSSL reads these only from a file.
                with TemporaryDirectory() as folder:
                    clean = Path(folder, "ca.pem")
                    clean.write_text(text)
                    self.context = ssl.create_default_context(cafile=clean)
            else:
                self.context = ssl.create_default_context(cadata=text)
        except (ValueError, ssl.SSLError) as error:
            raise ssl.SSLError(0, f"{self._file} is not PEM in UTF-8") from error

    def check(self, shown: bytes) -> None:
        """Raises `OSError` if this certificate is revoked, or if that cannot be told."""
        revoked = self._file.with_name("revoked.pem") if self._file else None
        if revoked and revoked.exists():
            try:
                listed = _keys_in(revoked)
                is_listed = _public_key(shown) in listed
            except ValueError as error:
                raise ConnectionError(str(error)) from None
            if is_listed:
                raise ConnectionError("its certificate is revoked")


def _certificates(file: Path) -> list[tuple[str, bytes]]:
    """Each with its label. Any other block could be a revocation, unless it is of their keys."""
    # All that is not ASCII is a byte order mark, or is in a comment.
    text = file.read_text(encoding="ascii", errors="ignore")
    blocks, malformed = _BLOCK.findall(text), ValueError(f"{file} is not PEM in UTF-8")
    if "\0" in text or not text.count("-BEGIN ") == text.count("-END ") == len(blocks):
        raise malformed
    try:
        found = [(label, b64decode(it)) for label, it in blocks if label.endswith("CERTIFICATE")]
    except ValueError:
        raise malformed from None
    for label, _ in blocks:
        if not (found and label.endswith(("CERTIFICATE", "PRIVATE KEY", "PARAMETERS"))):
            raise ValueError(f"{file} has a block of {label}, and only certificates are read")
    return found


def _encode(label: str, certificate: bytes) -> str:
    text = ssl.DER_cert_to_PEM_cert(certificate)
    return text.replace(" CERTIFICATE", f" {label}") if label == "TRUSTED CERTIFICATE" else text


def _keys_in(file: Path) -> set[bytes]:
    keys = set()
    for number, (_, certificate) in enumerate(_certificates(file), 1):
        try:
            keys.add(_public_key(certificate))
        except ValueError:
            raise ValueError(f"in {file}, certificate number {number} cannot be read") from None
    return keys


def _public_key(certificate: bytes) -> bytes:
    """This is what is revoked, since one key may have many certificates."""
    fields, _ = _split(_split(certificate)[0])
    has_version = fields.startswith(b"\xa0")
    # Before it are also the serial number, algorithm, issuer, validity and subject.
    for _field in range(has_version + 5):
        _, fields = _split(fields)
    return _split(fields)[0]


def _split(der: bytes) -> tuple[bytes, bytes]:
    """The contents of the first element, and what follows it."""
    _tag, size = der[:2]
    start = 2 + max(size - 0x80, 0)
    end = start + int.from_bytes(der[2:start] or der[1:2], "big")
    if end > len(der):
        raise ValueError("a certificate is cut short")
    return der[start:end], der[end:]
