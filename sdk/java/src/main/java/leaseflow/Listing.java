package leaseflow;

/**
 * Which keys to visit.
 *
 * @param start the key to begin at, or null
 * @param reverse whether to go from the last key to the first
 * @param values whether to read each key's value too
 * @param limit the most keys to visit
 */
public record Listing(String prefix, String start, boolean reverse, boolean values, long limit) {
  /** Every key that begins with this. */
  public static Listing of(String prefix) {
    return new Listing(prefix, null, false, false, Long.MAX_VALUE);
  }

  /** The same, from this key on. */
  public Listing from(String start) {
    return new Listing(prefix, start, reverse, values, limit);
  }

  /** The same, from the last key to the first. */
  public Listing reversed() {
    return new Listing(prefix, start, true, values, limit);
  }

  /** The same, with values. */
  public Listing withValues() {
    return new Listing(prefix, start, reverse, true, limit);
  }

  /** The same, with this limit. */
  public Listing withLimit(long limit) {
    return new Listing(prefix, start, reverse, values, limit);
  }

  /** A key that is listed. Its value is null unless values were asked for. */
  public record Entry(String key, Json value) {}
}
