package io.tickgraph.cli.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.api.ApiJson;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;

/**
 * Sends requests to one coordinator, without retries.
 *
 * <p>A request has no timeout of its own, since an upload or a replication may take minutes. While it is pending, the
 * coordinator is probed, and the request is abandoned when a probe gets no answer within {@code probeTimeout}.
 */
record Endpoint(HttpClient httpClient, String baseUrl, String token, Duration probeTimeout) {
    private static final long PROBE_INTERVAL_MILLIS = 250;

    /** This coordinator failed to answer; another one, or a later attempt, may succeed. */
    static final class RetryableException extends IOException {
        private static final long serialVersionUID = 1L;

        RetryableException(String message) {
            super(message);
        }
    }

    /** Parses a response, ignoring the keys that a later version may add. */
    static <T> T parseJson(byte[] body, Class<T> type) throws IOException {
        return ApiJson.MAPPER
                .readerFor(type)
                .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .readValue(body);
    }

    byte[] sendRequest(String method, String path) throws IOException {
        return sendRequest(method, path, BodyPublishers.noBody());
    }

    byte[] sendRequest(String method, String path, BodyPublisher body) throws IOException {
        return exchangeWithProbes(createRequest(path).method(method, body).build(), BodyHandlers.ofByteArray());
    }

    /** Replaces the content of {@code file} with the body of a successful response, and returns {@code file}. */
    Path downloadFile(String path, Path file) throws IOException {
        exchangeWithProbes(
                createRequest(path).build(),
                response -> response.statusCode() != 200
                        ? BodySubscribers.ofByteArray()
                        : BodySubscribers.mapping(
                                BodySubscribers.ofFile(
                                        file,
                                        StandardOpenOption.CREATE,
                                        StandardOpenOption.WRITE,
                                        StandardOpenOption.TRUNCATE_EXISTING),
                                _ -> new byte[0]));
        return file;
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create(baseUrl).resolve(path)).header("Authorization", "Bearer " + token);
    }

    private byte[] exchangeWithProbes(HttpRequest request, BodyHandler<byte[]> handler) throws IOException {
        CompletableFuture<HttpResponse<byte[]>> response = httpClient.sendAsync(request, handler);
        try {
            while (!awaitCompletion(response, PROBE_INTERVAL_MILLIS)) {
                var probe = httpClient.sendAsync(createRequest("/health/live").build(), BodyHandlers.discarding());
                if (!awaitCompletion(CompletableFuture.anyOf(response, probe), probeTimeout.toMillis())) {
                    probe.cancel(true);
                    throw new RetryableException("no response within " + probeTimeout.toMillis() + " ms");
                }
            }
            return checkStatus(response.get());
        } catch (ExecutionException exception) {
            Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
            throw new RetryableException(describeFailure(cause));
        } catch (InterruptedException exception) {
            throw Backoff.convertInterrupt(exception);
        } finally {
            response.cancel(true);
        }
    }

    private static String describeFailure(Throwable failure) {
        return switch (failure) {
            case ConnectException _ -> "cannot connect";
            case SSLHandshakeException _
            when String.valueOf(failure.getMessage()).contains("PKIX") ->
                "ca_certificate in the cluster file is missing, expired or that of another cluster";
            default -> failure.toString();
        };
    }

    private static boolean awaitCompletion(CompletableFuture<?> future, long timeoutMillis)
            throws ExecutionException, InterruptedException {
        try {
            future.get(timeoutMillis, TimeUnit.MILLISECONDS);
            return true;
        } catch (TimeoutException exception) {
            return false;
        }
    }

    private byte[] checkStatus(HttpResponse<byte[]> response) throws IOException {
        int status = response.statusCode();
        if (status / 100 == 2) {
            return response.body();
        }
        String message = readErrorMessage(response);
        switch (status) {
            case 400, 409, 413 -> throw new InvalidInputException(message);
            case 401 -> throw new InvalidInputException(baseUrl + ": " + message);
            case 404 -> throw new NotFoundException(message);
            case 424 -> throw new MissingBlobException(message);
            case 408, 502, 503, 504 -> throw new RetryableException(message);
            default -> throw new IOException(message);
        }
    }

    private String readErrorMessage(HttpResponse<byte[]> response) {
        String fallback = baseUrl + " returned HTTP status " + response.statusCode();
        try {
            return ApiJson.MAPPER.readTree(response.body()).path("error").asText(fallback);
        } catch (IOException notJson) {
            return fallback;
        }
    }
}
