package io.tickgraph.cli.check;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.CommittedTick;
import io.tickgraph.server.api.EventStatus;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.ShardStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Reads one run from one coordinator. It never retries or fails over, so that each response has one origin. */
record RunProbe(HttpClient httpClient, String url, String token, long runId) {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    Response readStatus() throws InterruptedException {
        return sendRequest(
                "",
                RunStatus.class,
                run -> new Response.Status(
                        run.state(), run.reason(), run.committedTick(), run.finalTick(), run.forkTick()));
    }

    Response readTicks(int fromTick, int toTick) throws InterruptedException {
        return sendRequest(
                "/ticks?from=" + fromTick + "&to=" + toTick,
                CommittedTick[].class,
                ticks -> new Response.Ticks(fromTick, toTick, List.of(ticks)));
    }

    Response readShards() throws InterruptedException {
        return sendRequest(
                "/shards",
                ShardStatus[].class,
                shards -> new Response.Shards(Arrays.stream(shards)
                        .filter(shard -> shard.replicas().isEmpty())
                        .map(ShardStatus::shard)
                        .toList()));
    }

    Response readEvents() throws InterruptedException {
        return sendRequest(
                "/events",
                EventStatus[].class,
                events -> new Response.Events(Arrays.stream(events)
                        .filter(event -> event.type().equals("resume"))
                        .filter(event -> !event.detail().startsWith(RunEvent.USER_REQUEST_PREFIX))
                        .map(EventStatus::fromTick)
                        .toList()));
    }

    private <T> Response sendRequest(String pathSuffix, Class<T> bodyType, Function<T, Response> convertBody)
            throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url).resolve("/api/v1/runs/" + runId + pathSuffix))
                .header("Authorization", "Bearer " + token)
                .build();
        // The timeout of an HttpRequest would not cover the body.
        var pending = httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofString());
        try {
            HttpResponse<String> response = pending.get(REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            if (response.statusCode() != 200) {
                return new Response.Failure(response.statusCode(), response.body());
            }
            return convertBody.apply(ApiJson.MAPPER
                    .readerFor(bodyType)
                    .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .readValue(response.body()));
        } catch (ExecutionException | TimeoutException | IOException exception) {
            return new Response.Failure(
                    0,
                    Objects.requireNonNullElse(exception.getCause(), exception).toString());
        } finally {
            pending.cancel(true);
        }
    }
}
