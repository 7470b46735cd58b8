package io.tickgraph.protocol.run.tick;

import io.tickgraph.engine.SetupTerm;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.Frontier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Collects one {@link Job} result for every shard, from whichever workers are the primaries at the time. */
public final class Jobs {
    private static final long MAX_REQUESTED_TERM_BYTES = 128L << 20;

    private final Environment environment;
    private final RunEpoch epoch;
    private final Map<Long, Pending> pendingById = new TreeMap<>();
    private final Map<Long, Long> sendNanosById = new HashMap<>();
    private Routing routing = Routing.EMPTY;
    private long jobCount;

    private record Pending(
            Job job,
            Frontier frontier,
            BitSet remainingShards,
            List<Report.JobResult> results,
            Predicate<Report.JobResult> isFinalResult,
            Consumer<List<Report.JobResult>> onDone) {
        boolean hasLargeTerms() {
            return job instanceof Job.Setup setup && setup.isLarge();
        }
    }

    public Jobs(Environment environment, RunEpoch epoch) {
        this.environment = environment;
        this.epoch = epoch;
    }

    public RunEpoch getEpoch() {
        return epoch;
    }

    public void setRouting(Routing value) {
        routing = value;
    }

    /** Runs {@code job} on executors that have reached {@code frontier}. The results are sorted by shard. */
    public void startJob(Job job, Frontier frontier, Consumer<List<Report.JobResult>> onDone) {
        startJob(job, frontier, _ -> true, onDone);
    }

    /** The same, but repeats the request for a shard until {@code isFinalResult} accepts a result. Returns the job's id. */
    public long startJob(
            Job job,
            Frontier frontier,
            Predicate<Report.JobResult> isFinalResult,
            Consumer<List<Report.JobResult>> onDone) {
        var shards = new BitSet();
        shards.set(0, frontier.shards().size());
        return addJob(new Pending(job, frontier, shards, new ArrayList<>(), isFinalResult, onDone));
    }

    /** Runs {@code job} on {@code shards} only, and takes ownership of that set. */
    public void startJob(Job job, Frontier frontier, BitSet shards, Consumer<List<Report.JobResult>> onDone) {
        addJob(new Pending(job, frontier, shards, new ArrayList<>(), _ -> true, onDone));
    }

    public void cancelJob(long jobId) {
        pendingById.remove(jobId);
        sendNanosById.remove(jobId);
    }

    private long addJob(Pending pending) {
        pendingById.put(++jobCount, pending);
        sendRequests(jobCount, pending);
        return jobCount;
    }

    /** Returns the shards whose result of a setup round is missing. */
    public BitSet getPendingSetupShards() {
        var shards = new BitSet();
        pendingById.values().stream()
                .filter(pending -> pending.job() instanceof Job.Setup)
                .forEach(pending -> shards.or(pending.remainingShards()));
        return shards;
    }

    public void resendOverdueRequests() {
        long dueNanos = environment.getNanos() - environment.getSettings().run().jobResendIntervalNanos();
        pendingById.forEach((jobId, pending) -> {
            if (sendNanosById.getOrDefault(jobId, dueNanos) - dueNanos <= 0) {
                sendRequests(jobId, pending);
            }
        });
    }

    public void handleResult(Report.JobResult result) {
        Pending pending = pendingById.get(result.jobId());
        // A result that overlaps an accepted one would repeat output rows.
        if (pending == null
                || !result.shards().stream().allMatch(pending.remainingShards()::get)
                || !pending.isFinalResult().test(result)) {
            return;
        }
        result.shards().forEach(pending.remainingShards()::clear);
        boolean isMerged = pending.hasLargeTerms() && !pending.results().isEmpty();
        pending.results().add(isMerged ? mergeSetupResults(pending.results().removeLast(), result) : result);
        if (pending.remainingShards().isEmpty()) {
            cancelJob(result.jobId());
            pending.results().sort(Comparator.comparing(other -> other.shards().getFirst()));
            pending.onDone().accept(pending.results());
        }
    }

    private static Report.JobResult mergeSetupResults(Report.JobResult first, Report.JobResult second) {
        return new Report.JobResult(
                first.sender(),
                first.jobId(),
                Stream.concat(first.shards().stream(), second.shards().stream()).toList(),
                SetupTerm.mergeTerms(List.of(first.values(), second.values())),
                List.of(),
                Stream.concat(first.termHashes().stream(), second.termHashes().stream())
                        .toList());
    }

    /**
     * A worker first answers a setup round in one message. A repetition is per shard, so that no shard waits for another,
     * unless the terms are large. Those are also requested from only as many workers at a time as fit in the heap.
     */
    private void sendRequests(long jobId, Pending pending) {
        boolean isRepetition = sendNanosById.put(jobId, environment.getNanos()) != null;
        long requestedTermBytes = 0;
        for (Routing.Target target : routing.targets()) {
            List<Integer> shards = target.selectShards(pending.remainingShards()::get);
            if (shards.isEmpty() || requestedTermBytes >= MAX_REQUESTED_TERM_BYTES) {
                continue;
            }
            boolean isCombined = pending.job() instanceof Job.StoreOutputs;
            if (pending.job() instanceof Job.Setup setup) {
                isCombined = !isRepetition || setup.isLarge();
                requestedTermBytes += setup.termBytes();
            }
            List<List<Integer>> groups =
                    isCombined ? List.of(shards) : shards.stream().map(List::of).toList();
            for (List<Integer> group : groups) {
                List<Integer> ticks = group.stream()
                        .map(shard -> pending.frontier().getPosition(shard).tick())
                        .toList();
                environment.send(
                        target.worker().address(), new Order.JobRequest(epoch, jobId, pending.job(), group, ticks));
            }
        }
    }
}
