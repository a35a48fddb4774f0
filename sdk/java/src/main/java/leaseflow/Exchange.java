package leaseflow;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;

/** One request in plain HTTP. It is sent at most once. */
final class Exchange {
  /** More than any answer needs, but for a history's page. */
  private static final int BODY_BYTES_MAX = 8 << 20;

  /** One line may have all that a transaction has deleted. */
  private static final int HISTORY_BYTES_MAX = 256 << 20;

  /** It may be sent three times, and a worker answers a head of over 64 KiB with a bare 4xx. */
  private static final int TARGET_BYTES_MAX = 30_000;

  /** A target up to this long is in Accept too, for a proxy that drops unknown headers. */
  private static final int REPEATED_TARGET_BYTES_MAX = 4096;

  private static final int BUFFER_BYTES = 16 << 10;

  private final Verb verb;
  private final CompletableFuture<Answer> answer = new CompletableFuture<>();
  private volatile long heardMs = Time.nowMs();
  private volatile ScheduledFuture<?> watch;

  /** While this has one, to close if the time runs out. */
  private final AtomicReference<Link> held = new AtomicReference<>();

  private Exchange(Verb verb) {
    this.verb = verb;
  }

  /**
   * Within {@code longestMs}, each piece of the answer renews the timeout, since events that were
   * given up on stay leased.
   */
  static CompletableFuture<Answer> send(
      Links links, String token, Request request, long timeoutMs, long longestMs) {
    String target = request.verb().target(request.subject());
    if (target.length() > TARGET_BYTES_MAX) {
      return CompletableFuture.completedFuture(
          Answer.problem("refused", "too_large", "a key or a name is far over its limit"));
    }
    Exchange exchange = new Exchange(request.verb());
    long endMs = Time.nowMs() + timeoutMs;
    Runnable sending = () -> exchange.run(links, target, token, request, endMs);
    // These wait at the worker, and so would keep the others out.
    switch (request.verb()) {
      case WATCH, RECEIVE, CHANGES -> Time.THREADS.execute(sending);
      default -> links.run(sending);
    }
    exchange.watch(timeoutMs, Time.nowMs() + longestMs);
    return exchange.answer.whenComplete(
        (answer, failure) -> {
          Optional.ofNullable(exchange.watch).ifPresent(it -> it.cancel(false));
          exchange.hangUp();
        });
  }

  /** Whether a request that ended so may have been read by the worker. */
  static boolean mayHaveArrived(Throwable failure) {
    return !(failure instanceof ConnectException);
  }

  /** What every request has. */
  static Map<String, String> headers(String target, String accepted, String token) {
    Map<String, String> headers = new HashMap<>(Map.of("Leaseflow-Target", target));
    boolean isShort = target.length() <= REPEATED_TARGET_BYTES_MAX;
    headers.put("Accept", accepted + (isShort ? "; target=\"" + target + "\"" : ""));
    if (!token.isEmpty()) {
      headers.put("Authorization", "Bearer " + token);
    }
    return headers;
  }

  private static Map<String, String> spell(
      String target, String token, Request request, long endMs) {
    boolean isFeed = request.verb() == Verb.CHANGES;
    // A last line is asked for, since a proxy may hide that a stream broke off.
    var headers = headers(target, isFeed ? "application/jsonl; end=marked, */*" : "*/*", token);
    headers.put("Leaseflow-Timeout-Ms", Long.toString(Worker.toldMs(endMs - Time.nowMs())));
    headers.put("Leaseflow-Heartbeat-Ms", isFeed ? Long.toString(FeedReader.HEARTBEAT_MS) : null);
    headers.put("Content-Type", request.body() == null ? null : "application/json");
    headers.put("Traceparent", request.traceparent());
    headers.put("Leaseflow-Seen", request.seen());
    headers.put("Idempotency-Key", request.verb() == Verb.RUN ? request.id().name() : null);
    if (request.id() != null && request.id().firstSent() != null) {
      headers.put("Leaseflow-First-Sent", Long.toString(request.id().firstSent().toEpochMilli()));
    }
    if (!request.cluster().isEmpty()) {
      headers.put("Leaseflow-Cluster", request.cluster());
      headers.merge("Accept", "; cluster=\"" + request.cluster() + "\"", String::concat);
    }
    headers.values().removeIf(Objects::isNull);
    return headers;
  }

  private void watch(long timeoutMs, long deadlineMs) {
    long leftMs = Math.min(heardMs + timeoutMs, deadlineMs) - Time.nowMs();
    if (leftMs <= 0) {
      answer.completeExceptionally(new TimeoutException());
    } else if (!answer.isDone()) {
      watch = Time.after(leftMs, () -> watch(timeoutMs, deadlineMs));
    }
  }

  private void run(Links links, String target, String token, Request request, long endMs) {
    if (answer.isDone()) {
      return;
    }
    try {
      Link idle = links.takeIdle();
      Link link = idle == null ? new Link(links.target) : idle;
      held.set(link);
      if (answer.isDone()) {
        return;
      } else if (idle == null) {
        link.connect(BUFFER_BYTES);
      }
      Link.Head head =
          link.ask(verb.method, target, spell(target, token, request, endMs), request.body());
      links.sighting.hear(head);
      boolean hasLines = head.get("content-type").startsWith("application/jsonl");
      if (verb == Verb.CHANGES && head.status() == 200 && hasLines) {
        feed(link, link.body(head));
        return;
      }
      Answer given = parse(head.status(), read(link.body(head)));
      if (held.getAndSet(null) != null) {
        links.give(link);
      }
      answer.complete(given);
    } catch (IOException | RuntimeException e) {
      answer.completeExceptionally(e);
    } finally {
      hangUp();
    }
  }

  private void hangUp() {
    Optional.ofNullable(held.getAndSet(null)).ifPresent(Link::close);
  }

  /** The link then belongs to the feed's reader. */
  private void feed(Link link, InputStream body) {
    Answer feed = new Answer();
    feed.stream = new Lines(link);
    held.set(null);
    if (answer.complete(feed)) {
      feed.stream.fill(body);
    }
    link.close();
  }

  private byte[] read(InputStream body) throws IOException {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    byte[] part = new byte[BUFFER_BYTES];
    for (int count = body.read(part); count >= 0; count = body.read(part)) {
      heardMs = Time.nowMs();
      whole.write(part, 0, count);
      if (whole.size() > (verb == Verb.HISTORY ? HISTORY_BYTES_MAX : BODY_BYTES_MAX)) {
        throw new IOException("it is not a Leaseflow worker (its answer has no end)");
      }
    }
    return whole.toByteArray();
  }

  private Answer parse(int status, byte[] body) throws IOException {
    String notAWorker = "it is not a Leaseflow worker (it answered " + status + ")";
    try {
      Answer parsed = Answer.of(Json.EXACT.readTree(body));
      if (isFromWorker(status, parsed)) {
        return parsed;
      }
    } catch (IOException e) {
      throw new IOException(notAWorker, e);
    }
    throw new IOException(notAWorker);
  }

  /**
   * False for a proxy's error page, which says nothing about effects, even in JSON. It may look
   * like the answer to another kind of call.
   */
  private boolean isFromWorker(int status, Answer parsed) {
    if (status == 200) {
      return switch (verb) {
        case GET -> parsed.body.has("value");
        case LIST -> parsed.body.path("keys").isArray();
        case HISTORY -> parsed.body.path("lines").isArray();
        case RECEIVE -> parsed.body.path("events").isArray();
        case WATCH -> parsed.body.path("digest").isTextual();
        case EXCHANGE -> parsed.body.path("token").isTextual();
        case CHANGES, GREET -> false;
        case RUN, OUTCOME, CANCEL -> parsed.status.equals("committed") && parsed.json != null;
        case ACK, LEASE, RELEASE -> parsed.status.equals("committed");
      };
    }
    return switch (parsed.status) {
      // Many other APIs have the same code.
      case "" ->
          status == 404
              && parsed.code.equals("not_found")
              && ((verb == Verb.GET && parsed.message.endsWith(" has no value"))
                  || (verb == Verb.OUTCOME && parsed.message.endsWith(" has no outcome yet")));
      case "aborted" -> status == 409 && verb != Verb.GREET;
      case "refused", "unknown" -> !parsed.code.isEmpty();
      default -> false;
    };
  }
}
