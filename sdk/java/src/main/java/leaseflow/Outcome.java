package leaseflow;

/** How an id ended, for good. */
public sealed interface Outcome {
  /** The workflow committed, and returned this. */
  record Committed(Json result) implements Outcome {}

  /** It had no effects. */
  record Aborted(String code, String reason) implements Outcome {}
}
