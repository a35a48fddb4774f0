package leaseflow;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeoutException;

/**
 * One stream in the batched protocol, with any number of calls in flight.
 *
 * <p>Each call is sent once and ends once: with its return, or with an error after which it may
 * have arrived. The calls that are made during one write leave in the next, so none waits for a
 * batch to fill.
 */
final class Connection {
  /**
   * A worker answers every call in time, so a stream that stays silent for this long after one
   * expired is dead, whatever TCP thinks.
   */
  private static final long SILENCE_MS_MAX = 1000;

  private static final int BUFFER_BYTES = 128 << 10;

  /** The one that opened it, which it keeps. */
  final String token;

  /** Its worker's. It is set before the connection is shared. */
  String cluster = "";

  private final Link link;
  private final Map<Long, CompletableFuture<Answer>> waiting = new ConcurrentHashMap<>();
  private volatile boolean isOpen = true;
  private volatile long returns;

  // These two are guarded by this.
  private long nextNumber;
  private ByteBuffer unsent = newBuffer(BUFFER_BYTES);

  private Connection(Link link, String token) {
    this.token = token;
    this.link = link;
  }

  /** Blocks for the timeout at most. */
  static Connection open(Links links, String token, int timeoutMs) throws IOException {
    Link link = new Link(links.target);
    Connection connection = new Connection(link, token);
    ScheduledFuture<?> limit =
        Time.after(timeoutMs, () -> connection.close(new TimeoutException()));
    try {
      link.connect(BUFFER_BYTES);
      Map<String, String> headers = Exchange.headers("/v1/batch", "*/*", token);
      headers.putAll(Map.of("Connection", "upgrade", "Upgrade", Frames.UPGRADE));
      Link.Head head = link.ask("GET", "/v1/batch", headers, null);
      if (head.status() != 101 || !head.get("upgrade").equals(Frames.UPGRADE)) {
        throw new IOException("it did not switch protocols");
      }
      links.sighting.hear(head);
      connection.cluster = head.cluster();
      Time.daemon("reader", () -> connection.read(link.in)).start();
      Time.daemon("writer", () -> connection.write(link.out)).start();
      return connection;
    } catch (IOException | RuntimeException e) {
      connection.close(e);
      throw e;
    } finally {
      limit.cancel(false);
    }
  }

  private static ByteBuffer newBuffer(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Null if the connection has closed, so that nothing was sent. */
  CompletableFuture<Answer> call(Request request, long timeoutMs) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    long number;
    synchronized (this) {
      if (!isOpen) {
        return null;
      }
      number = nextNumber++;
      waiting.put(number, answer);
      if (unsent.remaining() < Frames.bytesAtMost(request)) {
        unsent = newBuffer(2 * unsent.capacity()).put(unsent.flip());
      } else if (unsent.position() == 0) {
        notifyAll();
      }
      Frames.putCall(unsent, number, Worker.toldMs(timeoutMs), request);
    }
    ScheduledFuture<?> limit = Time.after(timeoutMs, () -> expire(number));
    return answer.whenComplete((value, failure) -> limit.cancel(false));
  }

  private void expire(long number) {
    CompletableFuture<Answer> answer = waiting.remove(number);
    if (answer != null) {
      long before = returns;
      Time.after(
          SILENCE_MS_MAX,
          () -> {
            if (returns == before) {
              close(new IOException("it stopped answering"));
            }
          });
      answer.completeExceptionally(new TimeoutException());
    }
  }

  void close(Exception reason) {
    synchronized (this) {
      isOpen = false;
      notifyAll();
    }
    link.close();
    for (Long number : List.copyOf(waiting.keySet())) {
      Optional.ofNullable(waiting.remove(number)).ifPresent(it -> it.completeExceptionally(reason));
    }
  }

  private void write(OutputStream out) {
    try {
      for (ByteBuffer sending = newBuffer(BUFFER_BYTES); isOpen; sending.clear()) {
        sending = exchange(sending);
        out.write(sending.array(), sending.arrayOffset(), sending.position());
      }
    } catch (IOException | InterruptedException e) {
      close(e);
    }
  }

  private synchronized ByteBuffer exchange(ByteBuffer empty) throws InterruptedException {
    while (isOpen && unsent.position() == 0) {
      wait();
    }
    ByteBuffer full = unsent;
    unsent = empty;
    return full;
  }

  private void read(DataInputStream in) {
    try {
      for (long count = 1; ; count++) {
        Frames.Return frame = Frames.readReturn(in);
        returns = count;
        CompletableFuture<Answer> answer = waiting.remove(frame.number());
        if (answer != null) {
          answer.complete(frame.answer());
        }
      }
    } catch (IOException e) {
      close(e instanceof EOFException ? new IOException("it closed the connection") : e);
    }
  }
}
