package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients on every coordinator check linearizability while voters fail. The seed selects the faults. */
class RandomFaultTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int FAULT_COUNT = Integer.getInteger("faultCount", 10);

    @TempDir
    Path directory;

    private final AtomicReference<List<Long>> longestState = new AtomicReference<>(List.of());
    private final AtomicLong nextValue = new AtomicLong();
    private volatile boolean isStopping;

    @Test
    void everyAnswerExtendsAllEarlierAnswers() throws Exception {
        System.out.printf("Faults: -Dseed=%d -DfaultCount=%d%n", SEED, FAULT_COUNT);
        try (var cluster = TestCluster.createRunning(directory, 4);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            cluster.start("observer");
            List<Future<Boolean>> clients = Stream.of("A", "B", "C", "D", "observer")
                    .map(name -> executor.submit(() -> runClient(cluster, name)))
                    .toList();
            try {
                var random = new Random(SEED);
                for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
                    injectFault(cluster, random);
                    waitForCommits();
                    for (String name : cluster.getVoterNames()) {
                        cluster.waitUntilVoting(name);
                    }
                }
            } finally {
                isStopping = true;
            }
            for (Future<Boolean> client : clients) {
                assertTrue(client.get(), "expected each client to get an answer");
            }
        }
    }

    private void injectFault(TestCluster cluster, Random random) throws Exception {
        String[] names = cluster.getVoterNames();
        Collections.shuffle(Arrays.asList(names), random);
        String target = names[0];
        int delayMillis = random.nextInt(500);
        switch (random.nextInt(6)) {
            case 0 -> {
                cluster.isolatedNames.add(cluster.waitForLeader());
                waitForCommits();
                cluster.isolatedNames.clear();
            }
            case 1 -> {
                String leader = cluster.waitForLeader();
                cluster.stop(leader);
                Thread.sleep(delayMillis);
                cluster.start(leader);
            }
            case 2 -> {
                cluster.stop(names);
                cluster.wipeDisk(target);
                cluster.start(names);
            }
            case 3 -> {
                cluster.stop(target, names[1]);
                cluster.backUpDisk(target);
                cluster.start(target);
                waitForCommits();
                cluster.stop(target, names[2], names[3]);
                cluster.restoreDisk(target);
                cluster.start(names);
            }
            case 4 -> {
                // A second voter fails while the first one is being replaced.
                cluster.stop(target);
                cluster.start(target);
                Thread.sleep(delayMillis);
                cluster.stop(names[1]);
                waitForCommits();
                cluster.start(names[1]);
            }
            default -> {
                cluster.stop(target);
                cluster.start(target);
                Thread.sleep(delayMillis);
                cluster.stop(names);
                cluster.start(names);
            }
        }
    }

    private void waitForCommits() throws Exception {
        int expectedSize = getLongestState().size() + 20;
        TestCluster.waitUntil(
                "20 more values are committed", () -> getLongestState().size() >= expectedSize);
    }

    private List<Long> getLongestState() {
        return Objects.requireNonNull(longestState.get());
    }

    private boolean runClient(TestCluster cluster, String name) throws InterruptedException {
        boolean hasAnswer = false;
        for (boolean isWrite = true; !isStopping; isWrite = !isWrite) {
            List<Long> earlierState = getLongestState();
            long value = nextValue.getAndIncrement();
            Optional<List<Long>> answer = isWrite ? cluster.propose(name, value) : cluster.read(name);
            if (answer.isPresent()) {
                List<Long> state = answer.get();
                assertTrue(state.size() >= earlierState.size(), "the state of " + name + " went backward");
                assertEquals(earlierState, state.subList(0, earlierState.size()));
                assertTrue(!isWrite || state.contains(value), "the answer lacks the proposed value=" + value);
                longestState.accumulateAndGet(state, (left, right) -> left.size() >= right.size() ? left : right);
                hasAnswer = true;
            }
            Thread.sleep(10);
        }
        return hasAnswer;
    }
}
