package leaseflow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A file that has a token or a JWT, and is replaced while the client runs.
 *
 * <p>It is read again each second, and at once if its token is refused. A JWT is exchanged whenever
 * it is new, and again well before the longest life of its token. If that fails, the last token
 * stays in use.
 */
final class TokenFile {
  private static final long READ_INTERVAL_MS = 1000;
  private static final long RENEWAL_INTERVAL_MS = 6 * 3_600_000;

  private final Path path;
  private volatile String token = "";

  /** Why the file last gave no new token, or null. */
  private volatile Answer failure;

  // These are guarded by this. The JWT is the last that a worker has answered about.
  private String jwt = "";
  private boolean wasRefused;
  private long answeredMs;
  private long readMs;
  private CompletableFuture<Void> exchanging = CompletableFuture.completedFuture(null);

  TokenFile(Path path) {
    this.path = path.toAbsolutePath();
  }

  String token() {
    return token;
  }

  /** A call whose token is refused, and has been replaced by then, counts as one to try again. */
  CompletableFuture<Answer> attempt(
      Worker worker, long endMs, Supplier<CompletableFuture<Answer>> send) {
    CompletableFuture<Void> renewing = renew(worker, "");
    if (token.isEmpty()) {
      return failureAfter(renewing, endMs)
          .thenCompose(
              why ->
                  token.isEmpty()
                      ? CompletableFuture.completedFuture(why)
                      : attempt(worker, endMs, send));
    }
    String used = token;
    return send.get()
        .thenCompose(
            answer -> {
              if (!answer.code.equals("unauthenticated") || answer.status.equals("aborted")) {
                return CompletableFuture.completedFuture(answer);
              }
              return failureAfter(renew(worker, used), endMs)
                  .thenApply(
                      why -> {
                        if (!token.equals(used)) {
                          return Answer.problem(answer.status, "unavailable", answer.message);
                        }
                        return why == null
                            ? answer
                            : Answer.problem(answer.status, why.code, why.message);
                      });
            });
  }

  private CompletableFuture<Answer> failureAfter(CompletableFuture<Void> renewing, long endMs) {
    Answer late = Answer.problem("refused", "timeout", "the JWT was not exchanged in time");
    return Time.within(renewing.thenApply(ignored -> failure), endMs - Time.nowMs(), late);
  }

  /** Reads the file if that is due, or if its token is the one refused. Gives any exchange. */
  private synchronized CompletableFuture<Void> renew(Worker worker, String refused) {
    long nowMs = Time.nowMs();
    boolean isGood = !token.isEmpty() && !token.equals(refused);
    if (!exchanging.isDone() || (isGood && nowMs - readMs < READ_INTERVAL_MS)) {
      return exchanging;
    }
    readMs = nowMs;
    try {
      String text = Files.readString(path).replaceFirst("^\\uFEFF", "").strip();
      long restMs = wasRefused ? READ_INTERVAL_MS : isGood ? RENEWAL_INTERVAL_MS : 0;
      if (text.isEmpty() || !Text.isVisibleAscii(text)) {
        throw new IOException("it does not have one token");
      } else if (!text.contains(".")) {
        // No token of Leaseflow's has a dot.
        token = text;
        jwt = "";
        failure = null;
      } else if (!text.equals(jwt) || nowMs - answeredMs >= restMs) {
        exchanging = worker.exchange(text).thenAccept(answer -> take(text, answer));
      }
    } catch (IOException e) {
      failure =
          Answer.problem(
              "refused", "unauthenticated", "cannot use the token file " + path + ": " + e);
    }
    return exchanging;
  }

  private synchronized void take(String sent, Answer answer) {
    if (answer.body != null) {
      jwt = sent;
      wasRefused = !answer.body.has("token");
      answeredMs = Time.nowMs();
    }
    if (answer.body != null && !wasRefused) {
      token = answer.body.get("token").asText();
      failure = null;
    } else {
      // A refusal says nothing of what has replaced this JWT meanwhile.
      String code = isReplaced(sent) ? "unavailable" : answer.code;
      failure = Answer.problem("refused", code, answer.message);
    }
  }

  private boolean isReplaced(String sent) {
    try {
      return !Files.readString(path).contains(sent);
    } catch (IOException e) {
      return false;
    }
  }
}
