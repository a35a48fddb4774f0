package leaseflow;

import java.io.IOException;
import java.util.function.LongSupplier;

/** What one address has said of its cluster. An id that is not known is empty. */
final class Sighting {
  /** An address that is silent for less may only be restarting. */
  private static final long SILENCE_MS_MAX = 30_000;

  /** A balancer may have both clusters behind one address. */
  private static final long CHANGE_MS_MAX = 1000;

  /** So such an address is also greeted this often, since that time may pass with nobody asking. */
  private static final long CHANGE_GREETINGS = 8;

  volatile String cluster = "";
  volatile boolean isClosed;

  /** Whether it has named its cluster in plain HTTP, and so checks a call's there. */
  volatile boolean isChecking;

  /** Whether it had named a cluster before the client rested. */
  volatile boolean wasKnown;

  /** Whether it may be sent calls. Otherwise it is greeted first. */
  volatile boolean hasAnswered;

  private final LongSupplier clockMs;

  // These are guarded by this. One that is out has stopped counting as its cluster's.
  private boolean isOut;
  private long silentSinceMs = Long.MAX_VALUE;
  private String former = "";
  private long formerUntilMs;
  private long greetingsLeft;

  Sighting(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  static boolean differ(String cluster, String other) {
    return !cluster.equals(other) && !cluster.isEmpty() && !other.isEmpty();
  }

  /** Notes what an answer says. It throws if the request came to the worker without its target. */
  synchronized void hear(Link.Head head) throws IOException {
    if (head.get("leaseflow-target").equals("missing")) {
      hasAnswered = false;
      throw new IOException(
          "a proxy there removes both Leaseflow-Target and Accept, so a changed name would go"
              + " unnoticed; have it pass one");
    }
    String theirs = head.cluster();
    if (differ(cluster, theirs)) {
      former = isOut ? "" : cluster;
      formerUntilMs = clockMs.getAsLong() + CHANGE_MS_MAX;
      greetingsLeft = CHANGE_GREETINGS;
    }
    if (!theirs.isEmpty()) {
      isChecking = isChecking || head.status() != 101;
      cluster = theirs;
      isClosed = !head.get("leaseflow-closed").isEmpty();
      isOut = isClosed;
      silentSinceMs = Long.MAX_VALUE;
    }
  }

  /** It has answered a greeting. An older worker names its cluster only in an upgrade. */
  synchronized void renew() {
    greetingsLeft--;
    isOut = cluster.isEmpty() || isClosed;
    silentSinceMs = Long.MAX_VALUE;
  }

  /** It has not answered a greeting. Time alone shows nothing, since nobody may have asked. */
  synchronized void miss() {
    greetingsLeft--;
    hasAnswered = false;
    long nowMs = clockMs.getAsLong();
    silentSinceMs = Math.min(silentSinceMs, nowMs);
    isOut |= !isKnown() || nowMs - silentSinceMs >= SILENCE_MS_MAX;
  }

  /** Whether it is worth waiting for, if it falls silent. */
  synchronized boolean isKnown() {
    return !isOut && (wasKnown || !cluster.isEmpty());
  }

  /** An address that has never been asked may serve any. */
  synchronized boolean mayServe(String wanted) {
    long nowMs = clockMs.getAsLong();
    return (former.equals(wanted) && (greetingsLeft > 0 || nowMs < formerUntilMs))
        || (!differ(cluster, wanted) && !isOut);
  }
}
