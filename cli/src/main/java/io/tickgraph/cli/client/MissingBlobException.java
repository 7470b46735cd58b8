package io.tickgraph.cli.client;

import java.io.IOException;

/** No live process holds a blob that a request needs. */
public final class MissingBlobException extends IOException {
    private static final long serialVersionUID = 1L;

    MissingBlobException(String message) {
        super(message);
    }
}
