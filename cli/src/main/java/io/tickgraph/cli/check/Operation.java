package io.tickgraph.cli.check;

import java.util.Locale;

/**
 * One request and its response. Both times are offsets on the recorder's monotonic clock.
 *
 * @param invocationNanos not after the request was sent
 * @param responseNanos not before the response was received
 */
record Operation(int client, String url, long invocationNanos, long responseNanos, Response response) {
    String describeRequest() {
        return String.format(
                Locale.ROOT, "client %d at %s, %.3f..%.3f s", client, url, invocationNanos / 1e9, responseNanos / 1e9);
    }
}
