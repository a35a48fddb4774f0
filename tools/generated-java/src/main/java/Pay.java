import java.util.List;
import java.util.Map;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.DefaultApi;

/** Sends one id twice to the worker at a URL, and prints both results and the deployment's time. */
public final class Pay {
  public static void main(String[] arguments) throws ApiException {
    ApiClient client = new ApiClient();
    client.updateBaseUri(arguments[0]);
    DefaultApi api = new DefaultApi(client);
    long firstSentMs = System.currentTimeMillis();
    Object keys = Map.of("keys", List.of("generated"));
    for (int copy = 0; copy < 2; copy++) {
      System.out.println(
          api.run("increment", keys, "order-17", null, null, firstSentMs, 60_000L).getResult());
    }
    System.out.println(api.deployments(60_000L).getDeployments().get(0).getDeployedUnixMs());
  }
}
