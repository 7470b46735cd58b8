package io.tickgraph.server.transport;

import io.tickgraph.protocol.Message;
import io.tickgraph.storage.RecordCodec;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** The one message of the transport's tests. */
record Payload(Message.Priority priority, long runId, int sequence, byte[] content) implements Message {
    static final RecordCodec<Message> CODEC = RecordCodec.createForFamilies(Message.class, List.of(Payload.class));

    static Payload generate(Message.Priority priority, int sequence, int sizeBytes) {
        return generate(priority, NO_RUN_ID, sequence, sizeBytes);
    }

    static Payload generate(Message.Priority priority, long runId, int sequence, int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        new SplittableRandom(sequence).nextBytes(content);
        return new Payload(priority, runId, sequence, content);
    }

    boolean isIntact() {
        return Arrays.equals(
                content, generate(priority, sequence, content.length).content());
    }

    @Override
    public long getRunId() {
        return runId;
    }

    @Override
    public Message.Priority getPriority() {
        return priority;
    }
}
