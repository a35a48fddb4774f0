# Python sent its token to a revoked key

**Found by** an independent check of the files of certificates.

**How it showed.** An outside authority renewed a certificate for the same key, and `revoked.pem` had only the first. Python believed the second.

**Cause.** It compared the signed part of the certificate.

**Fix.** It compares public keys, as the others do. So does `certs retire`, which compared whole certificates.

**Test.** The case "same key" of `test_each_block_of_revocations_is_understood_or_named`.
