package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.state.Frontier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Collects one {@link Job} result for every shard, from whichever workers are the primaries at the time. */
final class Jobs {
    private static final long RESEND_INTERVAL_NANOS = 80 * MILLISECOND_NANOS;

    private final Planning planning;
    private final Map<Long, Pending> pendingById = new TreeMap<>();
    private long jobCount;
    private long lastSendNanos;

    private record Pending(
            Job job,
            Frontier frontier,
            BitSet remainingShards,
            List<Report.JobResult> results,
            Consumer<List<Report.JobResult>> onDone) {}

    Jobs(Planning planning) {
        this.planning = planning;
    }

    /** Runs {@code job} on executors that have reached {@code frontier}. The results are sorted by shard. */
    void startJob(Job job, Frontier frontier, Consumer<List<Report.JobResult>> onDone) {
        var shards = new BitSet();
        shards.set(0, frontier.shards().size());
        startJob(job, frontier, shards, onDone);
    }

    /** Runs {@code job} on {@code shards} only, and takes ownership of that set. */
    void startJob(Job job, Frontier frontier, BitSet shards, Consumer<List<Report.JobResult>> onDone) {
        pendingById.put(++jobCount, new Pending(job, frontier, shards, new ArrayList<>(), onDone));
        sendRequests();
    }

    void resendOverdueRequests() {
        if (!pendingById.isEmpty() && planning.ledger().getNanos() - lastSendNanos >= RESEND_INTERVAL_NANOS) {
            sendRequests();
        }
    }

    void handleResult(Report.JobResult result) {
        Pending pending = pendingById.get(result.jobId());
        // A result that overlaps an accepted one would repeat output rows.
        if (pending == null || !result.shards().stream().allMatch(pending.remainingShards()::get)) {
            return;
        }
        result.shards().forEach(pending.remainingShards()::clear);
        pending.results().add(result);
        if (pending.remainingShards().isEmpty()) {
            pendingById.remove(result.jobId());
            pending.results().sort(Comparator.comparing(other -> other.shards().getFirst()));
            pending.onDone().accept(pending.results());
        }
    }

    private void sendRequests() {
        lastSendNanos = planning.ledger().getNanos();
        pendingById.forEach((jobId, pending) -> {
            for (WorkerLink link : planning.links().getAll()) {
                List<Integer> shards = link.members.stream()
                        .filter(member -> member.role == Role.PRIMARY
                                && pending.remainingShards().get(member.shard))
                        .map(member -> member.shard)
                        .sorted()
                        .toList();
                if (shards.isEmpty() || !link.isAvailable) {
                    continue;
                }
                List<List<Integer>> groups = pending.job() instanceof Job.StoreOutputs
                        ? List.of(shards)
                        : shards.stream().map(List::of).toList();
                for (List<Integer> group : groups) {
                    List<Integer> ticks = group.stream()
                            .map(shard -> pending.frontier().getPosition(shard).tick())
                            .toList();
                    planning.links()
                            .sendOrder(
                                    link,
                                    new Order.JobRequest(planning.ledger().epoch, jobId, pending.job(), group, ticks));
                }
            }
        });
    }
}
