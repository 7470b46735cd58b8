package io.tickgraph.protocol.worker;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.Engine;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.transfer.TransferPriority;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.verification.FaultKind;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.DiskStreams;
import io.tickgraph.storage.MappedFile;
import io.tickgraph.storage.RunFiles;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Obtains the blobs that this worker's replicas need, loads the model, and seeds replicas from snapshots. */
final class RunInputs {
    private final TaskScope scope;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final Engine engine;
    private final LocalBlobs blobs;
    private final SnapshotImporter importer;
    private final Runnable onChange;
    private final long backoffNanos;
    private Set<BlobRef> required = Set.of();

    /** The model jar, and the graph files and snapshots of the shards whose source this worker is. */
    private List<BlobRef> sourceInputs = List.of();

    private List<ShardProgram> programs = List.of();
    private boolean isLoadingProgram;
    private Optional<Report.Fault> fault = Optional.empty();
    private String programError = "";

    RunInputs(
            TaskScope scope,
            RunDescription run,
            CoordinatorView coordinator,
            Engine engine,
            LocalBlobs blobs,
            ReplicaStore store,
            TransferScheduler transfers,
            Runnable onChange) {
        this.scope = scope;
        this.run = run;
        this.coordinator = coordinator;
        this.engine = engine;
        this.blobs = blobs;
        importer = new SnapshotImporter(scope, coordinator, blobs, store, transfers, this::acquireInputs);
        this.onChange = scope.guardCallback(onChange);
        backoffNanos = scope.getSettings().worker().failureBackoffNanos();
        scope.scheduleRepeatedly(backoffNanos / 4, this::acquireInputs);
    }

    /** Returns none until the model is loaded. A jar whose determinism is checked has a second one, as has a run with local replays. */
    List<ShardProgram> getPrograms() {
        return programs;
    }

    /** Takes the programs of the previous generation, if there are any, instead of loading the model again. */
    void reusePrograms(List<ShardProgram> previous) {
        programs = previous;
    }

    Optional<Report.Fault> findFault() {
        return fault;
    }

    /** Returns why the last attempt of this worker to load the model failed, or an empty string. */
    String getProgramError() {
        return programError;
    }

    /** Returns why a blob that the run waits for does not arrive on this worker, or an empty string. */
    String getFetchError() {
        for (BlobRef blob : sourceInputs) {
            String error = blobs.getFetchError(blob);
            if (!error.isEmpty()) {
                return "Cannot fetch the blob " + blob.sha256() + ": " + error + ".";
            }
        }
        return "";
    }

    /** See {@link SnapshotImporter#acceptOffer}. */
    boolean acceptOffer(String address, PeerMessage.CheckpointOffer offer) {
        return importer.acceptOffer(address, offer);
    }

    boolean hasInputs(int shard) {
        return blobs.containsBlob(run.getTopology(shard))
                && run.spec().modelJar().map(blobs::containsBlob).orElse(true);
    }

    /** Starts whatever the current placement needs and the stored blobs permit. */
    void acquireInputs() {
        var needed = new LinkedHashSet<BlobRef>();
        var snapshots = new ArrayList<BlobRef>();
        if (!coordinator.getPlacement().memberShards.isEmpty()) {
            run.spec().modelJar().ifPresent(needed::add);
            loadProgram();
        }
        for (int shard : coordinator.getPlacement().memberShards) {
            if (coordinator.getPlacement().isSource(shard)) {
                needed.add(run.getTopology(shard));
                importer.advanceSource(shard).ifPresent(snapshot -> {
                    needed.add(snapshot);
                    snapshots.add(snapshot);
                });
            }
        }
        sourceInputs = List.copyOf(needed);
        snapshots.addAll(importer.advanceFollowers());
        needed.addAll(snapshots);
        for (int shard : coordinator.getPlacement().memberShards) {
            BlobRef topology = run.getTopology(shard);
            if (coordinator.getPlacement().needsTopology(shard) || blobs.containsBlob(topology)) {
                needed.add(topology);
            }
        }
        if (!needed.equals(required)) {
            required = needed;
            blobs.requireBlobs(RunFiles.getDirectory(run.getId()), needed, onChange);
            coordinator.getPlacement().memberShards.forEach(this::paceTopologyFetch);
            preferSourcesWithoutPrimaries();
            snapshots.forEach(snapshot -> blobs.paceFetch(snapshot, () -> TransferPriority.URGENT));
        }
    }

    /** Sending a graph file takes CPU time from the sender's ticks, for which the whole run waits. */
    private void preferSourcesWithoutPrimaries() {
        LocalPlacement placement = coordinator.getPlacement();
        List<String> addresses = placement.listFollowerAddresses();
        placement.memberShards.stream()
                .filter(shard -> !placement.isSource(shard))
                .forEach(shard -> blobs.preferSources(run.getTopology(shard), addresses));
    }

    /** A repair fetches the graph file within the checkpoint budget, unless the run waits for a light shard's or has just started. */
    private void paceTopologyFetch(int shard) {
        if (coordinator.getCommittedTick() < 0 || coordinator.getPlacement().isSource(shard)) {
            return;
        }
        BlobRef topology = run.getTopology(shard);
        if (run.spec().isHeavy(shard)) {
            blobs.paceFetch(
                    topology,
                    () -> coordinator.canDeferRepair(shard)
                            ? TransferPriority.Repair.createForFile(topology.sizeBytes())
                            : isThirdReplica(shard) ? TransferPriority.URGENT : TransferPriority.BLOCKING);
        } else if (isThirdReplica(shard)) {
            blobs.paceFetch(
                    topology,
                    () -> isThirdReplica(shard)
                            ? TransferPriority.Repair.createForLightFile(topology.sizeBytes())
                            : TransferPriority.URGENT);
        }
    }

    /** Returns whether neither ticks nor their second execution wait for this worker's graph file of {@code shard}. */
    private boolean isThirdReplica(int shard) {
        LocalPlacement placement = coordinator.getPlacement();
        return placement.hasRole(shard, Role.STORAGE) || placement.hasRole(shard, Role.RESERVE);
    }

    /** Returns whether the model must be loaded, or loaded again for a second execution that shares no parameter with the first. */
    boolean lacksProgram() {
        return programs.size() < countNeededPrograms();
    }

    private int countNeededPrograms() {
        boolean needsSecond = run.spec().getPolicy().checksDeterminism()
                || coordinator.getPlacement().memberShards.stream().anyMatch(coordinator::needsLocalReplay);
        return needsSecond ? 2 : 1;
    }

    private void loadProgram() {
        Optional<BlobRef> jar = run.spec().modelJar();
        if (isLoadingProgram || !lacksProgram() || (jar.isPresent() && !blobs.containsBlob(jar.get()))) {
            return;
        }
        isLoadingProgram = true;
        if (jar.isEmpty()) {
            configureProgram(new byte[0]);
        } else {
            readJar(jar.get());
        }
    }

    private void configureProgram(byte[] jar) {
        List<ShardProgram> existing = programs;
        int count = countNeededPrograms();
        scope.submit(
                Environment.Lane.COMPUTE,
                () -> loadPrograms(jar, existing, count),
                loaded -> {
                    programs = loaded;
                    isLoadingProgram = false;
                    programError = "";
                    onChange.run();
                },
                failure -> {
                    if (failure instanceof OutOfMemoryError || failure.getCause() instanceof OutOfMemoryError) {
                        // The model fitted in a smaller heap at submission, so another run is the cause.
                        scope.schedule(backoffNanos, () -> isLoadingProgram = false);
                    } else if (failure instanceof InvalidInputException) {
                        fault = Optional.of(new Report.Fault(
                                -1,
                                coordinator.getCommittedTick() + 1,
                                String.valueOf(failure.getMessage()),
                                FaultKind.PERMANENT));
                    } else {
                        // The model was loaded at submission, so this worker is the cause.
                        programError = "Cannot load the model: " + failure;
                        scope.schedule(backoffNanos, () -> isLoadingProgram = false);
                    }
                });
    }

    private List<ShardProgram> loadPrograms(byte[] jar, List<ShardProgram> existing, int count) {
        String scenarioJson = run.spec().resolveScenarioJson();
        String manifestJson = run.graph().manifestJson();
        ShardProgram first =
                existing.isEmpty() ? engine.loadProgram(scenarioJson, manifestJson, jar) : existing.getFirst();
        return count > 1 ? List.of(first, engine.loadSecondProgram(scenarioJson, manifestJson, jar)) : List.of(first);
    }

    private void readJar(BlobRef jar) {
        Consumer<Throwable> onFailure = _ -> isLoadingProgram = false;
        // The file may have been damaged since it was stored.
        blobs.invalidateVerification(jar);
        scope.<MappedFile>startOperation(
                (success, failure) -> blobs.mapBlob(jar, success, failure),
                mapping -> scope.submit(
                        Environment.Lane.DISK,
                        () -> {
                            try (mapping) {
                                return DiskStreams.openInput(mapping).readAllBytes();
                            }
                        },
                        this::configureProgram,
                        onFailure),
                onFailure);
    }
}
