package leaseflow;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A steady clock in milliseconds, and the threads that work beside the caller's. */
final class Time {
  /** For tasks that block. */
  static final Executor THREADS = Executors.newCachedThreadPool(task -> daemon("link", task));

  private static final Duration LONGEST = Duration.ofDays(36_500);
  private static final long ORIGIN = System.nanoTime();
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, task -> daemon("timer", task));

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private Time() {}

  static long nowMs() {
    return (System.nanoTime() - ORIGIN) / 1_000_000;
  }

  /** Of a caller's duration, so that no sum with it overflows. */
  static long boundedMs(Duration given) {
    if (given.compareTo(LONGEST) > 0) {
      return LONGEST.toMillis();
    }
    return given.compareTo(LONGEST.negated()) < 0 ? -LONGEST.toMillis() : given.toMillis();
  }

  /** The task must not block, since every client shares its thread. */
  static ScheduledFuture<?> after(long delayMs, Runnable task) {
    return TIMER.schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  /** A new future that ends as this one does, or with {@code late} once the time is up. */
  static <T> CompletableFuture<T> within(CompletableFuture<T> future, long timeoutMs, T late) {
    return future.copy().completeOnTimeout(late, timeoutMs, TimeUnit.MILLISECONDS);
  }

  /** It is not started. */
  static Thread daemon(String name, Runnable task) {
    Thread thread = new Thread(task, "leaseflow-" + name);
    thread.setDaemon(true);
    return thread;
  }
}
