package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Values that a worker may send, and URLs that other clients take. */
final class LimitsTest {
  private static Json json(String text) {
    return new Json(text.getBytes(UTF_8), Codec.jackson());
  }

  @Test
  void aMembersNameMayBeAsLongAsAValue() throws IOException {
    String name = "x".repeat(65_000);
    String text = "{\"" + name + "\":1}";
    assertEquals(1, Json.EXACT.readTree(text).get(name).asInt());
    assertEquals(Map.of(name, 1), json(text).as(Map.class));
  }

  @Test
  void aWholeNumberIsReadHoweverItIsSpelled() {
    assertArrayEquals(new long[] {100, 100, 0}, json("[100.00, 1e2, 0e-20000]").as(long[].class));
    assertEquals(BigInteger.TEN.pow(30), json("1e30").as(BigInteger.class));
    for (String text : new String[] {"100.01", "1e19", "1e-999999999", "1e999999999"}) {
      assertThrows(DecodeException.class, () -> json(text).as(Long.class), text);
    }
  }

  @Test
  void aNumberThatDoesNotFitIsRefused() {
    assertThrows(DecodeException.class, () -> json("200").as(Byte.class));
    assertThrows(DecodeException.class, () -> json("[200]").as(byte[].class));
    assertThrows(DecodeException.class, () -> json("1234567.89").as(Float.class));
    assertThrows(DecodeException.class, () -> json("9007199254740993").as(Double.class));
    assertEquals((byte) -128, json("-128").as(Byte.class));
    assertArrayEquals(new float[] {0, 0.1f, 19.99f}, json("[0, 0.1, 19.99]").as(float[].class));
    double[] doubles = {0.1 + 0.2, 1.2345678901234568e20, Double.MIN_VALUE};
    assertArrayEquals(
        doubles, json("[0.30000000000000004, 123456789012345680000, 5e-324]").as(double[].class));
  }

  @Test
  void aHostMayHaveAnUnderscore() {
    assertEquals(
        new Authority("shop_worker", 7400), Authority.of(URI.create("https://shop_worker:7400/a")));
    Client.builder().urls(List.of("http://shop_worker")).build().close();
  }
}
