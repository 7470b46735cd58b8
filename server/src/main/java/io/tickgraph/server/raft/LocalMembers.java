package io.tickgraph.server.raft;

import io.tickgraph.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/**
 * The members of one process: one directory per member id, some of them running. Normally there is exactly one; a
 * second exists during a replacement. Any thread may query; only {@link Membership} starts and stops members.
 */
final class LocalMembers {
    private static final String DELETED_SUFFIX = ".deleted";

    private final RaftContext context;
    private final Path directory;
    private final Map<String, Member> runningMembers = new ConcurrentHashMap<>();
    private final Set<String> stoppedIds = ConcurrentHashMap.newKeySet();
    /** The stored members of other process names. They never run and are never deleted. */
    private final List<String> foreignIds = new ArrayList<>();

    LocalMembers(RaftContext context) throws IOException {
        this.context = context;
        this.directory = context.settings().directory();
        PrivateFiles.createDirectory(directory);
        try (Stream<Path> entries = Files.list(directory)) {
            for (Path entry : entries.toList()) {
                String memberId = entry.getFileName().toString();
                if (MemberIds.belongsTo(memberId, context.settings().name())) {
                    retainIfNotEmpty(memberId);
                } else if (memberId.endsWith(DELETED_SUFFIX)) {
                    FileUtils.deleteFully(entry);
                } else if (MemberIds.isMemberId(memberId) && hasLogFiles(entry)) {
                    foreignIds.add(memberId);
                }
            }
        }
    }

    List<Member> getRunningMembers() {
        return List.copyOf(runningMembers.values());
    }

    /** Returns the ids of the members that have a log and are not running. */
    List<String> getStoppedIds() {
        return List.copyOf(stoppedIds);
    }

    Optional<Member> findMember(Predicate<Member> predicate) {
        return runningMembers.values().stream().filter(predicate).findAny();
    }

    PeerReply.Status getStatus() {
        List<Member> members = getRunningMembers();
        return new PeerReply.Status(
                context.settings().name(),
                members.stream().map(Member::getId).toList(),
                !stoppedIds.isEmpty() || members.stream().anyMatch(Member::hasLog),
                members.stream().anyMatch(Member::isVoting),
                members.stream().anyMatch(Member::hasLeaderContact),
                members.stream()
                        .filter(Member::isLeader)
                        .mapToLong(Member::getTerm)
                        .max(),
                context.peers().findLeader().map(PeerDirectory.Leader::address),
                context.appliedState().getWitness(),
                foreignIds);
    }

    PeerReply.LogUsage readLogUsage() throws IOException {
        List<String> memberIds = Stream.concat(runningMembers.keySet().stream(), stoppedIds.stream())
                .toList();
        boolean isUsed = context.appliedState().getWitness().index() >= 0;
        for (String memberId : memberIds) {
            for (Path file : listLogFiles(directory.resolve(memberId))) {
                isUsed = isUsed || isSnapshot(file) || new SegmentContent(Files.readAllBytes(file)).mayHaveCommands();
            }
        }
        return new PeerReply.LogUsage(memberIds, isUsed);
    }

    void createMember(String memberId, List<String> voterIds) throws IOException {
        try {
            registerMember(Member.create(context, memberId, voterIds));
        } catch (IOException exception) {
            deleteMember(memberId);
            throw exception;
        }
    }

    void recoverMember(String memberId) throws IOException {
        try {
            registerMember(Member.recover(context, memberId));
        } catch (IOException exception) {
            retainIfNotEmpty(memberId);
            throw exception;
        }
    }

    /** Restarts a running member, because Ratis reads its timeouts only at start. */
    void restartMember(Member member, Duration maxElectionTimeout) throws IOException {
        closeMember(member);
        registerMember(member.reopen(maxElectionTimeout));
    }

    void stopMember(Member member) throws IOException {
        closeMember(member);
        retainIfNotEmpty(member.getId());
    }

    /** Deletes the directory of a member that is not running. A crash must not leave a part of it, which could vote. */
    void deleteMember(String memberId) throws IOException {
        Path deletedDirectory = directory.resolve(memberId + DELETED_SUFFIX);
        if (Files.exists(directory.resolve(memberId))) {
            Files.move(directory.resolve(memberId), deletedDirectory);
            PrivateFiles.syncPath(directory);
        }
        FileUtils.deleteFully(deletedDirectory);
        stoppedIds.remove(memberId);
    }

    private void registerMember(Member member) {
        context.peers()
                .addMember(member.getId(), context.settings().findOwnAddress().orElseThrow());
        runningMembers.put(member.getId(), member);
        stoppedIds.remove(member.getId());
    }

    private void closeMember(Member member) {
        stoppedIds.add(member.getId());
        runningMembers.remove(member.getId());
        member.close();
    }

    private void retainIfNotEmpty(String memberId) throws IOException {
        if (hasLogFiles(directory.resolve(memberId))) {
            stoppedIds.add(memberId);
        } else {
            deleteMember(memberId);
        }
    }

    private static boolean hasLogFiles(Path memberDirectory) throws IOException {
        return !listLogFiles(memberDirectory).isEmpty();
    }

    private static List<Path> listLogFiles(Path memberDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(memberDirectory)) {
            return files.filter(file -> file.getFileName().toString().startsWith("log_") || isSnapshot(file))
                    .toList();
        } catch (NoSuchFileException exception) {
            return List.of();
        }
    }

    private static boolean isSnapshot(Path file) {
        return file.getFileName().toString().startsWith("snapshot.");
    }
}
