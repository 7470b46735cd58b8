package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.Environment.Lane;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.BlobWriter;
import io.tickgraph.storage.Disk;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of the local copies. Disk tasks run in any order, so the operations on one blob are queued, and each
 * evaluates its preconditions when it starts. A copy is in the index only while its file is durable.
 */
final class BlobStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlobStore.class);
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);
    private static final int MAX_BACKOFF_EXPONENT = 7;
    private static final int MAX_MISSING_FILE_RETRIES = 10;

    private final Environment environment;
    private final Disk disk;
    private final BlobFiles files;
    private final BlobFiles rereadFiles;
    private final Listener listener;
    private final Map<BlobRef, StoredCopy> copies = new LinkedHashMap<>();
    private final Map<BlobRef, Queue<Runnable>> operations = new LinkedHashMap<>();

    /** The blobs for which another read of the file is scheduled. */
    private final Set<BlobRef> unreadableBlobs = new HashSet<>();

    /** The version of each file that is outside the index because it could not be read, and may still be intact. */
    private final Map<BlobRef, Long> unreadableVersions = new LinkedHashMap<>();

    private boolean isRecovered;
    private long lastVersion;
    private long verifiedBytes;

    /** The user of the store. */
    interface Listener {
        boolean isRequired(BlobRef blob);

        void handleAdded(BlobRef blob);

        /** Reports that the copy of {@code blob} was added, was removed or has a new version. */
        void handleChanged(BlobRef blob);
    }

    private static final class StoredCopy {
        long version;
        BlobClaim claim = BlobClaim.NONE;
        boolean isConfirmed;
        boolean isVerified;
    }

    /** {@code rereadFiles} are the same as {@code files}, for the repeated reads of a file that is outside the index. */
    BlobStore(Environment environment, Disk disk, BlobFiles files, BlobFiles rereadFiles, Listener listener) {
        this.environment = environment;
        this.disk = disk;
        this.files = files;
        this.rereadFiles = rereadFiles;
        this.listener = listener;
    }

    void recoverCopies(Runnable onRecovered) {
        environment.submit(
                Lane.DISK,
                files::recoverBlobs,
                blobs -> {
                    // An earlier incarnation may have confirmed any of these copies.
                    blobs.forEach(blob -> addCopy(blob, Optional.of(BlobClaim.UNKNOWN), false));
                    isRecovered = true;
                    List.copyOf(operations.values())
                            .forEach(queue -> queue.element().run());
                    onRecovered.run();
                },
                failure -> {
                    LOGGER.warn("Cannot list the stored blobs; retrying: {}", failure.toString());
                    environment.schedule(4 * RETRY_NANOS, () -> recoverCopies(onRecovered));
                });
    }

    boolean containsBlob(BlobRef blob) {
        return copies.containsKey(blob);
    }

    boolean isVerified(BlobRef blob) {
        StoredCopy copy = copies.get(blob);
        return copy != null && copy.isVerified;
    }

    Set<BlobRef> getBlobs() {
        return copies.keySet();
    }

    long getVerifiedBytes() {
        return verifiedBytes;
    }

    Optional<BlobMessage.Copy> findCopy(BlobRef blob) {
        return Optional.ofNullable(copies.get(blob))
                .map(copy -> new BlobMessage.Copy(
                        blob, copy.version, copy.isConfirmed, listener.isRequired(blob), copy.claim));
    }

    List<BlobMessage.Copy> listUnreadableCopies() {
        return unreadableVersions.keySet().stream()
                .flatMap(blob -> findUnreadableCopy(blob).stream())
                .toList();
    }

    Optional<BlobMessage.Copy> findUnreadableCopy(BlobRef blob) {
        return Optional.ofNullable(unreadableVersions.get(blob))
                .map(version -> new BlobMessage.Copy(blob, version, true, false, BlobClaim.UNKNOWN));
    }

    /** Adds the file of the finished {@code writer}, replacing any existing copy. A {@code claim} confirms it. */
    void publishCopy(
            BlobWriter writer,
            BlobRef blob,
            Optional<BlobClaim> claim,
            Runnable onSuccess,
            Consumer<Throwable> onFailure) {
        enqueueOperation(
                blob,
                () -> submitFinalTask(
                        blob,
                        () -> {
                            files.publishBlob(writer, blob);
                            return blob;
                        },
                        _ -> {
                            addCopy(blob, claim, true);
                            onSuccess.run();
                        },
                        failure -> {
                            discardWriter(writer);
                            // The rename may have succeeded, and a file outside the index would never be collected.
                            restoreCopy(blob, 0);
                            onFailure.accept(failure);
                        }));
    }

    void discardWriter(BlobWriter writer) {
        environment.submit(
                Lane.DISK,
                () -> {
                    writer.discardFile();
                    return writer;
                },
                _ -> {},
                BlobStore::logDeleteFailure);
    }

    /**
     * Reports whether an intact copy exists. If so, its version changes, which invalidates every earlier delete.
     * {@code claim} is evaluated directly before {@code callback}.
     */
    void confirmCopy(BlobRef blob, Supplier<BlobClaim> claim, Consumer<Boolean> callback) {
        enqueueVerified(
                blob,
                () -> {
                    addCopy(blob, Optional.of(claim.get()), true);
                    callback.accept(true);
                    finishOperation(blob);
                },
                _ -> callback.accept(false));
    }

    void mapCopy(BlobRef blob, Consumer<MappedFile> onSuccess, Consumer<Throwable> onFailure) {
        enqueueVerified(
                blob,
                () -> submitFinalTask(blob, () -> disk.mapFile(BlobFiles.getPath(blob)), onSuccess, failure -> {
                    reverifyCopy(blob);
                    onFailure.accept(failure);
                }),
                onFailure);
    }

    void invalidateVerification(BlobRef blob) {
        StoredCopy copy = copies.get(blob);
        if (copy != null) {
            copy.isVerified = false;
        }
    }

    /** Does nothing while another operation on {@code blob} is queued, so the caller polls {@link #isVerified}. */
    void verifyCopy(BlobRef blob) {
        if (containsBlob(blob) && !isVerified(blob) && !operations.containsKey(blob)) {
            reverifyCopy(blob);
        }
    }

    void reverifyCopy(BlobRef blob) {
        invalidateVerification(blob);
        enqueueVerified(blob, () -> finishOperation(blob), _ -> {});
    }

    void deleteCopy(BlobRef blob, long expectedVersion) {
        enqueueOperation(blob, () -> {
            boolean hasVersion = findCopy(blob)
                    .or(() -> findUnreadableCopy(blob))
                    .filter(copy -> copy.version() == expectedVersion)
                    .isPresent();
            if (hasVersion && !listener.isRequired(blob)) {
                unreadableVersions.remove(blob);
                removeCopy(blob);
                deleteFile(blob);
            } else {
                finishOperation(blob);
            }
        });
    }

    /** Queues {@code operation}, which runs only on a verified copy and must finish itself. */
    private void enqueueVerified(BlobRef blob, Runnable operation, Consumer<Throwable> onFailure) {
        enqueueOperation(blob, () -> {
            StoredCopy copy = copies.get(blob);
            if (copy == null) {
                onFailure.accept(new NoSuchFileException(BlobFiles.getPath(blob)));
                finishOperation(blob);
            } else if (copy.isVerified) {
                operation.run();
            } else {
                verifyFile(
                        blob,
                        0,
                        () -> {
                            copy.isVerified = true;
                            operation.run();
                        },
                        onFailure);
            }
        });
    }

    /** Continues the current operation with {@code onIntact}, or removes the copy and finishes the operation. */
    private void verifyFile(BlobRef blob, int retryCount, Runnable onIntact, Consumer<Throwable> onFailure) {
        Consumer<Throwable> reportLoss = failure -> {
            if (containsBlob(blob)) {
                LOGGER.warn("Lost the local copy of blob sha256={}: {}", blob.sha256(), failure.toString());
                removeCopy(blob);
            }
            onFailure.accept(failure);
        };
        boolean isIndexed = containsBlob(blob);
        environment.submit(
                Lane.DISK,
                () -> (isIndexed ? files : rereadFiles).verifyContent(blob),
                isIntact -> {
                    if (isIntact) {
                        verifiedBytes += blob.sizeBytes();
                        onIntact.run();
                    } else {
                        reportLoss.accept(
                                new IOException(BlobFiles.getPath(blob) + " does not match its size and hash"));
                        clearUnreadable(blob);
                        deleteFile(blob);
                    }
                },
                failure -> {
                    reportLoss.accept(failure);
                    // A read error says nothing about the content and this copy may be the last one, so the file stays.
                    boolean hasFile = !(failure instanceof NoSuchFileException);
                    if ((isIndexed || hasFile) && unreadableVersions.putIfAbsent(blob, ++lastVersion) == null) {
                        listener.handleChanged(blob);
                    }
                    if (retryCount < MAX_MISSING_FILE_RETRIES || hasFile) {
                        scheduleRestoration(blob, retryCount);
                    } else {
                        clearUnreadable(blob);
                    }
                    finishOperation(blob);
                });
    }

    private void clearUnreadable(BlobRef blob) {
        if (unreadableVersions.remove(blob) != null) {
            listener.handleChanged(blob);
        }
    }

    private void scheduleRestoration(BlobRef blob, int retryCount) {
        if (unreadableBlobs.add(blob)) {
            environment.schedule(RETRY_NANOS << Math.min(retryCount, MAX_BACKOFF_EXPONENT), () -> {
                unreadableBlobs.remove(blob);
                restoreCopy(blob, retryCount + 1);
            });
        }
    }

    private void restoreCopy(BlobRef blob, int retryCount) {
        enqueueOperation(blob, () -> {
            if (containsBlob(blob)) {
                finishOperation(blob);
                return;
            }
            // The file may meanwhile have been replaced by a publication whose directory fsync failed.
            verifyFile(
                    blob,
                    retryCount,
                    () -> submitFinalTask(
                            blob,
                            files::recoverBlobs,
                            _ -> addCopy(blob, Optional.of(BlobClaim.UNKNOWN), true),
                            _ -> scheduleRestoration(blob, retryCount)),
                    _ -> {});
        });
    }

    private void addCopy(BlobRef blob, Optional<BlobClaim> claim, boolean isVerified) {
        boolean isNew = !containsBlob(blob);
        unreadableVersions.remove(blob);
        StoredCopy copy = copies.computeIfAbsent(blob, _ -> new StoredCopy());
        copy.version = ++lastVersion;
        copy.claim = copy.claim.mergeWith(claim.orElse(BlobClaim.NONE));
        copy.isConfirmed |= claim.isPresent();
        copy.isVerified |= isNew && isVerified;
        listener.handleChanged(blob);
        if (isNew) {
            listener.handleAdded(blob);
        }
    }

    private void removeCopy(BlobRef blob) {
        copies.remove(blob);
        listener.handleChanged(blob);
    }

    private void deleteFile(BlobRef blob) {
        // No fsync: a copy that reappears after a power loss is collected again.
        submitFinalTask(
                blob,
                () -> {
                    disk.deletePath(BlobFiles.getPath(blob));
                    return blob;
                },
                _ -> {},
                BlobStore::logDeleteFailure);
    }

    private static void logDeleteFailure(Throwable failure) {
        LOGGER.warn("Cannot delete a blob file; it remains until the next start: {}", failure.toString());
    }

    private <T> void submitFinalTask(
            BlobRef blob, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        environment.submit(
                Lane.DISK,
                task,
                onSuccess.andThen(_ -> finishOperation(blob)),
                onFailure.andThen(_ -> finishOperation(blob)));
    }

    private void enqueueOperation(BlobRef blob, Runnable operation) {
        Queue<Runnable> queue = operations.computeIfAbsent(blob, _ -> new ArrayDeque<>());
        queue.add(operation);
        if (isRecovered && queue.size() == 1) {
            environment.schedule(0, operation);
        }
    }

    private void finishOperation(BlobRef blob) {
        Queue<Runnable> queue = Objects.requireNonNull(operations.get(blob));
        queue.remove();
        if (queue.isEmpty()) {
            operations.remove(blob);
        } else {
            environment.schedule(0, queue.element());
        }
    }
}
