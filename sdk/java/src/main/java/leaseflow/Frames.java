package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The bytes of the batched protocol, which docs/reference/batched-protocol.md specifies. A return
 * is decoded into the answer that HTTP would have given, so nothing above knows which way a call
 * went.
 */
final class Frames {
  static final String UPGRADE = "leaseflow-batch/4";
  private static final int FRAME_BYTES_MAX = 2 << 20;

  /** Anything longer would hold up the calls behind it. */
  private static final int CALL_BYTES_MAX = 64 << 10;

  /** More than a call takes besides its subject and its body. */
  private static final int OVERHEAD_BYTES = 1024;

  private static final List<String> CODES =
      List.of(
          "bad_request",
          "too_large",
          "unknown_workflow",
          "overloaded",
          "unavailable",
          "timeout",
          "id_expired",
          "unauthenticated",
          "forbidden",
          "id_reused",
          "invalid_arguments",
          "upgrade_pending");

  private Frames() {}

  record Return(long number, Answer answer) {}

  static boolean fits(Request request) {
    return request.verb().compareTo(Verb.WATCH) <= 0 && bytesAtMost(request) <= CALL_BYTES_MAX;
  }

  static int bytesAtMost(Request request) {
    int bodyBytes = request.body() == null ? 0 : request.body().length;
    return OVERHEAD_BYTES + 3 * request.subject().length() + bodyBytes;
  }

  /** The buffer is little-endian, and has room for {@link #bytesAtMost}. */
  static void putCall(ByteBuffer out, long number, long timeoutMs, Request request) {
    int start = out.position();
    out.putInt(0);
    putInteger(out, number);
    putInteger(out, timeoutMs);
    putInteger(
        out,
        switch (request.verb()) {
          case RUN -> request.traceparent() == null ? 0 : 8;
          case GET -> 1;
          case OUTCOME -> 2;
          case CANCEL -> 3;
          case WATCH -> 8;
          default -> throw new IllegalArgumentException(request.verb() + " has no frame");
        });
    putText(out, request.subject());
    if (request.verb() == Verb.RUN) {
      putText(putBytes(out, request.body()).put((byte) 1), request.id().name());
    } else if (request.verb() == Verb.WATCH) {
      putText(putBytes(out, request.body()).put((byte) 0).put((byte) 1), request.seen());
    }
    if (request.id() != null && request.id().firstSent() == null) {
      out.put((byte) 0);
    } else if (request.id() != null) {
      putInteger(out.put((byte) 1), request.id().firstSent().toEpochMilli());
    }
    if (request.traceparent() != null) {
      putText(out.put((byte) 0), request.traceparent());
    }
    if (request.isNewId()) {
      out.put((byte) 1);
    }
    out.putInt(start, out.position() - start - Integer.BYTES);
  }

  static Return readReturn(DataInputStream stream) throws IOException {
    int length = Integer.reverseBytes(stream.readInt());
    if (length < 0 || length > FRAME_BYTES_MAX) {
      throw malformed();
    }
    ByteBuffer in = ByteBuffer.allocate(length);
    stream.readFully(in.array());
    try {
      Return frame = new Return(integer(in), answer(in));
      if (below(in, 2) == 1) {
        Routes.Match match = new Routes.Match(text(in), text(in), text(in));
        frame.answer().advice = new Routes.Advice(match, text(in), integer(in));
      }
      return frame;
    } catch (BufferUnderflowException e) {
      throw malformed();
    }
  }

  private static void putInteger(ByteBuffer out, long value) {
    for (; value >>> 7 != 0; value >>>= 7) {
      out.put((byte) (value | 0x80));
    }
    out.put((byte) value);
  }

  private static ByteBuffer putBytes(ByteBuffer out, byte[] bytes) {
    putInteger(out, bytes.length);
    return out.put(bytes);
  }

  private static void putText(ByteBuffer out, String text) {
    putBytes(out, text.getBytes(UTF_8));
  }

  private static Answer answer(ByteBuffer in) throws IOException {
    int variant = below(in, 6);
    Answer answer = new Answer();
    switch (variant) {
      case 0 -> {
        answer = outcome(in);
        below(in, 2); // Whether it was replayed.
      }
      case 1 -> {}
      case 2 -> answer.json = below(in, 2) == 1 ? bytes(in) : null;
      case 3 -> {
        answer =
            Answer.problem(
                "refused",
                "id_reused",
                "the id was first used with another workflow or other arguments");
        answer.original = outcome(in);
      }
      default ->
          answer =
              Answer.problem(
                  variant == 4 ? "refused" : "unknown",
                  CODES.get(below(in, CODES.size())),
                  text(in));
    }
    return answer;
  }

  private static Answer outcome(ByteBuffer in) throws IOException {
    if (below(in, 2) == 1) {
      return Answer.problem("aborted", text(in), text(in));
    }
    Answer answer = new Answer();
    answer.status = "committed";
    answer.json = bytes(in);
    return answer;
  }

  private static long integer(ByteBuffer in) throws IOException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw malformed();
  }

  private static int below(ByteBuffer in, int count) throws IOException {
    long value = integer(in);
    if (value < 0 || value >= count) {
      throw malformed();
    }
    return (int) value;
  }

  private static byte[] bytes(ByteBuffer in) throws IOException {
    byte[] bytes = new byte[below(in, in.capacity())];
    in.get(bytes);
    return bytes;
  }

  private static String text(ByteBuffer in) throws IOException {
    return new String(bytes(in), UTF_8);
  }

  private static IOException malformed() {
    return new IOException("it sent a malformed frame");
  }
}
