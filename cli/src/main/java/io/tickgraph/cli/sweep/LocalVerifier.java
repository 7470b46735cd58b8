package io.tickgraph.cli.sweep;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.member.LocalExecution;
import io.tickgraph.results.member.ResultHashes;
import io.tickgraph.results.member.StateFiles;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Executes the runs of a local sweep again, and compares the {@link ResultHashes} of every tick. A replay follows the
 * first execution, so that a run needs the memory of only one at a time. Thread-safe. See journal/sweep.md.
 */
final class LocalVerifier implements AutoCloseable {
    private final LocalExecution.Host host;
    private final Path graphDirectory;
    private final int inputShardCount;

    /** The jars of which one run was repeated in this JVM, as a cluster's audits would do, to reveal static state. */
    private final Set<String> auditedJarHashes = ConcurrentHashMap.newKeySet();

    /** Started for the first run that needs it. */
    private @Nullable ReplayProcess replayProcess;

    /** {@code graphDirectory} and {@code inputShardCount} describe the user's graph, of which {@code host} may have a merged copy. */
    LocalVerifier(LocalExecution.Host host, Path graphDirectory, int inputShardCount) {
        this.host = host;
        this.graphDirectory = graphDirectory;
        this.inputShardCount = inputShardCount;
    }

    /** Returns false if {@link #verifyRun} ignores the hashes of a run of {@code scenario}. */
    static boolean needsHashes(Scenario scenario) {
        return scenario.getModelJarSha256().isPresent() || scenario.verifiesAll() || scenario.prefersStandbys();
    }

    /**
     * Returns normally if each replay that the scenario's {@code verify} requires has {@code expectedHashes}.
     *
     * @param states those of the second execution
     * @throws CorruptStateException if this machine is at fault, so that another attempt may succeed
     */
    void verifyRun(LocalExecution firstExecution, long[] expectedHashes, StateFiles states) throws IOException {
        Provenance provenance = firstExecution.getProvenance();
        Scenario scenario = provenance.scenario();
        if (scenario.replaysAll() || scenario.verifiesAll()) {
            compareHashes(
                    scenario, expectedHashes, openReplayProcess().replayRun(provenance, states, host.threadsPerRun()));
        } else if (scenario.prefersStandbys()) {
            compareHashes(scenario, expectedHashes, replayBuiltInModel(provenance, states));
        }
        // A single shard has no other order that could reveal static state.
        if ((!scenario.replaysAll() || inputShardCount == 1)
                && scenario.getModelJarSha256().filter(auditedJarHashes::add).isPresent()) {
            compareHashes(
                    scenario,
                    expectedHashes,
                    firstExecution.withoutCaptures().replayTicks(LocalRun.ShardOrder.DESCENDING));
        }
    }

    @Override
    public synchronized void close() {
        if (replayProcess != null) {
            replayProcess.close();
        }
    }

    /**
     * A built-in model is deterministic, so it needs no cross-checks, and no JVM with a heap and a graph of its own. It is
     * configured again, because its tables are computed too.
     */
    private long[] replayBuiltInModel(Provenance provenance, StateFiles states) throws IOException {
        try {
            return host.loadExecution(provenance, states).replayTicks(LocalRun.ShardOrder.ASCENDING);
        } catch (RuntimeException failure) {
            host.graph().checkUnchanged();
            throw new CorruptStateException("The second execution failed where the first did not: " + failure);
        }
    }

    private void compareHashes(Scenario scenario, long[] expectedHashes, long[] actualHashes) throws IOException {
        int tick = Arrays.mismatch(expectedHashes, actualHashes);
        if (tick < 0) {
            return;
        }
        host.graph().checkUnchanged();
        if (scenario.getModelJarSha256().isEmpty()) {
            throw new CorruptStateException("Two executions gave different results at tick " + tick);
        }
        throw new IOException("two executions gave different results at tick " + tick
                + ", so the model is not deterministic. Keep all of its mutable state in declared fields, "
                + "and do not iterate over hash tables.");
    }

    private synchronized ReplayProcess openReplayProcess() throws IOException {
        if (replayProcess == null) {
            replayProcess =
                    new ReplayProcess(graphDirectory, host.graph().getManifest().contentHash());
        }
        return replayProcess;
    }
}
