package leaseflow;

import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;

/**
 * The workers behind one URL: one for each address of its host.
 *
 * <p>Each is still checked against the URL's name, and only the name server adds one. Nothing is
 * sent to an address until it has answered as a worker does. So a wrong address is told from a lost
 * answer, and certainly had no effects.
 */
final class Host {
  private static final long LOOKUP_INTERVAL_MS = 10_000;
  private static final long LOOKUP_INTERVAL_MS_AFTER_FAILURE = 1000;

  /** How long an address has to itself, before the next is greeted beside it. */
  private static final long HEAD_START_MS = 250;

  interface NameServer {
    InetAddress[] addressesOf(String name) throws IOException;
  }

  /** A worker that has answered, or else why none has. */
  record Reached(Worker worker, Answer failure) {}

  private final Worker named;
  private final NameServer nameServer;

  // These are guarded by this. The preferred worker is first.
  private final List<Worker> workers = new ArrayList<>();
  private final Set<Worker> gone = new HashSet<>();
  private long lookedUpMs = Long.MIN_VALUE / 2;
  private List<InetAddress> lastFound = List.of();
  private boolean isClosed;

  /** The addresses that were known before a rest, until the lookup after it ends. */
  private List<InetAddress> rested = List.of();

  /** One that is under way. It gives any failure. */
  private CompletableFuture<Answer> lookup;

  Host(Worker named, NameServer nameServer) {
    this.named = named;
    this.nameServer = nameServer;
    if (named.ip != null) {
      workers.add(named);
    }
  }

  /** Whether any of its addresses ever has. */
  boolean hasAnswered() {
    return named.hasUrlAnswered.get();
  }

  /** It may while it waits to hear if it still has the addresses that it knew. */
  synchronized boolean mayServe(String cluster) {
    return !rested.isEmpty() || workers.stream().anyMatch(it -> it.sighting.mayServe(cluster));
  }

  synchronized List<Worker> workers() {
    return List.copyOf(workers);
  }

  /** The worker that is {@code shift} after the preferred one, or null if it has not answered. */
  synchronized Worker pick(int shift) {
    lookUpAfter(LOOKUP_INTERVAL_MS);
    Worker worker = workers.isEmpty() ? null : workers.get(shift % workers.size());
    return worker != null && worker.sighting.hasAnswered ? worker : null;
  }

  /** Greets one address after another from there, until one answers or none will. */
  CompletableFuture<Reached> reach(int shift, long deadlineMs) {
    Map<Worker, CompletableFuture<Answer>> asked = new LinkedHashMap<>();
    synchronized (this) {
      lookUpAfter(LOOKUP_INTERVAL_MS);
      if (lookup != null) {
        asked.put(named, lookup);
      }
    }
    return race(asked, shift, Time.nowMs(), deadlineMs);
  }

  private CompletableFuture<Reached> race(
      Map<Worker, CompletableFuture<Answer>> asked, int shift, long askedMs, long deadlineMs) {
    // What has ended by now is seen below, and what ends later wakes the next round.
    var pending = new ArrayList<>(asked.values().stream().filter(it -> !it.isDone()).toList());
    Worker next = null;
    synchronized (this) {
      for (int step = 0; step < workers.size(); step++) {
        int index = (shift + step) % workers.size();
        Worker worker = workers.get(index);
        boolean isNext = next == null && !asked.containsKey(worker);
        next = isNext ? worker : next;
        if (worker.sighting.hasAnswered && (isNext || asked.containsKey(worker))) {
          Collections.rotate(workers, workers.get(0).sighting.hasAnswered ? 0 : -index);
          return CompletableFuture.completedFuture(new Reached(worker, null));
        }
      }
    }
    if (next != null) {
      asked.put(next, next.greet());
      pending.add(asked.get(next));
    }
    long lastAskedMs = next == null ? askedMs : Time.nowMs();
    long leftMs = Math.min(deadlineMs, lastAskedMs + Worker.GREETING_MS) - Time.nowMs();
    if (pending.isEmpty() || leftMs <= 0) {
      return CompletableFuture.completedFuture(new Reached(null, summary(asked)));
    }
    var any = CompletableFuture.anyOf(pending.toArray(CompletableFuture<?>[]::new));
    return Time.within(any, Math.min(leftMs, HEAD_START_MS), null)
        .thenCompose(ignored -> race(asked, shift, lastAskedMs, deadlineMs));
  }

  private static Answer summary(Map<Worker, CompletableFuture<Answer>> asked) {
    List<Answer> failures =
        asked.entrySet().stream()
            .map(it -> it.getValue().getNow(it.getKey().silence(new TimeoutException(), false)))
            .filter(Objects::nonNull)
            .toList();
    boolean isLate = failures.stream().anyMatch(it -> it.code.equals("timeout"));
    String places = String.join(", or at ", failures.stream().map(it -> it.message).toList());
    return Answer.problem("refused", isLate ? "timeout" : "unavailable", places);
  }

  /** Requests that fail together move the preference only once. The worker may be null. */
  synchronized void moveOnFrom(Worker worker) {
    if (worker != null) {
      worker.failedMs = Time.nowMs();
      Collections.rotate(workers, workers.indexOf(worker) == 0 ? -1 : 0);
    }
    if (!workers.isEmpty()) {
      lookUpAfter(LOOKUP_INTERVAL_MS_AFTER_FAILURE);
    }
  }

  /** The worker that knows itself by this URL, or null. */
  synchronized Worker find(String url) {
    if (!url.equals(named.url) && workers.stream().noneMatch(it -> url.equals(it.ipUrl))) {
      return null;
    }
    lookUpAfter(LOOKUP_INTERVAL_MS);
    var found = workers.stream().filter(it -> url.equals(it.url) || url.equals(it.ipUrl)).toList();
    return found.stream()
        .filter(it -> it.sighting.hasAnswered)
        .findFirst()
        .orElseGet(() -> found.isEmpty() ? null : found.get(randomBelow(found.size())));
  }

  void close() {
    List<Worker> all;
    synchronized (this) {
      isClosed = true;
      all = new ArrayList<>(workers);
      all.addAll(gone);
    }
    all.forEach(Worker::close);
  }

  /** No call waits for a lookup while there are addresses, and one that fails leaves them. */
  private void lookUpAfter(long intervalMs) {
    if (named.ip != null || lookup != null) {
      return;
    }
    long ageMs = Time.nowMs() - lookedUpMs;
    if (ageMs > Links.IDLE_MS_MAX) {
      rest();
    }
    if (ageMs >= intervalMs || workers.isEmpty()) {
      lookup = CompletableFuture.supplyAsync(this::lookUp, Time.THREADS);
    }
  }

  /** After so long a rest the name may have moved, so calls wait to hear. */
  synchronized void rest() {
    if (!workers.isEmpty()) {
      rested = workers.stream().filter(it -> it.sighting.isKnown()).map(it -> it.ip).toList();
      adopt(List.of());
    }
  }

  private Answer lookUp() {
    List<InetAddress> found = null;
    Answer failure = null;
    try {
      found = List.of(nameServer.addressesOf(named.name));
    } catch (IOException | RuntimeException e) {
      failure = named.silence(e, false);
    }
    synchronized (this) {
      lastFound = found == null ? lastFound : found;
      if (!isClosed) {
        adopt(lastFound);
      }
      rested = List.of();
      lookup = null;
      lookedUpMs = Time.nowMs();
    }
    return failure;
  }

  /** A new worker takes a random place, so each gets its share of the running clients. */
  private void adopt(List<InetAddress> ips) {
    Set<InetAddress> unknown = new HashSet<>(ips);
    for (Worker worker : List.copyOf(workers)) {
      if (!unknown.remove(worker.ip)) {
        workers.remove(worker);
        gone.add(worker);
        worker.failedMs = Time.nowMs();
        // Its calls have had time to end by then.
        Time.after(Links.IDLE_MS_MAX, () -> retire(worker));
      }
    }
    for (InetAddress ip : unknown) {
      Worker worker = new Worker(named, ip);
      worker.sighting.wasKnown = rested.contains(ip);
      workers.add(randomBelow(workers.size() + 1), worker);
    }
  }

  private void retire(Worker worker) {
    worker.close();
    synchronized (this) {
      gone.remove(worker);
    }
  }

  private static int randomBelow(int count) {
    return ThreadLocalRandom.current().nextInt(count);
  }
}
