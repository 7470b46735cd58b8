package io.tickgraph.cli.client;

import java.io.IOException;

/** No coordinator gave a confirmed answer within the retry timeout. A requested change may still take effect. */
public final class ClusterUnavailableException extends IOException {
    private static final long serialVersionUID = 1L;

    ClusterUnavailableException(String message) {
        super(message);
    }
}
