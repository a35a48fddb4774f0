package leaseflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Strings on their way out, with nothing in them silently changed. */
final class Text {
  private Text() {}

  static boolean isVisibleAscii(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) < '!' || text.charAt(at) > '~') {
        return false;
      }
    }
    return true;
  }

  /** Java would send "?" for half of a surrogate pair, and so name another key. */
  static String whole(String text) {
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (Character.getType(point) == Character.SURROGATE) {
        throw RefusedException.badRequest(
            "a name has half of a surrogate pair, and is not Unicode");
      }
      at += Character.charCount(point);
    }
    return text;
  }

  /** A URL's query, from names and values in turn. A null value is left out. */
  static String query(Object... pairs) {
    return IntStream.range(0, pairs.length / 2)
        .filter(pair -> pairs[2 * pair + 1] != null)
        .mapToObj(
            pair ->
                pairs[2 * pair]
                    + "="
                    + URLEncoder.encode(whole(pairs[2 * pair + 1].toString()), UTF_8))
        .collect(Collectors.joining("&"));
  }
}
