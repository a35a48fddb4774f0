# Python refused an authority in the trusted form

## How it showed

An independent check of the clients gave Python a file from `openssl x509 -addtrust`, which it used to take.

## Cause

To allow for byte order marks it had begun to pass the text, and OpenSSL reads `TRUSTED CERTIFICATE` blocks only from a file.

## Fix

Python passes such a file by name. Node already took it. Go never had, and now takes each such block whose settings allow servers.

## Cost

None.

## Test

"An authority may be in the trusted form" in Python and TypeScript, and `TestACAFileMayHaveTrustSettings`.
