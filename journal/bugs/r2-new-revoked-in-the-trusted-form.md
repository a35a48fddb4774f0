# The SDKs passed over a revocation in the trusted form

**Found by** an independent check of the SDKs' files of certificates.

**How it showed.** With a `revoked.pem` made by `openssl x509 -trustout`, each SDK sent its token to the revoked worker. Python also dropped an authority with a byte order mark, if the file had a trusted block.

**Cause.** The readers of the list took only plain blocks. For trusted authorities, Python gave OpenSSL the file as it was.

**Fix.** All three read both forms in the list. Python gives OpenSSL the cleaned text.

**Cost.** For trusted authorities, Python needs a temporary folder.

**Test.** Python's `test_an_authority_may_be_in_the_trusted_form`, Go's `TestEachBlockIsUnderstoodOrNamed`, and TypeScript's "each block in a file of certificates is understood or named".
