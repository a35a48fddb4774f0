package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** What a client reports when its way to the cluster misleads it. */
final class HomeTest {
  private static final long PATIENCE_MS = 60_000;

  /** It plays a worker of a cluster, and passes no upgrade. */
  private static final class StandIn implements AutoCloseable {
    final List<String> runs = new CopyOnWriteArrayList<>();
    final HttpServer server;
    final String url;
    volatile String cluster;
    volatile Map<String, String> added = Map.of();
    volatile BooleanSupplier loses = () -> false;
    volatile CompletableFuture<Void> mayAnswer = CompletableFuture.completedFuture(null);

    StandIn(String cluster) throws IOException {
      this.cluster = cluster;
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext("/", this::serve);
      server.start();
      url = "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void serve(HttpExchange exchange) throws IOException {
      mayAnswer.join();
      String wanted = exchange.getRequestHeaders().getFirst("Leaseflow-Cluster");
      boolean isRun =
          exchange.getRequestMethod().equals("POST") && (wanted == null || wanted.equals(cluster));
      if (isRun && runs.add(cluster) && loses.getAsBoolean()) {
        throw new IOException("the answer is lost");
      }
      exchange.getResponseHeaders().set("Leaseflow-Cluster", cluster);
      added.forEach(exchange.getResponseHeaders()::set);
      String body =
          isRun
              ? "{'status':'committed','result':'" + cluster + "'}"
              : "{'status':'refused','code':'unavailable','message':'no'}";
      exchange.sendResponseHeaders(isRun ? 200 : 503, body.length());
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
      exchange.close();
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }

  private static Client clientOf(String... urls) {
    return Client.builder().urls(List.of(urls)).build();
  }

  /** Gives the cluster that has paid. */
  private static String pay(Client client, long timeoutMs) {
    RunOptions options = RunOptions.DEFAULT.withTimeout(Duration.ofMillis(timeoutMs));
    return client.run("pay", Map.of(), String.class, options);
  }

  @Test
  void aClusterIsWaitedForThoughTheFirstCallEndedBeforeItsGreeting() throws IOException {
    try (StandIn worker = new StandIn("a");
        Client client = clientOf(worker.url);
        Client another = clientOf(worker.url)) {
      worker.mayAnswer = new CompletableFuture<>();
      assertThrows(RefusedException.class, () -> pay(client, 100));
      worker.mayAnswer.complete(null);
      pay(another, PATIENCE_MS);
      pay(client, PATIENCE_MS);
      worker.loses = () -> true;
      assertNotEquals(
          "bad_address", assertThrows(UnknownException.class, () -> pay(client, 1000)).code());
    }
  }

  @Test
  void urlsOfTwoClustersArePaidAtOneUntilThatHasBeenReplaced() throws IOException {
    try (StandIn a = new StandIn("a");
        StandIn b = new StandIn("b");
        Client client = clientOf(a.url, b.url)) {
      StandIn own = pay(client, PATIENCE_MS).equals("a") ? a : b;
      StandIn other = own.equals(a) ? b : a;
      own.loses = () -> true;
      assertThrows(UnknownException.class, () -> pay(client, 1000));
      assertThrows(UnknownException.class, () -> pay(client, 1000));
      assertEquals(List.of(), other.runs);
      own.added = Map.of("Leaseflow-Closed", "true");
      for (int tries = 0; tries < 60 && other.runs.isEmpty(); tries++) {
        try {
          assertEquals(other.cluster, pay(client, 1000));
        } catch (UnknownException | RefusedException e) {
          // It went to the replaced cluster, or ran out of time.
        }
      }
      assertNotEquals(List.of(), other.runs);
    }
  }

  @Test
  void onlyACallThatIsNotInDoubtFollowsAnAddressToAnotherCluster() throws IOException {
    try (StandIn worker = new StandIn("a");
        Client client = clientOf(worker.url)) {
      pay(client, PATIENCE_MS);
      worker.loses =
          () -> {
            worker.cluster = "b";
            worker.loses = () -> false;
            return true;
          };
      assertThrows(UnknownException.class, () -> pay(client, 2000));
      assertEquals("b", pay(client, PATIENCE_MS));
      assertEquals(List.of("a", "a", "b"), worker.runs);
    }
  }

  @Test
  void theLongestTimeoutIsAsGoodAsAny() throws Exception {
    try (StandIn worker = new StandIn("a");
        Client client =
            Client.builder()
                .urls(List.of(worker.url))
                .timeout(Duration.ofMillis(Long.MAX_VALUE))
                .build()) {
      var paid = client.runAsync("pay", Map.of(), String.class);
      assertEquals("a", paid.get(PATIENCE_MS, TimeUnit.MILLISECONDS));
      RunOptions forEver = RunOptions.DEFAULT.withTimeout(ChronoUnit.FOREVER.getDuration());
      assertEquals("a", client.run("pay", Map.of(), String.class, forEver));
    }
  }

  @Test
  void nothingIsSentThroughAProxyThatRemovesBothCopiesOfAName() throws IOException {
    try (StandIn worker = new StandIn("a");
        Client client = clientOf(worker.url)) {
      worker.added = Map.of("Leaseflow-Target", "missing");
      var refusal = assertThrows(RefusedException.class, () -> pay(client, PATIENCE_MS));
      assertTrue(refusal.getMessage().contains("removes both"), refusal.getMessage());
      assertEquals(List.of(), worker.runs);
    }
  }

  @Test
  void aClosedClusterIsPassedOverAndCostsOneCallWhenItIsReplaced() throws IOException {
    try (StandIn primary = new StandIn("a");
        StandIn standby = new StandIn("b");
        Client client = clientOf(standby.url, primary.url)) {
      standby.added = Map.of("Leaseflow-Closed", "true");
      standby.loses = () -> true;
      // Each starts at either URL.
      for (int count = 0; count < 10; count++) {
        try (Client fresh = clientOf(standby.url, primary.url)) {
          assertEquals("a", pay(fresh, 10_000));
        }
      }
      assertEquals("a", pay(client, 10_000));
      primary.added = standby.added;
      primary.loses = standby.loses;
      standby.added = Map.of();
      standby.loses = () -> false;
      assertThrows(UnknownException.class, () -> pay(client, 2000));
      assertEquals("b", pay(client, 10_000));
      assertEquals(List.of("b"), standby.runs);
    }
  }

  private static Link.Head naming(String cluster) {
    return new Link.Head("HTTP/1.1", 404, Map.of("leaseflow-cluster", cluster));
  }

  @Test
  void silenceCountsOnlyUpToTheLastGreetingThatWasMissed() throws IOException {
    AtomicLong nowMs = new AtomicLong();
    Sighting sighting = new Sighting(nowMs::get);
    sighting.hear(naming("a"));
    sighting.miss();
    nowMs.set(31_000);
    assertTrue(sighting.mayServe("a"));
    sighting.miss();
    assertFalse(sighting.mayServe("a"));
  }

  @Test
  void aClientThatHasRestedWaitsForItsOwnCluster() throws IOException {
    try (StandIn own = new StandIn("a");
        StandIn other = new StandIn("b")) {
      Config config = new Config();
      config.urls = List.of(own.url.replace("127.0.0.1", "workers.test"), other.url);
      config.nameServer = name -> new InetAddress[] {InetAddress.getLoopbackAddress()};
      Cluster cluster = new Cluster(config);
      try {
        Host host = cluster.hosts.get(0);
        long deadlineMs = Time.nowMs() + PATIENCE_MS;
        assertEquals("a", cluster.home.clusterAt(host.reach(0, deadlineMs).join().worker()));
        Worker stranger = cluster.hosts.get(1).reach(0, deadlineMs).join().worker();
        own.added = Map.of("Leaseflow-Target", "missing");
        host.rest();
        assertEquals("a", cluster.home.clusterAt(stranger));
        assertNull(host.reach(0, deadlineMs).join().worker());
        assertEquals("a", cluster.home.clusterAt(stranger));
      } finally {
        cluster.close();
      }
    }
  }

  @Test
  void anAddressThatChangesItsClusterIsAskedAgainAfterAnyRest() throws IOException {
    AtomicLong nowMs = new AtomicLong();
    Sighting sighting = new Sighting(nowMs::get);
    sighting.hear(naming("a"));
    sighting.hear(naming("b"));
    nowMs.set(5000);
    for (int count = 0; count < 8; count++) {
      assertTrue(sighting.mayServe("a"));
      sighting.hear(naming("b"));
      sighting.renew();
    }
    assertFalse(sighting.mayServe("a"));
  }

  @Test
  void aCallInDoubtIsNotSentInPlainHttpToAWorkerThatWouldNotCheckIt() throws IOException {
    try (StandIn older = new StandIn("")) {
      Cluster cluster = new Cluster(new Config().urls(List.of(older.url)));
      try (Client client = new Client(cluster, Runnable::run)) {
        Sighting sighting = cluster.hosts.get(0).workers().get(0).sighting;
        older.loses =
            () -> {
              // As if it had named its cluster in an upgrade, which the stand-in cannot make.
              sighting.cluster = "a";
              return true;
            };
        assertThrows(UnknownException.class, () -> pay(client, 2000));
        assertEquals(1, older.runs.size());
      }
    }
  }
}
