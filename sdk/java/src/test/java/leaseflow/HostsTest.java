package leaseflow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One URL whose name has several addresses. */
@Timeout(600)
class HostsTest {
  private static InetAddress ip(String text) throws UnknownHostException {
    return InetAddress.getAllByName(text)[0];
  }

  /** Passes bytes to a worker and back. */
  private static ServerSocket relay(String ip, int port, String worker) throws IOException {
    ServerSocket server = new ServerSocket(port, 50, ip(ip));
    Time.THREADS.execute(
        () -> {
          try (server) {
            while (true) {
              Socket client = server.accept();
              Socket onward = new Socket(ip("127.0.0.1"), URI.create(worker).getPort());
              Time.THREADS.execute(() -> copy(client, onward));
              Time.THREADS.execute(() -> copy(onward, client));
            }
          } catch (IOException e) {
            // The test has ended.
          }
        });
    return server;
  }

  private static void copy(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException e) {
      // Either end has hung up.
    }
  }

  private static Config served(Config config, List<InetAddress> ips) {
    config.nameServer = name -> ips.toArray(InetAddress[]::new);
    return config;
  }

  @Test
  void aNameIsFollowedPastAddressesThatHangOrAreDeadAndToNewOnes(@TempDir Path dir)
      throws Exception {
    try (TestCluster cluster = new TestCluster(dir, "--tls")) {
      int port = URI.create(cluster.urls.get(0)).getPort();
      String token = cluster.operate("tokens", "create", "java", "--scopes", "run,read");
      try (ServerSocket hung = new ServerSocket(port, 50, ip("127.0.0.2"));
          ServerSocket later = relay("127.0.0.4", port, cluster.urls.get(1))) {
        var ips =
            new CopyOnWriteArrayList<>(
                List.of(hung.getInetAddress(), ip("127.0.0.3"), ip("127.0.0.1")));
        Config config =
            served(cluster.config(), ips).token(token).caFile(cluster.dir.resolve("certs/ca.pem"));

        // The certificate names 127.0.0.1, but not this.
        Config stranger = served(cluster.config(), List.of(ip("127.0.0.1"))).caFile(config.caFile);
        Client misled = cluster.connect(stranger.urls(List.of("https://stranger.test:" + port)));
        var refusal = assertThrows(RefusedException.class, () -> misled.get("paid", Long.class));
        assertEquals("bad_address", refusal.code());
        assertTrue(refusal.getMessage().contains("matching stranger.test"), refusal.getMessage());
        Client loose = cluster.connect(stranger.urls(List.of("https://a_stranger:" + port)));
        refusal = assertThrows(RefusedException.class, () -> loose.get("paid", Long.class));
        assertTrue(refusal.getMessage().contains("does not name a_stranger"), refusal.getMessage());

        List<Client> clients = new ArrayList<>();
        config.urls(List.of("https://localhost:" + port));
        for (int count = 1; count <= 6; count++) {
          clients.add(cluster.connect(config.batching(count % 2 == 0)));
          assertEquals(count, TestCluster.increment(clients.get(count - 1), "paid", Id.random()));
        }
        ips.set(0, later.getInetAddress());
        cluster.signal(0, "KILL");
        for (int count = 7; count <= 12; count++) {
          assertEquals(count, TestCluster.increment(clients.get(count - 7), "paid", Id.random()));
        }
      }
    }
  }

  /** A proxy with several sites chooses its certificate by that. */
  @Test
  void aHandshakeGivesTheUrlsNameButNoAddress() throws Exception {
    for (String host : List.of("workers", "workers.test", "127.0.0.1", "[::1]")) {
      try (ServerSocket server = new ServerSocket(0, 1, ip("127.0.0.1"))) {
        URI url = URI.create("https://" + host + ":" + server.getLocalPort());
        Link link = new Link(new Link.Target(url, ip("127.0.0.1"), SSLContext.getDefault()));
        Time.THREADS.execute(() -> assertThrows(ConnectException.class, () -> link.connect(1)));
        try (Socket client = server.accept()) {
          var record = new DataInputStream(client.getInputStream());
          record.skipNBytes(3);
          String hello = new String(record.readNBytes(record.readUnsignedShort()), ISO_8859_1);
          assertEquals(host.startsWith("workers"), hello.contains(host), host);
        }
      }
    }
  }

  @Test
  void adviceCountsOnlyForTheAddressesThatTheNameHas() throws Exception {
    Config config = served(Client.builder(), List.of(ip("127.0.0.2"), ip("::1")));
    Host host = new Cluster(config.urls(List.of("https://workers.test:1"))).hosts.get(0);
    TestCluster.eventually(() -> host.find("https://workers.test:1") != null);
    assertEquals(ip("127.0.0.2"), host.find("https://127.0.0.2:1").ip);
    assertNotNull(host.find(Routes.spelledAsHere("https://[::1]:1/")));
    for (String url : List.of("https://127.0.0.3:1", "https://127.0.0.2:2", "http://127.0.0.2:1")) {
      assertNull(host.find(url));
    }
  }
}
