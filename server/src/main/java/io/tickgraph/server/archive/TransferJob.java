package io.tickgraph.server.archive;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.archive.ArchiveMessage;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has the workers copy a set of blobs to or from one archive, a few per worker at a time. A blob is uploaded by one of its holders.
 * A transfer that fails, or whose worker stops answering, is given to another worker. Used once, by one thread.
 */
final class TransferJob {
    private static final int MAX_TRANSFERS_PER_WORKER = 2;
    private static final int MAX_FAILURE_COUNT = 3;
    private static final long REPEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Outlasts a pause or a restart of a blob's holders. */
    private static final long NO_WORKER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(45);

    private final ArchiveCluster cluster;
    private final TransferChannel channel;
    private final ArchiveUrl url;
    private final boolean isUpload;
    private final Function<BlobRef, String> getFileName;
    private final BlockingQueue<ArchiveMessage.Status> statuses = new LinkedBlockingQueue<>();
    private final Set<BlobRef> waitingBlobs = new LinkedHashSet<>();
    private final Map<Long, ActiveTransfer> transfersById = new HashMap<>();
    private final Map<String, Integer> transferCountsByWorker = new HashMap<>();
    private final Map<BlobRef, List<String>> failedWorkersByBlob = new HashMap<>();
    private Candidates candidates = new Candidates(List.of(), Map.of());

    /** The live workers that may download, and those that hold each waiting blob. */
    private record Candidates(List<NodeIdentity> undrainedWorkers, Map<BlobRef, List<NodeIdentity>> holdersByBlob) {}

    private static final class ActiveTransfer {
        final NodeIdentity worker;
        final ArchiveMessage.Transfer request;
        long lastStatusNanos = System.nanoTime();

        ActiveTransfer(NodeIdentity worker, ArchiveMessage.Transfer request) {
            this.worker = worker;
            this.request = request;
        }
    }

    /** No live worker has held a blob, or been able to take one, for {@link #NO_WORKER_TIMEOUT_NANOS}. */
    static final class NoWorkerException extends IOException {
        private static final long serialVersionUID = 1L;

        NoWorkerException(String message) {
            super(message);
        }
    }

    TransferJob(
            ArchiveCluster cluster,
            TransferChannel channel,
            ArchiveUrl url,
            boolean isUpload,
            Function<BlobRef, String> getFileName) {
        this.cluster = cluster;
        this.channel = channel;
        this.url = url;
        this.isUpload = isUpload;
        this.getFileName = getFileName;
    }

    /** Returns once all {@code blobs} are durable at their destination. {@code onTransferred} gets each as it is. */
    void transferBlobs(Collection<BlobRef> blobs, Consumer<BlobRef> onTransferred) throws IOException {
        waitingBlobs.addAll(blobs);
        long repeatAtNanos = System.nanoTime();
        long lastActiveNanos = repeatAtNanos;
        try {
            while (!waitingBlobs.isEmpty() || !transfersById.isEmpty()) {
                if (System.nanoTime() - repeatAtNanos >= 0) {
                    repeatRequests();
                    updateCandidates();
                    repeatAtNanos = System.nanoTime() + REPEAT_INTERVAL_NANOS;
                }
                startTransfers();
                if (!transfersById.isEmpty()) {
                    lastActiveNanos = System.nanoTime();
                } else if (System.nanoTime() - lastActiveNanos > NO_WORKER_TIMEOUT_NANOS) {
                    throw new NoWorkerException(
                            isUpload
                                    ? "No live worker holds " + waitingBlobs.size() + " of the run's files"
                                    : "No live worker can store the archive's files");
                }
                ArchiveMessage.Status status = statuses.poll(repeatAtNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                for (; status != null; status = statuses.poll()) {
                    handleStatus(status, onTransferred);
                }
            }
        } catch (InterruptedException exception) {
            throw new InterruptedIOException("The transfer was cancelled");
        } finally {
            transfersById.keySet().forEach(channel::closeTransfer);
        }
    }

    private void updateCandidates() {
        try {
            candidates = findCandidates();
        } catch (RuntimeException busyEventLoop) {
            // The previous candidates stay, so that a brief pause does not end a transfer of hours.
        }
    }

    private Candidates findCandidates() {
        List<BlobRef> blobs = Stream.concat(
                        waitingBlobs.stream(), transfersById.values().stream().map(transfer -> transfer.request.blob()))
                .toList();
        return cluster.queryService(service -> {
            Map<String, NodeIdentity> workersByName = service.getWorkers().stream()
                    .filter(WorkerView::isLive)
                    .map(WorkerView::identity)
                    .collect(Collectors.toMap(NodeIdentity::name, Function.identity()));
            List<String> drainedNames = service.getLocalState().drainedWorkerNames();
            return new Candidates(
                    workersByName.values().stream()
                            .filter(worker -> !drainedNames.contains(worker.name()))
                            .toList(),
                    blobs.stream()
                            .collect(Collectors.toMap(
                                    Function.identity(),
                                    blob -> service.getBlobCatalog().getHolderNames(blob).stream()
                                            .flatMap(name -> Stream.ofNullable(workersByName.get(name)))
                                            .toList())));
        });
    }

    private void startTransfers() {
        for (Iterator<BlobRef> blobs = waitingBlobs.iterator(); blobs.hasNext(); ) {
            BlobRef blob = blobs.next();
            NodeIdentity worker = selectWorker(blob).orElse(null);
            if (worker != null) {
                blobs.remove();
                var request = new ArchiveMessage.Transfer(
                        channel.openTransfer(statuses::add), url.text(), getFileName.apply(blob), blob, isUpload);
                transfersById.put(request.transferId(), new ActiveTransfer(worker, request));
                transferCountsByWorker.merge(worker.name(), 1, Integer::sum);
                channel.sendRequest(worker.address(), request);
            } else if (!isUpload
                    && transfersById.size()
                            >= MAX_TRANSFERS_PER_WORKER
                                    * candidates.undrainedWorkers().size()) {
                return;
            }
        }
    }

    /** Of the workers that have failed least often with {@code blob}, selects the least busy, unless all are fully busy. */
    private Optional<NodeIdentity> selectWorker(BlobRef blob) {
        List<NodeIdentity> holders = candidates.holdersByBlob().getOrDefault(blob, List.of());
        List<String> failedNames = failedWorkersByBlob.getOrDefault(blob, List.of());
        // A holder's download replaces its copy, and so takes no further disk space.
        boolean usesHolder = isUpload || (!holders.isEmpty() && failedNames.isEmpty());
        return (usesHolder ? holders : candidates.undrainedWorkers())
                .stream()
                        .min(Comparator.comparingInt(
                                        (NodeIdentity worker) -> Collections.frequency(failedNames, worker.name()))
                                .thenComparingInt(this::countTransfers))
                        .filter(worker -> countTransfers(worker) < MAX_TRANSFERS_PER_WORKER);
    }

    private int countTransfers(NodeIdentity worker) {
        return transferCountsByWorker.getOrDefault(worker.name(), 0);
    }

    private void repeatRequests() throws IOException {
        for (ActiveTransfer transfer : List.copyOf(transfersById.values())) {
            if (System.nanoTime() - transfer.lastStatusNanos < SILENCE_TIMEOUT_NANOS) {
                channel.sendRequest(transfer.worker.address(), transfer.request);
            } else {
                retryTransfer(transfer, ArchiveMessage.State.FAILED, "It has stopped answering");
            }
        }
    }

    private void handleStatus(ArchiveMessage.Status status, Consumer<BlobRef> onTransferred) throws IOException {
        ActiveTransfer transfer = transfersById.get(status.transferId());
        if (transfer == null) {
            return;
        }
        switch (status.state()) {
            case RUNNING -> transfer.lastStatusNanos = System.nanoTime();
            case DONE -> {
                closeTransfer(transfer);
                onTransferred.accept(transfer.request.blob());
            }
            case FAILED, REFUSED -> retryTransfer(transfer, status.state(), status.error());
        }
    }

    private void retryTransfer(ActiveTransfer transfer, ArchiveMessage.State state, String error) throws IOException {
        closeTransfer(transfer);
        List<String> failedNames = failedWorkersByBlob.computeIfAbsent(transfer.request.blob(), _ -> new ArrayList<>());
        failedNames.add(transfer.worker.name());
        if (failedNames.size() < MAX_FAILURE_COUNT) {
            waitingBlobs.add(transfer.request.blob());
            return;
        }
        String message = "Worker " + transfer.worker.name() + " cannot " + (isUpload ? "write to " : "read from ") + url
                + ". " + error;
        if (state == ArchiveMessage.State.REFUSED) {
            throw new InvalidInputException(message);
        }
        throw new IOException(message);
    }

    private void closeTransfer(ActiveTransfer transfer) {
        transfersById.remove(transfer.request.transferId());
        transferCountsByWorker.merge(transfer.worker.name(), -1, Integer::sum);
        channel.closeTransfer(transfer.request.transferId());
    }
}
