import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** The call to the payment provider, as ../../checkout/README.md specifies it. */
final class Payments {
    static final class Failure extends Exception {
        Failure(String why) {
            super("the payment failed: " + why);
        }
    }

    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final JsonPrimitive TRUE = new JsonPrimitive(true);

    private final HttpClient client;
    private final URI provider;

    Payments(HttpClient client, String url) {
        this.client = client;
        provider = URI.create(url);
    }

    /** Never tries again, since a call that failed may have charged the buyer. */
    void pay(String order, String buyer, long cents, boolean dryRun) throws Failure {
        var charge = new JsonObject();
        charge.addProperty("order", order);
        charge.addProperty("buyer", buyer);
        charge.addProperty("cents", cents);
        charge.addProperty("dry_run", dryRun);
        HttpRequest request = HttpRequest.newBuilder(provider).timeout(TIMEOUT).header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(charge.toString())).build();
        try {
            HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
            boolean approved = response.statusCode() == 200
                    && JsonParser.parseString(response.body()) instanceof JsonObject verdict && TRUE.equals(verdict.get("approved"));
            if (!approved) {
                throw new Failure("it was not approved, with status " + response.statusCode());
            }
        } catch (IOException | JsonParseException e) {
            throw new Failure(e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Failure("the server is stopping");
        }
    }
}
