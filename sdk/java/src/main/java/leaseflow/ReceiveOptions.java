package leaseflow;

import java.time.Duration;

/**
 * How many events to lease, and for how long.
 *
 * @param max the most to take at once, from 1 to 10,000; a loop takes about a second's work
 * @param lease how long until one that is not acknowledged is offered again; for a loop, how long
 *     one event may take
 */
public record ReceiveOptions(int max, Duration lease) {
  static final Duration LEASE_MAX = Duration.ofHours(12);

  /** The most that a worker gives, under a lease of 30 s. */
  public static final ReceiveOptions DEFAULT = new ReceiveOptions(10_000, Duration.ofSeconds(30));

  /** Refuses what is out of range. */
  public ReceiveOptions {
    if (max < 1 || max > 10_000 || Time.boundedMs(lease) < 1 || lease.compareTo(LEASE_MAX) > 0) {
      throw RefusedException.badRequest(
          "max must be from 1 to 10,000, and the lease from 1 ms to 12 hours");
    }
  }

  /** The same, with this limit. */
  public ReceiveOptions withMax(int max) {
    return new ReceiveOptions(max, lease);
  }

  /** The same, with this lease. */
  public ReceiveOptions withLease(Duration lease) {
    return new ReceiveOptions(max, lease);
  }
}
