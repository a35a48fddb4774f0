package leaseflow;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;

/**
 * One call, which can be repeated safely. What it lacks is null.
 *
 * @param subject the workflow, the key, the id's name, the topic or a URL's query
 * @param seen the digest of the last result that a watch was given
 * @param isNewId the id was made up for this call, and no copy has been sent
 * @param cluster the only one that may take it. It is empty if that is not known.
 */
record Request(
    Verb verb,
    String subject,
    byte[] body,
    Id id,
    String traceparent,
    String seen,
    boolean isNewId,
    String cluster) {
  Request(
      Verb verb,
      String subject,
      byte[] body,
      Id id,
      String traceparent,
      String seen,
      boolean isNewId) {
    this(verb, subject, body, id, traceparent, seen, isNewId, "");
  }

  static Request of(Verb verb, String subject) {
    return of(verb, subject, null);
  }

  /** With a message of the API's own as its body. */
  static Request of(Verb verb, String subject, Map<String, ?> message) {
    byte[] body = message == null ? null : Json.spell(message);
    return new Request(verb, Text.whole(subject), body, null, null, null, false);
  }

  static Request about(Verb verb, Id id) {
    return new Request(verb, id.name(), null, id, null, null, false);
  }

  static Request ack(String topic, Collection<String> ids) {
    return of(Verb.ACK, topic, Map.of("ids", ids));
  }

  static Request lease(String topic, Duration lease, Collection<? extends Event<?>> events) {
    var held = events.stream().map(it -> Map.of("id", it.id(), "attempt", it.attempt())).toList();
    return of(Verb.LEASE, topic, Map.of("events", held, "leaseMs", Time.boundedMs(lease)));
  }

  /** As it must be once a copy has been sent. */
  Request again() {
    return isNewId ? new Request(verb, subject, body, id, traceparent, seen, false, cluster) : this;
  }

  Request to(String only) {
    return new Request(verb, subject, body, id, traceparent, seen, isNewId, only);
  }
}
