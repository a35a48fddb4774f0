package leaseflow;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A body that is read a line at a time, and given up when it goes silent. */
final class Lines implements HttpResponse.BodySubscriber<Lines>, AutoCloseable {
  /** Each is a list of buffers, or an exception, which is an EOFException at the body's end. */
  private final BlockingQueue<Object> arrived = new LinkedBlockingQueue<>();

  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private final Deque<ByteBuffer> unread = new ArrayDeque<>();

  @Override
  public CompletionStage<Lines> getBody() {
    return CompletableFuture.completedFuture(this);
  }

  @Override
  public void onSubscribe(Flow.Subscription given) {
    subscription.complete(given);
    given.request(1);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    arrived.add(buffers);
  }

  @Override
  public void onError(Throwable failure) {
    arrived.add(failure);
  }

  @Override
  public void onComplete() {
    arrived.add(new EOFException("it ended too soon"));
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
      if (!(next instanceof List<?> buffers)) {
        throw new IOException(next == null ? "it went silent" : next.toString());
      }
      buffers.forEach(buffer -> unread.add((ByteBuffer) buffer));
      subscription.thenAccept(it -> it.request(1));
    }
  }

  @Override
  public void close() {
    subscription.thenAccept(Flow.Subscription::cancel);
  }
}
