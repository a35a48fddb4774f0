# Packages and containers

Trying Leaseflow took Rust and a build of 40 CPU-minutes. These are mostly reasons, not measurements.

## One program, packed four ways

Stripped and compressed, the program is 13 to 19 MB. That is small enough to go inside each SDK's own package.

| Way | Why not |
|---|---|
| A script that downloads the program at install | It needs a host, and fails behind a mirror. |
| One npm package for each platform, chosen by another | It needs a registry, and we have one platform. |
| maturin, cargo-deb or nfpm | Each is another tool to install for what `wheel`, `npm pack` and `dpkg-deb` do in ten lines. |
| A static build on musl | It would run on older systems, but needs a second C++ toolchain, and every measurement is on glibc. Not tried. |

The wheel was first tagged with the builder's glibc, 2.36. auditwheel showed that 2.35 is enough, which is the difference
between having Ubuntu 22.04 and not, so it now chooses the tag.

Debian's custom is to restart a service when it is upgraded. Ours does not, since an unattended upgrade could reach
a majority of the store in the same minute.

## Who says that a cluster is new

A store node cannot tell a new disk from a lost one, so `--create` is [an operator's word](start-up-rule.md). Kubernetes
has no step that runs once for each volume.

| Way | Verdict |
|---|---|
| Create whenever the volume is empty | Three lost volumes would come back as a healthy cluster with no data. |
| A Job for each volume | The Jobs would decide where the volumes are, and finished pods repel no others, so all three could land in one zone. |
| A setting that the operator removes afterwards | It is the first way again, once somebody forgets. |
| **A setting that holds a deadline** | Chosen. Forgetting it does no harm. |

The marker is an `emptyDir` in memory. On the host it would survive a rolling restart too, but it could also be left behind, and later
vouch for an old copy of the volume. Without it a restarted node asks a leader, and was ready in 1.1 s with little data.
