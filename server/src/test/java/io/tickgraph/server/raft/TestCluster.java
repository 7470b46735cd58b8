package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.config.HostAndPort;
import io.tickgraph.server.config.PortBlock;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.util.FileUtils;

/** Commit logs in one JVM, on real sockets and directories. Voters are named A, B, C and so on. */
final class TestCluster implements AutoCloseable {
    static final int SNAPSHOT_INTERVAL_ENTRIES = 32;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    final ClusterCredentials credentials = ClusterCredentials.generate(List.of());
    final Map<String, HostAndPort> addresses = new ConcurrentHashMap<>();
    final Set<String> isolatedNames = ConcurrentHashMap.newKeySet();
    final List<String> haltReasons = new CopyOnWriteArrayList<>();
    int snapshotIntervalEntries = SNAPSHOT_INTERVAL_ENTRIES;
    int configRevision;
    final AtomicInteger stateTransferCount = new AtomicInteger();
    volatile Duration stateTransferDelay = Duration.ZERO;
    volatile Duration voteDelay = Duration.ZERO;
    /** Whether the append that makes its receiver a voter is lost. */
    volatile boolean dropsAdmissions;

    private final Path directory;
    private final PortBlock ports = PortBlock.reserveBlock();
    private final Map<String, RatisCommitLog<List<Long>, Long>> logs = new ConcurrentHashMap<>();
    private final List<Long> committedValues = new ArrayList<>();
    private int usedPortCount;

    TestCluster(Path directory, int voterCount) throws IOException {
        this.directory = directory;
        for (int index = 0; index < voterCount; index++) {
            assignNewAddress(Character.toString('A' + index));
        }
    }

    static TestCluster createRunning(Path directory, int voterCount) throws Exception {
        var cluster = new TestCluster(directory, voterCount);
        cluster.start(cluster.getVoterNames());
        assertTrue(cluster.bootstrap());
        return cluster;
    }

    static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        Deadline deadline = Deadline.after(TIMEOUT);
        while (!condition.call()) {
            assertFalse(deadline.isExpired(), "timeout waiting until " + description);
            Thread.sleep(20);
        }
    }

    String[] getVoterNames() {
        return addresses.keySet().stream().sorted().toArray(String[]::new);
    }

    HostAndPort getAddress(String name) {
        return Objects.requireNonNull(addresses.get(name));
    }

    void assignNewAddress(String name) {
        addresses.put(name, new HostAndPort("127.0.0.1", ports.getFirstPort() + usedPortCount++));
    }

    boolean bootstrap() throws Exception {
        return CommitLogBootstrap.createCommitLog(addresses, credentials, TIMEOUT, () -> {});
    }

    void start(String... names) throws IOException {
        for (String name : names) {
            Files.createDirectories(directory.resolve(name));
            var settings = new RaftSettings(
                    name,
                    "127.0.0.1",
                    addresses,
                    configRevision,
                    getDirectory(name),
                    credentials,
                    snapshotIntervalEntries);
            logs.put(
                    name,
                    new RatisCommitLog<>(
                            settings,
                            new ValueListMachine(),
                            Runnable::run,
                            haltReasons::add,
                            caller -> injectFaults(name, caller)));
        }
    }

    /** Isolates all of {@code names} first, so that they fail at the same time. */
    void stop(String... names) {
        isolatedNames.addAll(List.of(names));
        Arrays.stream(names)
                .parallel()
                .forEach(name -> Objects.requireNonNull(logs.remove(name)).close());
        List.of(names).forEach(isolatedNames::remove);
    }

    RatisCommitLog<List<Long>, Long> getLog(String name) {
        return Objects.requireNonNull(logs.get(name));
    }

    Optional<List<Long>> propose(String name, long value) {
        return callLog(name, (log, callback) -> log.propose(value, callback));
    }

    Optional<List<Long>> read(String name) {
        return callLog(name, RatisCommitLog::readLinearizable);
    }

    /** Commits {@code count} new values through {@code name}, one entry each. */
    void commitValues(String name, int count) throws Exception {
        for (int index = 0; index < count; index++) {
            long value = committedValues.size();
            waitUntil(
                    "value=" + value + " is committed",
                    () -> propose(name, value).isPresent());
            committedValues.add(value);
        }
    }

    void assertAllValuesPresent(String... names) throws Exception {
        for (String name : names) {
            waitUntil(name + " reads", () -> {
                Optional<List<Long>> state = read(name);
                state.ifPresent(values -> assertEquals(committedValues, values, "state of " + name));
                return state.isPresent();
            });
        }
    }

    /** Two read timeouts outlast the grace period after which stored members start. */
    void assertUnavailable(String name) {
        assertEquals(Optional.empty(), read(name));
        assertEquals(Optional.empty(), read(name));
    }

    String waitForLeader() throws Exception {
        var leaderName = new AtomicReference<String>();
        waitUntil("a leader is confirmed", () -> {
            Arrays.stream(getVoterNames())
                    .filter(name -> !isolatedNames.contains(name)
                            && !fetchVoterIds(name).isEmpty())
                    .forEach(leaderName::set);
            return leaderName.get() != null;
        });
        return Objects.requireNonNull(leaderName.get());
    }

    /** Waits until {@code name} runs a voting member and stores no other, and returns its id. */
    String waitUntilVoting(String name) throws Exception {
        waitUntil(name + " votes", () -> {
            PeerReply.Status status = callVoter(name, new PeerRequest.GetStatus(Map.of()), PeerReply.Status.class);
            List<String> storedIds = listMemberIds(name);
            return status.hasLeaderContact()
                    && storedIds.size() == 1
                    && storedIds.equals(status.memberIds())
                    && fetchVoterIds(waitForLeader()).containsAll(storedIds);
        });
        return listMemberIds(name).getFirst();
    }

    Path getDirectory(String name) {
        return directory.resolve(name).resolve("commit-log");
    }

    List<Path> findFiles(String name, String fileNamePrefix) throws IOException {
        try (Stream<Path> files = Files.walk(directory.resolve(name))) {
            return files.filter(file -> file.getFileName().toString().startsWith(fileNamePrefix))
                    .sorted()
                    .toList();
        }
    }

    void wipeDisk(String name) throws IOException {
        FileUtils.deleteFully(directory.resolve(name));
    }

    void backUpDisk(String name) throws IOException {
        Path backup = directory.resolve(name + ".backup");
        FileUtils.deleteFully(backup);
        for (Path file : findFiles(name, "")) {
            Files.copy(file, backup.resolve(directory.resolve(name).relativize(file)));
        }
    }

    void restoreDisk(String name) throws IOException {
        wipeDisk(name);
        Files.move(directory.resolve(name + ".backup"), directory.resolve(name));
    }

    @Override
    public void close() {
        stop(logs.keySet().toArray(String[]::new));
        ports.close();
        assertEquals(List.of(), haltReasons);
    }

    private Optional<List<Long>> callLog(
            String name, BiConsumer<RatisCommitLog<List<Long>, Long>, Consumer<Optional<List<Long>>>> operation) {
        RatisCommitLog<List<Long>, Long> log = logs.get(name);
        if (log == null) {
            return Optional.empty();
        }
        var result = new CompletableFuture<Optional<List<Long>>>();
        operation.accept(log, result::complete);
        Deadline deadline = Deadline.after(TIMEOUT);
        while (!result.isDone() && log.equals(logs.get(name))) {
            assertFalse(deadline.isExpired(), "no callback on " + name);
            result.copy()
                    .completeOnTimeout(Optional.empty(), 100, TimeUnit.MILLISECONDS)
                    .join();
        }
        return result.getNow(Optional.empty());
    }

    private List<String> listMemberIds(String name) throws IOException {
        try (Stream<Path> entries = Files.list(getDirectory(name))) {
            return entries.map(entry -> entry.getFileName().toString()).toList();
        }
    }

    List<String> fetchVoterIds(String name) {
        try {
            return callVoter(name, new PeerRequest.GetVoters(LogPosition.NONE), PeerReply.Voters.class)
                    .memberIds();
        } catch (IOException exception) {
            return List.of();
        }
    }

    <R extends PeerReply> R callVoter(String name, PeerRequest request, Class<R> replyType) throws IOException {
        try (var client = new PeerClient(new PeerHandshake(credentials))) {
            return client.call(getAddress(name), request, replyType);
        }
    }

    private PeerCaller injectFaults(String sender, PeerCaller caller) {
        return (address, request, idleTimeout, onKeepalive) -> {
            boolean isTargetIsolated = isolatedNames.stream().anyMatch(name -> address.equals(addresses.get(name)));
            if (!address.equals(addresses.get(sender)) && (isTargetIsolated || isolatedNames.contains(sender))) {
                delayCall(idleTimeout);
                throw new SocketTimeoutException("Injected partition");
            }
            if (dropsAdmissions && request instanceof PeerRequest.RatisCall call && admitsReceiver(call)) {
                throw new IOException("Injected loss of a configuration");
            }
            PeerReply reply = caller.sendRequest(address, request, idleTimeout, onKeepalive);
            if (request instanceof PeerRequest.RatisCall call
                    && call.method() == PeerRequest.RatisCall.Method.REQUEST_VOTE
                    && !RequestVoteRequestProto.parseFrom(call.message()).getPreVote()) {
                delayCall(voteDelay);
            }
            if (reply instanceof PeerReply.State) {
                stateTransferCount.incrementAndGet();
                delayCall(stateTransferDelay);
            }
            return reply;
        };
    }

    private static boolean admitsReceiver(PeerRequest.RatisCall call) throws IOException {
        return call.method() == PeerRequest.RatisCall.Method.APPEND_ENTRIES
                && AppendEntriesRequestProto.parseFrom(call.message()).getEntriesList().stream()
                        .map(entry -> entry.getConfigurationEntry())
                        .filter(configuration -> configuration.getOldPeersCount() > 0)
                        .flatMap(configuration -> configuration.getPeersList().stream()
                                .filter(peer -> !configuration.getOldPeersList().contains(peer)))
                        .anyMatch(peer -> peer.getId().toStringUtf8().equals(call.memberId()));
    }

    private static void delayCall(Duration delay) throws IOException {
        try {
            Thread.sleep(delay);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException(exception);
        }
    }
}
