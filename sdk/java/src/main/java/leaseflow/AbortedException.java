package leaseflow;

/** The workflow ran, and ended with no effects. This is final for its id. */
public final class AbortedException extends LeaseflowException {
  private static final long serialVersionUID = 1;

  private final Id id;

  AbortedException(String code, String reason, Id id) {
    super("aborted", code, reason, null);
    this.id = id;
  }

  /** The id by which {@code leaseflow dead-letters --id} finds a failure. A watch has none. */
  public Id id() {
    return id;
  }
}
