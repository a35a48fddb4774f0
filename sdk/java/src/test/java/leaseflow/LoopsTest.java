package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loops at a scripted worker, which gives one new event at each receive. */
@Timeout(60)
final class LoopsTest {
  private final AtomicInteger receives = new AtomicInteger();
  private final List<String> acks = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private String url;
  private Client client;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serve);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
    client = Client.builder().urls(List.of(url)).build();
  }

  @AfterEach
  void stop() {
    client.close();
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String sent = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String body = "{'status':'refused','code':'forbidden','message':''}";
    if (path.endsWith("/receive")) {
      body = "{'events':[{'id':'" + receives.incrementAndGet() + "','value':1}]}";
    } else if (path.endsWith("/ack")) {
      acks.add(sent);
      body = "{'status':'committed'}";
    }
    exchange.sendResponseHeaders(body.contains("refused") ? 403 : 200, body.length());
    exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    exchange.close();
  }

  @Test
  void anEventWhoseHandlerReturnsInterruptedIsNotAcknowledged() {
    Handler<Event<Long>, RuntimeException> giveUp = event -> Thread.currentThread().interrupt();
    assertThrows(InterruptedException.class, () -> client.consume("mail", Long.class, giveUp));
    assertEquals(List.of(), acks);
  }

  @Test
  void aCancelledLoopEndsAndLeavesItsEventThoughTheInterruptIsSwallowed() throws Exception {
    CompletableFuture<Thread> handling = new CompletableFuture<>();
    Handler<Event<Long>, IOException> swallow =
        event -> {
          if (!handling.complete(Thread.currentThread())) {
            throw new IOException("the loop has gone on");
          }
          assertThrows(InterruptedException.class, new CountDownLatch(1)::await);
        };
    CompletableFuture<Void> loop = client.consumeAsync("mail", Long.class, swallow);
    Thread thread = handling.get();
    loop.cancel(true);
    thread.join();
    assertEquals(List.of(), acks);
    assertEquals(1, receives.get());
  }

  @ParameterizedTest
  @CsvSource({"new.jwt, unavailable", "old.jwt, forbidden"})
  void aRefusedExchangeIsFinalOnlyIfTheFileStillHasThatJwt(
      String latest, String code, @TempDir Path dir) throws Exception {
    Path path = Files.writeString(dir.resolve("token"), "old.jwt");
    server.createContext(
        "/v1/tokens/exchange",
        exchange -> {
          Files.writeString(path, latest);
          serve(exchange);
        });
    Worker worker = new Worker(url, null, Client.builder(), null);
    assertEquals(code, new TokenFile(path).attempt(worker, Time.nowMs() + 60_000, null).get().code);
    worker.close();
  }
}
