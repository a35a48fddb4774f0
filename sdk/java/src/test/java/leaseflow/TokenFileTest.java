package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class TokenFileTest {
  private static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static HttpServer startIssuer(KeyPair keys) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    byte[] spelled = keys.getPublic().getEncoded();
    var key =
        Map.of(
            "kty",
            "OKP",
            "crv",
            "Ed25519",
            "x",
            encode(Arrays.copyOfRange(spelled, spelled.length - 32, spelled.length)));
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write(Json.spell(Map.of("issuer", url, "jwks_uri", url, "keys", List.of(key))));
          }
        });
    server.start();
    return server;
  }

  private static String sign(KeyPair keys, String issuer, String subject)
      throws GeneralSecurityException {
    var claims =
        Map.of(
            "iss",
            issuer,
            "aud",
            "leaseflow",
            "sub",
            subject,
            "exp",
            Instant.now().getEpochSecond() + 3600);
    String message = encode(Json.spell(Map.of("alg", "EdDSA"))) + "." + encode(Json.spell(claims));
    Signature signature = Signature.getInstance("Ed25519");
    signature.initSign(keys.getPrivate());
    signature.update(message.getBytes(UTF_8));
    return message + "." + encode(signature.sign());
  }

  private static void replace(Path file, String text) throws IOException {
    Files.move(
        Files.writeString(file.resolveSibling("next"), text + "\n"),
        file,
        StandardCopyOption.ATOMIC_MOVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTokenFileIsReplacedUnderLoadAndNoCallFails(boolean isBatching, @TempDir Path dir)
      throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    HttpServer server = startIssuer(keys);
    String issuer = "http://127.0.0.1:" + server.getAddress().getPort();
    ExecutorService threads = Executors.newCachedThreadPool();
    try (TestCluster cluster = new TestCluster(dir, "--tls")) {
      Path file = dir.resolve("token");
      Client client =
          cluster.connect(
              cluster
                  .config()
                  .batching(isBatching)
                  .tokenFile(file)
                  .caFile(cluster.dir.resolve("certs/ca.pem")));
      Runnable pay = () -> TestCluster.increment(client, "paid", Id.random());
      assertTrue(assertThrows(RefusedException.class, pay::run).reason().contains("token file"));
      cluster.operate(
          "issuers",
          "add",
          "sso",
          "--issuer",
          issuer,
          "--audience=leaseflow",
          "--claim=sub=app",
          "--scopes=run");
      replace(file, sign(keys, issuer, "stranger"));
      assertEquals("forbidden", assertThrows(RefusedException.class, pay::run).code());

      replace(file, cluster.operate("tokens", "create", "first", "--scopes=run"));
      AtomicLong done = new AtomicLong();
      AtomicBoolean isOver = new AtomicBoolean();
      Runnable payOn =
          () -> {
            for (; !isOver.get(); done.incrementAndGet()) {
              pay.run();
            }
          };
      var payers =
          Stream.generate(() -> CompletableFuture.runAsync(payOn, threads)).limit(8).toList();
      for (String revoked : List.of("first", "sso/app", "")) {
        long goal = done.get() + 50;
        TestCluster.eventually(
            () -> done.get() >= goal || payers.stream().anyMatch(Future::isDone));
        if (revoked.equals("first")) {
          replace(file, sign(keys, issuer, "app"));
        }
        if (!revoked.isEmpty()) {
          cluster.operate("tokens", "revoke", revoked);
        }
      }
      isOver.set(true);
      payers.forEach(CompletableFuture::join);

      // The earlier token is still good, so only the change itself can tell the client.
      replace(file, cluster.operate("tokens", "create", "last", "--scopes=read:paid"));
      TestCluster.eventually(
          () ->
              client
                  .getAsync("paid", Long.class)
                  .handle((count, failure) -> failure == null)
                  .join());
      assertEquals(Optional.of(done.get()), client.get("paid", Long.class));
    } finally {
      threads.shutdownNow();
      server.stop(0);
    }
  }
}
