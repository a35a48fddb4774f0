# Text outside the blocks of a certificate file is misjudged

**Found by** an independent check of the stricter reading of `ca.pem` and `revoked.pem` (`c6ecccf9`).

**How it shows.** The Go and TypeScript SDKs refuse a `ca.pem` with a certificate that is commented out with `#`. They took it before that commit. A comment such as `# ---BEGIN prod---` stopped all three SDKs, in one run.
Also in one run, a `revoked.pem` with no PEM markers, such as one that is still wrapped in base64, counted as empty. The command and the SDKs then trusted the revoked key, as they did before that commit.

**Cause.** The SDKs count a marker anywhere in a line as the start of a block, and every reader takes text outside blocks for a comment.

**Fixed** [since](r3-11-revoked-pem-revokes-nothing.md).
