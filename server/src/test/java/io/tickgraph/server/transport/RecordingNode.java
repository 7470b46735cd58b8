package io.tickgraph.server.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Message.Priority;
import io.tickgraph.protocol.Node;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** A node on a real loopback socket that queues what it receives. */
final class RecordingNode implements Node, AutoCloseable {
    static final ClusterCredentials CREDENTIALS = ClusterCredentials.generate(List.of());

    final BlockingQueue<Payload> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<String> senders = new LinkedBlockingQueue<>();
    final BlockingQueue<String> disconnects = new LinkedBlockingQueue<>();
    final BlockingQueue<String> haltReasons = new LinkedBlockingQueue<>();
    final NodeRuntime runtime;
    final String address;

    RecordingNode(boolean tls) throws IOException {
        this(tls, 0, CREDENTIALS);
    }

    RecordingNode(boolean tls, int port, ClusterCredentials credentials) throws IOException {
        runtime = new NodeRuntime(
                new NodeRuntime.Options("127.0.0.1", "127.0.0.1", port, credentials, 1),
                Payload.CODEC,
                _ -> tls,
                haltReasons::add);
        address = runtime.getAddress();
        runtime.start(this);
    }

    static <T> T awaitNext(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(30, SECONDS), "The queue is empty after 30 s");
    }

    int getPort() {
        return Integer.parseInt(address.substring(address.indexOf(':') + 1));
    }

    void sendMessage(String targetAddress, int sequence) {
        runtime.execute(() -> runtime.send(targetAddress, Payload.generate(Priority.TICK, sequence, 10)));
    }

    @Override
    public void start() {}

    @Override
    public void handleMessage(String senderAddress, Message message) {
        senders.add(senderAddress);
        messages.add((Payload) message);
    }

    @Override
    public void handleDisconnect(String peerAddress) {
        disconnects.add(peerAddress);
    }

    @Override
    public void close() {
        runtime.close();
    }
}
