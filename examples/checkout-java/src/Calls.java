import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;

/** Calls to other functions, as ../../checkout/README.md specifies them. */
final class Calls {
    /** The replies as a JSON array. */
    record Result(String replies, boolean failed) {}

    private final HttpClient client;
    private final List<URI> callees;

    Calls(HttpClient client, List<URI> callees) {
        this.client = client;
        this.callees = callees;
    }

    /** Stops at the first call that fails, and never repeats one. */
    Result callAll(String buyer, String cart, boolean isSample) throws IOException {
        var text = new StringWriter();
        var replies = new JsonWriter(text);
        replies.setSerializeNulls(false);
        replies.beginArray();
        boolean failed = false;
        for (int n = 0; n < callees.size() && !failed; n++) {
            HttpRequest.Builder request = HttpRequest.newBuilder(callees.get(n)).header("Content-Type", "application/json")
                    .header("Buyer", buyer + "/" + n).POST(HttpRequest.BodyPublishers.ofString(cart));
            if (isSample) {
                request.header("Forktree-Sample", "1");
            }
            failed = call(request.build(), replies) != 200;
        }
        replies.endArray();
        return new Result(text.toString(), failed);
    }

    /** Writes the reply, and returns its status. */
    private int call(HttpRequest request, JsonWriter reply) throws IOException {
        HttpResponse<String> response;
        try {
            response = client.send(request, HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            reply.beginObject().name("status").value(0).name("body").value(e.toString()).endObject();
            return 0;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the server is stopping");
        }
        HttpHeaders headers = response.headers();
        String type = headers.firstValue("Content-Type").orElse(null);
        reply.beginObject().name("status").value(response.statusCode());
        reply.name("request_id").value(headers.firstValue("Forktree-Request-Id").orElse(null));
        reply.name("instance").value(headers.firstValue("Forktree-Instance").orElse(null));
        reply.name("snapshot").value(headers.firstValue("Forktree-Snapshot").orElse(null));
        reply.name("content_type").value(type);
        reply.name("retry_after").value(headers.firstValue("Retry-After").orElse(null));
        if (type != null && type.contains("json")) {
            reply.name("body").jsonValue(response.body().stripTrailing());
        } else {
            reply.name("body").value(response.body());
        }
        reply.endObject();
        return response.statusCode();
    }
}
