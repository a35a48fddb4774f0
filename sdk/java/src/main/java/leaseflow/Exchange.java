package leaseflow;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;

/** One request in plain HTTP. It is one copy, since the JDK's client repeats no POST by itself. */
final class Exchange {
  /** More than any answer needs. */
  private static final int BODY_BYTES_MAX = 8 << 20;

  /** It may be sent three times, and a worker answers a head of over 64 KiB with a bare 4xx. */
  private static final int TARGET_BYTES_MAX = 30_000;

  /** A target up to this long is in Accept too, for a proxy that drops unknown headers. */
  private static final int REPEATED_TARGET_BYTES_MAX = 4096;

  private final Verb verb;
  private final CompletableFuture<Answer> answer = new CompletableFuture<>();
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private volatile long heardMs = Time.nowMs();
  private volatile ScheduledFuture<?> watch;

  private Exchange(Verb verb) {
    this.verb = verb;
  }

  /**
   * Within {@code longestMs}, each piece of the answer renews the timeout, since events that were
   * given up on stay leased.
   */
  static CompletableFuture<Answer> send(
      HttpClient http, String url, String token, Request request, long timeoutMs, long longestMs) {
    String target = request.verb().target(request.subject());
    if (target.length() > TARGET_BYTES_MAX) {
      return CompletableFuture.completedFuture(
          Answer.problem("refused", "too_large", "a key or a name is far over its limit"));
    }
    Exchange exchange = new Exchange(request.verb());
    var sending = http.sendAsync(spell(url, target, token, request, timeoutMs), exchange::read);
    sending.whenComplete(
        (response, failure) -> {
          if (failure != null) {
            exchange.answer.completeExceptionally(failure);
          } else if (!exchange.answer.complete(response.body()) && response.body().stream != null) {
            response.body().stream.close();
          }
        });
    exchange.watch(timeoutMs, Time.nowMs() + longestMs);
    return exchange.answer.whenComplete(
        (answer, failure) -> {
          Optional.ofNullable(exchange.watch).ifPresent(it -> it.cancel(false));
          if (failure != null) {
            sending.cancel(true);
          }
        });
  }

  /** Whether a request that ended so may have been read by the worker. */
  static boolean mayHaveArrived(Throwable failure) {
    return !(failure instanceof ConnectException
        || failure instanceof HttpConnectTimeoutException
        || failure instanceof SSLHandshakeException);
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

  private static HttpRequest spell(
      String url, String target, String token, Request request, long timeoutMs) {
    boolean isFeed = request.verb() == Verb.CHANGES;
    // A last line is asked for, since a proxy may hide that a stream broke off.
    var headers = headers(target, isFeed ? "application/jsonl; end=marked, */*" : "*/*", token);
    headers.put("Leaseflow-Timeout-Ms", Long.toString(Worker.toldMs(timeoutMs)));
    headers.put("Leaseflow-Heartbeat-Ms", isFeed ? Long.toString(FeedReader.HEARTBEAT_MS) : null);
    headers.put("Content-Type", request.body() == null ? null : "application/json");
    headers.put("Traceparent", request.traceparent());
    headers.put("Leaseflow-Seen", request.seen());
    headers.put("Idempotency-Key", request.verb() == Verb.RUN ? request.id().name() : null);
    if (request.id() != null && request.id().firstSent() != null) {
      headers.put("Leaseflow-First-Sent", Long.toString(request.id().firstSent().toEpochMilli()));
    }
    headers.values().removeIf(Objects::isNull);
    HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(url + target));
    headers.forEach(builder::header);
    byte[] body = request.body() == null ? new byte[0] : request.body();
    return builder
        .method(request.verb().method, HttpRequest.BodyPublishers.ofByteArray(body))
        .build();
  }

  private void watch(long timeoutMs, long deadlineMs) {
    long leftMs = Math.min(heardMs + timeoutMs, deadlineMs) - Time.nowMs();
    if (leftMs <= 0) {
      answer.completeExceptionally(new TimeoutException());
    } else if (!answer.isDone()) {
      watch = Time.after(leftMs, () -> watch(timeoutMs, deadlineMs));
    }
  }

  private HttpResponse.BodySubscriber<Answer> read(HttpResponse.ResponseInfo head) {
    boolean hasLines =
        head.headers().firstValue("Content-Type").orElse("").startsWith("application/jsonl");
    if (verb == Verb.CHANGES && head.statusCode() == 200 && hasLines) {
      return HttpResponse.BodySubscribers.mapping(
          new Lines(),
          lines -> {
            Answer feed = new Answer();
            feed.stream = lines;
            return feed;
          });
    }
    return HttpResponse.BodySubscribers.mapping(
        HttpResponse.BodySubscribers.ofByteArrayConsumer(part -> part.ifPresent(this::take)),
        end -> parse(head.statusCode()));
  }

  private void take(byte[] part) {
    heardMs = Time.nowMs();
    if (body.size() > BODY_BYTES_MAX) {
      answer.completeExceptionally(
          new IOException("it is not a Leaseflow worker (its answer has no end)"));
    } else {
      body.writeBytes(part);
    }
  }

  private Answer parse(int status) {
    String notAWorker = "it is not a Leaseflow worker (it answered " + status + ")";
    try {
      Answer parsed = Answer.of(Json.EXACT.readTree(body.toByteArray()));
      if (isFromWorker(status, parsed)) {
        return parsed;
      }
    } catch (IOException e) {
      throw new CompletionException(new IOException(notAWorker, e));
    }
    throw new CompletionException(new IOException(notAWorker));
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
