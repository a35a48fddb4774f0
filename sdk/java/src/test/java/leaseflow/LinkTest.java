package leaseflow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The ways in which a proxy may spell an answer. */
class LinkTest {
  private static final String OK = "HTTP/1.1 200 OK\r\n";
  private static final String CHUNKED = OK + "Transfer-Encoding: chunked\r\n\r\n";

  private static String bodyOf(String answer) throws IOException {
    Link link = new Link(new Link.Target(URI.create("http://workers"), null, null));
    link.in = new DataInputStream(new ByteArrayInputStream(answer.getBytes(ISO_8859_1)));
    link.out = OutputStream.nullOutputStream();
    return new String(link.body(link.ask("GET", "/", Map.of(), null)).readAllBytes(), ISO_8859_1);
  }

  @Test
  void aBodyEndsWhereItsHeadSays() throws IOException {
    for (String answer :
        List.of(
            OK + "\r\n12",
            CHUNKED + "1;a=b\r\n1\r\n1\r\n2\r\n0\r\nTrailer: 1\r\n\r\n3",
            "HTTP/1.1 100 Continue\r\n\r\n" + OK + "Content-Length: 2\r\n\r\n123",
            OK + "Content-Length: 2\r\nContent-Length: 2\r\n\r\n123",
            OK + "Policy: a;\r\n b\r\nContent-Length:\r\n\t2\r\n\r\n123")) {
      assertEquals("12", bodyOf(answer), answer);
    }
  }

  @Test
  void aBodyThatIsCutShortOrOfTwoLengthsIsNoAnswer() {
    for (String answer :
        List.of(
            CHUNKED + "2\r\n12\r\n",
            OK + "Content-Length: 3\r\n\r\n12",
            OK + "Content-Length: 2\r\nContent-Length: 3\r\n\r\n123",
            OK + " folded\r\n\r\n12")) {
      assertThrows(IOException.class, () -> bodyOf(answer), answer);
    }
  }
}
