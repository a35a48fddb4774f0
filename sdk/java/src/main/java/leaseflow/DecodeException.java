package leaseflow;

/**
 * The call succeeded, so a run <b>has committed</b>, but its JSON does not fit the type asked for.
 */
public final class DecodeException extends LeaseflowException {
  private static final long serialVersionUID = 1;

  private final String json;

  DecodeException(String json, Exception cause) {
    super("the call succeeded", "undecodable", String.valueOf(cause.getMessage()), cause);
    this.json = json;
  }

  /** What could not be decoded. */
  public String json() {
    return json;
  }
}
