package leaseflow;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;

/** The workers that a client knows, and what its calls have learned of them. */
final class Cluster {
  final List<Host> hosts;
  final Routes routes;
  final Home home;
  final RetryBudget budget = new RetryBudget();
  final Codec codec;
  final long timeoutMs;

  /** Staying with one worker keeps this client's keys together. Clients start apart. */
  final AtomicInteger preferred;

  /**
   * The patience that receiving, and opening the feed, have lately needed. A loop that began each
   * call afresh would hang up on a slow cluster for ever.
   */
  final Map<Verb, Long> neededMs = new ConcurrentHashMap<>();

  volatile boolean isClosed;

  Cluster(Config config) {
    if (!Text.isVisibleAscii(config.token)) {
      throw new IllegalArgumentException(
          "a token is made of visible ASCII characters, with no line break");
    } else if (!config.token.isEmpty() && config.tokenFile != null) {
      throw new IllegalArgumentException(
          "set LEASEFLOW_TOKEN or LEASEFLOW_TOKEN_FILE, and not both");
    } else if (config.urls.isEmpty()) {
      throw new IllegalArgumentException("give the URL of at least one worker");
    }
    TokenFile file = config.tokenFile == null ? null : new TokenFile(config.tokenFile);
    SSLContext tls = Trust.context(config.caFile);
    hosts =
        config.urls.stream()
            .map(url -> new Host(new Worker(url, tls, config, file), config.nameServer))
            .toList();
    routes = new Routes(hosts);
    home = new Home(hosts);
    codec = config.codec;
    timeoutMs = Time.boundedMs(config.timeout);
    preferred = new AtomicInteger(ThreadLocalRandom.current().nextInt(hosts.size()));
  }

  Call call(Request request) {
    return call(request, timeoutMs);
  }

  Call call(Request request, long withinMs) {
    Call call = new Call(this, request, Time.nowMs() + withinMs);
    call.step();
    return call;
  }

  /** For loops, which an interrupt ends as it ends any other wait. */
  Answer await(Request request, long withinMs) throws InterruptedException {
    try {
      return call(request, withinMs).await();
    } catch (LeaseflowException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      throw e;
    }
  }

  /** Whether the cluster is known to be there, and so is worth waiting for. */
  boolean hasAnswered() {
    return hosts.stream().anyMatch(Host::hasAnswered);
  }

  /** Whether a loop should wait and go on after this. */
  boolean outlasts(LeaseflowException failure) {
    return failure.willPass() && !isClosed;
  }

  void close() {
    isClosed = true;
    hosts.forEach(Host::close);
  }
}
