package leaseflow;

import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A URL's host, and its port or else -1. {@link URI} gives neither if the host has an underscore.
 */
record Authority(String host, int port) {
  private static final Pattern LOOSE =
      Pattern.compile("(?:.*@)?([\\w.-]*_[\\w.-]*)(?::([0-9]{1,5}))?");

  /** Its host is null if the URL has none. */
  static Authority of(URI url) {
    Matcher loose = LOOSE.matcher(String.valueOf(url.getRawAuthority()));
    if (url.getHost() != null || !loose.matches()) {
      return new Authority(url.getHost(), url.getPort());
    }
    return new Authority(
        loose.group(1), loose.group(2) == null ? -1 : Integer.parseInt(loose.group(2)));
  }
}
