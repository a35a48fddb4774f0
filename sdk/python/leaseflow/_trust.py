"""Which servers a client believes.

A block begins at the start of a line, or just after another. Any other text is a comment. But it
could be revocations in another encoding, so in `revoked.pem` it must begin with `#`.
"""

import os
import re
import ssl
from base64 import b64decode
from pathlib import Path
from tempfile import TemporaryDirectory

# A block, or else the rest of a line.
_PIECE = re.compile(
    r"-----BEGIN ([^-\n]+)-----((?:(?!-----).)*)-----END \1-----|[^ \t\n\f\ufeff][^\n]*", re.DOTALL
)
# As where a file's line breaks were lost. A comment that only names the markers has none.
_BLOCK_IN_A_LINE = re.compile("-----BEGIN [^-]+-----[^-]{64,}-----END ")


class Trust:
    """The authorities in a file, less what `revoked.pem` beside it has. Or the system's."""

    def __init__(self, file: str | os.PathLike[str] | None) -> None:
        # The program may change its directory. Links stay, since they may be swapped.
        self._file = Path(file).absolute() if file else None
        self.read()

    def read(self) -> None:
        try:
            blocks = _certificates(self._file, False) if self._file else []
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
        # As at a node, an authority in the file need not be a root.
        self.context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN

    def check(self, shown: bytes) -> None:
        """Raises `OSError` if this certificate is revoked, or if that cannot be told."""
        revoked = self._file.with_name("revoked.pem") if self._file else None
        # A link that leads nowhere is a list that cannot be read.
        if revoked and (revoked.is_symlink() or revoked.exists()):
            try:
                listed = _keys_in(revoked)
                is_listed = _public_key(shown) in listed
            except ValueError as error:
                raise ConnectionError(str(error)) from None
            if is_listed:
                raise ConnectionError("its certificate is revoked")


def _certificates(file: Path, is_of_revocations: bool) -> list[tuple[str, bytes]]:
    """Each with its label. Any other block could be a revocation, unless it is of their keys."""
    text, blocks = file.read_text(encoding="utf-8", errors="replace"), []
    if "\0" in text:
        raise ValueError(f"{file} is not PEM in UTF-8: it has zero bytes")
    for piece in _PIECE.finditer(text):
        if block := _block_of(piece):
            blocks.append(block)
        elif fault := _fault_in(piece[0], is_of_revocations):
            line = text.count("\n", 0, piece.start()) + 1
            raise ValueError(f"{file} is not PEM in UTF-8: line {line} {fault}")
    found = [block for block in blocks if block[0].endswith("CERTIFICATE")]
    for label, _ in blocks:
        if not (found and label.endswith(("CERTIFICATE", "PRIVATE KEY", "PARAMETERS"))):
            raise ValueError(f"{file} has a block of {label}, and only certificates are read")
    return found


def _block_of(piece: re.Match[str]) -> tuple[str, bytes] | None:
    if not (label := piece[1]):
        return None
    try:
        return label, b64decode("".join(piece[2].split()), validate=True)
    except ValueError:
        # An encrypted key has headers.
        return (label, b"") if label.endswith("PRIVATE KEY") else None


def _fault_in(text: str, is_of_revocations: bool) -> str | None:
    if text.startswith("-----BEGIN "):
        return "begins a block that is damaged or cut short"
    if text.startswith("-----END "):
        return "ends a block that did not begin at the start of a line"
    if _BLOCK_IN_A_LINE.search(text):
        return "has a block after other text; give that a line of its own"
    if is_of_revocations and not text.startswith("#"):
        advice = "if the file is in base64, decode it; begin any comment with #"
        return f"is neither in a block nor a comment; {advice}"
    return None


def _encode(label: str, certificate: bytes) -> str:
    text = ssl.DER_cert_to_PEM_cert(certificate)
    return text.replace(" CERTIFICATE", f" {label}") if label == "TRUSTED CERTIFICATE" else text


def _keys_in(file: Path) -> set[bytes]:
    keys = set()
    for number, (_, certificate) in enumerate(_certificates(file, True), 1):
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
