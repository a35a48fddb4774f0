package leaseflow;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;

/**
 * Which of the change feed to read.
 *
 * @param after the cursor of a line or of an export, or null for the earliest that is kept
 * @param prefix keeps only the changes to keys that begin with it
 * @param share such as "2/8", keeps only those to one part of the keys; or null
 * @param follow whether to go on for ever, through any outage
 * @param since the earliest time of a line, or null
 * @param until the latest, or null. A feed that follows has none.
 */
public record Feed(
    String after, String prefix, String share, boolean follow, Instant since, Instant until) {
  /** All that is kept, up to the present. */
  public static final Feed ALL = new Feed(null, "", null, false, null, null);

  /** The same, from just after this cursor. */
  public Feed withAfter(String after) {
    return new Feed(after, prefix, share, follow, since, until);
  }

  /** The same, for these keys. */
  public Feed withPrefix(String prefix) {
    return new Feed(after, prefix, share, follow, since, until);
  }

  /** The same, for this share. */
  public Feed withShare(String share) {
    return new Feed(after, prefix, share, follow, since, until);
  }

  /** The same, from this time. */
  public Feed withSince(Instant since) {
    return new Feed(after, prefix, share, follow, since, until);
  }

  /** The same, up to this time. */
  public Feed withUntil(Instant until) {
    return new Feed(after, prefix, share, follow, since, until);
  }

  /** The same, for ever. */
  public Feed following() {
    return new Feed(after, prefix, share, true, since, until);
  }

  /**
   * One whole transaction, or else a cut. What a line lacks is null.
   *
   * @param resolved set if the lines before this one are a consistent state, as of that time
   * @param workflow null for an import
   * @param at the time of a transaction's cut
   * @param caller the name of its token, in a secured cluster
   */
  public record Line(
      String cursor,
      Instant resolved,
      String workflow,
      String id,
      Long deployment,
      List<Change> changes,
      Instant at,
      String caller) {}

  /**
   * A put, a delete or a counter's change. What it lacks is null.
   *
   * @param sortKey set if it is to one entry of a collection
   * @param value set for a put
   * @param add set for a counter's change
   */
  public record Change(
      String key, Json sortKey, Json value, Instant expiresAt, boolean deleted, BigInteger add) {}
}
