package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.engine.ShardProgram;
import io.tickgraph.protocol.CpuShare;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.worker.common.OpenResources;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.ReplicaRecovery;
import io.tickgraph.protocol.worker.replica.RunDirectory;
import io.tickgraph.storage.RunFiles;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and closes the {@link WorkerRun} of one run, and fences older epochs. A new generation reopens the run from its
 * files, which is how the uncommitted tail is discarded.
 */
final class RunSlot {
    /** A run's CPU share is proportional to its memory, or to this if that is less. */
    private static final long MIN_CPU_WEIGHT_BYTES = 256L << 20;

    /** The tasks of a discarded generation may never return, so the processes that execute them are stopped after this time. */
    private static final long CLOSE_TIMEOUT_NANOS = 10 * SECOND_NANOS;

    private static final Logger LOGGER = LoggerFactory.getLogger(RunSlot.class);

    private final WorkerServices services;
    private final long runId;
    private final Runnable onDeleted;
    private @Nullable CpuShare cpuShare;
    private State state = new Closed();
    private Order.@Nullable Descriptor descriptor;
    private String coordinatorAddress = "";
    private Order.@Nullable Poll deferredPoll;

    /** The fault that the session of the previous generation retained. */
    private Optional<Report.Fault> retainedFault = Optional.empty();

    /** The programs of the previous generation, which spare a jar the start of new JVMs. See journal/model-isolation.md. */
    private List<ShardProgram> retainedPrograms = List.of();

    private int closedGenerationCount;

    /** A slot passes through these in order. From {@link Closing} it returns to {@link Recovering}, unless it is deleted. */
    private sealed interface State {}

    private record Closed() implements State {}

    private record Recovering(Generation generation) implements State {}

    private record Open(Generation generation, WorkerRun run) implements State {}

    private record Closing() implements State {}

    private record Deleted() implements State {}

    /** What exists from the start of a recovery until the generation is closed. */
    record Generation(
            RunDescription description,
            TaskScope scope,
            OpenResources resources,
            CoordinatorSession session,
            List<ShardProgram> programs) {}

    RunSlot(WorkerServices services, long runId, Runnable onDeleted) {
        this.services = services;
        this.runId = runId;
        this.onDeleted = onDeleted;
    }

    void handleOrder(String address, Order order) {
        int epochDistance =
                order.run().epoch() - (descriptor == null ? 0 : descriptor.run().epoch());
        if (state instanceof Deleted || epochDistance < 0) {
            return;
        }
        if (epochDistance == 0 && state instanceof Open open) {
            open.run().handleOrder(order);
        } else if (order instanceof Order.Poll poll) {
            deferredPoll = poll;
            if (epochDistance > 0) {
                NodeIdentity identity = services.settings().identity();
                var sender = new Report.Sender(poll.run(), identity.name(), identity.incarnation());
                services.environment().send(address, new Report.DescriptorRequest(sender));
            }
        } else if (order instanceof Order.Descriptor newDescriptor && epochDistance > 0) {
            startEpoch(address, newDescriptor);
        }
    }

    void handlePeerMessage(String address, PeerMessage message) {
        if (state instanceof Open(Generation generation, WorkerRun run)
                && message.run().equals(generation.description().generation())) {
            run.handlePeerMessage(address, message);
        }
    }

    Optional<CpuShare> findCpuShare() {
        return Optional.ofNullable(cpuShare);
    }

    List<ShardProgram> getPrograms() {
        return state instanceof Open open ? open.run().getPrograms() : retainedPrograms;
    }

    /** The second program has a memory limit of its own, so the larger of the two counts. */
    long getPeakProcessBytes() {
        return getPrograms().stream()
                .mapToLong(ShardProgram::getPeakProcessBytes)
                .max()
                .orElse(0);
    }

    /** Frees the run's executors and deletes its files. */
    void deleteRun() {
        closeGeneration(new Deleted());
        stopPrograms();
    }

    private @Nullable Generation findGeneration() {
        return switch (state) {
            case Recovering recovering -> recovering.generation();
            case Open open -> open.generation();
            default -> null;
        };
    }

    private void startEpoch(String address, Order.Descriptor newDescriptor) {
        descriptor = newDescriptor;
        coordinatorAddress = address;
        Generation generation = findGeneration();
        if (generation != null && generation.description().discards().equals(newDescriptor.discards())) {
            generation.session().startEpoch(newDescriptor.run(), address);
            answerDeferredPoll();
        } else {
            closeGeneration(new Closing());
            // The second attempt after an unconfirmed fault must not depend on the processes of the first.
            // Where a second machine finds differences, they are corruption, which may lie in a built-in model's
            // parameters.
            RunSpec spec = newDescriptor.spec();
            if (!newDescriptor.discards().isEmpty()
                    && (newDescriptor.discards().getLast().hasUnconfirmedFault()
                            || spec.getPolicy().attributesDifferencesToMachines())) {
                stopPrograms();
            }
        }
    }

    private void stopPrograms() {
        retainedPrograms.forEach(ShardProgram::stopExecutors);
        retainedPrograms = List.of();
    }

    private void closeGeneration(State nextState) {
        Generation generation = findGeneration();
        boolean wasClosed = state instanceof Closed;
        if (state instanceof Open open) {
            retainedPrograms = open.run().getPrograms();
            int expectedCount = closedGenerationCount;
            services.environment().schedule(CLOSE_TIMEOUT_NANOS, () -> {
                if (closedGenerationCount == expectedCount) {
                    stopPrograms();
                }
            });
        }
        state = nextState;
        if (generation != null) {
            retainedFault = generation.session().findRetainedFault();
            services.environment().discardMessages(runId);
            generation.scope().close(() -> generation.resources().closeAll(this::finishClosing));
        } else if (wasClosed) {
            finishClosing();
        }
    }

    private void finishClosing() {
        closedGenerationCount++;
        services.memory().releaseRun(runId);
        services.heap().releaseRun(runId);
        if (state instanceof Deleted) {
            deleteFiles();
        } else {
            openGeneration(Objects.requireNonNull(descriptor));
        }
    }

    private void deleteFiles() {
        String directory = RunFiles.getDirectory(runId);
        services.blobs().requireBlobs(directory, Set.of(), () -> {});
        services.environment()
                .submit(
                        Environment.Lane.DISK,
                        () -> {
                            services.disk().deletePath(directory);
                            return directory;
                        },
                        _ -> onDeleted.run(),
                        failure -> {
                            LOGGER.warn("Cannot delete {}: {}", directory, failure.toString());
                            onDeleted.run();
                        });
    }

    private void openGeneration(Order.Descriptor order) {
        WorkerSettings settings = services.settings();
        Environment environment = services.environment();
        cpuShare = new CpuShare(
                order.spec().modelJar().isPresent() ? environment.createSeparateLanes() : environment,
                runId,
                Math.max(MIN_CPU_WEIGHT_BYTES, order.spec().getRequiredMemoryBytes()));
        var scope = new TaskScope(
                environment, environment.getSettings().scaleForRun(order.spec().getShardCount()), cpuShare, runId);
        var generation = new Generation(
                RunDescription.create(order, settings.clusterId()),
                scope,
                new OpenResources(environment),
                new CoordinatorSession(scope, order.spec(), settings.identity(), order.run(), coordinatorAddress),
                retainedPrograms);
        retainedFault.ifPresent(generation.session()::retainFault);
        var directory = new RunDirectory(
                scope,
                services.disk(),
                generation.resources(),
                () -> Math.max(
                        0,
                        services.freeDiskBytes().getAsLong() - services.heap().getSpillReserveBytes(runId)),
                runId,
                generation.description().getFirstValidGeneration());
        state = new Recovering(generation);
        scope.submit(
                Environment.Lane.DISK,
                new ReplicaRecovery(generation.description(), directory)::readDirectory,
                recovery -> {
                    state = new Open(generation, new WorkerRun(services, generation, recovery));
                    answerDeferredPoll();
                },
                failure -> {
                    LOGGER.warn("Cannot read {}: {}", RunFiles.getDirectory(runId), failure.toString());
                    scope.schedule(
                            scope.getSettings().worker().failureBackoffNanos(), () -> closeGeneration(new Closing()));
                });
    }

    private void answerDeferredPoll() {
        Order.Poll poll = deferredPoll;
        deferredPoll = null;
        if (poll != null && descriptor != null && poll.run().equals(descriptor.run())) {
            handleOrder(coordinatorAddress, poll);
        }
    }
}
