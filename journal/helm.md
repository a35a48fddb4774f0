# A Helm chart

**The problem.** The manifests had no settings for the archive, no scraping and no zones, their workers could not start in an IPv6 pod, and store nodes were upgraded by a loop in a shell.

**Restarting store nodes.** The pods must start in parallel, since after a full restart none is ready until all have started. A rolling update then deletes the last pod even while another is down.

| Option | Verdict |
|---|---|
| `OrderedReady` | The first pod waits for the others, and they for it. |
| A `preStop` hook that waits for the peers | The pod is deleted anyway once its grace ends. |
| An operator | Far more than one loop needs. |
| **`OnDelete`, and a job after each upgrade** | Chosen. It needs an image with `kubectl`, and leave to delete those pods alone. |

**Creation stays a person's step.** `.Release.IsInstall` is true for every `helm template`, and so under Argo CD, and after a release's record is lost. An empty volume would then pass for a new cluster.

**Zones** come from the pod's own label, which Kubernetes copies from its machine. A StatefulSet for each zone would work on older versions, but would rename every pod and volume.

**The headless service is a second one**, so that [clients find every worker](every-address.md). A service's address cannot be taken away, so the move from the manifests would have had to delete the first under its clients.
