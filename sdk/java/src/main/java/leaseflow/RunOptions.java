package leaseflow;

import java.time.Duration;

/**
 * What may change for one run. Null stands for the default.
 *
 * @param id the run takes effect at most once for this; by default a new one
 * @param traceparent a W3C trace context; one that is malformed is left out
 * @param timeout for the call with all its retries; by default the client's
 */
public record RunOptions(Id id, String traceparent, Duration timeout) {
  /** Nothing changed. */
  public static final RunOptions DEFAULT = new RunOptions(null, null, null);

  /** The same, under this id. */
  public RunOptions withId(Id id) {
    return new RunOptions(id, traceparent, timeout);
  }

  /** The same, in this trace. */
  public RunOptions withTraceparent(String traceparent) {
    return new RunOptions(id, traceparent, timeout);
  }

  /** The same, with this timeout. */
  public RunOptions withTimeout(Duration timeout) {
    return new RunOptions(id, traceparent, timeout);
  }
}
