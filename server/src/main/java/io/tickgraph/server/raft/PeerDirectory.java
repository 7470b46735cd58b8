package io.tickgraph.server.raft;

import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.config.HostAndPort;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this process knows of the voters: addresses, latest statuses and the presumed leader. Thread-safe.
 *
 * <p>The Raft configuration holds member ids only. A member is at the address that last reported it or, by default, at
 * the configured address of its process name, so hosts and ports can change without a membership change.
 */
final class PeerDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerDirectory.class);
    private static final Duration MIN_PROBE_INTERVAL = Duration.ofMillis(40);

    private final RaftSettings settings;
    private final PeerCaller caller;
    private final Executor executor;
    private final Map<HostAndPort, Peer> peers = new HashMap<>();
    private final Map<String, HostAndPort> memberAddresses = new ConcurrentHashMap<>();
    private volatile @Nullable Leader leader;
    private long loggedTerm;

    record Leader(String name, HostAndPort address, long term) {}

    private static final class Peer {
        boolean isProbeRunning;
        boolean hasProbeResult;
        Deadline nextProbe = Deadline.after(Duration.ZERO);
        PeerReply.@Nullable Status status;
    }

    PeerDirectory(RaftSettings settings, PeerCaller caller, Executor executor) {
        this.settings = settings;
        this.caller = caller;
        this.executor = executor;
        settings.voterAddresses().values().forEach(this::addAddress);
    }

    Optional<Leader> findLeader() {
        return Optional.ofNullable(leader);
    }

    synchronized void addAddress(HostAndPort address) {
        peers.computeIfAbsent(address, _ -> new Peer());
    }

    void addMember(String memberId, HostAndPort address) {
        addAddress(address);
        memberAddresses.put(memberId, address);
    }

    HostAndPort getAddress(String memberId) throws IOException {
        HostAndPort address = memberAddresses.get(memberId);
        if (address == null) {
            address = settings.voterAddresses().get(MemberIds.getProcessName(memberId));
        }
        if (address == null) {
            throw new IOException("No coordinator is configured for Raft member " + memberId);
        }
        return address;
    }

    /** Asks the member's process; blocks. */
    boolean isMemberRunning(String memberId) {
        return fetchWitness(memberId).isPresent();
    }

    /** Returns the witness of the member's process, if it answers and runs that member; blocks. */
    Optional<LogPosition> fetchWitness(String memberId) {
        try {
            return Optional.of(fetchStatus(getAddress(memberId)))
                    .filter(status -> status.memberIds().contains(memberId))
                    .map(PeerReply.Status::witness);
        } catch (IOException exception) {
            return Optional.empty();
        }
    }

    /** Returns the statuses of the other voters that answered their latest probe; empty until each has been probed. */
    synchronized Optional<List<PeerReply.Status>> findOtherStatuses() {
        if (!peers.values().stream().allMatch(peer -> peer.hasProbeResult)) {
            return Optional.empty();
        }
        var statusesByName = new HashMap<String, PeerReply.Status>();
        for (Peer peer : peers.values()) {
            if (peer.status != null && !peer.status.name().equals(settings.name())) {
                statusesByName.put(peer.status.name(), peer.status);
            }
        }
        return Optional.of(List.copyOf(statusesByName.values()));
    }

    /** Requests each voter's status in the background, unless a request is running or has just finished. */
    synchronized void startProbes() {
        peers.forEach((address, peer) -> {
            if (!peer.isProbeRunning && peer.nextProbe.isExpired()) {
                peer.isProbeRunning = true;
                executor.execute(() -> probeVoter(address, peer));
            }
        });
    }

    /** Waits until the presumed leader is known and differs from {@code previous}, or until {@code timeout}. */
    synchronized void waitForOtherLeader(Optional<Leader> previous, Duration timeout) throws InterruptedException {
        startProbes();
        Deadline.after(timeout)
                .waitUntil(this, () -> leader != null && !findLeader().equals(previous));
    }

    private PeerReply.Status fetchStatus(HostAndPort address) throws IOException {
        return caller.call(address, new PeerRequest.GetStatus(getOwnMembers()), PeerReply.Status.class);
    }

    private Map<String, HostAndPort> getOwnMembers() {
        return memberAddresses.entrySet().stream()
                .filter(entry -> settings.findOwnAddress().equals(Optional.of(entry.getValue())))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private void probeVoter(HostAndPort address, Peer peer) {
        PeerReply.Status status = null;
        try {
            status = fetchStatus(address);
        } catch (IOException exception) {
            LOGGER.debug("No status from {}", address, exception);
        } finally {
            recordProbeResult(address, peer, status);
        }
    }

    private synchronized void recordProbeResult(HostAndPort address, Peer peer, PeerReply.@Nullable Status status) {
        peer.isProbeRunning = false;
        peer.hasProbeResult = true;
        peer.nextProbe = Deadline.after(MIN_PROBE_INTERVAL);
        peer.status = status;
        if (status != null) {
            status.memberIds().forEach(memberId -> addMember(memberId, address));
            status.leaderAddress().ifPresent(this::addAddress);
        }
        Leader previous = leader;
        if (status != null && status.leaderTerm().isPresent()) {
            long term = status.leaderTerm().getAsLong();
            if (previous == null || term > previous.term()) {
                leader = new Leader(status.name(), address, term);
                notifyAll();
            }
            if (term > loggedTerm) {
                loggedTerm = term;
                LOGGER.info("{} leads the commit log in term={}", status.name(), term);
            }
        } else if (previous != null && previous.address().equals(address)) {
            leader = null;
        }
    }
}
