package io.tickgraph.engine.results;

import io.tickgraph.engine.scenario.StateView;
import io.tickgraph.engine.state.CaptureReader;
import java.io.IOException;

/** Iterates over vertices in ascending order of id. */
interface StateCursor {
    long END = -1;

    /** Advances to the next vertex and returns its id, or {@link #END}. */
    long readNextId() throws IOException;

    long getFieldBits(int fieldIndex);

    static StateCursor of(StateView view) {
        return new StateCursor() {
            private int index = -1;

            @Override
            public long readNextId() {
                return ++index < view.getVertexCount() ? view.getVertexId(index) : END;
            }

            @Override
            public long getFieldBits(int fieldIndex) {
                return view.getFieldBits(index, fieldIndex);
            }
        };
    }

    static StateCursor of(CaptureReader capture) {
        return new StateCursor() {
            @Override
            public long readNextId() throws IOException {
                return capture.readNextRow() ? capture.getVertexId() : END;
            }

            @Override
            public long getFieldBits(int fieldIndex) {
                return capture.getFieldBits(fieldIndex);
            }
        };
    }
}
