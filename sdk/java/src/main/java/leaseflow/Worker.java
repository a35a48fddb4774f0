package leaseflow;

import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;

/**
 * One worker's address, and one attempt at it.
 *
 * <p>A request goes by the batched protocol if it can, and otherwise by plain HTTP. That is chosen
 * before any of it is sent, so an attempt is never more than one copy.
 */
final class Worker {
  static final int GREETING_MS = 2000;
  private static final long GREETING_MS_MAX = 16_000;

  /** Longer than a worker waits for an issuer. */
  private static final long EXCHANGE_MS = 8000;

  private static final long UPGRADE_PAUSE_MS = 1000;
  private static final CompletableFuture<Void> NO_WAIT = CompletableFuture.completedFuture(null);

  final String url;
  final String name;

  /** It is null if this only stands for its URL's name. */
  final InetAddress ip;

  final String ipUrl;
  final Sighting sighting;

  /** The workers behind one URL share it. */
  final AtomicBoolean hasUrlAnswered;

  /** When it last failed a request. Routes from before then are void. */
  volatile long failedMs = -1;

  /** What a message calls it. */
  private final String place;

  private final Links links;
  private final String fixedToken;
  private final TokenFile tokenFile;
  private final boolean isBatching;
  private volatile Connection connection;

  /** It doubles after each silence, since the way there may be slow. */
  private volatile long greetingMs = GREETING_MS;

  // These are guarded by this.
  private CompletableFuture<Answer> greeting;
  private CompletableFuture<Void> upgrading = NO_WAIT;
  private boolean isClosed;

  /** Set while the last upgrade has failed: when to try another. */
  private long retryMs;

  Worker(String address, SSLContext tls, Config config, TokenFile file) {
    url = root(address);
    URI parsed = URI.create(URI.create(url).toASCIIString());
    name = Authority.of(parsed).host();
    ip = literal(name);
    ipUrl = Routes.spelledAsHere(url);
    place = url;
    links = new Links(new Link.Target(parsed, ip, tls));
    sighting = links.sighting;
    hasUrlAnswered = new AtomicBoolean();
    // Only a secured worker takes a token, so one sent in the clear could only be stolen.
    fixedToken = url.startsWith("https:") ? config.token : "";
    tokenFile = url.startsWith("https:") ? file : null;
    isBatching = config.isBatching;
  }

  /** The worker at one of the addresses of that one's name. */
  Worker(Worker named, InetAddress ip) {
    this.ip = ip;
    url = named.url;
    name = named.name;
    String spelled = ip.getHostAddress();
    String rest = url.substring(url.indexOf("://") + 3 + name.length());
    Link.Target target = named.links.target;
    String host = ip instanceof Inet6Address ? "[" + spelled + "]" : spelled;
    ipUrl = target.url().getScheme() + "://" + host + rest;
    place = url + " (" + spelled + ")";
    links = new Links(new Link.Target(target.url(), ip, target.tls()));
    sighting = links.sighting;
    hasUrlAnswered = named.hasUrlAnswered;
    fixedToken = named.fixedToken;
    tokenFile = named.tokenFile;
    isBatching = named.isBatching;
  }

  /** Null for a name. An address is only parsed, so this never blocks. */
  private static InetAddress literal(String host) {
    try {
      return host.matches("\\[.*|[0-9]+(\\.[0-9]+){3}") ? InetAddress.getAllByName(host)[0] : null;
    } catch (UnknownHostException e) {
      throw new RefusedException("bad_address", host + " is not an address", null, e);
    }
  }

  private static String root(String address) {
    String advice = "\"" + address + "\" is not a worker's URL, such as " + Config.URL_DEFAULT;
    try {
      URI url = new URI(address.strip());
      String scheme = String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT);
      Authority at = Authority.of(url);
      if (!scheme.matches("https?") || at.host() == null || at.port() > 0xffff) {
        throw new RefusedException("bad_address", advice, null, null);
      }
      String port = at.port() < 0 ? "" : ":" + at.port();
      return scheme + "://" + at.host() + port + url.getRawPath().replaceAll("/$", "");
    } catch (URISyntaxException e) {
      throw new RefusedException("bad_address", advice, null, e);
    }
  }

  /** When a worker is asked to give up: a little before we do, so that we hear why. */
  static long toldMs(long timeoutMs) {
    return Math.max(0, timeoutMs - timeoutMs / 10);
  }

  /**
   * Gives the worker's answer, or one that stands for there being none. It asks {@code mayLeave}
   * just before the request leaves.
   */
  CompletableFuture<Answer> attempt(
      Request request, long patienceMs, long deadlineMs, BooleanSupplier mayLeave) {
    long endMs = Math.min(Time.nowMs() + patienceMs, deadlineMs);
    if (tokenFile == null) {
      return attemptGreeted(request, endMs, deadlineMs, mayLeave);
    }
    return tokenFile.attempt(
        this, endMs, () -> attemptGreeted(request, endMs, deadlineMs, mayLeave));
  }

  /** Asks for a token in return for a JWT. The answer has a body only if the worker gave it. */
  CompletableFuture<Answer> exchange(String jwt) {
    Request request = Request.of(Verb.EXCHANGE, "", Map.of("jwt", jwt));
    return Exchange.send(links, "", request, EXCHANGE_MS, EXCHANGE_MS)
        .exceptionally(failure -> silence(cause(failure), false));
  }

  private String token() {
    return tokenFile == null ? fixedToken : tokenFile.token();
  }

  private CompletableFuture<Answer> attemptGreeted(
      Request request, long endMs, long deadlineMs, BooleanSupplier mayLeave) {
    if (!Frames.fits(request)) {
      return send(request, null, endMs, deadlineMs, mayLeave);
    } else if (isConnected() || !isBatching) {
      return send(request, connection, endMs, endMs, mayLeave);
    }
    // A proxy may leave an upgrade hanging, so half of the time is kept for plain HTTP.
    return Time.within(connect(), (endMs - Time.nowMs()) / 2, null)
        .thenCompose(ignored -> send(request, connection, endMs, endMs, mayLeave));
  }

  private CompletableFuture<Answer> send(
      Request request, Connection batched, long endMs, long latestEndMs, BooleanSupplier mayLeave) {
    boolean isBatched =
        batched != null && batched.isOpen() && !Sighting.differ(request.cluster(), batched.cluster);
    String theirs = sighting.cluster;
    if (!isBatched && Sighting.differ(request.cluster(), theirs)) {
      // That may have changed.
      var unused = greet();
      String reason = "it is of cluster " + theirs + ", and this call is for " + request.cluster();
      return CompletableFuture.completedFuture(silence(new IOException(reason), false));
    }
    long nowMs = Time.nowMs();
    if (endMs <= nowMs || !mayLeave.getAsBoolean()) {
      return CompletableFuture.completedFuture(silence(new TimeoutException(), false));
    }
    CompletableFuture<Answer> call = isBatched ? batched.call(request, endMs - nowMs) : null;
    if (call != null) {
      return call.exceptionally(failure -> silence(cause(failure), true));
    }
    return Exchange.send(links, token(), request, endMs - nowMs, latestEndMs - nowMs)
        .exceptionally(
            failure ->
                silence(
                    cause(failure),
                    request.verb() != Verb.CHANGES && Exchange.mayHaveArrived(cause(failure))));
  }

  /**
   * Checks that a worker is there, by how it refuses a call that does not exist. Calls that start
   * together share one greeting, which gives the reason if none is.
   */
  synchronized CompletableFuture<Answer> greet() {
    if (greeting == null || greeting.isDone()) {
      greeting =
          Exchange.send(links, token(), Request.of(Verb.GREET, ""), greetingMs, greetingMs)
              .handle(
                  (answer, failure) -> {
                    if (failure == null && answer.status.equals("refused")) {
                      sighting.renew();
                      noteAnswer();
                      return null;
                    }
                    sighting.miss();
                    Answer reason =
                        silence(
                            failure == null
                                ? new IOException("it is not a Leaseflow worker")
                                : cause(failure),
                            false);
                    if (reason.code.equals("timeout")) {
                      greetingMs = Math.min(2 * greetingMs, GREETING_MS_MAX);
                    }
                    return reason;
                  });
    }
    return greeting;
  }

  private void noteAnswer() {
    hasUrlAnswered.set(true);
    sighting.hasAnswered = true;
  }

  /** It closes a connection whose token has been replaced. */
  boolean isConnected() {
    Connection current = connection;
    if (current != null && current.isOpen() && !current.token.equals(token())) {
      current.close(new IOException("its token was replaced"));
    }
    return current != null && current.isOpen();
  }

  /**
   * Whether a call in doubt must wait for a batched connection, which this starts to make. An older
   * worker would take it in plain HTTP, whichever cluster the address leads to by now.
   */
  boolean holdsBack(Request request) {
    if (sighting.cluster.isEmpty()
        || sighting.isChecking
        || !Frames.fits(request)
        || isConnected()) {
      return false;
    }
    var unused = CompletableFuture.allOf(connect(), greet());
    return true;
  }

  /** Starts to make a batched connection. Gives what to wait for, unless the last try failed. */
  synchronized CompletableFuture<Void> connect() {
    if (isBatching
        && !isClosed
        && (connection == null || !connection.isOpen())
        && upgrading.isDone()
        && Time.nowMs() >= retryMs) {
      upgrading = CompletableFuture.runAsync(this::upgrade, Time.THREADS);
    }
    return retryMs == 0 ? upgrading : NO_WAIT;
  }

  private void upgrade() {
    try {
      Connection opened = Connection.open(links, token(), GREETING_MS);
      boolean isLate;
      synchronized (this) {
        retryMs = 0;
        noteAnswer();
        connection = opened;
        isLate = isClosed;
      }
      if (isLate) {
        close();
      }
    } catch (IOException | RuntimeException e) {
      // Plain HTTP is used meanwhile, and reports any lasting cause.
      synchronized (this) {
        retryMs = Time.nowMs() + UPGRADE_PAUSE_MS;
      }
    }
  }

  void close() {
    synchronized (this) {
      isClosed = true;
    }
    links.close();
    Optional.ofNullable(connection)
        .ifPresent(it -> it.close(new IOException("the client is closed")));
  }

  private static Throwable cause(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? cause(failure.getCause())
        : failure;
  }

  Answer silence(Throwable failure, boolean mayHaveArrived) {
    String status = mayHaveArrived ? "unknown" : "refused";
    if (failure instanceof TimeoutException) {
      return Answer.problem(status, "timeout", place + ": it did not answer in time");
    }
    return Answer.problem(
        status,
        "unavailable",
        place + ": " + Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
  }
}
