package leaseflow;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.MathContext;

/** Jackson's codec, which gives a number only as a type that can hold it, however it is spelled. */
final class DefaultCodec implements Codec {
  /** No workflow's number has more, and a longer one could fill the memory. */
  private static final int WHOLE_DIGITS_MAX = 400;

  private final ObjectMapper mapper =
      JsonMapper.builder(Json.factory())
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(JsonWriteFeature.WRITE_NAN_AS_STRINGS)
          .build();

  @Override
  public byte[] encode(Object value) throws IOException {
    return mapper.writeValueAsBytes(value);
  }

  @Override
  public Object decode(byte[] json, Type type) throws IOException {
    try {
      return read(json, type);
    } catch (MismatchedInputException e) {
      // Jackson takes either every number with a point for a whole one, or none.
      return read(withPlainWholeNumbers(json), type);
    }
  }

  private Object read(byte[] json, Type type) throws IOException {
    try (JsonParser parser = new Exact(mapper.createParser(json))) {
      return mapper.readValue(parser, mapper.constructType(type));
    }
  }

  /** With 100 for 100.00 and for 1e2. */
  private byte[] withPlainWholeNumbers(byte[] json) throws IOException {
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    try (JsonParser parser = mapper.createParser(json);
        JsonGenerator generator = mapper.createGenerator(plain)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token != JsonToken.VALUE_NUMBER_FLOAT) {
          generator.copyCurrentEvent(parser);
          continue;
        }
        BigDecimal number = new BigDecimal(parser.getText()).stripTrailingZeros();
        boolean isWhole = number.scale() <= 0 && number.scale() > -WHOLE_DIGITS_MAX;
        generator.writeNumber(isWhole ? number.toPlainString() : parser.getText());
      }
    }
    return plain.toByteArray();
  }

  /** It refuses what Jackson would wrap round or round off. */
  private static final class Exact extends JsonParserDelegate {
    /** What the shortest spelling of any double fits in. */
    private static final int DOUBLE_DIGITS_MAX = 17;

    Exact(JsonParser parser) {
      super(parser);
    }

    @Override
    public byte getByteValue() throws IOException {
      byte value = super.getByteValue();
      check(value == getIntValue(), "byte");
      return value;
    }

    @Override
    public float getFloatValue() throws IOException {
      float value = super.getFloatValue();
      check(hasItsDigits(value), "float");
      return value;
    }

    @Override
    public double getDoubleValue() throws IOException {
      double value = super.getDoubleValue();
      // That is how a workflow spells a double, whose last digit need not be the nearest.
      boolean isWorkflows =
          hasToken(JsonToken.VALUE_NUMBER_FLOAT)
              && Double.isFinite(value)
              && new BigDecimal(getText()).precision() <= DOUBLE_DIGITS_MAX;
      check(isWorkflows || hasItsDigits(value), "double");
      return value;
    }

    private boolean hasItsDigits(double value) throws IOException {
      BigDecimal given = new BigDecimal(getText()).stripTrailingZeros();
      return Double.isFinite(value)
          && new BigDecimal(value).round(new MathContext(given.precision())).compareTo(given) == 0;
    }

    private void check(boolean fits, String type) throws IOException {
      if (!fits) {
        throw new JsonParseException(this, getText() + " does not fit in a " + type);
      }
    }
  }
}
