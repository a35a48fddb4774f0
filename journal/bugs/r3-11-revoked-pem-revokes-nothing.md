# A `revoked.pem` in base64 revoked nothing

**Found by** [an independent check of the certificate files](r2-new-comments-in-certificate-files.md).

**How it showed.** With the file in base64, as a secret store may give it, a revoked certificate was an administrator again. And the SDKs refused a `ca.pem` with a certificate that was commented out.

**Cause.** All four readers looked for markers anywhere, and took all other text for a comment.

**Options.** Decoding base64 would mend one encoding of many. Refusing only a file with no block would miss one that is partly wrapped. Taking a marker only at the start of a line
would pass over a whole file whose line breaks were lost after a first comment, and would refuse files that were joined with no last newline.

**Fix.** The four readers go through the file in order. A block begins a line, or follows another. Any other line is a comment, and in `revoked.pem` it must begin with `#`.
A comment that has a whole block in it is refused, and so is an end with no beginning. Each refusal names its line.
Clients also took a `revoked.pem` that was a link to nothing for an absent one. They now refuse it.

**Tests.** `crates/net/src/tls/samples` has 25 files and what each must give. The tests of the nodes and of all three SDKs read them.

**Cost.** A `revoked.pem` with OpenSSL's text between its blocks is refused until those lines are commented out.
