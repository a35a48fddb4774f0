package leaseflow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;

/** One worker's sockets in plain HTTP, and the threads that wait on them. */
final class Links {
  /** Shorter than a worker keeps an idle connection, so that it never closes one under us. */
  static final long IDLE_MS_MAX = 60_000;

  /** Of requests in flight, each of which takes a thread. */
  private static final int BUSY_MAX = 256;

  final Link.Target target;
  final Sighting sighting = new Sighting(Time::nowMs);

  // These are guarded by this.
  private final Deque<Link> idle = new ArrayDeque<>();
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int busy;
  private boolean isSweeping;
  private boolean isClosed;

  Links(Link.Target target) {
    this.target = target;
  }

  /** Runs a request in its turn. It must not throw. */
  synchronized void run(Runnable request) {
    if (busy == BUSY_MAX) {
      waiting.add(request);
      return;
    }
    Time.THREADS.execute(
        () -> {
          for (Runnable next = request; next != null; next = takeTurn()) {
            next.run();
          }
        });
    busy++;
  }

  private synchronized Runnable takeTurn() {
    busy -= waiting.isEmpty() ? 1 : 0;
    return waiting.poll();
  }

  /** Null if there is none. A proxy may have closed one that has rested. */
  Link takeIdle() {
    for (Link link = pop(); link != null; link = pop()) {
      if (Time.nowMs() - link.idleSinceMs <= 1 || link.isQuiet()) {
        return link;
      }
      link.close();
    }
    return null;
  }

  private synchronized Link pop() {
    return idle.pollFirst();
  }

  synchronized void give(Link link) {
    if (isClosed || !link.isReusable) {
      link.close();
      return;
    }
    link.idleSinceMs = Time.nowMs();
    idle.addFirst(link);
    if (!isSweeping) {
      sweep();
    }
  }

  private synchronized void sweep() {
    long oldestMs = Time.nowMs() - IDLE_MS_MAX;
    while (!idle.isEmpty() && idle.getLast().idleSinceMs <= oldestMs) {
      idle.removeLast().close();
    }
    isSweeping = !idle.isEmpty();
    if (isSweeping) {
      Time.after(idle.getLast().idleSinceMs - oldestMs, this::sweep);
    }
  }

  synchronized void close() {
    isClosed = true;
    idle.forEach(Link::close);
    idle.clear();
  }
}
