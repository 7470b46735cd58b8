package io.tickgraph.server.raft;

import io.tickgraph.protocol.LogPosition;
import io.tickgraph.protocol.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.LoggerFactory;

/** Reads the state from the directories of members that are not running, and changes no file. */
public final class StoredState<S, C> {
    private final String memberId;
    private final AppliedState<S, C> appliedState;
    private final Predicate<byte[]> isExcluded;
    private boolean hasExcludedValue;
    private boolean hasJoined;
    private TermIndex lastEntry = TermIndex.valueOf(0, -1);

    private StoredState(String memberId, StateMachine<S, C> stateMachine, Predicate<byte[]> isExcluded) {
        this.memberId = memberId;
        appliedState = new AppliedState<>(stateMachine, LogPosition.NONE, () -> {}, _ -> {});
        this.isExcluded = isExcluded;
    }

    /**
     * Returns one state for each process name in {@code commitLogDirectory}: that after all entries, committed or not, up to
     * the first damaged one, of the member with the latest log. A member that none of its own configurations includes is
     * ignored: it may have copied only a prefix of the log, and cannot become the leader.
     *
     * @param isExcluded if it accepts an encoded state or command of any member, the result omits that member's process
     */
    public static <S, C> List<S> readStates(
            Path commitLogDirectory, long clusterId, StateMachine<S, C> stateMachine, Predicate<byte[]> isExcluded)
            throws IOException {
        Map<String, List<StoredState<S, C>>> membersByProcess;
        try (Stream<Path> directories = Files.list(commitLogDirectory)) {
            membersByProcess = directories
                    .filter(directory ->
                            MemberIds.isMemberId(directory.getFileName().toString()))
                    .flatMap(directory -> readMember(directory, clusterId, stateMachine, isExcluded).stream())
                    .collect(Collectors.groupingBy(member -> MemberIds.getProcessName(member.memberId)));
        }
        return membersByProcess.values().stream()
                .filter(members -> members.stream().noneMatch(member -> member.hasExcludedValue))
                .flatMap(members -> members.stream()
                        .filter(member -> member.hasJoined)
                        .max(Comparator.comparing(member -> member.lastEntry))
                        .stream())
                .map(member -> member.appliedState.getState())
                .toList();
    }

    /** Returns nothing for a damaged member, which the commit log reports. */
    private static <S, C> Optional<StoredState<S, C>> readMember(
            Path memberDirectory, long clusterId, StateMachine<S, C> stateMachine, Predicate<byte[]> isExcluded) {
        try (Stream<Path> paths = Files.walk(memberDirectory)) {
            List<Path> files = paths.toList();
            var member = new StoredState<>(memberDirectory.getFileName().toString(), stateMachine, isExcluded);
            member.readSnapshot(files, clusterId);
            member.readSegments(files);
            return Optional.of(member);
        } catch (IOException | RuntimeException exception) {
            LoggerFactory.getLogger(StoredState.class)
                    .warn("Cannot read the state in {}: {}", memberDirectory, exception.toString());
            return Optional.empty();
        }
    }

    private void readSnapshot(List<Path> files, long clusterId) throws IOException {
        Optional<Path> latestFile = files.stream()
                .filter(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(file.getFileName().toString())
                        .matches())
                .max(Comparator.comparing(
                        file -> SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())));
        if (latestFile.isPresent()) {
            SnapshotFile snapshot = SnapshotFile.readFrom(latestFile.get(), clusterId);
            lastEntry = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(
                    latestFile.get().toFile());
            hasJoined = includesMember(snapshot.configuration());
            EncodedState state = snapshot.state();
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

    private boolean includesMember(LogEntryProto entry) {
        RaftConfigurationProto configuration = entry.getConfigurationEntry();
        return Stream.concat(configuration.getPeersList().stream(), configuration.getOldPeersList().stream())
                .anyMatch(peer -> peer.getId().toStringUtf8().equals(memberId));
    }

    private void applyEntry(LogEntryProto entry) {
        lastEntry = Collections.max(List.of(lastEntry, TermIndex.valueOf(entry)));
        hasJoined |= includesMember(entry);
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
