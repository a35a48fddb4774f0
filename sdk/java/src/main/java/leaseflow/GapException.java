package leaseflow;

import java.time.Instant;

/** The feed may lack the commits between two times. Begin again with an export. */
public final class GapException extends LeaseflowException {
  private static final long serialVersionUID = 1;

  private final Instant from;
  private final Instant to;
  private final String cursor;

  GapException(Instant from, Instant to, String reason, String cursor) {
    super("the feed may lack commits from " + from + " to " + to, "gap", reason, null);
    this.from = from;
    this.to = to;
    this.cursor = cursor;
  }

  /** When the gap begins. */
  public Instant from() {
    return from;
  }

  /** When it ends. */
  public Instant to() {
    return to;
  }

  /** Where the feed goes on, for a reader that can do without those commits. */
  public String cursor() {
    return cursor;
  }
}
