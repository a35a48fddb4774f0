package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Passes on only plain HTTP. Once the worker has answered a POST, a test may answer in its place.
 */
final class Proxy implements AutoCloseable {
  record Reply(int status, String body) {}

  private final HttpClient onward =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  /** The function gives null to hang up. */
  Proxy(String worker, Function<Reply, Reply> meddle) throws IOException {
    this(worker, meddle, 0);
  }

  Proxy(String worker, Function<Reply, Reply> meddle, long greetingMs) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (exchange.getRequestURI().getPath().equals("/v1/")) {
              new CompletableFuture<>().completeOnTimeout(null, greetingMs, MILLISECONDS).join();
            }
            var request = HttpRequest.newBuilder(URI.create(worker + exchange.getRequestURI()));
            request.method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
            exchange
                .getRequestHeaders()
                .forEach(
                    (name, values) -> {
                      if (!name.matches("(?i)host|connection|upgrade|content-length")) {
                        request.header(name, values.get(0));
                      }
                    });
            var response =
                onward.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
            Reply reply = new Reply(response.statusCode(), response.body());
            boolean isMeddled =
                exchange.getRequestMethod().equals("POST")
                    || exchange.getRequestURI().getPath().equals("/v1/changes");
            reply = isMeddled ? meddle.apply(reply) : reply;
            if (reply != null) {
              exchange
                  .getResponseHeaders()
                  .put("Content-Type", response.headers().allValues("Content-Type"));
              exchange.sendResponseHeaders(reply.status(), 0);
              exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
            }
          }
        });
    server.start();
  }

  List<String> urls() {
    return List.of("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
