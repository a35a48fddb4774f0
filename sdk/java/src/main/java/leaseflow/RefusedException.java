package leaseflow;

import java.util.Optional;

/**
 * This call had no effects, and never will. Its code is one of the API's, or {@code bad_address} if
 * no worker is at any of the URLs, or {@code interrupted}.
 */
public final class RefusedException extends LeaseflowException {
  private static final long serialVersionUID = 1;

  private final transient Outcome original;

  RefusedException(String code, String reason, Outcome original, Throwable cause) {
    super("refused", code, reason, cause);
    this.original = original;
  }

  static RefusedException badRequest(String reason) {
    return new RefusedException("bad_request", reason, null, null);
  }

  /**
   * The outcome of the id's first use, if the code is {@code id_reused} and the token may read it.
   */
  public Optional<Outcome> original() {
    return Optional.ofNullable(original);
  }

  @Override
  boolean willPass() {
    return Answer.isPassing(code());
  }
}
