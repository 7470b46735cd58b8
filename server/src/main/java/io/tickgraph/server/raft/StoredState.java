package io.tickgraph.server.raft;

import io.tickgraph.protocol.LogPosition;
import io.tickgraph.protocol.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.SizeInBytes;

/** Reads the state from the directory of a member that is not running, and changes no file. */
public final class StoredState<S, C> {
    private final AppliedState<S, C> appliedState;
    private final Predicate<byte[]> isExcluded;
    private boolean hasExcludedValue;

    private StoredState(StateMachine<S, C> stateMachine, Predicate<byte[]> isExcluded) {
        appliedState = new AppliedState<>(stateMachine, LogPosition.NONE, () -> {}, _ -> {});
        this.isExcluded = isExcluded;
    }

    /**
     * Returns the state after all entries, committed or not, up to the first damaged one.
     *
     * @param isExcluded if it accepts the encoded state or an encoded command, decoding stops and the result is empty
     */
    public static <S, C> Optional<S> readState(
            Path memberDirectory, long clusterId, StateMachine<S, C> stateMachine, Predicate<byte[]> isExcluded)
            throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(memberDirectory)) {
            files = paths.toList();
        }
        var reader = new StoredState<>(stateMachine, isExcluded);
        reader.readSnapshot(files, clusterId);
        reader.readSegments(files);
        return reader.hasExcludedValue ? Optional.empty() : Optional.of(reader.appliedState.getState());
    }

    private void readSnapshot(List<Path> files, long clusterId) throws IOException {
        Optional<Path> latestFile = files.stream()
                .filter(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(file.getFileName().toString())
                        .matches())
                .max(Comparator.comparing(
                        file -> SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())));
        if (latestFile.isPresent()) {
            EncodedState state =
                    SnapshotFile.readFrom(latestFile.get(), clusterId).state();
            hasExcludedValue = isExcluded.test(state.bytes());
            if (!hasExcludedValue) {
                appliedState.restoreState(state);
            }
        }
    }

    private void readSegments(List<Path> files) throws IOException {
        for (LogSegmentPath segment : files.stream()
                .map(LogSegmentPath::matchLogSegment)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                .toList()) {
            if (!hasExcludedValue) {
                LogSegment.readSegmentFile(
                        segment.getPath().toFile(),
                        segment.getStartEnd(),
                        SizeInBytes.valueOf(RatisProperties.MAX_ENTRY_BYTES),
                        CorruptionPolicy.WARN_AND_RETURN,
                        null,
                        this::applyEntry);
            }
        }
    }

    private void applyEntry(LogEntryProto entry) {
        if (!hasExcludedValue && entry.hasStateMachineLogEntry()) {
            LoggedBatch batch = LoggedBatch.fromEntry(entry);
            hasExcludedValue = AppliedState.BATCH_CODEC.decode(batch.bytes()).commands().stream()
                    .anyMatch(isExcluded);
            if (!hasExcludedValue) {
                appliedState.applyBatch(batch);
            }
        }
    }
}
