package leaseflow;

import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;

/** How to reach a cluster. Each setting begins as the environment has it. */
public final class Config {
  static final String URL_DEFAULT = "http://127.0.0.1:7400";

  List<String> urls = List.of(variable("LEASEFLOW_URL").orElse(URL_DEFAULT).split(",", -1));
  String token = variable("LEASEFLOW_TOKEN").orElse("");
  Path tokenFile = variable("LEASEFLOW_TOKEN_FILE").map(Path::of).orElse(null);
  Path caFile = variable("LEASEFLOW_CA").map(Path::of).orElse(null);
  Duration timeout = Duration.ofSeconds(10);
  boolean isBatching = true;
  Codec codec = Codec.jackson();
  Executor executor = ForkJoinPool.commonPool();
  Host.NameServer nameServer = InetAddress::getAllByName;

  Config() {}

  private static Optional<String> variable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
  }

  /** The workers' URLs. The default is {@code LEASEFLOW_URL}, separated by commas. */
  public Config urls(List<String> urls) {
    this.urls = List.copyOf(urls);
    return this;
  }

  /** A bearer token, which is sent only to https URLs. The default is {@code LEASEFLOW_TOKEN}. */
  public Config token(String token) {
    this.token = Objects.requireNonNull(token);
    tokenFile = null;
    return this;
  }

  /**
   * In place of a token: a file with one, or with an issuer's JWT to exchange for one. It is read
   * again when it changes. The default is {@code LEASEFLOW_TOKEN_FILE}.
   */
  public Config tokenFile(Path tokenFile) {
    this.tokenFile = Objects.requireNonNull(tokenFile);
    token = "";
    return this;
  }

  /**
   * A PEM file of the only authorities to trust. The default is {@code LEASEFLOW_CA}, or the JVM's.
   */
  public Config caFile(Path caFile) {
    this.caFile = caFile;
    return this;
  }

  /** Bounds a call, with all its retries. The default is 10 s. */
  public Config timeout(Duration timeout) {
    this.timeout = Objects.requireNonNull(timeout);
    return this;
  }

  /** With false, each call is one plain HTTP request, and no routes are learned. */
  public Config batching(boolean isBatching) {
    this.isBatching = isBatching;
    return this;
  }

  /** For arguments and results. The default is {@link Codec#jackson()}. */
  public Config codec(Codec codec) {
    this.codec = Objects.requireNonNull(codec);
    return this;
  }

  /**
   * Where futures are completed, so that no callback holds up a connection. The default is the
   * common pool.
   */
  public Config executor(Executor executor) {
    this.executor = Objects.requireNonNull(executor);
    return this;
  }

  /**
   * Makes a client, which connects when it is first used.
   *
   * @throws IllegalArgumentException if the token or the CA file is unusable
   */
  public Client build() {
    return new Client(new Cluster(this), executor);
  }
}
