package leaseflow;

import com.fasterxml.jackson.databind.JsonNode;

/** The body of an HTTP answer, or what that would have been. What it lacks is null. */
final class Answer {
  String status = "";
  String code = "";
  String message = "";

  /** A run's result, or a key's value. */
  byte[] json;

  Answer original;
  Routes.Advice advice;

  /** The whole body, if it came by HTTP. */
  JsonNode body;

  /** The feed, whose head has come. Whoever is given one must close it. */
  Lines stream;

  static Answer problem(String status, String code, String message) {
    Answer answer = new Answer();
    answer.status = status;
    answer.code = code;
    answer.message = message;
    return answer;
  }

  static Answer of(JsonNode body) {
    Answer answer =
        problem(
            body.path("status").asText(),
            body.path("code").asText(),
            body.path("message").asText());
    JsonNode json = body.has("result") ? body.get("result") : body.get("value");
    answer.json = json == null ? null : Json.spell(json);
    answer.original = body.has("original") ? of(body.get("original")) : null;
    answer.body = body;
    return answer;
  }

  static boolean isPassing(String code) {
    return code.equals("overloaded") || code.equals("unavailable") || code.equals("timeout");
  }

  /** Null if it is none. */
  Outcome outcome(Codec codec) {
    return switch (status) {
      case "committed" -> new Outcome.Committed(new Json(json, codec));
      case "aborted" -> new Outcome.Aborted(code, message);
      default -> null;
    };
  }
}
