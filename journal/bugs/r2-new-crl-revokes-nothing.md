# A CRL was taken, and revoked nothing

**Found by** an independent check of the files of certificates.

**How it showed.** With a CRL as `revoked.pem`, a node logged `using the new certificates`, and nodes and clients believed the revoked key. The SDKs also ignored the label `X509 CERTIFICATE`.

**Cause.** Every reader passed over labels that it did not know.

**Fix.** In `revoked.pem` and `ca.pem`, all read any label of a certificate, pass over a private key and its parameters if the file has a certificate, and refuse the rest by name. The cost is an upgrade step: a node with a CRL in either file no longer starts. Nothing checks that a private key belongs to one of the certificates.

**Test.** `a_block_that_is_not_understood_is_named_and_given_to_no_node`, Python's `test_each_block_of_revocations_is_understood_or_named`, Go's `TestEachBlockIsUnderstoodOrNamed`, and TypeScript's "each block in a file of certificates is understood or named".
