package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The examples of docs/reference/batched-protocol.md. */
class FramesTest {
  private static Frames.Return read(String hex) throws IOException {
    return Frames.readReturn(
        new DataInputStream(new ByteArrayInputStream(HexFormat.of().parseHex(hex))));
  }

  @Test
  void aCallAndItsReturnAreAsSpecified() throws IOException {
    ByteBuffer out = ByteBuffer.allocate(2048).order(ByteOrder.LITTLE_ENDIAN);
    Frames.putCall(out, 7, 900, Request.of(Verb.GET, "ann"));
    assertEquals(
        "080000000784070103616e6e", HexFormat.of().formatHex(out.array(), 0, out.position()));
    Frames.Return frame = read("0700000007020102313200");
    assertEquals("7 12", frame.number() + " " + new String(frame.answer().json, UTF_8));
    assertThrows(IOException.class, () -> read("0700000007020106313200"));
    assertThrows(IOException.class, () -> read("ffffffff"));
  }

  @Test
  void argumentsAreMatchedAsSpecified() {
    byte[] arguments = "{\"to\":{\"city\":\"oslo\"},\"seats\":[1,2]}".getBytes(UTF_8);
    var found =
        Routes.matches("ride", arguments).stream().map(it -> it.member() + "=" + it.value());
    assertEquals(List.of("city=oslo", "seats=1", "seats=2"), found.toList());
  }
}
