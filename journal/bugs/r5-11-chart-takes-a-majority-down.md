# The chart's job took a store's majority down

**Found by** an independent check against a real API server.

| How it showed | Cause | Fix |
|---|---|---|
| The job deleted node 0 while node 1 was down | `kubectl wait` takes pods in turn and never looks back, and a deletion ignores the budget | Each step goes by one listing, and evicts the pod, so the API server decides. |
| After a dead node was replaced, no store pod could be evicted | The budget counted the dead pod for ever | It selects the members by name, and asks for all but one. |
| A rollback never replaced the pod that an upgrade had broken | The job waited for that pod too | It waits only for the others. |
| Under a quota, no store pod was made | The init container and the job had no resources | They have. |
| The job failed with a `kubectl` before 1.31 | `--for=create` | The job polls. |
| A tag of `20270110` became `2.027011e+07` | Helm reads numbers as floats | Such a tag is refused, and a variable's number is written whole. |
| A larger volume failed half of an upgrade | A StatefulSet's claims cannot change | The page has the steps. The upgrade still fails if they are skipped. |

A budget refuses to evict any of several pods that crash, as after an install with a bad setting. So the job deletes those itself, but only if all that are down are out of date and have no running container.
`unhealthyPodEvictionPolicy: AlwaysAllow` would also let a drain take a node that votes in most groups while another is down.

**Cost.** The job may list the namespace's pods. The chart's tests download Kubernetes's servers.

**Tests.** `packaging/helm-test/test_kubernetes.py`. The test of an upgrade under load now gives its dead node the new settings first, since the job would otherwise rightly replace it.
