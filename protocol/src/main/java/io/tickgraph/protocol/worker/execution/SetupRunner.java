package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.SetupTerm;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/** Computes the terms of setup rounds and merges them as they arrive. Only few large terms exist at a time. */
final class SetupRunner {
    static final int MAX_RUNNING_TERM_BYTES = 32 << 20;

    private final boolean hashesTerms;
    private final SignalHeap heap;
    private final IntFunction<ShardRunner> runners;

    /** The latest term of each shard, so that a request that is repeated for single shards computes none again. */
    private final Map<Integer, ShardTerm> lastTerms = new HashMap<>();

    private final ArrayDeque<Task> queuedTasks = new ArrayDeque<>();
    private long runningTermBytes;

    private record ShardTerm(Report.Sender sender, long jobId, long[] values, int executorTick) {}

    private record Task(Round round, int shard, int positionTick) {}

    /** One request. At most one of its callbacks runs, once. */
    private static final class Round {
        final Report.Sender sender;
        final long jobId;
        final Job.Setup job;
        final BiConsumer<long[], List<Report.TermHash>> onMerged;
        final Runnable onAbort;
        final SetupTerm merged = new SetupTerm();
        final List<Report.TermHash> termHashes = new ArrayList<>();
        int remainingCount;
        boolean isAborted;

        Round(
                Report.Sender sender,
                Order.JobRequest request,
                BiConsumer<long[], List<Report.TermHash>> onMerged,
                Runnable onAbort) {
            this.sender = sender;
            this.onMerged = onMerged;
            this.onAbort = onAbort;
            jobId = request.jobId();
            job = (Job.Setup) request.job();
            remainingCount = request.shards().size();
        }

        void abortRound() {
            if (!isAborted) {
                isAborted = true;
                onAbort.run();
            }
        }
    }

    SetupRunner(boolean hashesTerms, SignalHeap heap, IntFunction<ShardRunner> runners) {
        this.hashesTerms = hashesTerms;
        this.heap = heap;
        this.runners = runners;
    }

    /** Passes the merged terms of the requested shards to {@code onMerged}, unless one of them aborts. */
    void startRound(
            Report.Sender sender,
            Order.JobRequest request,
            BiConsumer<long[], List<Report.TermHash>> onMerged,
            Runnable onAbort) {
        var round = new Round(sender, request, onMerged, onAbort);
        for (int index = 0; index < request.shards().size(); index++) {
            queuedTasks.add(new Task(
                    round, request.shards().get(index), request.positionTicks().get(index)));
        }
        startTasks();
    }

    private void startTasks() {
        while (!queuedTasks.isEmpty()
                && (runningTermBytes < MAX_RUNNING_TERM_BYTES
                        || !queuedTasks.getFirst().round().job.isLarge())) {
            Task task = queuedTasks.removeFirst();
            if (!task.round().isAborted) {
                startTask(task);
            }
        }
    }

    private void startTask(Task task) {
        Round round = task.round();
        long reservedBytes = round.job.isLarge() ? round.job.termBytes() : 0;
        runningTermBytes += reservedBytes;
        Runnable finish = () -> {
            runningTermBytes -= reservedBytes;
            if (reservedBytes > 0) {
                startTasks();
            }
        };
        runners.apply(task.shard())
                .<ShardTerm>runSetupRound(
                        loaded -> {
                            int executorTick = loaded.getPosition().tick();
                            ShardTerm last = lastTerms.get(task.shard());
                            return last != null && last.sender().equals(round.sender) && last.jobId() == round.jobId
                                    ? () -> last
                                    : () -> new ShardTerm(
                                            round.sender, round.jobId, computeTerm(loaded, round.job), executorTick);
                        },
                        term -> {
                            addTerm(task, term);
                            finish.run();
                        },
                        () -> {
                            round.abortRound();
                            finish.run();
                        });
    }

    /** The term enters the globals. A later verification would not suffice, because the worker may crash before it. */
    private long[] computeTerm(LoadedShard loaded, Job.Setup job) {
        heap.checkSetupTermBytes(job.termBytes());
        long[] term = loaded.executor.computeSetup(job.globals());
        loaded.verifyMemory();
        return term;
    }

    private void addTerm(Task task, ShardTerm term) {
        Round round = task.round();
        if (term.values().length == 0) {
            round.abortRound(); // The request is stale.
            return;
        }
        if (!round.job.isLarge()) {
            lastTerms.put(task.shard(), term);
        }
        if (round.isAborted) {
            return;
        }
        round.merged.addTerm(term.values());
        // An executor that has executed the tick repeats its outcome, not the original term.
        if (hashesTerms && term.executorTick() == task.positionTick()) {
            round.termHashes.add(new Report.TermHash(task.shard(), SetupTerm.hashTerm(term.values())));
        }
        if (--round.remainingCount == 0) {
            round.onMerged.accept(round.merged.encodeTerm(), round.termHashes);
        }
    }
}
