package leaseflow;

import java.util.regex.Pattern;

/** The kinds of call. Those after a watch are only in HTTP. */
enum Verb {
  RUN("POST", "workflows", ""),
  GET("GET", "keys", ""),
  OUTCOME("GET", "outcomes", ""),
  CANCEL("POST", "outcomes", "/cancel"),
  WATCH("POST", "watch", ""),
  LIST("GET", "keys", null),
  RECEIVE("POST", "topics", "/receive"),
  ACK("POST", "topics", "/ack"),
  LEASE("POST", "topics", "/lease"),
  RELEASE("POST", "topics", "/release"),
  CHANGES("GET", "changes", null),
  HISTORY("GET", "by-name/history", null),
  EXCHANGE("POST", "tokens/exchange", null),
  GREET("GET", "", null);

  /** A name in which no proxy finds anything to tidy. */
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z0-9_-]++([.:][a-z0-9_-]++)*+");

  final String method;
  private final String collection;

  /** What follows the name in a path. It is null if the subject is a query, and no name. */
  private final String suffix;

  Verb(String method, String collection, String suffix) {
    this.method = method;
    this.collection = collection;
    this.suffix = suffix;
  }

  /** The path and query of a call. Proxies rewrite paths, and leave queries alone. */
  String target(String subject) {
    if (suffix == null) {
      return "/v1/" + collection + (subject.isEmpty() ? "" : "?" + subject);
    } else if (PLAIN_NAME.matcher(subject).matches()) {
      return "/v1/" + collection + "/" + subject + suffix;
    }
    return "/v1/by-name/" + collection + suffix + "?" + Text.query("name", subject);
  }
}
