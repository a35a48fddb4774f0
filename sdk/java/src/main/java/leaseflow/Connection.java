package leaseflow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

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

  private static final int HEAD_BYTES_MAX = 64 << 10;
  private static final int BUFFER_BYTES = 128 << 10;

  /** The one that opened it, which it keeps. */
  final String token;

  /** Beneath any TLS, whose own closing could block. */
  private final Socket socket;

  private final Map<Long, CompletableFuture<Answer>> waiting = new ConcurrentHashMap<>();
  private volatile boolean isOpen = true;
  private volatile long returns;

  // These two are guarded by this.
  private long nextNumber;
  private ByteBuffer unsent = newBuffer(BUFFER_BYTES);

  private Connection(Socket socket, String token) {
    this.token = token;
    this.socket = socket;
  }

  /** Blocks for the timeout at most. */
  static Connection open(URI url, String token, SSLContext tls, int timeoutMs) throws IOException {
    Socket socket = new Socket();
    Connection connection = new Connection(socket, token);
    ScheduledFuture<?> limit =
        Time.after(timeoutMs, () -> connection.close(new TimeoutException()));
    try {
      boolean isSecure = url.getScheme().equals("https");
      int port = url.getPort() >= 0 ? url.getPort() : isSecure ? 443 : 80;
      socket.connect(new InetSocketAddress(url.getHost(), port), timeoutMs);
      socket.setTcpNoDelay(true);
      Socket stream = isSecure ? secured(socket, url.getHost(), tls) : socket;
      StringBuilder head = new StringBuilder("GET " + url.getRawPath() + " HTTP/1.1\r\n");
      head.append("Host: " + url.getRawAuthority() + "\r\nConnection: upgrade\r\n");
      head.append("Upgrade: " + Frames.UPGRADE + "\r\n");
      Exchange.headers("/v1/batch", "*/*", token)
          .forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
      OutputStream out = stream.getOutputStream();
      out.write(head.append("\r\n").toString().getBytes(ISO_8859_1));
      var in = new DataInputStream(new BufferedInputStream(stream.getInputStream(), BUFFER_BYTES));
      awaitSwitch(in);
      Time.daemon("reader", () -> connection.read(in)).start();
      Time.daemon("writer", () -> connection.write(out)).start();
      return connection;
    } catch (IOException | RuntimeException e) {
      connection.close(e);
      throw e;
    } finally {
      limit.cancel(false);
    }
  }

  private static Socket secured(Socket socket, String host, SSLContext tls) throws IOException {
    var secured =
        (SSLSocket) tls.getSocketFactory().createSocket(socket, host, socket.getPort(), true);
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secured.setSSLParameters(parameters);
    return secured;
  }

  private static void awaitSwitch(DataInputStream in) throws IOException {
    StringBuilder read = new StringBuilder();
    while (read.indexOf("\r\n\r\n", read.length() - 4) < 0 && read.length() < HEAD_BYTES_MAX) {
      read.append((char) in.readUnsignedByte());
    }
    String head = read.toString().toLowerCase(Locale.ROOT);
    if (!head.startsWith("http/1.1 101") || !head.contains("\nupgrade: " + Frames.UPGRADE + "\r")) {
      throw new IOException("it did not switch protocols");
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
    try {
      socket.close();
    } catch (IOException e) {
      reason.addSuppressed(e);
    }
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
