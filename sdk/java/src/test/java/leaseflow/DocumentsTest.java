package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The README's code, and a client that is generated from the OpenAPI description. */
@Timeout(900)
class DocumentsTest {
  @Test
  void theReadmesCodeCompiles(@TempDir Path dir) throws IOException {
    Matcher block =
        Pattern.compile("```java\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("README.md")));
    List<String> blocks = block.results().map(it -> it.group(1)).toList();
    assertEquals(4, blocks.size());
    String program =
        """
        import java.time.*; import java.util.*; import java.util.concurrent.*; import leaseflow.*;
        class App {
          interface Provider { boolean isBusy(); void send(Payout payout, String id) throws java.io.IOException; }
          record Payout(String to, long cents) {}
          void show(long cents) {}
          void main(Instant orderedAt, Provider provider, String cursor) throws Exception { %s }
        }"""
            .formatted(String.join("", blocks));
    Path source = Files.writeString(dir.resolve("App.java"), program);
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(
                null, null, null, "-cp", System.getProperty("java.class.path"), source.toString()));
  }

  @Test
  void aGeneratedClientWorksUnderAnIdWindow(@TempDir Path dir) throws Exception {
    long beganMs = System.currentTimeMillis();
    try (TestCluster cluster = new TestCluster(dir)) {
      cluster.operate("id-window", "1h", "--yes");
      var maven =
          new ProcessBuilder(
              "mvn",
              "-B",
              "-q",
              "-f",
              "../../tools/generated-java",
              "compile",
              "exec:java",
              "-Dexec.args=" + cluster.urls.get(0));
      String printed =
          new String(
              maven.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
      Matcher results = Pattern.compile("\\[1]\n\\[1]\n(\\d+)\n").matcher(printed);
      assertTrue(results.find() && Long.parseLong(results.group(1)) >= beganMs, printed);
    }
  }
}
