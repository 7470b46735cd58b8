package io.tickgraph.server.http;

import io.tickgraph.protocol.state.GraphRecord;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the heap of concurrent requests that parse a graph's manifest, which takes many times its size. */
final class ManifestBudget {
    static final int TOTAL_CHARACTERS = 8 << 20;

    /** A larger manifest excludes other large ones, and leaves the rest of the budget to small ones. */
    private static final int MAX_REQUEST_CHARACTERS = 6 << 20;

    private final Semaphore characters = new Semaphore(TOTAL_CHARACTERS);

    /** A part of the budget, which must be closed exactly once. */
    interface Reservation extends AutoCloseable {
        @Override
        void close();
    }

    /** Blocks until the manifest of {@code graph} fits into the budget, and returns the result of {@code task}. */
    <T> T executeTask(GraphRecord graph, Supplier<T> task) {
        try (Reservation _ = reserveCharacters(graph.manifestJson().length())) {
            return task.get();
        }
    }

    /** Blocks until a manifest of {@code manifestLength} characters fits into the budget. A negative length is unknown. */
    Reservation reserveCharacters(long manifestLength) {
        int characterCount =
                manifestLength < 0 ? MAX_REQUEST_CHARACTERS : (int) Math.min(manifestLength, MAX_REQUEST_CHARACTERS);
        characters.acquireUninterruptibly(characterCount);
        return () -> characters.release(characterCount);
    }
}
