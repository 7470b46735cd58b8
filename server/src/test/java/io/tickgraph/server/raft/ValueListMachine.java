package io.tickgraph.server.raft;

import io.tickgraph.protocol.StateMachine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A state machine whose state is the list of distinct proposed values, in commit order. */
final class ValueListMachine implements StateMachine<List<Long>, Long> {
    /** Commands are padded, so that a few hundred of them fill several log segments. */
    private static final int COMMAND_BYTES = 4096;

    /** The value whose encoding exceeds {@link RatisCommitLog#MAX_COMMAND_BYTES}. */
    static final long OVERSIZED_VALUE = -1;

    /** The value whose encoding has exactly that size. */
    static final long MAX_SIZE_VALUE = -2;

    @Override
    public List<Long> createInitialState() {
        return List.of();
    }

    @Override
    public List<Long> apply(List<Long> state, Long command) {
        if (state.contains(command)) {
            return state;
        }
        var values = new ArrayList<>(state);
        values.add(command);
        return Collections.unmodifiableList(values);
    }

    @Override
    public byte[] encodeState(List<Long> state) {
        ByteBuffer encoded = ByteBuffer.allocate(state.size() * Long.BYTES);
        state.forEach(encoded::putLong);
        return encoded.array();
    }

    @Override
    public List<Long> decodeState(byte[] encoded) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        return IntStream.range(0, encoded.length / Long.BYTES)
                .mapToObj(index -> buffer.getLong(index * Long.BYTES))
                .toList();
    }

    @Override
    public byte[] encodeCommand(Long command) {
        int sizeBytes =
                command >= 0 ? COMMAND_BYTES : RatisCommitLog.MAX_COMMAND_BYTES + (command == OVERSIZED_VALUE ? 1 : 0);
        return ByteBuffer.allocate(sizeBytes).putLong(command).array();
    }

    @Override
    public Long decodeCommand(byte[] encoded) {
        return ByteBuffer.wrap(encoded).getLong();
    }
}
