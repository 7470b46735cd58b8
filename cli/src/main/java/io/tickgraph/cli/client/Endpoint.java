package io.tickgraph.cli.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.server.api.ApiJson;
import java.io.IOException;
import java.io.OutputStream;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to one coordinator, without retries.
 *
 * <p>A request has no deadline, since an upload or a replication may take minutes. While it is pending, the coordinator
 * is probed. The request is abandoned when a probe gets no answer within {@code probeTimeout}, or when its own
 * connection has carried no data for {@code idleTimeout}.
 */
record Endpoint(HttpClient httpClient, String baseUrl, String token, Duration probeTimeout, Duration idleTimeout) {
    private static final long PROBE_INTERVAL_MILLIS = 250;

    /** This coordinator failed to answer; another one, or a later attempt, may succeed. */
    static class RetryableException extends IOException {
        private static final long serialVersionUID = 1L;

        RetryableException(String message) {
            super(message);
        }
    }

    /** The coordinator answers probes, but not this request: its connection is half-open, or the request is slow. */
    static final class IdleTimeoutException extends RetryableException {
        private static final long serialVersionUID = 1L;

        IdleTimeoutException(Duration idleTimeout) {
            super("no data within " + idleTimeout.toMillis() + " ms");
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
        return exchangeWithProbes(method, path, body, BodyHandlers.ofByteArray());
    }

    /**
     * Replaces the content of {@code file} with the body of a successful response, and returns {@code file}. A failure
     * to write it is not retryable.
     */
    Path downloadFile(String path, Path file) throws IOException {
        var writeFailure = new AtomicReference<@Nullable IOException>();
        try (OutputStream output = Files.newOutputStream(file)) {
            Consumer<Optional<byte[]>> writer = chunk -> {
                try {
                    if (chunk.isPresent() && writeFailure.get() == null) {
                        output.write(chunk.get());
                    }
                } catch (IOException exception) {
                    writeFailure.set(exception);
                }
            };
            exchangeWithProbes(
                    "GET",
                    path,
                    BodyPublishers.noBody(),
                    response -> response.statusCode() != 200
                            ? BodySubscribers.ofByteArray()
                            : BodySubscribers.mapping(BodySubscribers.ofByteArrayConsumer(writer), _ -> new byte[0]));
        }
        IOException failure = writeFailure.get();
        if (failure != null) {
            throw new IOException("Cannot write " + file + ": " + failure.getMessage(), failure);
        }
        return file;
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create(baseUrl).resolve(path)).header("Authorization", "Bearer " + token);
    }

    private byte[] exchangeWithProbes(String method, String path, BodyPublisher body, BodyHandler<byte[]> handler)
            throws IOException {
        var monitor = new IdleMonitor();
        CompletableFuture<HttpResponse<byte[]>> response = httpClient.sendAsync(
                createRequest(path).method(method, monitor.observeRequest(body)).build(),
                monitor.observeResponse(handler));
        try {
            while (!awaitCompletion(response, PROBE_INTERVAL_MILLIS)) {
                var probe = httpClient.sendAsync(createRequest("/health/live").build(), BodyHandlers.discarding());
                if (!awaitCompletion(CompletableFuture.anyOf(response, probe), probeTimeout.toMillis())) {
                    probe.cancel(true);
                    throw new RetryableException("no response within " + probeTimeout.toMillis() + " ms");
                }
                if (!response.isDone() && monitor.getIdleTime().compareTo(idleTimeout) >= 0) {
                    throw new IdleTimeoutException(idleTimeout);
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
            case 400, 403, 409, 413 -> throw new InvalidInputException(message);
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
