package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.Environment.Lane;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.transfer.TransferPriority;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.BlobWriter;
import io.tickgraph.storage.Disk;
import io.tickgraph.storage.MappedFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The blob state machine of every process: stores, fetches and serves copies, and reports them to the catalogs. */
public final class BlobNode implements LocalBlobs {
    private static final long RETAIN_LEASE_NANOS = SECONDS.toNanos(5);
    private static final int WRITE_BUFFER_BYTES = 64 << 10;

    private final Environment environment;
    private final NodeIdentity identity;
    private final Disk disk;
    private final List<String> coordinatorAddresses;
    private final BlobFiles files;
    private final BlobStore store;
    private final InventoryReporter reporter;
    private final ChunkServer chunkServer;
    private final FetchScheduler fetcher;
    private final Map<String, Requirement> requirements = new LinkedHashMap<>();
    private final Map<BlobRef, Integer> ownerCounts = new HashMap<>();
    /** For each blob, the replication jobs that await its confirmation, with the time of their latest request. */
    private final Map<BlobRef, Map<Requester, Long>> pendingRetains = new HashMap<>();

    private long highestStateSequence = Long.MIN_VALUE;
    private boolean isReady;
    private Optional<TransferScheduler> transfers = Optional.empty();
    private Consumer<BlobRef> clientBlobListener = _ -> {};

    private record Requirement(Set<BlobRef> blobs, Runnable onStored) {}

    private record Requester(String address, long jobId, BlobClaim claim) {}

    /** A durable temporary file, which {@link #publishBlob} turns into a copy of {@code blob}. */
    public record StagedBlob(BlobWriter writer, BlobRef blob) {}

    public BlobNode(Environment environment, Disk disk, NodeIdentity identity, List<String> coordinatorAddresses) {
        this(environment, disk, disk, identity, coordinatorAddresses);
    }

    /** {@code unmonitoredDisk} is {@code disk} without fault detection, so that one unreadable file counts as one fault. */
    public BlobNode(
            Environment environment,
            Disk disk,
            Disk unmonitoredDisk,
            NodeIdentity identity,
            List<String> coordinatorAddresses) {
        this.environment = environment;
        this.identity = identity;
        this.disk = disk;
        this.coordinatorAddresses = List.copyOf(coordinatorAddresses);
        files = new BlobFiles(disk, identity.incarnation());
        store = new BlobStore(
                environment, disk, files, new BlobFiles(unmonitoredDisk, identity.incarnation()), new StoreListener());
        reporter = new InventoryReporter(environment, disk, identity, store);
        chunkServer = new ChunkServer(environment, files, store);
        fetcher = new FetchScheduler(
                environment,
                new FetchStorage(environment, disk, files, store),
                ownerCounts::containsKey,
                identity.incarnation());
    }

    /** Sets the scheduler of paced copies. Without one, they are written as fast as they arrive. */
    public void setTransferScheduler(TransferScheduler scheduler) {
        transfers = Optional.of(scheduler);
    }

    /** Passes {@code listener} each blob whose copy this process confirms for a client: a graph file or a model jar. */
    public void setClientBlobListener(Consumer<BlobRef> listener) {
        clientBlobListener = listener;
    }

    /** Reads the list of stored blobs, then calls {@code onReady}. Messages that arrive before that are dropped. */
    public void start(Runnable onReady) {
        store.recoverCopies(() -> {
            isReady = true;
            coordinatorAddresses.forEach(this::addCatalog);
            reporter.start();
            new BlobScrubber(environment, files, store).startPass();
            onReady.run();
        });
    }

    /** Handles {@code message}, or ignores it if it is addressed to a catalog. */
    public void handleMessage(String senderAddress, BlobMessage message) {
        if (!isReady) {
            return;
        }
        switch (message) {
            case BlobMessage.ChunkRequest request -> chunkServer.handleRequest(senderAddress, request);
            case BlobMessage.Chunk chunk -> fetcher.handleChunk(senderAddress, chunk);
            case BlobMessage.ChunkRefusal refusal -> fetcher.handleRefusal(senderAddress, refusal);
            case BlobMessage.Probe _ -> chunkServer.handleProbe(senderAddress);
            case BlobMessage.ProbeReply _ -> fetcher.handleProbeReply(senderAddress);
            case BlobMessage.HashMismatch mismatch -> store.reverifyCopy(mismatch.blob());
            case BlobMessage.Sources sources -> fetcher.setSources(sources.blob(), sources.addresses());
            case BlobMessage.Retain retain ->
                handleRetain(new Requester(senderAddress, retain.jobId(), retain.claim()), retain);
            case BlobMessage.Delete delete -> handleDelete(delete);
            case BlobMessage.InventoryAck ack -> reporter.handleAck(senderAddress, ack);
            case BlobMessage.InventoryRequest _ -> addCatalog(senderAddress);
            case BlobMessage.Inventory _,
                    BlobMessage.Locate _,
                    BlobMessage.RetainStatus _,
                    BlobMessage.RenewClaim _ -> {}
        }
    }

    @Override
    public boolean containsBlob(BlobRef blob) {
        return store.containsBlob(blob);
    }

    @Override
    public boolean pollVerification(BlobRef blob) {
        store.verifyCopy(blob);
        return store.isVerified(blob);
    }

    @Override
    public void requireBlobs(String owner, Set<BlobRef> blobs, Runnable onStored) {
        // The iteration order of the caller's set may differ between JVMs.
        Set<BlobRef> sortedBlobs =
                new TreeSet<>(Comparator.comparing(BlobRef::sha256).thenComparingLong(BlobRef::sizeBytes));
        sortedBlobs.addAll(blobs);
        Requirement previous = sortedBlobs.isEmpty()
                ? requirements.remove(owner)
                : requirements.put(owner, new Requirement(sortedBlobs, onStored));
        sortedBlobs.forEach(blob -> changeOwnerCount(blob, 1));
        if (previous != null) {
            previous.blobs().forEach(blob -> changeOwnerCount(blob, -1));
        }
    }

    @Override
    public String getFetchError(BlobRef blob) {
        return fetcher.findFetch(blob).map(BlobFetch::getError).orElse("");
    }

    @Override
    public void paceFetch(BlobRef blob, Supplier<TransferPriority> priority) {
        transfers.ifPresent(scheduler -> fetcher.findFetch(blob)
                .ifPresent(fetch -> fetch.setPacing(new ChunkAssembler.Pacing(scheduler, priority))));
    }

    @Override
    public void preferSources(BlobRef blob, List<String> addresses) {
        fetcher.findFetch(blob).ifPresent(fetch -> fetch.getSources().setPreferredAddresses(addresses));
    }

    @Override
    public void mapBlob(BlobRef blob, Consumer<MappedFile> onSuccess, Consumer<Throwable> onFailure) {
        store.mapCopy(blob, onSuccess, onFailure);
    }

    @Override
    public void invalidateVerification(BlobRef blob) {
        store.invalidateVerification(blob);
    }

    @Override
    public void storeBlob(
            Content content, BlobClaim claim, Consumer<BlobRef> onSuccess, Consumer<Throwable> onFailure) {
        environment.submit(
                Lane.DISK,
                () -> stageBlob(content),
                staged -> publishBlob(staged, claim, onSuccess, onFailure),
                onFailure);
    }

    /** The blocking first half of {@link #storeBlob}, for a caller with its own thread. Not for the event loop. */
    public StagedBlob stageBlob(Content content) throws IOException {
        BlobWriter writer = files.createWriter();
        try {
            var output = new BufferedOutputStream(writer, WRITE_BUFFER_BYTES);
            content.writeTo(output);
            output.flush();
            return new StagedBlob(writer, writer.finishFile());
        } catch (IOException | RuntimeException | Error failure) {
            writer.discardFile();
            throw failure;
        }
    }

    /** The second half of {@link #storeBlob}. */
    public void publishBlob(
            StagedBlob staged, BlobClaim claim, Consumer<BlobRef> onSuccess, Consumer<Throwable> onFailure) {
        store.publishCopy(
                staged.writer(), staged.blob(), Optional.of(claim), () -> onSuccess.accept(staged.blob()), onFailure);
    }

    /** Returns the free space of the disk. Blocks; not for the event loop. */
    public long readFreeBytes() throws IOException {
        return disk.getFreeBytes();
    }

    private void addCatalog(String address) {
        reporter.addSubscriber(address);
        fetcher.addCatalog(address);
    }

    private void changeOwnerCount(BlobRef blob, int delta) {
        int ownerCount = ownerCounts.merge(blob, delta, Integer::sum);
        ownerCounts.remove(blob, 0);
        if (ownerCount == 0 || ownerCount == delta) {
            updateFetch(blob);
            if (store.containsBlob(blob)) {
                reporter.recordChange(blob);
            }
        }
    }

    /** Ends the pending requests for copies that {@code runId} claims, as if their leases had expired. */
    public void cancelRetains(long runId) {
        var cancelledBlobs = new ArrayList<BlobRef>();
        pendingRetains.forEach((blob, requesters) -> {
            requesters.keySet().removeIf(requester -> requester.claim().runId() == runId);
            if (requesters.isEmpty()) {
                cancelledBlobs.add(blob);
            }
        });
        cancelledBlobs.forEach(pendingRetains::remove);
        cancelledBlobs.forEach(this::updateFetch);
    }

    private void updateFetch(BlobRef blob) {
        if (!store.containsBlob(blob) && (ownerCounts.containsKey(blob) || pendingRetains.containsKey(blob))) {
            fetcher.startFetch(blob);
        } else {
            fetcher.cancelFetch(blob);
        }
    }

    private void handleRetain(Requester requester, BlobMessage.Retain retain) {
        BlobRef blob = retain.blob();
        long requestNanos = environment.getNanos();
        pendingRetains.computeIfAbsent(blob, _ -> new LinkedHashMap<>()).put(requester, requestNanos);
        environment.schedule(RETAIN_LEASE_NANOS, () -> expireRetain(blob, requester, requestNanos));
        if (store.containsBlob(blob)) {
            confirmRetains(blob);
        } else {
            fetcher.startFetch(blob);
            fetcher.setSources(blob, retain.sourceAddresses());
            // A tick may be waiting for a required blob, so its owner decides on the pacing.
            if (retain.isPaced() && !ownerCounts.containsKey(blob)) {
                paceFetch(blob, () -> TransferPriority.URGENT);
            }
        }
        boolean hasDiskFailed =
                fetcher.findFetch(blob).filter(BlobFetch::hasDiskFailed).isPresent();
        sendStatus(
                requester, blob, hasDiskFailed ? BlobMessage.RetainState.DISK_FAILED : BlobMessage.RetainState.PENDING);
    }

    private void expireRetain(BlobRef blob, Requester requester, long requestNanos) {
        Map<Requester, Long> requesters = pendingRetains.get(blob);
        if (requesters != null && requesters.remove(requester, requestNanos) && requesters.isEmpty()) {
            pendingRetains.remove(blob);
            updateFetch(blob);
        }
    }

    private void confirmRetains(BlobRef blob) {
        Supplier<BlobClaim> claim = () -> pendingRetains.getOrDefault(blob, Map.of()).keySet().stream()
                .map(Requester::claim)
                .reduce(BlobClaim.NONE, BlobClaim::mergeWith);
        store.confirmCopy(blob, claim, isIntact -> {
            Map<Requester, Long> requesters = isIntact ? pendingRetains.remove(blob) : null;
            if (requesters != null) {
                requesters.keySet().forEach(requester -> sendStatus(requester, blob, BlobMessage.RetainState.DURABLE));
                if (requesters.keySet().stream()
                        .anyMatch(requester -> requester.claim().equals(BlobClaim.UNKNOWN))) {
                    clientBlobListener.accept(blob);
                }
            }
        });
    }

    private void sendStatus(Requester requester, BlobRef blob, BlobMessage.RetainState state) {
        long progressBytes = fetcher.getProgressBytes() + store.getVerifiedBytes();
        environment.send(
                requester.address(),
                new BlobMessage.RetainStatus(requester.jobId(), blob, identity, state, progressBytes));
    }

    private void handleDelete(BlobMessage.Delete delete) {
        if (delete.incarnation() == identity.incarnation() && delete.stateSequence() >= highestStateSequence) {
            highestStateSequence = delete.stateSequence();
            delete.copies().forEach(copy -> store.deleteCopy(copy.blob(), copy.version()));
        }
    }

    private final class StoreListener implements BlobStore.Listener {
        @Override
        public boolean isRequired(BlobRef blob) {
            return ownerCounts.containsKey(blob);
        }

        @Override
        public void handleAdded(BlobRef blob) {
            if (pendingRetains.containsKey(blob)) {
                confirmRetains(blob);
            }
            // A callback may replace any owner's requirement.
            for (String owner : List.copyOf(requirements.keySet())) {
                Requirement requirement = requirements.get(owner);
                if (requirement != null && requirement.blobs().contains(blob)) {
                    requirement.onStored().run();
                }
            }
        }

        @Override
        public void handleChanged(BlobRef blob) {
            reporter.recordChange(blob);
            updateFetch(blob);
        }
    }
}
