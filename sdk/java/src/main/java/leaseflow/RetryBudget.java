package leaseflow;

/** A bucket of tokens, of which each retry after {@code overloaded} that fails costs one. */
final class RetryBudget {
  private static final double TOKENS_AT_REST = 100;
  private static final double TOKENS_PER_OUTCOME = 0.1;

  /** It drifts back to its rest in about this time, so a busy client has saved for a failover. */
  private static final double MEMORY_MS = 10_000;

  private double beyondRest;
  private long driftedMs;

  boolean take() {
    return add(-1);
  }

  void recordOutcome(boolean tookToken) {
    add(TOKENS_PER_OUTCOME + (tookToken ? 1 : 0));
  }

  /** Does nothing if that would leave a debt. */
  private synchronized boolean add(double change) {
    long nowMs = Time.nowMs();
    beyondRest *= Math.max(0, 1 - (nowMs - driftedMs) / MEMORY_MS);
    driftedMs = nowMs;
    boolean isCovered = TOKENS_AT_REST + beyondRest + change >= 0;
    beyondRest += isCovered ? change : 0;
    return isCovered;
  }
}
