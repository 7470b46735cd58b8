package io.tickgraph.server.archive;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.archive.ArchiveMessage;
import io.tickgraph.protocol.blob.BlobClaim;
import io.tickgraph.protocol.blob.BlobNode;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.server.archive.store.ArchiveUrl;
import io.tickgraph.server.transport.NodeRuntime;
import io.tickgraph.server.transport.ThreadScheduling;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.DiskStreams;
import io.tickgraph.storage.MappedFile;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Copies a worker's blobs to and from archives. It has its own threads, at a low priority, so that a store which blocks delays
 * nothing else.
 */
public final class TransferAgent {
    /** A transfer that is not requested for this long is abandoned, and its result forgotten. */
    private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private final NodeRuntime runtime;
    private final BlobNode blobs;
    private final TransferScheduler budget;
    private final Executor threads = Executors.newCachedThreadPool(
            task -> Thread.ofPlatform().name("archive-transfer").daemon().unstarted(() -> {
                ThreadScheduling.DEPRIORITIZED.applyToCurrentThread();
                task.run();
            }));
    private final Map<Long, Task> tasksById = new HashMap<>();

    public TransferAgent(NodeRuntime runtime, BlobNode blobs, TransferScheduler budget) {
        this.runtime = runtime;
        this.blobs = blobs;
        this.budget = budget;
    }

    /** Called on the event loop. */
    public void handleMessage(String senderAddress, ArchiveMessage message) {
        if (!(message instanceof ArchiveMessage.Transfer request)) {
            return;
        }
        Task task = tasksById.get(request.transferId());
        if (task == null) {
            task = new Task(senderAddress, request);
            tasksById.put(request.transferId(), task);
            task.startTransfer();
        } else {
            runtime.send(senderAddress, task.status);
        }
        task.lastRequestNanos = runtime.getNanos();
    }

    private final class Task {
        private final String requesterAddress;
        private final ArchiveMessage.Transfer request;
        private final BlobRef blob;
        private ArchiveMessage.Status status;
        private long lastRequestNanos;
        private volatile boolean isAbandoned;

        Task(String requesterAddress, ArchiveMessage.Transfer request) {
            this.requesterAddress = requesterAddress;
            this.request = request;
            blob = request.blob();
            status = new ArchiveMessage.Status(request.transferId(), ArchiveMessage.State.RUNNING, "");
        }

        void startTransfer() {
            runtime.schedule(LEASE_NANOS, this::checkLease);
            if (request.isUpload()) {
                blobs.mapBlob(
                        blob, file -> executeStep(() -> uploadBlob(file), _ -> reportSuccess()), this::reportFailure);
            } else {
                executeStep(
                        this::downloadBlob,
                        staged -> blobs.publishBlob(
                                staged, BlobClaim.UNKNOWN, _ -> reportSuccess(), this::reportFailure));
            }
        }

        private void checkLease() {
            isAbandoned = runtime.getNanos() - lastRequestNanos >= LEASE_NANOS;
            if (isAbandoned) {
                tasksById.remove(request.transferId());
            } else {
                runtime.schedule(LEASE_NANOS, this::checkLease);
            }
        }

        private <T> void executeStep(Callable<T> step, Consumer<T> onSuccess) {
            threads.execute(() -> {
                try {
                    T result = step.call();
                    runtime.execute(() -> onSuccess.accept(result));
                } catch (Exception | Error failure) {
                    runtime.execute(() -> reportFailure(failure));
                }
            });
        }

        private BlobRef uploadBlob(MappedFile file) throws IOException {
            try (file) {
                var content = new VerifyingInputStream(new LeasedInput(DiskStreams.openInput(file)), blob, defect -> {
                    runtime.execute(() -> blobs.invalidateVerification(blob));
                    return new IllegalStateException("The worker's copy " + defect);
                });
                new ArchiveUrl(request.url()).openStore().writeFile(request.fileName(), content, blob.sizeBytes());
                return blob;
            }
        }

        private BlobNode.StagedBlob downloadBlob() throws IOException {
            var url = new ArchiveUrl(request.url());
            try (InputStream content =
                    new LeasedInput(Archive.openFile(url, url.openStore(), request.fileName(), blob))) {
                return blobs.stageBlob(content::transferTo);
            }
        }

        private void reportSuccess() {
            reportStatus(ArchiveMessage.State.DONE, "");
        }

        private void reportFailure(Throwable failure) {
            reportStatus(
                    failure instanceof InvalidInputException
                            ? ArchiveMessage.State.REFUSED
                            : ArchiveMessage.State.FAILED,
                    Failures.describeFailure(failure));
        }

        private void reportStatus(ArchiveMessage.State state, String error) {
            status = new ArchiveMessage.Status(request.transferId(), state, error);
            runtime.send(requesterAddress, status);
        }

        /** Fails once the transfer is abandoned, and keeps an upload within the checkpoint budget. */
        private final class LeasedInput extends FilterInputStream {
            LeasedInput(InputStream source) {
                super(source);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                if (isAbandoned) {
                    throw new IOException("The coordinator no longer requests the transfer");
                }
                int readBytes = in.read(target, offset, Math.min(length, MAX_CHUNK_BYTES));
                if (request.isUpload() && readBytes > 0) {
                    runtime.pauseTask(budget.reserveBytes(readBytes));
                }
                return readBytes;
            }
        }
    }
}
