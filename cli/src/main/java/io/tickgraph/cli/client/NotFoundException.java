package io.tickgraph.cli.client;

import io.tickgraph.api.InvalidInputException;

/** The cluster has no run, graph or worker with the given name. */
public final class NotFoundException extends InvalidInputException {
    private static final long serialVersionUID = 1L;

    NotFoundException(String message) {
        super(message);
    }
}
