package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Where runs end up, learned from the advice that comes with a forwarded one's answer.
 *
 * <p>Any worker takes any request, so a wrong route costs a hop and nothing else. Advice counts
 * only for a URL that the client was given, or an address of its host, so the token goes nowhere
 * new.
 */
final class Routes {
  private static final int ROUTES_MAX = 1 << 16;

  /** After this long a run goes its own way again, in case its key has cooled. */
  private static final long LIFETIME_MS = 20_000;

  private static final int SEARCHED_BYTES_MAX = 1024;

  /** The runs of a workflow that have this value under this member. */
  record Match(String workflow, String member, String value) {}

  record Advice(Match match, String url, long strength) {}

  /** The index is that of its worker's host. */
  record Route(int index, Worker worker, long strength, long learnedMs) {}

  private final List<Host> hosts;
  private final Map<Match, Route> learned = new ConcurrentHashMap<>();

  Routes(List<Host> hosts) {
    this.hosts = hosts;
  }

  void learn(Advice advice) {
    if (advice.url().isEmpty()) {
      learned.remove(advice.match());
    } else if (learned.size() >= ROUTES_MAX) {
      learned.clear();
    }
    String url = spelledAsHere(advice.url());
    for (int index = 0; index < hosts.size(); index++) {
      Worker worker = hosts.get(index).find(url);
      if (worker != null) {
        learned.put(advice.match(), new Route(index, worker, advice.strength(), Time.nowMs()));
      }
    }
  }

  /** Java writes an IPv6 address in full, where others leave out its zeros. */
  static String spelledAsHere(String url) {
    String bare = url.endsWith("/") ? url.substring(0, url.length() - 1) : url;
    int start = bare.indexOf("://[") + 3;
    int end = bare.indexOf(']') + 1;
    if (start < 3 || end < start || !bare.substring(start, end).contains(":")) {
      return bare;
    }
    try {
      // Such a text is parsed, and never looked up.
      String full = InetAddress.getAllByName(bare.substring(start, end))[0].getHostAddress();
      return bare.substring(0, start) + "[" + full + "]" + bare.substring(end);
    } catch (UnknownHostException e) {
      return bare;
    }
  }

  /**
   * The strongest route, or null. A run never waits for a connection to its worker, since others
   * may reach a worker that this client cannot.
   */
  Route choose(Request run) {
    if (run.verb() != Verb.RUN || learned.isEmpty()) {
      return null;
    }
    Route best = null;
    long oldestMs = Time.nowMs() - LIFETIME_MS;
    for (Match match : matches(run.subject(), run.body())) {
      Route route = learned.get(match);
      if (route != null
          && route.learnedMs() > Math.max(oldestMs, route.worker().failedMs)
          && (best == null || route.strength() > best.strength())) {
        best = route;
      }
    }
    if (best != null && !best.worker().isConnected()) {
      best.worker().connect();
      return null;
    }
    return best;
  }

  /** The strings and runs of digits in compact JSON, each with the last member before it. */
  static List<Match> matches(String workflow, byte[] json) {
    List<Match> found = new ArrayList<>();
    String member = "";
    int end = Math.min(json.length, SEARCHED_BYTES_MAX);
    for (int at = 0; at < end; at++) {
      int start = at;
      while (at < end && json[at] >= '0' && json[at] <= '9') {
        at++;
      }
      if (at > start) {
        found.add(new Match(workflow, member, new String(json, start, at - start, UTF_8)));
      } else if (json[at] == '"') {
        for (at++; at < end && json[at] != '"'; ) {
          at += json[at] == '\\' ? 2 : 1;
        }
        if (at >= end) {
          break;
        }
        String text = new String(json, start + 1, at - start - 1, UTF_8);
        if (at + 1 < end && json[at + 1] == ':') {
          member = text;
        } else {
          found.add(new Match(workflow, member, text));
        }
      }
    }
    return found;
  }
}
