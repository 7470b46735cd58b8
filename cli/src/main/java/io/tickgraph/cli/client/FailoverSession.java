package io.tickgraph.cli.client;

import io.tickgraph.server.config.ClusterFile;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Repeats a call on one coordinator after another until one answers, and stays with that one. Thread-safe. */
final class FailoverSession {
    private static final Duration MAX_PROBE_TIMEOUT = Duration.ofSeconds(8);

    /** The ratio of the first idle timeout to the first probe timeout. */
    private static final int IDLE_TIMEOUT_FACTOR = 30;

    /** A request that gets no data for this long is abandoned, although its coordinator answers probes. */
    private static final Duration MAX_IDLE_TIMEOUT = Duration.ofMinutes(16);

    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(250);

    private final HttpClient httpClient;
    private final ClusterFile cluster;
    private final Duration retryTimeout;
    private final Duration initialProbeTimeout;
    private volatile int preferredIndex;

    /** Requests that are safe to repeat. */
    @FunctionalInterface
    interface Call<T> {
        T sendTo(Endpoint endpoint) throws IOException;
    }

    FailoverSession(
            HttpClient httpClient,
            ClusterFile cluster,
            Duration retryTimeout,
            Duration initialProbeTimeout,
            int preferredIndex) {
        this.httpClient = httpClient;
        this.cluster = cluster;
        this.retryTimeout = retryTimeout;
        this.initialProbeTimeout = initialProbeTimeout;
        this.preferredIndex = preferredIndex;
    }

    int getCoordinatorCount() {
        return cluster.apiUrls().size();
    }

    /** Creates a session that starts {@code indexOffset} coordinators after the one that this session uses. */
    FailoverSession createSibling(int indexOffset, Duration probeTimeout) {
        return new FailoverSession(httpClient, cluster, retryTimeout, probeTimeout, preferredIndex + indexOffset);
    }

    void preferNextCoordinator() {
        int nextIndex = (preferredIndex + 1) % getCoordinatorCount();
        preferredIndex = nextIndex;
    }

    /**
     * Throws {@link ClusterUnavailableException} once all attempts have failed for the retry timeout. Throws {@link
     * MissingBlobException} only after trying every coordinator, since one may be partitioned from the blob's holders.
     */
    <T> T executeCall(Call<T> call) throws IOException {
        var backoff = new Backoff(MAX_RETRY_DELAY);
        Map<String, String> failuresByUrl = new TreeMap<>();
        Duration probeTimeout = initialProbeTimeout;
        Duration idleTimeout = initialProbeTimeout.multipliedBy(IDLE_TIMEOUT_FACTOR);
        long firstFailureNanos = 0;
        while (true) {
            int firstIndex = preferredIndex;
            MissingBlobException missingBlob = null;
            boolean hasIdleTimeout = false;
            for (int offset = 0; offset < getCoordinatorCount(); offset++) {
                int index = (firstIndex + offset) % getCoordinatorCount();
                String url = cluster.apiUrls().get(index);
                try {
                    T result = call.sendTo(new Endpoint(httpClient, url, cluster.token(), probeTimeout, idleTimeout));
                    preferredIndex = index;
                    return result;
                } catch (MissingBlobException exception) {
                    missingBlob = exception;
                } catch (Endpoint.IdleTimeoutException failure) {
                    if (idleTimeout.compareTo(MAX_IDLE_TIMEOUT) >= 0) {
                        throw new ClusterUnavailableException(
                                "No coordinator completed the request:\n  " + url + ": " + failure.getMessage());
                    }
                    // The request may only be slow, so it gets more time and does not count as an outage.
                    hasIdleTimeout = true;
                    idleTimeout = idleTimeout.multipliedBy(2);
                } catch (Endpoint.RetryableException failure) {
                    if (failuresByUrl.isEmpty()) {
                        firstFailureNanos = System.nanoTime();
                    }
                    failuresByUrl.put(url, "\n  " + url + ": " + failure.getMessage());
                }
            }
            if (hasIdleTimeout) {
                failuresByUrl.clear();
                continue;
            }
            if (missingBlob != null) {
                throw missingBlob;
            }
            Duration elapsed = Duration.ofNanos(System.nanoTime() - firstFailureNanos);
            if (elapsed.compareTo(retryTimeout) >= 0) {
                throw new ClusterUnavailableException("No coordinator completed the request within "
                        + retryTimeout.toSeconds() + " s:" + String.join("", failuresByUrl.values()));
            }
            // The timeout grows because the cause may be a slow network or an overloaded machine.
            probeTimeout = Collections.min(List.of(MAX_PROBE_TIMEOUT, initialProbeTimeout.plus(elapsed.dividedBy(4))));
            backoff.sleepBeforeRetry();
        }
    }
}
