package leaseflow;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;

/**
 * Which of one key's history to read. With neither time, it is the last day.
 *
 * @param key one key, or one collection
 * @param since the earliest time of a line, or null
 * @param until the latest, or null
 */
public record History(String key, Instant since, Instant until) {
  /** The last day of this key. */
  public static History of(String key) {
    return new History(key, null, null);
  }

  /** The same, from this time. */
  public History withSince(Instant since) {
    return new History(key, since, until);
  }

  /** The same, up to this time. */
  public History withUntil(Instant until) {
    return new History(key, since, until);
  }

  /**
   * A transaction that changed the key, a run that read it and aborted, or a gap. What it lacks is
   * null.
   *
   * @param aborted the code of a run that aborted
   * @param gap set if changes between two times may be missing
   */
  public record Line(
      String cursor,
      Instant at,
      String workflow,
      String id,
      Long deployment,
      String caller,
      String aborted,
      List<Transition> changes,
      Gap gap) {
    static Line of(JsonNode node, Codec codec) {
      JsonNode gap = node.get("gap");
      return new Line(
          node.path("cursor").asText(),
          FeedReader.time(node.get("at")),
          node.path("workflow").textValue(),
          node.path("id").textValue(),
          node.has("deployment") ? node.get("deployment").asLong() : null,
          node.path("caller").textValue(),
          node.path("aborted").textValue(),
          Json.items(node.path("changes")).map(it -> Transition.of(it, codec)).toList(),
          gap == null
              ? null
              : new Gap(
                  FeedReader.time(gap.get("from")),
                  FeedReader.time(gap.get("to")),
                  gap.path("reason").asText()));
    }
  }

  /** Changes between these times may be missing. */
  public record Gap(Instant from, Instant to, String reason) {}

  /**
   * One change to the key, or to one entry of it.
   *
   * @param sortKey set if it is to one entry of a collection
   * @param add set for a counter's change
   * @param before null if the archive cannot tell, as just after a gap
   * @param after null only for a counter with no {@code before}
   */
  public record Transition(Json sortKey, BigInteger add, Held before, Held after) {
    static Transition of(JsonNode node, Codec codec) {
      return new Transition(
          Json.of(node.get("sortKey"), codec),
          node.has("add") ? node.get("add").bigIntegerValue() : null,
          Held.of(node.get("before"), codec),
          Held.of(node.get("after"), codec));
    }
  }

  /** What a key or an entry held. Its value is null if that was nothing. */
  public record Held(Json value, Instant expiresAt) {
    static Held of(JsonNode node, Codec codec) {
      if (node == null) {
        return null;
      }
      JsonNode end = node.get("expiresAtMs");
      return new Held(
          Json.of(node.get("value"), codec),
          end == null ? null : Instant.ofEpochMilli(end.asLong()));
    }
  }
}
