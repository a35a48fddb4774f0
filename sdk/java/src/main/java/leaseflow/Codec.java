package leaseflow;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.reflect.Type;

/** Turns your objects into JSON in UTF-8, and back. It is used from many threads at once. */
public interface Codec {
  /** The JSON of a workflow's arguments. */
  byte[] encode(Object value) throws IOException;

  /** An object of that type. */
  Object decode(byte[] json, Type type) throws IOException;

  /**
   * Jackson's, set so that no amount is silently changed: a fraction or a null is no whole number,
   * and NaN is refused, as is a number that its type cannot hold. Members that your type lacks are
   * passed over.
   */
  static Codec jackson() {
    return new DefaultCodec();
  }

  /** A mapper of your own, as with modules for Kotlin or for times. */
  static Codec jackson(ObjectMapper mapper) {
    return new Codec() {
      @Override
      public byte[] encode(Object value) throws IOException {
        return mapper.writeValueAsBytes(value);
      }

      @Override
      public Object decode(byte[] json, Type type) throws IOException {
        return mapper.readValue(json, mapper.constructType(type));
      }
    };
  }
}
