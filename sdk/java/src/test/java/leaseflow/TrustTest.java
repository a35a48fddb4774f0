package leaseflow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class TrustTest {
  private static final Path SAMPLES = Path.of("../../crates/net/src/tls/samples");

  @Test
  void eachSampleGivesItsCertificatesOrTheCauseOfItsRefusal() throws IOException {
    for (String line : Files.readAllLines(SAMPLES.resolve("expected.txt"))) {
      String[] row = line.split(" \\| ", -1);
      for (int column = 1; column < row.length && !line.startsWith("#"); column++) {
        String given = read(SAMPLES.resolve(row[0]), column == 2);
        Predicate<String> fits =
            choice -> choice.matches("\\d+") ? given.equals(choice) : given.contains(choice);
        assertTrue(Stream.of(row[column].split(" or ")).anyMatch(fits), line + ": " + given);
      }
    }
  }

  private static String read(Path file, boolean isOfRevocations) throws IOException {
    try {
      return "" + Pem.read(file, isOfRevocations).size();
    } catch (CertificateException e) {
      return e.getMessage();
    }
  }

  @Test
  void aClientBelievesOnlyACertificateThatIsVouchedForAndNotRevoked(@TempDir Path dir)
      throws Exception {
    try (TestCluster cluster = new TestCluster(dir, "--tls")) {
      Path caFile = Files.copy(cluster.dir.resolve("certs/ca.pem"), dir.resolve("ca.pem"));
      Function<Config, String> refusal =
          config ->
              assertThrows(
                      RefusedException.class, () -> cluster.connect(config).get("a", Json.class))
                  .getMessage();
      assertTrue(refusal.apply(cluster.config()).contains("bad_address"));
      Config config = cluster.config().caFile(caFile);
      assertTrue(refusal.apply(config).contains("unauthenticated"));

      Path list = Files.createSymbolicLink(dir.resolve("revoked.pem"), Path.of("gone"));
      assertTrue(refusal.apply(config).contains("cannot read"));
      Files.delete(list);
      ByteArrayOutputStream all = new ByteArrayOutputStream();
      try (Stream<Path> issued = Files.list(cluster.dir.resolve("certs/issued"))) {
        for (Path file : issued.toList()) {
          all.write(Files.readAllBytes(file));
        }
      }
      Files.write(list, all.toByteArray());
      assertTrue(refusal.apply(config).contains("is revoked"));

      byte[] authority = Pem.read(caFile, false).get(0).certificate().getEncoded();
      String use = "06082b060105050703";
      for (var row :
          Map.of(
                  "300c300a" + use + "01",
                  true,
                  "300ca00a" + use + "02",
                  true,
                  "300c300a" + use + "02",
                  false,
                  "300ca00a" + use + "01",
                  false)
              .entrySet()) {
        String der =
            Base64.getMimeEncoder()
                .encodeToString(
                    HexFormat.of().parseHex(HexFormat.of().formatHex(authority) + row.getKey()));
        Files.writeString(
            caFile,
            "-----BEGIN TRUSTED CERTIFICATE-----\n"
                + der
                + "\n-----END TRUSTED CERTIFICATE-----\n");
        assertEquals(row.getValue(), Pem.read(caFile, false).get(0).isForServers());
      }
    }
  }
}
