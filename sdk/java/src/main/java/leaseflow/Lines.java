package leaseflow;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A body that is read a line at a time, and given up when it goes silent. */
final class Lines implements AutoCloseable {
  private static final int PART_BYTES = 16 << 10;

  /** Each is a buffer, or an exception, which is an EOFException at the body's end. */
  private final BlockingQueue<Object> arrived = new LinkedBlockingQueue<>(4);

  private final Deque<ByteBuffer> unread = new ArrayDeque<>();
  private final Link link;
  private volatile boolean isClosed;

  Lines(Link link) {
    this.link = link;
  }

  /** Runs on a thread of its own, since an interrupt does not end a socket's read. */
  void fill(InputStream body) {
    try {
      for (Object next = null; !isClosed && !(next instanceof IOException); arrived.put(next)) {
        try {
          byte[] part = new byte[PART_BYTES];
          int count = body.read(part);
          next =
              count < 0 ? new EOFException("it ended too soon") : ByteBuffer.wrap(part, 0, count);
        } catch (IOException e) {
          next = e;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The next whole line, without its end. */
  byte[] next(long silenceMsMax) throws IOException, InterruptedException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    while (true) {
      for (ByteBuffer buffer; (buffer = unread.peek()) != null; unread.remove()) {
        int length = 0;
        while (length < buffer.remaining() && buffer.get(buffer.position() + length) != '\n') {
          length++;
        }
        byte[] part = new byte[length];
        buffer.get(part);
        line.writeBytes(part);
        if (buffer.hasRemaining()) {
          buffer.get();
          return line.toByteArray();
        }
      }
      Object next = arrived.poll(silenceMsMax, TimeUnit.MILLISECONDS);
      if (!(next instanceof ByteBuffer buffer)) {
        throw new IOException(next == null ? "it went silent" : next.toString());
      }
      unread.add(buffer);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    link.close();
    arrived.clear();
  }
}
