package leaseflow;

/** The call may have taken effect, or may yet. Run it again with this id, or cancel the id. */
public final class UnknownException extends LeaseflowException {
  private static final long serialVersionUID = 1;

  private final Id id;

  UnknownException(String code, String reason, Id id) {
    super("outcome unknown", code, reason, null);
    this.id = id;
  }

  /** The id of the call, or null for a call that takes none. */
  public Id id() {
    return id;
  }

  @Override
  boolean willPass() {
    return true;
  }
}
