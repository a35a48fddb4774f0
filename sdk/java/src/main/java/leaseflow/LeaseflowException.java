package leaseflow;

/** Why a call has no result. Each subclass says whether the call can have had effects. */
public abstract sealed class LeaseflowException extends RuntimeException
    permits AbortedException, RefusedException, UnknownException, DecodeException, GapException {
  private static final long serialVersionUID = 1;

  private final String code;
  private final String reason;

  LeaseflowException(String kind, String code, String reason, Throwable cause) {
    super(kind + ": " + code + ": " + reason, cause);
    this.code = code;
    this.reason = reason;
  }

  /** A word for programs, such as {@code overloaded} or a workflow's own. */
  public String code() {
    return code;
  }

  /** A sentence for people. */
  public String reason() {
    return reason;
  }

  /** Whether a loop should wait and go on. */
  boolean willPass() {
    return false;
  }
}
