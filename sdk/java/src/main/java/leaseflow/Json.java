package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** JSON that is not decoded yet. Ask for {@code Json.class} to get one, as for a generic type. */
public final class Json {
  /** Reads the cluster's own messages, and rounds no number in them. */
  static final ObjectMapper EXACT =
      JsonMapper.builder(factory())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final byte[] bytes;
  private final Codec codec;

  Json(byte[] bytes, Codec codec) {
    this.bytes = bytes;
    this.codec = codec;
  }

  /** It reads whatever a worker may send, whose own limits bound that. */
  static JsonFactory factory() {
    try {
      var limits =
          StreamReadConstraints.builder()
              .maxNameLength(Integer.MAX_VALUE)
              .maxStringLength(Integer.MAX_VALUE)
              .maxNumberLength(Integer.MAX_VALUE);
      return JsonFactory.builder().streamReadConstraints(limits.build()).build();
    } catch (LinkageError e) {
      // A Jackson from before 2.16 has no limit on names.
      return new JsonFactory();
    }
  }

  /** Those of an array. {@code valueStream} is newer than the oldest Jackson that is supported. */
  static Stream<JsonNode> items(JsonNode array) {
    return StreamSupport.stream(array.spliterator(), false);
  }

  /** Null for a member that is absent. */
  static Json of(JsonNode node, Codec codec) {
    return node == null ? null : new Json(spell(node), codec);
  }

  static byte[] spell(Object message) {
    try {
      return EXACT.writeValueAsBytes(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  byte[] bytes() {
    return bytes;
  }

  /**
   * Decodes it with the client's codec. {@code Void.class} gives null, whatever the JSON.
   *
   * @throws DecodeException if it does not fit
   */
  @SuppressWarnings("unchecked") // Class.cast would refuse int.class.
  public <T> T as(Class<T> type) {
    return (T) (type == Json.class ? this : type == Void.class ? null : asType(type));
  }

  /** The same for a generic type, such as that of Jackson's {@code TypeReference.getType()}. */
  public Object asType(Type type) {
    try {
      return codec.decode(bytes, type);
    } catch (IOException | RuntimeException e) {
      throw new DecodeException(toString(), e);
    }
  }

  @Override
  public String toString() {
    return new String(bytes, UTF_8);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Json json && Arrays.equals(bytes, json.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
