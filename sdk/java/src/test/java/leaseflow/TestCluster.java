package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Three workers and three store nodes, which serve the SDKs' test workflows. */
final class TestCluster implements AutoCloseable {
  /** Only a test that is going to fail waits this long. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final String PROGRAM =
      System.getenv().getOrDefault("LEASEFLOW_BIN", "../../target/release/leaseflow");

  final Path dir;
  final List<String> urls;
  private final List<JsonNode> workers;
  private final List<Client> clients = new ArrayList<>();

  TestCluster(Path parent, String... flags) throws Exception {
    dir = up(parent, flags);
    JsonNode nodes = Json.EXACT.readTree(dir.resolve("cluster.json").toFile()).get("nodes");
    workers = Json.items(nodes).filter(it -> it.get("role").asText().equals("worker")).toList();
    urls = workers.stream().map(it -> it.get("url").asText()).toList();
    operate("deploy", "../typescript/test/workflows.ts");
  }

  private static Path up(Path parent, String... flags) throws Exception {
    for (int port = 29_100; ; port += 20) {
      Path dir = parent.resolve("cluster-" + port);
      try {
        run(
            List.of(
                PROGRAM,
                "cluster",
                "up",
                "--dir",
                dir.toString(),
                "--workers",
                "3",
                "--base-port",
                "" + port),
            flags);
        return dir;
      } catch (IOException e) {
        if (!e.getMessage().contains("in use") || port > 30_000) {
          throw e;
        }
      }
    }
  }

  private static String run(List<String> command, String... more) throws IOException {
    Process process =
        new ProcessBuilder(Stream.concat(command.stream(), Stream.of(more)).toList()).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    String complaint = new String(process.getErrorStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(complaint);
    }
    return printed.strip();
  }

  String operate(String... words) throws IOException {
    List<String> command = new ArrayList<>(List.of(PROGRAM));
    command.addAll(List.of(words));
    if (urls.get(0).startsWith("https")) {
      command.addAll(List.of("--tls-dir", dir.resolve("certs/nodes/operator").toString()));
    }
    return run(command, "--url", urls.get(0));
  }

  void signal(int worker, String signal) throws IOException {
    run(List.of("sh", "-c", "kill -s " + signal + " " + workers.get(worker).get("pid")));
  }

  Config config() {
    return Client.builder().urls(urls).timeout(PATIENCE);
  }

  Client connect(Config config) {
    clients.add(config.build());
    return clients.get(clients.size() - 1);
  }

  static long increment(Client client, String key, Id id) {
    return client.run("increment", keys(key), long[].class, id)[0];
  }

  static Map<String, Object> keys(String... keys) {
    return Map.of("keys", keys);
  }

  static void eventually(BooleanSupplier condition) throws InterruptedException {
    for (Instant end = Instant.now().plus(PATIENCE); !condition.getAsBoolean(); Thread.sleep(10)) {
      assertTrue(Instant.now().isBefore(end), "it never happened");
    }
  }

  @Override
  public void close() throws IOException {
    clients.forEach(Client::close);
    run(List.of(PROGRAM, "cluster", "down", "--dir", dir.toString()));
  }
}
