package leaseflow;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * Reads the change feed. When its stream breaks off, it goes on from the last line, at any worker.
 */
final class FeedReader {
  /** A worker sends an empty line this often, and is left if it is silent for a few of those. */
  static final long HEARTBEAT_MS = 1000;

  private static final long SILENCE_MS_MAX = 4 * HEARTBEAT_MS;
  private static final long RESUME_PAUSE_MS = 200;

  private final Cluster cluster;
  private final Feed feed;
  private String after;
  private Lines stream;

  FeedReader(Cluster cluster, Feed feed) {
    this.cluster = cluster;
    this.feed = feed;
    this.after = feed.after();
  }

  <E extends Exception> void run(Handler<Feed.Line, E> handler) throws E, InterruptedException {
    try {
      for (JsonNode node = next(); !node.has("end"); node = next()) {
        after = node.path("cursor").asText();
        if (node.has("gap")) {
          JsonNode gap = node.get("gap");
          throw new GapException(
              time(gap.get("from")), time(gap.get("to")), gap.path("reason").asText(), after);
        }
        Long deployment = node.has("deployment") ? node.get("deployment").asLong() : null;
        List<Feed.Change> changes = Json.items(node.path("changes")).map(this::change).toList();
        handler.handle(
            new Feed.Line(
                after,
                time(node.get("resolved")),
                node.path("workflow").textValue(),
                node.path("id").textValue(),
                deployment,
                changes,
                time(node.get("at")),
                node.path("caller").textValue()));
      }
    } finally {
      hangUp();
    }
  }

  /** The next line, from whichever worker will give it. */
  private JsonNode next() throws InterruptedException {
    for (long deadlineMs = Long.MAX_VALUE; ; Thread.sleep(RESUME_PAUSE_MS)) {
      try {
        JsonNode node = read();
        if (!feed.follow() || !node.has("end")) {
          return node;
        }
      } catch (LeaseflowException e) {
        deadlineMs = Math.min(deadlineMs, Time.nowMs() + cluster.timeoutMs);
        if (!cluster.outlasts(e) || (!feed.follow() && Time.nowMs() > deadlineMs)) {
          throw e;
        }
      }
      hangUp();
    }
  }

  private JsonNode read() throws InterruptedException {
    if (stream == null) {
      String query =
          Text.query(
              "prefix",
              feed.prefix(),
              "follow",
              feed.follow(),
              "after",
              after,
              "share",
              feed.share(),
              "since_unix_ms",
              unixMs(feed.since()),
              "until_unix_ms",
              unixMs(feed.until()));
      stream = cluster.await(Request.of(Verb.CHANGES, query), cluster.timeoutMs).stream;
    }
    try {
      while (!cluster.isClosed) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        byte[] line = stream.next(SILENCE_MS_MAX);
        if (line.length > 0) {
          return Json.EXACT.readTree(line);
        }
      }
      throw new RefusedException("interrupted", "the client is closed", null, null);
    } catch (IOException e) {
      throw new UnknownException("unavailable", "the feed broke off: " + e.getMessage(), null);
    }
  }

  private void hangUp() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }

  private Feed.Change change(JsonNode node) {
    return new Feed.Change(
        node.path("key").asText(),
        Json.of(node.get("sortKey"), cluster.codec),
        Json.of(node.get("value"), cluster.codec),
        node.has("expiresAtMs") ? Instant.ofEpochMilli(node.get("expiresAtMs").asLong()) : null,
        node.path("deleted").asBoolean(),
        node.has("add") ? node.get("add").bigIntegerValue() : null);
  }

  static Long unixMs(Instant time) {
    return time == null ? null : time.toEpochMilli();
  }

  static Instant time(JsonNode node) {
    return node == null ? null : Instant.parse(node.asText());
  }
}
