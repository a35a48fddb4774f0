package leaseflow;

import java.io.Serializable;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Objects;

/**
 * Names one request, the same on every retry.
 *
 * @param name 1 to 256 visible ASCII characters, global to the cluster
 * @param firstSent part of the id where the cluster has an id window, so store the two together; or
 *     null, which such a cluster refuses to run or cancel
 */
public record Id(String name, Instant firstSent) implements Serializable {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Refuses what HTTP would trim or change, so that a worker never has to guess. */
  public Id {
    if (name.isEmpty() || name.length() > 256 || !Text.isVisibleAscii(name)) {
      throw RefusedException.badRequest("an id must be 1 to 256 visible ASCII characters");
    } else if (firstSent != null && firstSent.isBefore(Instant.EPOCH)) {
      throw RefusedException.badRequest("an id cannot have been first sent before 1970");
    }
  }

  /** An id of your own, for a cluster with no id window. */
  public static Id of(String name) {
    return new Id(name, null);
  }

  /** An id of your own, with a time that is as lasting as it is, such as that of the order. */
  public static Id of(String name, Instant firstSent) {
    return new Id(name, Objects.requireNonNull(firstSent));
  }

  /** An id that no other client will make, first sent now. */
  public static Id random() {
    byte[] random = new byte[16];
    RANDOM.nextBytes(random);
    return new Id(
        HexFormat.of().formatHex(random), Instant.ofEpochMilli(System.currentTimeMillis()));
  }
}
