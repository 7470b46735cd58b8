package io.tickgraph.scenario.jar.runtime;

import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import org.jspecify.annotations.Nullable;

/** Executes each call in a vertex scope of {@link IdentityHashes}. A record, so that the JIT compiler inlines through it. */
public record ScopedProgram(VertexProgram program) implements VertexProgram {
    private static volatile @Nullable OutOfMemoryError lastMemoryError;

    /** Returns the last such error in a program. On a full heap, its handlers replace it with one without the model's frames. */
    public static @Nullable OutOfMemoryError getLastMemoryError() {
        return lastMemoryError;
    }

    @Override
    public void initialize(Vertex vertex) {
        IdentityHashes.enterVertex();
        try {
            program.initialize(vertex);
        } catch (OutOfMemoryError error) {
            throw recordError(error);
        } finally {
            IdentityHashes.exitVertex();
        }
    }

    @Override
    public void update(Vertex vertex) {
        IdentityHashes.enterVertex();
        try {
            program.update(vertex);
        } catch (OutOfMemoryError error) {
            throw recordError(error);
        } finally {
            IdentityHashes.exitVertex();
        }
    }

    @Override
    public void adaptToFork(Vertex vertex) {
        IdentityHashes.enterVertex();
        try {
            program.adaptToFork(vertex);
        } catch (OutOfMemoryError error) {
            throw recordError(error);
        } finally {
            IdentityHashes.exitVertex();
        }
    }

    @SuppressWarnings("StaticAssignmentOfThrowable")
    static OutOfMemoryError recordError(OutOfMemoryError error) {
        lastMemoryError = error;
        return error;
    }
}
