package leaseflow;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends a request to one worker after another, until it has a lasting answer.
 *
 * <p>Once any copy may have arrived, only an outcome settles it: a later refusal speaks for its own
 * copy alone. Its steps run one after another, on whichever thread ended the last.
 */
final class Call {
  /** How long the first worker gets. It doubles, so that slow work still finishes. */
  private static final long PATIENCE_MS_FIRST = 1000;

  private static final long PATIENCE_MS_MAX = 3_600_000;
  private static final long PAUSE_MS_FIRST = 5;
  private static final long PAUSE_MS_MAX = 500;

  /** Overload outlasts a fault, and each retry adds to it. */
  private static final long OVERLOAD_PAUSE_MS_FIRST = 100;

  private static final long OVERLOAD_PAUSE_MS_MAX = 2000;

  /**
   * A request leaves an overloaded worker after this many tries. The client stays, since moving all
   * of its keys is more work for a cluster that has too much.
   */
  private static final int OVERLOAD_TRIES = 3;

  /** An answer that is neither refused nor unknown, or else a {@link LeaseflowException}. */
  final CompletableFuture<Answer> answer = new CompletableFuture<>();

  private final Cluster cluster;
  private final long deadlineMs;
  private final Map<Host, String> failures = new HashMap<>();
  private volatile Request request;
  private long patienceMs = PATIENCE_MS_FIRST;
  private long pauseMs = PAUSE_MS_FIRST;
  private int overloads;
  private Routes.Route routed;

  /** Of the present attempt. It is null if none could be reached. */
  private Worker worker;

  private boolean hasMetSilence;
  private Answer last;

  // These are guarded by this, since another thread may stop the call.
  private int copiesInDoubt;
  private boolean isStopped;

  /** Whether the present attempt is among those copies. */
  private boolean hasLeft;

  Call(Cluster cluster, Request request, long deadlineMs) {
    this.cluster = cluster;
    this.request = request;
    this.deadlineMs = deadlineMs;
    routed = cluster.routes.choose(request);
    long neededMs = cluster.neededMs.getOrDefault(request.verb(), 0L);
    if (request.verb() == Verb.WATCH) {
      patienceMs = deadlineMs - Time.nowMs();
    } else if (request.verb() == Verb.HISTORY) {
      // It waits for the archive's next cuts.
      patienceMs = (deadlineMs - Time.nowMs()) / 4 * 3;
    } else if (neededMs > patienceMs) {
      // Some time is kept for another worker.
      patienceMs = Math.min(neededMs, (deadlineMs - Time.nowMs()) / 4 * 3);
    }
  }

  /** An interrupt stops the call, and is left set. */
  Answer await() {
    try {
      try {
        return answer.get();
      } catch (InterruptedException e) {
        fail("interrupted", "the thread was interrupted");
        Thread.currentThread().interrupt();
        return answer.join();
      }
    } catch (ExecutionException | CompletionException e) {
      // It was made on another thread, whose stack would tell the caller nothing.
      throw (RuntimeException) e.getCause().fillInStackTrace();
    }
  }

  /** Ends the call, unless it has ended. No copy leaves after this. */
  void fail(String code, String reason) {
    boolean isInDoubt;
    synchronized (this) {
      isStopped = true;
      isInDoubt = copiesInDoubt > 0;
    }
    answer.completeExceptionally(
        isInDoubt
            ? new UnknownException(code, reason, request.id())
            : new RefusedException(code, reason, null, null));
  }

  void step() {
    if (cluster.isClosed) {
      fail("interrupted", "the client is closed");
      return;
    }
    int turn = overloads / OVERLOAD_TRIES;
    int first = routed != null ? routed.index() : cluster.preferred.get();
    int index = (first + turn) % cluster.hosts.size();
    if (overloads > 0 && !cluster.budget.take()) {
      // With no token the last answer stands, for another pause.
      retry(index, false);
      return;
    }
    long sentMs = Time.nowMs();
    CompletableFuture.completedFuture(cluster.hosts.get(index))
        .thenCompose(host -> attempt(host, turn))
        .thenAccept(given -> take(given, index, sentMs))
        .exceptionally(
            bug -> {
              fail("unavailable", "the client has failed: " + bug);
              return null;
            });
  }

  private CompletableFuture<Answer> attempt(Host host, int turn) {
    int shift = turn / cluster.hosts.size();
    Worker picked = host.pick(shift);
    worker = routed != null && turn == 0 ? routed.worker() : picked;
    if (worker != null) {
      return attempt();
    }
    return host.reach(shift, deadlineMs)
        .thenCompose(
            reached -> {
              worker = reached.worker();
              return worker == null
                  ? CompletableFuture.completedFuture(reached.failure())
                  : attempt();
            });
  }

  /** A call in doubt stays with its cluster. */
  private CompletableFuture<Answer> attempt() {
    if (!isInDoubt() && cluster.home.passesOver(worker)) {
      return CompletableFuture.completedFuture(
          worker.silence(new IOException("its cluster is closed"), false));
    }
    if (isInDoubt() && worker.holdsBack(request)) {
      return CompletableFuture.completedFuture(
          worker.silence(new IOException("it has no batched connection"), false));
    }
    if (!isInDoubt() || request.cluster().isEmpty()) {
      request = request.to(cluster.home.clusterAt(worker));
    }
    return worker.attempt(request, patienceMs, deadlineMs, this::mayLeave);
  }

  private synchronized boolean isInDoubt() {
    return copiesInDoubt > 0;
  }

  private synchronized boolean mayLeave() {
    hasLeft = !isStopped;
    copiesInDoubt += hasLeft ? 1 : 0;
    return hasLeft;
  }

  /** Only a refusal shows that a copy had no effects. */
  private synchronized void account(Answer given) {
    copiesInDoubt -= hasLeft && given.status.equals("refused") ? 1 : 0;
    hasLeft = false;
  }

  private void take(Answer given, int index, long sentMs) {
    account(given);
    last = given;
    request = request.again();
    if (worker != null && request.cluster().isEmpty()) {
      request = request.to(worker.sighting.cluster);
    }
    if (given.advice != null) {
      cluster.routes.learn(given.advice);
    }
    if (!given.status.equals("refused") && !given.status.equals("unknown")) {
      cluster.budget.recordOutcome(overloads > 0);
      // Finding no events is quick, and says nothing of how long it takes to lease some.
      if (given.stream != null || (given.body != null && !given.body.path("events").isEmpty())) {
        cluster.neededMs.put(request.verb(), 2 * (Time.nowMs() - sentMs));
      }
      if (!answer.complete(given) && given.stream != null) {
        given.stream.close();
      }
    } else if (given.code.equals("id_reused")) {
      // This refusal speaks for every copy, since the id belongs to another request.
      Outcome original = given.original == null ? null : given.original.outcome(cluster.codec);
      answer.completeExceptionally(new RefusedException(given.code, given.message, original, null));
    } else if (given.status.equals("refused") && !Answer.isPassing(given.code)) {
      fail(given.code, given.message);
    } else if (!answer.isDone()) {
      // A caller that has lost interest says nothing about the worker.
      retry(index, true);
    }
  }

  private void retry(int index, boolean wasSent) {
    Host host = cluster.hosts.get(index);
    if (last.code.equals("overloaded")) {
      overloads += wasSent ? 1 : 0;
      pauseMs = Math.max(OVERLOAD_PAUSE_MS_FIRST, Math.min(pauseMs, OVERLOAD_PAUSE_MS_MAX));
    } else {
      // Requests that fail together move the preference only once.
      cluster.preferred.compareAndSet(index, (index + 1) % cluster.hosts.size());
      host.moveOnFrom(worker);
      if (worker != null) {
        cluster.home.noteFailure(worker);
      }
      routed = null;
      overloads = 0;
      pauseMs = Math.min(pauseMs, PAUSE_MS_MAX);
    }
    failures.put(host, last.message);
    long jitteredMs = ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1);
    boolean isOutOfTime = deadlineMs - Time.nowMs() <= jitteredMs;
    boolean hasTriedAll = failures.size() == cluster.hosts.size();
    // Silence does not show that an address is wrong.
    hasMetSilence |= last.code.equals("timeout");
    if ((isOutOfTime || (hasTriedAll && !hasMetSilence)) && !cluster.hasAnswered()) {
      String places = String.join(", or at ", failures.values());
      fail(
          "bad_address",
          "cannot reach a worker at "
              + places
              + "; check the address, and that the worker is running");
    } else if (isOutOfTime) {
      fail(last.code, last.message);
    } else if (!hasTriedAll && !host.hasAnswered()) {
      // A worker that has not been tried is no reason to wait.
      Time.after(0, this::step);
    } else {
      pauseMs *= 2;
      if (last.code.equals("timeout")) {
        patienceMs = Math.min(2 * patienceMs, PATIENCE_MS_MAX);
        if (request.verb() == Verb.RECEIVE || request.verb() == Verb.CHANGES) {
          cluster.neededMs.put(request.verb(), patienceMs);
        }
      }
      Time.after(jitteredMs, this::step);
    }
  }
}
