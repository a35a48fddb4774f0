package leaseflow;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A client of a whole Leaseflow cluster. Make one, and share it between threads.
 *
 * <p>Every run has an id, and is retried under it on other workers until its timeout, so it takes
 * effect at most once. Calls that are made together travel together. A run that fails throws {@link
 * AbortedException}, {@link RefusedException} or {@link UnknownException}. Only after the last can
 * it have effects.
 *
 * <p>Each call has a twin that gives a future. Cancelling that ends the retries, or the loop, and
 * does not cancel work that has been sent.
 */
public final class Client implements AutoCloseable {
  private static final int PAGE_KEYS = 1000;

  /** How long each request waits for a change, and so how long a frozen worker goes unnoticed. */
  private static final long WATCH_WAIT_MS = 10_000;

  private final Cluster cluster;
  private final Executor executor;

  Client(Cluster cluster, Executor executor) {
    this.cluster = cluster;
    this.executor = executor;
  }

  /** A client of the cluster that {@code LEASEFLOW_URL} names. */
  public static Client fromEnvironment() {
    return builder().build();
  }

  /** Settings to change, and then to build a client from. */
  public static Config builder() {
    return new Config();
  }

  /** Runs a workflow or a query under a new id, and gives what it returned. */
  public <T> T run(String workflow, Object arguments, Class<T> result) {
    return run(workflow, arguments, result, RunOptions.DEFAULT);
  }

  /** Runs a workflow at most once for this id. */
  public <T> T run(String workflow, Object arguments, Class<T> result, Id id) {
    return run(workflow, arguments, result, RunOptions.DEFAULT.withId(Objects.requireNonNull(id)));
  }

  /** Runs a workflow with these options. */
  public <T> T run(String workflow, Object arguments, Class<T> result, RunOptions options) {
    return running(workflow, arguments, result, options).await();
  }

  /** The twin of {@link #run(String, Object, Class)}. */
  public <T> CompletableFuture<T> runAsync(String workflow, Object arguments, Class<T> result) {
    return runAsync(workflow, arguments, result, RunOptions.DEFAULT);
  }

  /** The twin of {@link #run(String, Object, Class, Id)}. */
  public <T> CompletableFuture<T> runAsync(
      String workflow, Object arguments, Class<T> result, Id id) {
    return runAsync(
        workflow, arguments, result, RunOptions.DEFAULT.withId(Objects.requireNonNull(id)));
  }

  /** The twin of {@link #run(String, Object, Class, RunOptions)}. */
  public <T> CompletableFuture<T> runAsync(
      String workflow, Object arguments, Class<T> result, RunOptions options) {
    return later(() -> running(workflow, arguments, result, options));
  }

  /** A key's value, strictly serializably. Ask for {@code Json.class} to tell null from none. */
  public <T> Optional<T> get(String key, Class<T> type) {
    return getting(key, type).await();
  }

  /** The twin of {@link #get}. */
  public <T> CompletableFuture<Optional<T>> getAsync(String key, Class<T> type) {
    return later(() -> getting(key, type));
  }

  /** An id's outcome, if it has one yet. */
  public Optional<Outcome> outcome(Id id) {
    return deciding(Verb.OUTCOME, id).await();
  }

  /** The twin of {@link #outcome}. */
  public CompletableFuture<Optional<Outcome>> outcomeAsync(Id id) {
    return later(() -> deciding(Verb.OUTCOME, id));
  }

  /** Aborts an id for good unless it has an outcome, and gives the outcome either way. */
  public Outcome cancel(Id id) {
    return deciding(Verb.CANCEL, id).map(Optional::orElseThrow).await();
  }

  /** The twin of {@link #cancel}. */
  public CompletableFuture<Outcome> cancelAsync(Id id) {
    return later(() -> deciding(Verb.CANCEL, id).map(Optional::orElseThrow));
  }

  /** Visits keys in order. It is not a snapshot. The client's timeout is for each page. */
  public <E extends Exception> void list(Listing listing, Handler<Listing.Entry, E> visit)
      throws E, InterruptedException {
    String start = listing.start();
    int pageKeys = PAGE_KEYS;
    for (long left = listing.limit(); left > 0; ) {
      String query =
          Text.query(
              "prefix",
              listing.prefix(),
              "start",
              start,
              "limit",
              Math.min(left, pageKeys),
              "reverse",
              listing.reverse(),
              "values",
              listing.values());
      JsonNode page = cluster.await(Request.of(Verb.LIST, query), cluster.timeoutMs).body;
      for (int index = 0; index < page.get("keys").size(); index++) {
        Json value = Json.of(page.path("values").get(index), cluster.codec);
        visit.handle(new Listing.Entry(page.get("keys").get(index).asText(), value));
      }
      start = page.path("next").textValue();
      pageKeys = page.path("nextLimit").asInt(PAGE_KEYS);
      left = start == null ? 0 : left - page.get("keys").size();
    }
  }

  /** The twin of {@link #list}, on a thread of its own. */
  public CompletableFuture<Void> listAsync(Listing listing, Handler<Listing.Entry, ?> visit) {
    return aside(visit, it -> list(listing, it));
  }

  /**
   * Hands over a query's result now, and again whenever it has changed, through any outage. It may
   * skip results, and never goes back. It ends with an interrupt, an abort, a lasting refusal, or
   * whatever the handler throws.
   */
  public <T, E extends Exception> void watch(
      String query, Object arguments, Class<T> result, Handler<T, E> handler)
      throws E, InterruptedException {
    byte[] encoded = encode(arguments);
    for (String seen = ""; ; ) {
      Answer answer;
      try {
        answer =
            cluster.await(
                new Request(Verb.WATCH, Text.whole(query), encoded, null, null, seen, false),
                WATCH_WAIT_MS);
      } catch (LeaseflowException e) {
        if (!cluster.outlasts(e)) {
          throw e;
        }
        Thread.sleep(EventLoop.WAIT_MS);
        continue;
      }
      if (answer.status.equals("aborted")) {
        throw new AbortedException(answer.code, answer.message, null);
      }
      // A frame has the body as its value.
      JsonNode body =
          answer.body != null
              ? answer.body
              : new Json(answer.json, Codec.jackson(Json.EXACT)).as(JsonNode.class);
      if (!body.get("digest").asText().equals(seen)) {
        seen = body.get("digest").asText();
        handler.handle(Json.of(body.get("result"), cluster.codec).as(result));
      }
    }
  }

  /** The twin of {@link #watch}, on a thread of its own. */
  public <T> CompletableFuture<Void> watchAsync(
      String query, Object arguments, Class<T> result, Handler<T, ?> handler) {
    return aside(handler, it -> watch(query, arguments, result, it));
  }

  /**
   * Hands over a topic's events as they come, through any outage, and acknowledges each once the
   * handler returns. It ends with an interrupt, a lasting refusal, or whatever the handler throws.
   * The event in hand is then offered again.
   */
  public <T, E extends Exception> void consume(
      String topic, Class<T> type, Handler<Event<T>, E> handler) throws E, InterruptedException {
    consume(topic, type, ReceiveOptions.DEFAULT, handler);
  }

  /** The same, with these options. */
  public <T, E extends Exception> void consume(
      String topic, Class<T> type, ReceiveOptions options, Handler<Event<T>, E> handler)
      throws E, InterruptedException {
    new EventLoop<>(cluster, topic, type).run(options, handler);
  }

  /** The twin of {@link #consume(String, Class, Handler)}, on a thread of its own. */
  public <T> CompletableFuture<Void> consumeAsync(
      String topic, Class<T> type, Handler<Event<T>, ?> handler) {
    return consumeAsync(topic, type, ReceiveOptions.DEFAULT, handler);
  }

  /** The same, with these options. */
  public <T> CompletableFuture<Void> consumeAsync(
      String topic, Class<T> type, ReceiveOptions options, Handler<Event<T>, ?> handler) {
    return aside(handler, it -> consume(topic, type, options, it));
  }

  /** Leases some events. If there are none, it first waits for up to half a second. */
  public <T> List<Event<T>> receive(String topic, Class<T> type, ReceiveOptions options) {
    return receiving(topic, type, options).await();
  }

  /** The twin of {@link #receive}. */
  public <T> CompletableFuture<List<Event<T>>> receiveAsync(
      String topic, Class<T> type, ReceiveOptions options) {
    return later(() -> receiving(topic, type, options));
  }

  /** Makes events' leases end this long from now. Gives the ids of those that are lost. */
  public List<String> lease(String topic, Duration lease, Collection<? extends Event<?>> events) {
    return leasing(topic, lease, events).await();
  }

  /** The twin of {@link #lease}. */
  public CompletableFuture<List<String>> leaseAsync(
      String topic, Duration lease, Collection<? extends Event<?>> events) {
    return later(() -> leasing(topic, lease, events));
  }

  /** Removes events for good. A repeat or an unknown id is no error. */
  public void ack(String topic, Collection<String> ids) {
    cluster.call(Request.ack(topic, ids)).await();
  }

  /** The twin of {@link #ack}. */
  public CompletableFuture<Void> ackAsync(String topic, Collection<String> ids) {
    return later(() -> new Pending<>(cluster.call(Request.ack(topic, ids)), answer -> null));
  }

  /**
   * Hands over each line of the change feed, once and in order. Unless it follows, it ends at a cut
   * that has every commit acknowledged before it began, or once it has tried in vain to resume for
   * the client's timeout.
   *
   * @throws GapException at a gap
   */
  public <E extends Exception> void changes(Feed feed, Handler<Feed.Line, E> handler)
      throws E, InterruptedException {
    new FeedReader(cluster, feed).run(handler);
  }

  /** The twin of {@link #changes}, on a thread of its own. */
  public CompletableFuture<Void> changesAsync(Feed feed, Handler<Feed.Line, ?> handler) {
    return aside(handler, it -> changes(feed, it));
  }

  /** Hands over each line of one key's history, oldest first. The timeout is for each page. */
  public <E extends Exception> void history(History history, Handler<History.Line, E> handler)
      throws E, InterruptedException {
    String after = null;
    do {
      String query =
          Text.query(
              "name",
              history.key(),
              "since_unix_ms",
              FeedReader.unixMs(history.since()),
              "until_unix_ms",
              FeedReader.unixMs(history.until()),
              "after",
              after,
              "limit",
              PAGE_KEYS);
      JsonNode page = cluster.await(Request.of(Verb.HISTORY, query), cluster.timeoutMs).body;
      for (JsonNode line : page.get("lines")) {
        handler.handle(History.Line.of(line, cluster.codec));
      }
      after = page.path("next").textValue();
    } while (after != null);
  }

  /** The twin of {@link #history}, on a thread of its own. */
  public CompletableFuture<Void> historyAsync(History history, Handler<History.Line, ?> handler) {
    return aside(handler, it -> history(history, it));
  }

  /** Closes the client's connections. A call that was in flight may end as unknown. */
  @Override
  public void close() {
    cluster.close();
  }

  /** A call that has begun, and what its answer means. */
  private record Pending<T>(Call call, Function<Answer, T> meaning) {
    T await() {
      return meaning.apply(call.await());
    }

    <U> Pending<U> map(Function<T, U> next) {
      return new Pending<>(call, meaning.andThen(next));
    }
  }

  private byte[] encode(Object arguments) {
    try {
      return arguments instanceof Json json ? json.bytes() : cluster.codec.encode(arguments);
    } catch (IOException e) {
      throw new RefusedException("bad_request", String.valueOf(e.getMessage()), null, e);
    }
  }

  private <T> Pending<T> running(
      String workflow, Object arguments, Class<T> result, RunOptions options) {
    Id id = options.id() == null ? Id.random() : options.id();
    String trace = options.traceparent();
    // Tracing is no reason to fail a call.
    boolean isTraced =
        trace != null && !trace.isEmpty() && trace.length() <= 256 && Text.isVisibleAscii(trace);
    Request request =
        new Request(
            Verb.RUN,
            Text.whole(workflow),
            encode(arguments),
            id,
            isTraced ? trace : null,
            null,
            options.id() == null);
    long timeoutMs =
        options.timeout() == null ? cluster.timeoutMs : Time.boundedMs(options.timeout());
    return new Pending<>(
        cluster.call(request, timeoutMs),
        answer -> {
          if (answer.status.equals("aborted")) {
            throw new AbortedException(answer.code, answer.message, id);
          }
          return new Json(answer.json, cluster.codec).as(result);
        });
  }

  private <T> Pending<Optional<T>> getting(String key, Class<T> type) {
    return new Pending<>(
        cluster.call(Request.of(Verb.GET, key)),
        answer -> Optional.ofNullable(answer.json).map(it -> new Json(it, cluster.codec).as(type)));
  }

  private Pending<Optional<Outcome>> deciding(Verb verb, Id id) {
    return new Pending<>(
        cluster.call(Request.about(verb, id)),
        answer -> Optional.ofNullable(answer.outcome(cluster.codec)));
  }

  private <T> Pending<List<Event<T>>> receiving(
      String topic, Class<T> type, ReceiveOptions options) {
    EventLoop<T> loop = new EventLoop<>(cluster, topic, type);
    return new Pending<>(
        cluster.call(loop.receiving(options.max(), options.lease().toMillis())), loop::events);
  }

  private Pending<List<String>> leasing(
      String topic, Duration lease, Collection<? extends Event<?>> events) {
    return new Pending<>(
        cluster.call(Request.lease(topic, lease, events)),
        answer -> Json.items(answer.body.path("lost")).map(JsonNode::asText).toList());
  }

  private <T> CompletableFuture<T> later(Supplier<Pending<T>> begin) {
    Pending<T> pending;
    try {
      pending = begin.get();
    } catch (RefusedException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<T> future =
        pending.call().answer.handleAsync((answer, failure) -> pending.await(), executor);
    future.whenComplete(
        (value, failure) -> {
          if (!pending.call().answer.isDone()) {
            pending.call().fail("interrupted", "the future was cancelled");
          }
        });
    return future;
  }

  private interface Loop<T> {
    void run(Handler<T, Exception> handler) throws Exception;
  }

  private static <T> CompletableFuture<Void> aside(Handler<T, ?> handler, Loop<T> loop) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    Handler<T, Exception> untilCancelled =
        item -> {
          handler.handle(item);
          // The handler may have swallowed the interrupt, and left its work undone.
          if (future.isDone()) {
            throw new InterruptedException();
          }
        };
    Thread thread =
        Time.daemon(
            "loop",
            () -> {
              try {
                loop.run(untilCancelled);
                future.complete(null);
              } catch (Exception | Error e) {
                future.completeExceptionally(e);
              }
            });
    thread.start();
    future.whenComplete(
        (value, failure) -> {
          if (!Thread.currentThread().equals(thread)) {
            thread.interrupt();
          }
        });
    return future;
  }
}
