import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs workflows over HTTP, and retries so that none takes effect twice. Threads may share one. */
public final class Leaseflow {
  /** Spelled as in an answer's JSON. */
  public enum Status { committed, aborted, refused, unknown }

  public record Answer(Status status, JsonElement result, String code, String message) {}

  /** Store both with your own record of the work, and use both again for any retry. */
  public record Id(String name, long firstSentMs) {}

  private static final List<String> PASSING = List.of("overloaded", "unavailable", "timeout");
  private static final Gson GSON = new Gson();

  private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicInteger current = new AtomicInteger();
  private final List<String> urls;
  private final String token;

  /** The token is null for an open cluster. */
  public Leaseflow(List<String> urls, String token) {
    if (token != null && !urls.stream().allMatch(url -> url.startsWith("https://"))) {
      throw new IllegalArgumentException("a token is sent only to https:// URLs");
    }
    this.urls = urls.stream().map(url -> url.replaceFirst("/$", "")).toList();
    this.token = token;
  }

  /** Tries until there is an outcome or a lasting refusal. No try begins after `patience`. */
  public Answer run(String workflow, Object arguments, Id id, Duration patience)
      throws InterruptedException {
    String body = GSON.toJson(arguments);
    long deadline = System.nanoTime() + patience.toNanos();
    long tryMs = patience.toMillis() / 3 + 1; // Leaves time to get past a frozen worker.
    boolean mayHaveRun = false;
    for (int tries = 1; ; tries++) {
      int worker = current.get();
      Answer answer = send(request(urls.get(worker), workflow, body, id, tryMs), tryMs);
      if (answer.status == Status.committed || answer.status == Status.aborted) return answer;
      if (answer.code.equals("id_reused")) return answer;

      mayHaveRun |= answer.status == Status.unknown;
      boolean isOverloaded = answer.code.equals("overloaded");
      boolean mayPass = answer.status == Status.unknown || PASSING.contains(answer.code);
      if (mayPass) {
        if (!isOverloaded || tries % 3 == 0) current.compareAndSet(worker, (worker + 1) % urls.size());
        long pauseMs = Math.min(1000, (isOverloaded ? 100 : 5) << Math.min(tries - 1, 8));
        Thread.sleep(pauseMs + ThreadLocalRandom.current().nextLong(pauseMs));
      }
      if (!mayPass || System.nanoTime() - deadline >= 0) {
        // A refusal speaks only for its own copy. An earlier one may have committed.
        return mayHaveRun ? new Answer(Status.unknown, null, answer.code, answer.message) : answer;
      }
    }
  }

  private HttpRequest request(String url, String workflow, String body, Id id, long tryMs) {
    String name = URLEncoder.encode(workflow, StandardCharsets.UTF_8);
    var request = HttpRequest.newBuilder(URI.create(url + "/v1/by-name/workflows?name=" + name))
        .header("Idempotency-Key", id.name)
        .header("Leaseflow-First-Sent", Long.toString(id.firstSentMs))
        .header("Leaseflow-Timeout-Ms", Long.toString(tryMs))
        .POST(HttpRequest.BodyPublishers.ofString(body));
    if (token != null) request.header("Authorization", "Bearer " + token);
    return request.build();
  }

  private Answer send(HttpRequest request, long tryMs) throws InterruptedException {
    // A request's own timeout would not cover the answer's body.
    var sending = http.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    try {
      var response = sending.get(tryMs + 1000, TimeUnit.MILLISECONDS);
      Answer answer = GSON.fromJson(response.body(), Answer.class);
      if (isFromWorker(answer)) return answer;
      return new Answer(Status.unknown, null, "unavailable", "HTTP " + response.statusCode());
    } catch (ExecutionException | TimeoutException | JsonParseException error) {
      Status status = error.getCause() instanceof ConnectException ? Status.refused : Status.unknown;
      return new Answer(status, null, "unavailable", error.toString());
    } finally {
      sending.cancel(true);
    }
  }

  /** A proxy's own page says nothing of the request, whatever its HTTP status. */
  private static boolean isFromWorker(Answer answer) {
    if (answer == null || answer.status == null) return false;
    return answer.status == Status.committed || answer.code != null;
  }
}
