package leaseflow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each call, in the batched protocol and in plain HTTP. */
@Timeout(300)
class CallsTest {
  private static TestCluster cluster;

  record Account(String owner, long cents) {}

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = new TestCluster(dir);
    cluster.operate("archive", "start", "file://" + dir.resolve("archive"));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  private static Client connect(boolean isBatching) {
    return cluster.connect(cluster.config().batching(isBatching));
  }

  private static void put(Client client, String key, Object value) {
    client.run("put", Map.of("key", key, "value", value), Void.class);
  }

  private static String refusal(Runnable call) {
    return assertThrows(RefusedException.class, call::run).code();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anIdRunsOnceAndKeepsItsOutcome(boolean isBatching) {
    Client client = connect(isBatching);
    String key = "once:" + isBatching;
    Id id = Id.of("order/" + isBatching + "?#");
    assertEquals(Optional.empty(), client.outcome(id));
    assertEquals(1, TestCluster.increment(client, key, id));
    assertEquals(
        1, client.runAsync("increment", TestCluster.keys(key), long[].class, id).join()[0]);
    assertEquals("[1]", ((Outcome.Committed) client.cancel(id)).result().toString());
    var reused =
        assertThrows(RefusedException.class, () -> TestCluster.increment(client, "other", id));
    assertEquals("id_reused", reused.code());
    assertEquals(client.outcomeAsync(id).join(), reused.original());

    Id cancelled = Id.random();
    assertEquals("cancelled", ((Outcome.Aborted) client.cancelAsync(cancelled).join()).code());
    assertEquals(
        cancelled,
        assertThrows(AbortedException.class, () -> TestCluster.increment(client, key, cancelled))
            .id());
    String trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    assertEquals(
        2,
        client
            .run(
                "increment",
                TestCluster.keys(key),
                long[].class,
                RunOptions.DEFAULT.withTraceparent(trace))[0]);
    assertEquals(Optional.of(2), client.getAsync(key, Integer.class).join());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachFailureSaysWhetherItHadEffects(boolean isBatching) {
    Client client = connect(isBatching);
    var failure =
        assertThrows(
            CompletionException.class,
            client.runAsync("decline", Map.of("key", "declined"), Void.class)::join);
    var aborted = assertInstanceOf(AbortedException.class, failure.getCause());
    assertEquals(List.of("declined", "not today"), List.of(aborted.code(), aborted.reason()));
    assertEquals(Optional.empty(), client.get("declined", Json.class));
    assertEquals("unknown_workflow", refusal(() -> client.run("nothing", null, Void.class)));
    assertEquals("too_large", refusal(() -> client.get("k".repeat(100_000), Json.class)));
    assertEquals("bad_request", refusal(() -> Id.of("two words")));
    String key = "undecodable:" + isBatching;
    assertEquals(
        "[1]",
        assertThrows(
                DecodeException.class,
                () -> client.run("increment", TestCluster.keys(key), Account.class))
            .json());
    assertEquals(Optional.of(1L), client.get(key, long.class));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noNameAndNoNumberIsSilentlyChanged(boolean isBatching) {
    Client client = connect(isBatching);
    for (String key : List.of("a b+c/../d?e=%41&#", "..", "Zoë 😀", "x".repeat(200))) {
      Account account = new Account(key, (1L << 53) - 1);
      put(client, key, account);
      assertEquals(Optional.of(account), client.get(key, Account.class));
    }
    assertEquals("bad_request", refusal(() -> client.get("half" + (char) 0xd83d, Json.class)));
    assertEquals("bad_request", refusal(() -> put(client, "number", Double.NaN)));
    assertThrows(RefusedException.class, () -> put(client, "number", (1L << 53) + 1));
    put(client, "number", 1.5);
    assertThrows(DecodeException.class, () -> client.get("number", Long.class));
    put(client, "large", "é".repeat(30_000));
    assertEquals(Optional.of("é".repeat(30_000)), client.get("large", String.class));
    String counter = "counter:" + isBatching;
    for (int times = 0; times < 3; times++) {
      client.run("collect", Map.of("key", counter, "amount", (1L << 53) - 1), Void.class);
    }
    assertEquals(Optional.of(3 * ((1L << 53) - 1)), client.get(counter, Long.class));
  }

  @Test
  void aCallbackMayMakeABlockingCall() {
    Client client = connect(true);
    var second =
        client
            .runAsync("increment", TestCluster.keys("chain"), long[].class)
            .thenApply(first -> TestCluster.increment(client, "chain", Id.random()));
    assertEquals(2, second.join());
  }

  @Test
  void keysAreListedInOrderOverSeveralPages() throws Exception {
    Client client = connect(true);
    List<String> keys = IntStream.range(10_000, 11_500).mapToObj(it -> "listed & " + it).toList();
    keys.stream()
        .map(key -> client.runAsync("increment", TestCluster.keys(key), Void.class))
        .toList()
        .forEach(CompletableFuture::join);
    List<String> seen = new ArrayList<>();
    client.list(Listing.of("listed & "), entry -> seen.add(entry.key()));
    assertEquals(keys, seen);
    seen.clear();
    Listing listing =
        Listing.of("listed & ").from(keys.get(9)).reversed().withValues().withLimit(2);
    client.listAsync(listing, entry -> seen.add(entry.key() + "=" + entry.value())).join();
    assertEquals(List.of(keys.get(9) + "=1", keys.get(8) + "=1"), seen);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWatchGivesEachChange(boolean isBatching) throws Exception {
    Client client = connect(isBatching);
    String key = "watched:" + isBatching;
    BlockingQueue<String> results = new LinkedBlockingQueue<>();
    var watch =
        client.watchAsync(
            "look", List.of(List.of("get", key)), Json.class, it -> results.add(it.toString()));
    assertEquals("[null]", results.take());
    put(client, key, 7);
    assertEquals("[7]", results.take());
    assertTrue(watch.cancel(true));
  }

  @Test
  void aHistoryHasEachChangeAndAbort() throws Exception {
    Client client = connect(true);
    TestCluster.increment(client, "told/é", Id.of("told-0"));
    TestCluster.increment(client, "told/é", Id.of("told-1"));
    assertThrows(
        AbortedException.class,
        () -> client.run("regret", List.of(List.of("get", "told/é")), Object.class));
    List<History.Line> lines = new ArrayList<>();
    client.history(History.of("told/é"), lines::add);
    assertEquals(3, lines.size());
    History.Transition second = lines.get(1).changes().get(0);
    assertEquals(
        "told-1 1 2 regretted",
        "%s %s %s %s"
            .formatted(
                lines.get(1).id(),
                second.before().value(),
                second.after().value(),
                lines.get(2).aborted()));
    var at = lines.get(1).at();
    List<String> fed = new ArrayList<>();
    client.changes(
        Feed.ALL.withSince(at).withUntil(at), line -> fed.add(line.cursor() + line.at()));
    assertTrue(fed.contains(lines.get(1).cursor() + at));
  }

  @Test
  void aFeedThatBreaksOffGivesEachLineOnce() throws Exception {
    Client client = connect(true);
    for (int count = 0; count < 5; count++) {
      TestCluster.increment(client, "fed", Id.of("fed-" + count));
    }
    AtomicInteger streams = new AtomicInteger();
    // Each stream ends within the line after its first transaction.
    Function<Proxy.Reply, Proxy.Reply> cut =
        reply -> {
          streams.incrementAndGet();
          int first = reply.body().indexOf("\"workflow\"");
          return first < 0
              ? reply
              : new Proxy.Reply(
                  200, reply.body().substring(0, reply.body().indexOf('\n', first) + 3));
        };
    try (Proxy proxy = new Proxy(cluster.urls.get(0), cut)) {
      List<String> seen = new ArrayList<>();
      cluster
          .connect(cluster.config().urls(proxy.urls()))
          .changes(
              Feed.ALL.withPrefix("fed"),
              line -> line.changes().forEach(change -> seen.add(line.id() + "=" + change.value())));
      assertEquals(List.of("fed-0=1", "fed-1=2", "fed-2=3", "fed-3=4", "fed-4=5"), seen);
      assertTrue(streams.get() > 5);
    }
    String gap =
        "{\"cursor\":\"c\",\"gap\":{\"from\":\"2027-01-01T00:00:00Z\",\"to\":\"2027-01-01T00:00:01Z\",\"reason\":\"r\"}}\n";
    try (Proxy proxy = new Proxy(cluster.urls.get(0), reply -> new Proxy.Reply(200, gap))) {
      Client gapped = cluster.connect(cluster.config().urls(proxy.urls()));
      assertEquals(
          "c",
          assertThrows(GapException.class, () -> gapped.changes(Feed.ALL, line -> {})).cursor());
    }
  }

  @Test
  void aLostAnswerIsAskedForAgainAndALaterRefusalIsUnknown() throws Exception {
    Queue<Optional<Proxy.Reply>> replies = new LinkedBlockingQueue<>();
    try (Proxy proxy =
        new Proxy(
            cluster.urls.get(0),
            reply -> replies.isEmpty() ? reply : replies.remove().orElse(null))) {
      Client client = cluster.connect(cluster.config().urls(proxy.urls()));
      replies.addAll(
          List.of(
              Optional.empty(),
              Optional.of(new Proxy.Reply(502, "{\"message\":\"Bad Gateway\"}")),
              Optional.of(new Proxy.Reply(200, "<html>"))));
      assertEquals(1, client.run("increment", TestCluster.keys("lost"), long[].class)[0]);

      Proxy.Reply forbidden =
          new Proxy.Reply(
              403, "{\"status\":\"refused\",\"code\":\"forbidden\",\"message\":\"no\"}");
      replies.addAll(List.of(Optional.empty(), Optional.of(forbidden)));
      var unknown =
          assertThrows(
              UnknownException.class,
              () -> client.run("increment", TestCluster.keys("lost"), long[].class));
      assertEquals(2, TestCluster.increment(client, "lost", unknown.id()));
    }
  }

  @Test
  void anInterruptIsUnknownOnceACopyHasLeft() throws Exception {
    Thread caller = Thread.currentThread();
    CompletableFuture<Void> hasEnded = new CompletableFuture<>();
    Function<Proxy.Reply, Proxy.Reply> interrupt =
        reply -> {
          caller.interrupt();
          hasEnded.join();
          return reply;
        };
    try (Proxy proxy = new Proxy(cluster.urls.get(0), interrupt)) {
      Client client = cluster.connect(cluster.config().urls(proxy.urls()));
      var unknown =
          assertThrows(
              UnknownException.class,
              () -> TestCluster.increment(client, "interrupted", Id.random()));
      assertTrue(Thread.interrupted());
      hasEnded.complete(null);
      assertEquals(1, TestCluster.increment(connect(true), "interrupted", unknown.id()));
    }
  }

  @Test
  void anAddressThatIsAlwaysSlowToAnswerIsWaitedFor() throws Exception {
    try (Proxy slow = new Proxy(cluster.urls.get(0), reply -> reply, 2500);
        Client client = cluster.connect(cluster.config().urls(slow.urls()))) {
      assertEquals(1, TestCluster.increment(client, "slow-address", Id.random()));
    }
  }

  @Test
  void aWrongAddressIsRefusedAndAnotherIsTried() throws Exception {
    String nobody;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      nobody = "http://127.0.0.1:" + socket.getLocalPort();
    }
    Client lost = cluster.connect(cluster.config().urls(List.of(nobody)));
    assertEquals("bad_address", refusal(() -> TestCluster.increment(lost, "found", Id.random())));
    assertEquals(
        "bad_address", refusal(() -> Client.builder().urls(List.of("localhost:7400")).build()));
    Client client =
        cluster.connect(cluster.config().urls(List.of(nobody, nobody, cluster.urls.get(1))));
    assertEquals(1, TestCluster.increment(client, "found", Id.random()));
    client.close();
    assertEquals("interrupted", refusal(() -> TestCluster.increment(client, "found", Id.random())));
  }

  @Test
  void fourLoopsShareSlowPayoutsAndMakeEachOnce() throws Exception {
    Client client = connect(true);
    List<Integer> payouts = IntStream.range(0, 100).boxed().toList();
    payouts.forEach(
        it ->
            client.run("announce", Map.of("topic", "payouts", "values", List.of(it)), Void.class));
    List<Integer> made = new CopyOnWriteArrayList<>();
    Set<Thread> makers = ConcurrentHashMap.newKeySet();
    Handler<Event<Integer>, InterruptedException> pay =
        event -> {
          Thread.sleep(200);
          makers.add(Thread.currentThread());
          made.add(event.value());
        };
    var loops =
        Stream.generate(() -> client.consumeAsync("payouts", Integer.class, pay)).limit(4).toList();
    TestCluster.eventually(() -> made.size() >= payouts.size());
    loops.forEach(loop -> assertTrue(loop.cancel(true)));
    assertEquals(payouts, made.stream().sorted().toList());
    assertEquals(4, makers.size());
  }

  @Test
  void anEventThatFailsOrIsPutOffComesAgainAndOneThatIsHandledDoesNot() throws Exception {
    Client client = connect(true);
    client.run("announce", Map.of("topic", "mail", "values", List.of("a")), Void.class);
    ReceiveOptions brief = ReceiveOptions.DEFAULT.withLease(Duration.ofMillis(100));
    Handler<Event<String>, IOException> fail =
        event -> {
          if (event.attempt() > 1) {
            throw new IOException(event.value() + event.attempt());
          }
          event.retryIn(Duration.ZERO);
        };
    assertTrue(
        assertThrows(IOException.class, () -> client.consume("mail", String.class, brief, fail))
            .getMessage()
            .startsWith("a"));
    List<Event<String>> events = new ArrayList<>();
    TestCluster.eventually(
        () -> events.addAll(client.receive("mail", String.class, ReceiveOptions.DEFAULT)));
    assertTrue(events.get(0).attempt() >= 3 && events.get(0).emittedAt().isPresent());
    assertEquals(List.of(), client.lease("mail", Duration.ofHours(1), events));
    client.ack("mail", List.of(events.get(0).id()));
    assertEquals(List.of(events.get(0).id()), client.lease("mail", Duration.ofHours(1), events));
  }
}
