package leaseflow;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Which cluster a client talks to.
 *
 * <p>Two clusters know nothing of each other's ids, so one id would run in both. A client keeps to
 * the first cluster that it calls, and follows its URLs to another only once no address can be its
 * own cluster's. A call that is in doubt never follows.
 */
final class Home {
  private final List<Host> hosts;
  private final AtomicReference<String> cluster = new AtomicReference<>("");

  Home(List<Host> hosts) {
    this.hosts = hosts;
  }

  /** The cluster for a call that is not in doubt, and has come to this worker. */
  String clusterAt(Worker worker) {
    String own = cluster.get();
    String theirs = worker.sighting.cluster;
    if (theirs.isEmpty() || theirs.equals(own)) {
      return own;
    }
    List<Worker> remaining =
        hosts.stream()
            .flatMap(host -> host.workers().stream())
            .filter(it -> !own.isEmpty() && it.sighting.mayServe(own))
            .toList();
    // A later attempt goes by what they say.
    remaining.forEach(Worker::greet);
    if (remaining.isEmpty()) {
      cluster.compareAndSet(own, theirs);
    }
    return cluster.get();
  }
}
