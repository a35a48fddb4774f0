package leaseflow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A loop over a topic's events. The lease bounds one event, however many the loop has taken.
 *
 * <p>The loop takes about a second's work, under a lease that is longer by the time that it lets
 * events wait. It gives an event out only within that time, so each has its whole lease left. It
 * releases the events that it has not reached by then, for any consumer to take.
 */
final class EventLoop<T> {
  /** How long a worker waits for events, which is within the time that it is given to answer. */
  static final long WAIT_MS = 500;

  /** A loop takes what it can handle in this time. */
  private static final long WORK_MS = 1000;

  /** A few quick events say little about the next thousand. */
  private static final int GROWTH_MAX = 8;

  /** How long after it was asked for an event may be given out. A slow cluster needs more. */
  private static final long EVENT_WAIT_MS_MIN = 1500;

  private static final long EVENT_WAIT_MS_MAX = 60_000;

  /** For the acknowledgement to arrive, and for the error of the store's clock. */
  private static final long LEASE_MARGIN_MS = 500;

  private final Cluster cluster;
  private final String topic;
  private final Class<T> type;
  private long askedMs;
  private long askedUnixMs;

  EventLoop(Cluster cluster, String topic, Class<T> type) {
    this.cluster = cluster;
    this.topic = topic;
    this.type = type;
  }

  Request receiving(long max, long leaseMs) {
    return Request.of(
        Verb.RECEIVE, topic, Map.of("max", max, "leaseMs", leaseMs, "waitMs", WAIT_MS));
  }

  List<Event<T>> events(Answer answer) {
    return Json.items(answer.body.get("events"))
        .map(it -> new Event<>(it, cluster.codec, type))
        .toList();
  }

  <E extends Exception> void run(ReceiveOptions options, Handler<Event<T>, E> handler)
      throws E, InterruptedException {
    try (Acks acks = new Acks(cluster, topic)) {
      for (long size = 1, waitMs = EVENT_WAIT_MS_MIN; ; ) {
        Set<String> handled = acks.send();
        askedMs = Time.nowMs();
        askedUnixMs = System.currentTimeMillis();
        long leaseMs =
            Math.min(
                options.lease().toMillis() + waitMs + LEASE_MARGIN_MS,
                ReceiveOptions.LEASE_MAX.toMillis());
        Answer answer = receive(size, leaseMs);
        if (answer != null && !answer.body.get("events").isEmpty()) {
          long tookMs = ageMs();
          Deque<Event<T>> waiting = new ArrayDeque<>(events(answer));
          waiting.removeIf(event -> handled.contains(event.id()));
          long given = 0;
          try {
            for (; !waiting.isEmpty() && ageMs() < waitMs; given++) {
              endIfInterrupted();
              Event<T> event = waiting.remove();
              handler.handle(event);
              // A handler that is interrupted often sets the flag again and returns, unfinished.
              endIfInterrupted();
              acks.pass(event);
            }
          } finally {
            acks.release(waiting, answer.body.path("receipt"));
          }
          long fitting = given * WORK_MS / Math.max(ageMs() - tookMs, 1);
          size =
              Math.max(
                  1,
                  Math.min(Math.min(fitting, options.max()), Math.max(size, given * GROWTH_MAX)));
          waitMs = Math.min(Math.max(2 * tookMs + WORK_MS, EVENT_WAIT_MS_MIN), EVENT_WAIT_MS_MAX);
        }
      }
    }
  }

  private static void endIfInterrupted() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  /** Null after a failure that will pass. */
  private Answer receive(long size, long leaseMs) throws InterruptedException {
    try {
      return cluster.await(receiving(size, leaseMs), cluster.timeoutMs);
    } catch (LeaseflowException e) {
      if (!cluster.outlasts(e)) {
        throw e;
      }
      Thread.sleep(WAIT_MS);
      return null;
    }
  }

  /** By both clocks. The steady one stops while a machine sleeps, and the other may be set back. */
  private long ageMs() {
    return Math.max(Time.nowMs() - askedMs, System.currentTimeMillis() - askedUnixMs);
  }
}
