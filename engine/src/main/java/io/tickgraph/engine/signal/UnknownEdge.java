package io.tickgraph.engine.signal;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.RandomStream;

/** An argument that shows whether a wake function depends on its edge. Every method aborts the function. */
class UnknownEdge implements Edge {
    private boolean read;

    boolean wasRead() {
        return read;
    }

    @Override
    public long getSourceId() {
        throw recordRead();
    }

    @Override
    public long getTargetId() {
        throw recordRead();
    }

    @Override
    public long getLong(EdgeAttribute attribute) {
        throw recordRead();
    }

    @Override
    public double getDouble(EdgeAttribute attribute) {
        throw recordRead();
    }

    @Override
    public long drawLong(RandomStream stream) {
        throw recordRead();
    }

    private IllegalStateException recordRead() {
        read = true;
        return new IllegalStateException("The function must be called for each edge");
    }
}
