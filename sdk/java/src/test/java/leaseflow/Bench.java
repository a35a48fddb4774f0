package leaseflow;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Shows how many of Kestrel's settles one process carries. sdk/bench runs it. */
final class Bench {
  /** The JIT needs this long. */
  private static final long WARM_UP_NS = 5_000_000_000L;

  record Ride(
      String id,
      List<String> riders,
      String driver,
      String city,
      int fare,
      @JsonInclude(JsonInclude.Include.NON_NULL) String promo) {}

  record Settled(int discount, int fee) {}

  private Bench() {}

  private static CompletableFuture<?> call(Client client, boolean isQuery) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (isQuery) {
      return client.runAsync("balance", Map.of("rider", "" + random.nextInt(1000)), Long.class);
    }
    // About Zipf 1.0, over 600 cities.
    String city = "" + ((int) Math.pow(601, random.nextDouble()) - 1);
    int count = random.nextInt(10) == 0 ? random.nextInt(2, 5) : 1;
    List<String> riders = random.ints(count, 0, 200_000).mapToObj(Integer::toString).toList();
    Id id = Id.random();
    Ride ride =
        new Ride(
            id.name(),
            riders,
            "" + random.nextInt(20_000),
            city,
            random.nextInt(500, 3000),
            random.nextBoolean() ? city : null);
    return client.runAsync("settle", ride, Settled.class, id);
  }

  private static int setting(String name, int fallback) {
    return Integer.parseInt(System.getenv().getOrDefault(name, "" + fallback));
  }

  private static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private final Client client = Client.fromEnvironment();
  private final boolean isQuery = !System.getenv().getOrDefault("QUERIES", "").isEmpty();
  private final int seconds = setting("SECONDS_TIMED", 5);
  private final long fromNs = System.nanoTime() + WARM_UP_NS;
  private final long untilNs = fromNs + seconds * 1_000_000_000L;
  private final LongAdder committed = new LongAdder();

  /** One caller, which makes a call whenever its last has ended. */
  private void loop(List<Long> waitsNs, CompletableFuture<List<Long>> done) {
    long startNs = System.nanoTime();
    call(client, isQuery)
        .whenComplete(
            (result, failure) -> {
              long nowNs = System.nanoTime();
              committed.increment();
              if (failure != null) {
                done.completeExceptionally(failure);
              } else if (nowNs >= untilNs) {
                done.complete(waitsNs);
              } else {
                if (nowNs > fromNs) {
                  waitsNs.add(nowNs - startNs);
                }
                loop(waitsNs, done);
              }
            });
  }

  public static void main(String[] arguments) throws InterruptedException {
    Bench bench = new Bench();
    var callers =
        Stream.generate(CompletableFuture<List<Long>>::new)
            .limit(setting("IN_FLIGHT", 1024))
            .toList();
    callers.forEach(done -> bench.loop(new ArrayList<>(), done));
    TimeUnit.NANOSECONDS.sleep(bench.fromNs - System.nanoTime());
    Duration cpuBefore = cpuTime();
    var waits = callers.stream().map(CompletableFuture::join).toList();
    Duration cpu = cpuTime().minus(cpuBefore);
    List<Long> timed = waits.stream().flatMap(List::stream).sorted().toList();
    System.out.printf(
        "%d committed: %d a second, p50 %.1f ms, p99 %.1f ms, %d us of CPU each%n",
        bench.committed.sum(),
        timed.size() / bench.seconds,
        timed.get(timed.size() / 2) / 1e6,
        timed.get(timed.size() / 100 * 99) / 1e6,
        cpu.toNanos() / 1000 / timed.size());
  }
}
