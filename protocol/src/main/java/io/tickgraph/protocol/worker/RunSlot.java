package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.storage.RunFiles;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and closes the {@link WorkerRun} of one run, and fences older epochs. A new generation reopens the run from its
 * files, which is how the uncommitted tail is discarded.
 */
final class RunSlot {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunSlot.class);

    private final WorkerResources worker;
    private final long runId;
    private final Runnable onDeleted;
    private Order.@Nullable Descriptor descriptor;
    private String coordinatorAddress = "";
    private @Nullable RunContext context;
    private @Nullable WorkerRun run;
    private Order.@Nullable Poll deferredPoll;
    private boolean isClosing;
    private boolean isObsolete;

    RunSlot(WorkerResources worker, long runId, Runnable onDeleted) {
        this.worker = worker;
        this.runId = runId;
        this.onDeleted = onDeleted;
    }

    void handleOrder(String address, Order order) {
        int currentEpoch = descriptor == null ? 0 : descriptor.run().epoch();
        if (isObsolete || order.run().epoch() < currentEpoch) {
            return;
        }
        if (order.run().epoch() == currentEpoch && run != null) {
            run.handleOrder(order);
        } else if (order instanceof Order.Poll poll) {
            deferredPoll = poll;
            if (poll.run().epoch() > currentEpoch) {
                worker.environment.send(
                        address, new Report.DescriptorRequest(RunContext.createSender(worker.settings, poll.run())));
            }
        } else if (order instanceof Order.Descriptor newDescriptor
                && order.run().epoch() > currentEpoch) {
            startEpoch(address, newDescriptor);
        }
    }

    void handlePeerMessage(String address, PeerMessage message) {
        if (run != null && context != null && message.run().equals(context.generation)) {
            run.handlePeerMessage(address, message);
        }
    }

    /** Frees the run's executors and deletes its files. */
    void delete() {
        if (!isObsolete) {
            isObsolete = true;
            close();
        }
    }

    private void startEpoch(String address, Order.Descriptor newDescriptor) {
        descriptor = newDescriptor;
        coordinatorAddress = address;
        if (context != null
                && context.generation.generation() == newDescriptor.discards().size()) {
            context.sender = RunContext.createSender(worker.settings, newDescriptor.run());
            context.coordinatorAddress = address;
            answerDeferredPoll();
        } else {
            close();
        }
    }

    private void close() {
        RunContext closedContext = context;
        WorkerRun closedRun = run;
        context = null;
        run = null;
        if (closedContext != null) {
            isClosing = true;
            closedContext.scope.close(
                    () -> worker.closeResources(closedRun == null ? List.of() : closedRun.takeResources(), () -> {
                        isClosing = false;
                        openOrDelete();
                    }));
        } else if (!isClosing) {
            openOrDelete();
        }
    }

    private void openOrDelete() {
        if (isObsolete) {
            String directory = RunFiles.getDirectory(runId);
            worker.blobs.requireBlobs(directory, Set.of(), () -> {});
            worker.closeResources(List.of(() -> worker.disk.deletePath(directory)), onDeleted);
            return;
        }
        var opened = new RunContext(worker, Objects.requireNonNull(descriptor), coordinatorAddress);
        context = opened;
        opened.scope.submit(
                Environment.Lane.DISK,
                new ReplicaRecovery(opened)::readDirectory,
                recovery -> {
                    run = new WorkerRun(opened, recovery);
                    answerDeferredPoll();
                },
                failure -> {
                    LOGGER.warn("Cannot read {}: {}", opened.directory, failure.toString());
                    opened.scope.schedule(SECOND_NANOS, this::close);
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
