"""Which servers a client believes."""

import os
import ssl
from pathlib import Path
from tempfile import TemporaryDirectory


class Trust:
    """The authorities in a file, less what `revoked.pem` beside it has. Or the system's."""

    def __init__(self, file: str | os.PathLike[str] | None) -> None:
        # The program may change its directory. Links stay, since they may be swapped.
        self._file = Path(file).absolute() if file else None
        self.read()

    def read(self) -> None:
        try:
            # Given no text at all, it would trust the system's.
            text = _read_pem(self._file) + "\n" if self._file else None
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
                is_listed = any(_signed_part(it) in shown for it in _certificates(revoked))
            except (ValueError, IndexError):
                raise ConnectionError(f"{revoked} is not PEM in UTF-8") from None
            if is_listed:
                raise ConnectionError("its certificate is revoked")


def _read_pem(file: Path) -> str:
    """All that is not ASCII is a byte order mark, or is in a comment."""
    text = file.read_text(encoding="ascii", errors="ignore")
    if "\0" in text:
        raise ValueError("it is not text")
    return text


def _certificates(file: Path) -> list[bytes]:
    begin, end = "-----BEGIN CERTIFICATE-----", "-----END CERTIFICATE-----"
    blocks = _read_pem(file).replace(" TRUSTED ", " ").split(begin)[1:]
    return [ssl.PEM_cert_to_DER_cert(begin + it[: it.index(end)] + end) for it in blocks]


def _signed_part(certificate: bytes) -> bytes:
    """Anybody can respell an ECDSA signature, but not what it signs."""
    return _contents(_contents(certificate))


def _contents(der: bytes) -> bytes:
    """Of the first element."""
    start = 2 + max(der[1] - 0x80, 0)
    return der[start : start + int.from_bytes(der[2:start] or der[1:2], "big")]
