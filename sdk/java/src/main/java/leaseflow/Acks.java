package leaseflow;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one loop has to tell a worker about its events, until a worker has confirmed that. Each call
 * is retried by itself, beside the loop, since it may need a part of the store that is out.
 */
final class Acks implements AutoCloseable {
  /** Events that a loop goes past within this time share one acknowledgement. */
  private static final long GATHER_MS = 25;

  /** How long a loop waits for an acknowledgement before it receives again. */
  private static final long PATIENCE_MS = 1000;

  /** With so many calls unconfirmed, it waits until one is through. One delivery may make 60. */
  private static final int UNCONFIRMED_MAX = 128;

  /** How long a loop may outlast an interrupt. */
  private static final long PARTING_MS = 1000;

  /** One call: an acknowledgement, a retry or a release. */
  private static final class Report {
    final Request request;
    final List<String> acknowledged;
    boolean isWaitedFor;

    Report(Request request, List<String> acknowledged) {
      this.request = request;
      this.acknowledged = acknowledged;
    }
  }

  private final Cluster cluster;
  private final String topic;
  private final List<String> passed = new ArrayList<>();
  private final Map<Duration, List<Event<?>>> retries = new HashMap<>();
  private final Set<Report> unconfirmed = new HashSet<>();
  private boolean isGathering;
  private boolean isClosed;

  /** A failure that will not pass. */
  private LeaseflowException refusal;

  Acks(Cluster cluster, String topic) {
    this.cluster = cluster;
    this.topic = topic;
  }

  /** The loop has gone past this event. */
  synchronized void pass(Event<?> event) {
    if (event.retryDelay() == null) {
      passed.add(event.id());
    } else {
      retries.computeIfAbsent(event.retryDelay(), delay -> new ArrayList<>()).add(event);
    }
    if (!isGathering) {
      isGathering = true;
      Time.after(GATHER_MS, this::flush);
    }
  }

  synchronized void release(Collection<? extends Event<?>> events, JsonNode receipt) {
    if (!events.isEmpty()) {
      List<String> ids = events.stream().map(Event::id).toList();
      begin(Request.of(Verb.RELEASE, topic, Map.of("ids", ids, "receipt", receipt)), List.of());
    }
  }

  /** Returns when the loop may receive again, with the ids that it must then pass over. */
  synchronized Set<String> send() throws InterruptedException {
    flush();
    for (long endMs = Time.nowMs() + PATIENCE_MS; refusal == null; ) {
      long leftMs = endMs - Time.nowMs();
      if (unconfirmed.size() >= UNCONFIRMED_MAX) {
        wait();
      } else if (leftMs > 0 && !unconfirmed.stream().allMatch(report -> report.isWaitedFor)) {
        wait(leftMs);
      } else {
        unconfirmed.forEach(report -> report.isWaitedFor = true);
        return unconfirmed.stream()
            .flatMap(report -> report.acknowledged.stream())
            .collect(Collectors.toSet());
      }
    }
    throw refusal;
  }

  /** Gives each call a last while. If that is lost, its events are only offered again. */
  @Override
  public synchronized void close() {
    flush();
    boolean isInterrupted = Thread.interrupted();
    long endMs = Time.nowMs() + (isInterrupted ? PARTING_MS : cluster.timeoutMs);
    for (long leftMs; !unconfirmed.isEmpty() && (leftMs = endMs - Time.nowMs()) > 0; ) {
      try {
        wait(leftMs);
      } catch (InterruptedException e) {
        isInterrupted = true;
        endMs = Math.min(endMs, Time.nowMs() + PARTING_MS);
      }
    }
    isClosed = true;
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void flush() {
    isGathering = false;
    if (!passed.isEmpty()) {
      begin(Request.ack(topic, passed), List.copyOf(passed));
    }
    retries.forEach((delay, events) -> begin(Request.lease(topic, delay, events), List.of()));
    passed.clear();
    retries.clear();
  }

  private void begin(Request request, List<String> acknowledged) {
    Report report = new Report(request, acknowledged);
    unconfirmed.add(report);
    insist(report);
  }

  private void insist(Report report) {
    cluster
        .call(report.request)
        .answer
        .whenComplete((answer, failure) -> end(report, (LeaseflowException) failure));
  }

  private synchronized void end(Report report, LeaseflowException failure) {
    // Events that are not released come again when their leases end.
    boolean matters = failure != null && report.request.verb() != Verb.RELEASE;
    if (matters && !isClosed && cluster.outlasts(failure)) {
      Time.after(EventLoop.WAIT_MS, () -> insist(report));
      return;
    }
    refusal = matters ? failure : refusal;
    unconfirmed.remove(report);
    notifyAll();
  }
}
