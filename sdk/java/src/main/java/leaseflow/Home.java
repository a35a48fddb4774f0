package leaseflow;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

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

  /**
   * Whether a call that is not in doubt should try elsewhere. A closed cluster's answer would put
   * it in doubt, and so keep it from an open one.
   */
  boolean passesOver(Worker worker) {
    if (!worker.sighting.isClosed) {
      return false;
    }
    String theirs = worker.sighting.cluster;
    List<Worker> others =
        workers()
            .filter(
                it -> it.sighting.mayServe(theirs) || Sighting.differ(theirs, it.sighting.cluster))
            .toList();
    if (others.isEmpty() && hosts.stream().noneMatch(host -> host.workers().isEmpty())) {
      return false;
    }
    // Any of them may have opened or closed since.
    Stream.concat(Stream.of(worker), others.stream()).forEach(Worker::greet);
    return true;
  }

  /** A run's answer does not say if its cluster has closed, which matters beside another. */
  void noteFailure(Worker worker) {
    if (workers().anyMatch(it -> Sighting.differ(worker.sighting.cluster, it.sighting.cluster))) {
      var unused = worker.greet();
    }
  }

  private Stream<Worker> workers() {
    return hosts.stream().flatMap(host -> host.workers().stream());
  }

  /** The cluster for a call that is not in doubt, and has come to this worker. */
  String clusterAt(Worker worker) {
    String own = cluster.get();
    String theirs = worker.sighting.cluster;
    if (theirs.isEmpty() || theirs.equals(own)) {
      return own;
    }
    List<Worker> remaining =
        workers().filter(it -> !own.isEmpty() && it.sighting.mayServe(own)).toList();
    // A later attempt goes by what they say.
    remaining.forEach(Worker::greet);
    if (own.isEmpty() || hosts.stream().noneMatch(host -> host.mayServe(own))) {
      cluster.compareAndSet(own, theirs);
    }
    return cluster.get();
  }
}
