package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tickgraph.api.Hashing;
import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.BlobRef;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs the {@link ReplicationJob}s of a catalog. */
final class Replicator {
    private static final long POLL_NANOS = MILLISECONDS.toNanos(100);
    private static final long COALESCING_NANOS = MILLISECONDS.toNanos(5);

    private final Environment environment;
    private final BlobIndex index;
    private final Map<Long, RunningJob> jobs = new LinkedHashMap<>();
    private long nextJobId;
    private long timerCount;
    private boolean isAdvanceScheduled;

    private record RunningJob(long jobId, ReplicationJob job, Consumer<Boolean> callback) {}

    Replicator(Environment environment, BlobIndex index, long incarnation) {
        this.environment = environment;
        this.index = index;
        // A confirmation for a job of an earlier incarnation must not match a job of this one.
        nextJobId = Hashing.mix64(incarnation);
    }

    /** Replicates the referenced {@code blobs} that pass {@code filter}, placed as members of the whole list. */
    void startJob(List<BlobRef> blobs, Predicate<BlobRef> filter, boolean isPaced, Consumer<Boolean> callback) {
        startJob(BlobPlacement.Group.create(blobs), filter, isPaced, BlobClaim.NONE, callback);
    }

    /** The same for a {@code group} whose blobs are all known, and may get a reference under {@code claim}. */
    void startJob(
            BlobPlacement.Group group,
            Predicate<BlobRef> filter,
            boolean isPaced,
            BlobClaim claim,
            Consumer<Boolean> callback) {
        List<BlobRef> blobs = group.knownBlobs();
        SortedMap<Integer, BlobRef> blobsByIndex = new TreeMap<>();
        for (int blobIndex = 0; blobIndex < blobs.size(); blobIndex++) {
            if (filter.test(blobs.get(blobIndex))) {
                blobsByIndex.put(blobIndex, blobs.get(blobIndex));
            }
        }
        startJob(group, blobsByIndex, isPaced, claim, callback);
    }

    void startJob(
            BlobPlacement.Group group,
            SortedMap<Integer, BlobRef> blobsByIndex,
            boolean isPaced,
            BlobClaim claim,
            Consumer<Boolean> callback) {
        long jobId = nextJobId++;
        jobs.put(
                jobId,
                new RunningJob(
                        jobId,
                        new ReplicationJob(environment, index, jobId, group, blobsByIndex, isPaced, claim),
                        callback));
        scheduleAdvance();
    }

    void cancelJobs(BlobClaim claim) {
        jobs.values().removeIf(running -> running.job().getClaim().equals(claim));
        isAdvanceScheduled &= !jobs.isEmpty(); // Without jobs, the pending timer does nothing.
    }

    void handleStatus(BlobMessage.RetainStatus status) {
        RunningJob running = jobs.get(status.jobId());
        if (running != null) {
            running.job().handleStatus(status);
            if (status.state() != BlobMessage.RetainState.PENDING) {
                scheduleAdvance();
            }
        }
    }

    void scheduleAdvance() {
        if (!isAdvanceScheduled && !jobs.isEmpty()) {
            isAdvanceScheduled = true;
            resetTimer(COALESCING_NANOS);
        }
    }

    private void resetTimer(long delayNanos) {
        long timerId = ++timerCount;
        environment.schedule(delayNanos, () -> {
            if (timerId == timerCount && !jobs.isEmpty()) {
                advanceJobs();
            }
        });
    }

    private void advanceJobs() {
        isAdvanceScheduled = false;
        resetTimer(POLL_NANOS);
        index.refreshLiveness();
        for (RunningJob running : List.copyOf(jobs.values())) {
            ReplicationJob.Status status = running.job().advanceRequests();
            if (status != ReplicationJob.Status.RUNNING) {
                jobs.remove(running.jobId());
                running.callback().accept(status == ReplicationJob.Status.SUCCEEDED);
            }
        }
    }
}
