import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Tops a wallet up once for an order: TopUp ORDER ORDERED_AT_MS RIDER CENTS. */
public final class TopUp {
  public static void main(String[] args) throws InterruptedException {
    var urls = System.getenv().getOrDefault("LEASEFLOW_URL", "http://127.0.0.1:7400");
    var leaseflow = new Leaseflow(List.of(urls.split(",")), System.getenv("LEASEFLOW_TOKEN"));

    var id = new Leaseflow.Id(args[0], Long.parseLong(args[1]));
    var arguments = Map.of("rider", args[2], "cents", Long.parseLong(args[3]));
    var answer = leaseflow.run("topUp", arguments, id, Duration.ofSeconds(60));

    System.out.println(switch (answer.status()) {
      case committed -> "done";
      case aborted, refused -> "not done: " + answer.code();
      case unknown -> "may be done, so ask again: " + answer.code();
    });
  }
}
