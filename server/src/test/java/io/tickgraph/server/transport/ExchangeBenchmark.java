package io.tickgraph.server.transport;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.Message.Priority;
import io.tickgraph.protocol.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/**
 * Times all-to-all exchanges between runtimes on loopback: each sends one message to every other and waits for theirs.
 * Arguments: {@code PROCESS_COUNT MESSAGE_BYTES ROUND_COUNT TLS LOG_BYTES}. In each round a node also sends {@code
 * LOG_BYTES} to every peer at log priority. The first half of the rounds is warm-up.
 */
final class ExchangeBenchmark implements Node {
    private final NodeRuntime runtime;
    private final List<String> peerAddresses = new ArrayList<>();
    private final byte[] content;
    private final byte[] logContent;
    private final int[] receivedCounts;
    private final long[] roundNanos;
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private int round;

    private ExchangeBenchmark(String[] arguments) throws IOException {
        content = new byte[Integer.parseInt(arguments[1])];
        receivedCounts = new int[Integer.parseInt(arguments[2])];
        roundNanos = new long[receivedCounts.length];
        logContent = new byte[Integer.parseInt(arguments[4])];
        var options = new NodeRuntime.Options("127.0.0.1", "127.0.0.1", 0, RecordingNode.CREDENTIALS, 1);
        runtime = new NodeRuntime(options, Payload.CODEC, _ -> Boolean.parseBoolean(arguments[3]), this::reportFailure);
    }

    public static void main(String[] arguments) throws IOException {
        List<ExchangeBenchmark> nodes = new ArrayList<>();
        try {
            while (nodes.size() < Integer.parseInt(arguments[0])) {
                var added = new ExchangeBenchmark(arguments);
                for (var node : nodes) {
                    node.peerAddresses.add(added.runtime.getAddress());
                    added.peerAddresses.add(node.runtime.getAddress());
                }
                nodes.add(added);
            }
            nodes.forEach(node -> node.runtime.start(node));
            nodes.forEach(node -> node.finished.join());
            long[] all = nodes.getFirst().roundNanos;
            long[] sorted =
                    Arrays.stream(all, all.length / 2, all.length).sorted().toArray();
            System.out.printf(
                    Locale.ROOT,
                    "first_ms=%.0f median_ms=%.3f p99_ms=%.3f%n",
                    all[0] / 1e6,
                    sorted[sorted.length / 2] / 1e6,
                    sorted[sorted.length * 99 / 100] / 1e6);
        } finally {
            nodes.forEach(node -> node.runtime.close());
        }
    }

    @Override
    public void start() {
        roundNanos[round] = -System.nanoTime();
        for (String address : peerAddresses) {
            runtime.send(address, new Payload(Priority.TICK, Message.NO_RUN_ID, round, content));
            if (logContent.length > 0) {
                runtime.send(address, new Payload(Priority.LOG, Message.NO_RUN_ID, round, logContent));
            }
        }
    }

    @Override
    public void handleMessage(String senderAddress, Message message) {
        if (message.getPriority() == Priority.TICK
                && ++receivedCounts[((Payload) message).sequence()] == peerAddresses.size()) {
            roundNanos[round++] += System.nanoTime();
            if (round < roundNanos.length) {
                start();
            } else {
                finished.complete(true);
            }
        }
    }

    @Override
    public void handleDisconnect(String address) {
        if (round < roundNanos.length - 1) {
            reportFailure("Disconnected from address=" + address);
        }
    }

    private void reportFailure(String reason) {
        finished.completeExceptionally(new IllegalStateException(reason));
    }
}
