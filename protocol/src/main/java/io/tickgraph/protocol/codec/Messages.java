package io.tickgraph.protocol.codec;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.archive.ArchiveMessage;
import io.tickgraph.protocol.blob.BlobMessage;
import io.tickgraph.protocol.generation.GenerationMessage;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.storage.RecordCodec;
import java.util.List;

/** The wire encoding of all messages. */
public final class Messages {
    public static final RecordCodec<Message> CODEC = RecordCodec.createForFamilies(
            Message.class,
            List.of(
                    ClusterMessage.class,
                    Order.class,
                    Report.class,
                    PeerMessage.class,
                    BlobMessage.class,
                    GenerationMessage.class,
                    ArchiveMessage.class,
                    TaskMessage.class));

    private Messages() {}
}
