# One certificate with trust settings blocked every revocation

**Found by** an independent check of the files of certificates.

**How it showed.** With the output of `openssl x509 -addreject` in the authority's `revoked.pem`, `certs revoke bob` exited with 0, bob stayed an administrator, and no node could restart.

**Cause.** The reader kept the settings after the certificate. The command copied them unparsed, and nodes then refused the whole list.

**Fix.** A revocation is read without its settings. The authority reads both files as a node would before it copies them. A running node heeds each certificate that it can read, even in a list that it refuses. In `ca.pem` settings are still refused, now by name, since dropping them could trust an authority that they reject.

**Test.** `a_revocation_holds_in_any_form_of_certificate_and_beside_its_key`, `a_running_node_heeds_the_certificates_in_a_list_that_it_refuses`.
