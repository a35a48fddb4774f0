# The image and the systemd unit could not reach an archive

**Found by** an independent check of the archive, by hiding the machine's root certificates, and by reading the unit.

**Cause.** Neither the image nor the package brought `ca-certificates`, and the S3 client refuses to start with none. The unit made every folder read-only,
but for a private `/tmp` that is deleted at each stop.

**Fix.** The package depends on them, and the image installs its dependencies. The unit may write `/var/lib/leaseflow-archive`, has no `/tmp`, and reads `worker.env`.

**Test.** `packaging/debian/test-units` starts an archive there, and fails to elsewhere. It is part of `make dist-test`, and not of `make test`. No image has been built with this change.
