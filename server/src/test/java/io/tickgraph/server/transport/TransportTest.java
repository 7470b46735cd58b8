package io.tickgraph.server.transport;

import static io.tickgraph.server.transport.RecordingNode.awaitNext;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.epoll.Epoll;
import io.tickgraph.protocol.Message.Priority;
import io.tickgraph.server.security.ClusterCredentials;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransportTest {
    @ParameterizedTest(name = "tls={0}")
    @ValueSource(booleans = {false, true})
    void simultaneousConnectsLoseAndReorderNothing(boolean tls) throws Exception {
        for (int iteration = 0; iteration < 40; iteration++) {
            try (var first = new RecordingNode(tls);
                    var second = new RecordingNode(tls)) {
                for (int sequence = 0; sequence < 20; sequence += 2) {
                    for (int offset = 0; offset < 2; offset++) {
                        first.sendMessage(second.address, sequence + offset);
                        second.sendMessage(first.address, sequence + offset);
                    }
                    for (var node : List.of(first, second)) {
                        assertEquals(sequence, awaitNext(node.messages).sequence());
                        assertEquals(sequence + 1, awaitNext(node.messages).sequence());
                        assertEquals(List.of(), List.copyOf(node.disconnects));
                    }
                }
                assertEquals(Set.of(first.address), Set.copyOf(second.senders));
            }
        }
    }

    @ParameterizedTest(name = "tls={0}")
    @ValueSource(booleans = {false, true})
    void urgentMessageOvertakesPartlyWrittenMessage(boolean tls) throws Exception {
        try (var sender = new RecordingNode(tls);
                var receiver = new RecordingNode(tls)) {
            exchangeMessage(sender, receiver);
            sender.runtime.execute(() -> {
                sender.runtime.send(
                        receiver.address,
                        Payload.generate(Priority.BULK, 1, Integer.getInteger("largeMessageBytes", 40 << 20)));
                sender.sendMessage(receiver.address, 2);
            });
            assertEquals(2, awaitNext(receiver.messages).sequence());
            assertTrue(awaitNext(receiver.messages).isIntact());
        }
    }

    @ParameterizedTest(name = "tls={0}")
    @ValueSource(booleans = {false, true})
    void deliversPacedRunsBehindLightRunAndDropsDiscardedRun(boolean tls) throws Exception {
        try (var sender = new RecordingNode(tls);
                var receiver = new RecordingNode(tls)) {
            exchangeMessage(sender, receiver);
            sender.runtime.execute(() -> {
                for (int runId = 1; runId <= 3; runId++) {
                    sender.runtime.send(receiver.address, Payload.generate(Priority.BATCH, runId, 0, 1_200_000));
                }
                sender.runtime.send(receiver.address, Payload.generate(Priority.LOG, 4, 0, 200_000));
                sender.runtime.execute(() -> sender.runtime.discardMessages(1));
            });
            assertEquals(4, awaitNext(receiver.messages).runId());
            var payloads = List.of(awaitNext(receiver.messages), awaitNext(receiver.messages));
            assertEquals(
                    List.of(2L, 3L),
                    payloads.stream()
                            .filter(Payload::isIntact)
                            .map(Payload::runId)
                            .sorted()
                            .toList());
            assertEquals(
                    0,
                    CompletableFuture.supplyAsync(
                                    () -> sender.runtime.getQueuedBytesForRun(receiver.address, 1), sender.runtime)
                            .get());
            exchangeMessage(sender, receiver);
        }
    }

    @ParameterizedTest(name = "tls={0}")
    @ValueSource(booleans = {false, true})
    void reportsClosedAndRefusedConnectionsThenReconnects(boolean tls) throws Exception {
        try (var sender = new RecordingNode(tls)) {
            var receiver = new RecordingNode(tls);
            try (receiver) {
                exchangeMessage(sender, receiver);
            }
            assertEquals(receiver.address, awaitNext(sender.disconnects));
            sender.sendMessage(receiver.address, 1);
            assertEquals(receiver.address, awaitNext(sender.disconnects));
            try (var restarted = new RecordingNode(tls, receiver.getPort(), RecordingNode.CREDENTIALS)) {
                exchangeMessage(sender, restarted);
            }
        }
    }

    @ParameterizedTest(name = "tls={0}")
    @ValueSource(booleans = {false, true})
    void rejectsProcessOfAnotherCluster(boolean tls) throws Exception {
        var other = ClusterCredentials.generate(List.of());
        // With TLS, the certificate alone must cause the rejection.
        var credentials = new ClusterCredentials(
                other.clusterId(),
                other.apiToken(),
                (tls ? RecordingNode.CREDENTIALS : other).peerSecret(),
                other.caCertificatePem(),
                other.processCertificatePem(),
                other.processKeyPem());
        try (var member = new RecordingNode(tls);
                var foreign = new RecordingNode(tls, 0, credentials)) {
            assertRejected(foreign, member);
            assertRejected(member, foreign);
        }
    }

    @ParameterizedTest(name = "tls={0}")
    @ValueSource(booleans = {false, true})
    void rejectsProcessThatHasOnlyTheClusterFile(boolean tls) throws Exception {
        ClusterCredentials cluster = RecordingNode.CREDENTIALS;
        var own = ClusterCredentials.generate(List.of());
        var credentials = new ClusterCredentials(
                cluster.clusterId(),
                cluster.apiToken(),
                cluster.apiToken(),
                cluster.caCertificatePem(),
                own.processCertificatePem(),
                own.processKeyPem());
        try (var member = new RecordingNode(tls);
                var client = new RecordingNode(tls, 0, credentials)) {
            assertRejected(client, member);
        }
    }

    @Test
    void tlsListenerRejectsPlaintext() throws Exception {
        try (var encrypted = new RecordingNode(true);
                var plaintext = new RecordingNode(false)) {
            assertRejected(plaintext, encrypted);
        }
    }

    @Test
    void closesConnectionOfAnotherProtocolAndKeepsServing() throws Exception {
        try (var sender = new RecordingNode(false);
                var receiver = new RecordingNode(false);
                var socket = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write(Payload.generate(Priority.TICK, 1, 1000).content());
            assertEquals(
                    new Handshake(RecordingNode.CREDENTIALS, "", true).getHelloMessage().length,
                    socket.getInputStream().readAllBytes().length);
            exchangeMessage(sender, receiver);
        }
    }

    @Test
    void deliversToItselfAndToHostNameAlias() throws Exception {
        try (var sender = new RecordingNode(false);
                var receiver = new RecordingNode(false)) {
            exchangeMessage(sender, sender);
            for (var target : List.of(receiver, receiver, sender, sender)) {
                sender.sendMessage("localhost:" + target.getPort(), 1);
                assertEquals(1, awaitNext(target.messages).sequence());
            }
            sender.sendMessage("no-port", 1);
            assertEquals("no-port", awaitNext(sender.disconnects));
        }
    }

    @Test
    void dropsMessagesForPausedPeerAndServesOthers() throws Exception {
        try (var sender = new RecordingNode(false);
                var paused = new RecordingNode(false);
                var other = new RecordingNode(false)) {
            exchangeMessage(sender, paused);
            var resumed = new CompletableFuture<Boolean>().completeOnTimeout(false, 30, SECONDS);
            paused.runtime.execute(resumed::join);
            var payload = Payload.generate(Priority.LOG, 1, 1 << 20);
            long queuedBytes = CompletableFuture.supplyAsync(
                            () -> {
                                IntStream.range(0, 5000).forEach(_ -> sender.runtime.send(paused.address, payload));
                                return sender.runtime.getQueuedBytes(paused.address);
                            },
                            sender.runtime)
                    .get();
            assertTrue(queuedBytes > 0 && queuedBytes < 1026L << 20, "queuedBytes=" + queuedBytes);
            exchangeMessage(sender, other);
            if (Epoll.isAvailable()) {
                assertEquals(paused.address, awaitNext(sender.disconnects));
            }
            resumed.complete(true);
            sender.sendMessage(paused.address, 2);
            for (var message = awaitNext(paused.messages);
                    message.sequence() != 2;
                    message = awaitNext(paused.messages)) {
                assertTrue(message.isIntact());
            }
        }
    }

    @Test
    void closesConnectionToPausedPeerOfPacedRuns() throws Exception {
        try (var sender = new RecordingNode(false);
                var paused = new RecordingNode(false)) {
            exchangeMessage(sender, paused);
            var resumed = new CompletableFuture<Boolean>().completeOnTimeout(false, 60, SECONDS);
            paused.runtime.execute(() -> {
                sender.runtime.execute(() -> {
                    sender.runtime.send(paused.address, Payload.generate(Priority.LOG, 1, 1, 2 << 20));
                    sender.runtime.send(paused.address, Payload.generate(Priority.LOG, 2, 1, 2 << 20));
                });
                resumed.join();
            });
            assertEquals(paused.address, awaitNext(sender.disconnects));
            resumed.complete(true);
        }
    }

    /** One callback sends all chunks, so none is written meanwhile, as when other traffic fills the link. */
    @Test
    void boundsQueueOfRepeatedBulkData() throws Exception {
        try (var sender = new RecordingNode(false);
                var receiver = new RecordingNode(false)) {
            exchangeMessage(sender, receiver);
            var chunk = Payload.generate(Priority.BULK, 1, 512 << 10);
            long queuedBytes = CompletableFuture.supplyAsync(
                            () -> {
                                IntStream.range(0, 300).forEach(_ -> sender.runtime.send(receiver.address, chunk));
                                return sender.runtime.getQueuedBytes(receiver.address);
                            },
                            sender.runtime)
                    .get();
            assertTrue(queuedBytes > 0 && queuedBytes < 25L << 20, "queuedBytes=" + queuedBytes);
        }
    }

    @Test
    void acceptsBulkDataOfOneRunBehindTheFullQueueOfAnother() throws Exception {
        try (var sender = new RecordingNode(false);
                var receiver = new RecordingNode(false)) {
            exchangeMessage(sender, receiver);
            var chunk = Payload.generate(Priority.BULK, 1, 0, 512 << 10);
            sender.runtime.execute(() -> {
                IntStream.range(0, 300).forEach(_ -> sender.runtime.send(receiver.address, chunk));
                sender.runtime.send(receiver.address, Payload.generate(Priority.BULK, 2, 0, 1000));
                sender.runtime.discardMessages(1);
            });
            assertEquals(2, awaitNext(receiver.messages).runId());
        }
    }

    private static void exchangeMessage(RecordingNode sender, RecordingNode receiver) throws InterruptedException {
        sender.sendMessage(receiver.address, 0);
        assertEquals(0, awaitNext(receiver.messages).sequence());
    }

    private static void assertRejected(RecordingNode sender, RecordingNode receiver) throws InterruptedException {
        sender.sendMessage(receiver.address, 0);
        assertEquals(receiver.address, awaitNext(sender.disconnects));
        assertTrue(receiver.messages.isEmpty());
    }
}
