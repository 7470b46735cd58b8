package io.tickgraph.server.archive;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Node;
import io.tickgraph.protocol.archive.ArchiveMessage;
import java.util.function.BiConsumer;

/** Passes the messages of archive transfers to {@code handler} with their sender's address, and all others to {@code node}. */
public record ArchiveMessageRouter(Node node, BiConsumer<String, ArchiveMessage> handler) implements Node {
    @Override
    public void start() {
        node.start();
    }

    @Override
    public void handleMessage(String senderAddress, Message message) {
        if (message instanceof ArchiveMessage archiveMessage) {
            handler.accept(senderAddress, archiveMessage);
        } else {
            node.handleMessage(senderAddress, message);
        }
    }

    @Override
    public void handleDisconnect(String address) {
        node.handleDisconnect(address);
    }
}
