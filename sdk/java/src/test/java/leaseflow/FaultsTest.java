package leaseflow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class FaultsTest {
  @Test
  void fiftyThousandPaymentsEachTakeEffectOnceWhileAWorkerIsKilledAndAnotherPaused(
      @TempDir Path dir) throws Exception {
    final int payments = 50_000;
    final int accounts = 100;
    try (TestCluster cluster = new TestCluster(dir, "--tls")) {
      cluster.operate("id-window", "1h", "--yes");
      String token = cluster.operate("tokens", "create", "java", "--scopes", "run,read");
      Config config = cluster.config().token(token).caFile(cluster.dir.resolve("certs/ca.pem"));
      // Whichever worker a client prefers, one of these has calls in flight at each that fails.
      List<Client> clients = Stream.generate(() -> cluster.connect(config)).limit(8).toList();
      Semaphore room = new Semaphore(500);
      List<CompletableFuture<String>> results = new ArrayList<>();
      for (int index = 0; index < payments; index++) {
        room.acquire();
        String account = "account:" + index % accounts;
        var paid =
            clients
                .get(index % clients.size())
                .runAsync("increment", TestCluster.keys(account), long[].class);
        results.add(
            paid.thenApply(counts -> account + "=" + counts[0])
                .whenComplete((result, failure) -> room.release()));
        switch (index) {
          case 10_000 -> cluster.signal(1, "KILL");
          case 25_000 -> cluster.signal(2, "STOP");
          case 35_000 -> cluster.signal(2, "CONT");
          default -> {}
        }
      }
      assertEquals(payments, results.stream().map(CompletableFuture::join).distinct().count());
      for (int account = 0; account < accounts; account++) {
        assertEquals(
            Optional.of(payments / accounts),
            clients.get(0).get("account:" + account, Integer.class));
      }

      Id undated = Id.of("order-17");
      assertEquals(
          "bad_request",
          assertThrows(
                  RefusedException.class,
                  () -> TestCluster.increment(clients.get(0), "late", undated))
              .code());
      Id old = Id.of("order-17", Instant.now().minus(Duration.ofDays(2)));
      assertEquals(
          "id_expired",
          assertThrows(
                  LeaseflowException.class,
                  () -> TestCluster.increment(clients.get(0), "late", old))
              .code());
    }
  }
}
