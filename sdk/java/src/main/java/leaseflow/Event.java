package leaseflow;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** One delivery of what a workflow emitted. */
public final class Event<T> {
  private final JsonNode node;
  private final Codec codec;
  private final Class<T> type;
  private volatile Duration retryDelay;

  Event(JsonNode node, Codec codec, Class<T> type) {
    this.node = node;
    this.codec = codec;
    this.type = type;
  }

  /** The same each time that this event is delivered. */
  public String id() {
    return node.path("id").asText();
  }

  /**
   * What was emitted. It is decoded at each call, so one that does not fit can be dealt with alone.
   *
   * @throws DecodeException if it does not fit the type
   */
  public T value() {
    return Json.of(node.get("value"), codec).as(type);
  }

  /** 1 at its first delivery, and one more each time that it comes again. */
  public int attempt() {
    return node.path("attempt").asInt();
  }

  /** When the request that emitted it came. A dead letter has no such time. */
  public Optional<Instant> emittedAt() {
    return Optional.ofNullable(node.get("emittedAtMs"))
        .map(it -> Instant.ofEpochMilli(it.asLong()));
  }

  /** That request's trace context. */
  public Optional<String> traceparent() {
    return Optional.ofNullable(node.path("traceparent").textValue());
  }

  /** In a loop, has the event offered again after up to 12 hours, in place of acknowledging it. */
  public void retryIn(Duration delay) {
    if (delay.isNegative() || delay.compareTo(ReceiveOptions.LEASE_MAX) > 0) {
      throw RefusedException.badRequest("a retry's delay must be from 0 to 12 hours");
    }
    retryDelay = delay;
  }

  Duration retryDelay() {
    return retryDelay;
  }
}
