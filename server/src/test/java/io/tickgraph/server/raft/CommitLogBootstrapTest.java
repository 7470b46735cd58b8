package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.LogPosition;
import io.tickgraph.server.config.HostAndPort;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** One scripted voter, on which another call replaces the first member at once. */
class CommitLogBootstrapTest {
    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicInteger pollCount = new AtomicInteger();
    private boolean refusesRequests;

    @Test
    void awaitsTheElectionOfAnotherCallsMembers() throws Exception {
        assertTrue(bootstrapVoter(5));
        assertEquals(1, requestCount.get());
    }

    @Test
    void doesNotRepeatARefusedRequest() throws Exception {
        refusesRequests = true;
        assertTrue(bootstrapVoter(5));
        assertEquals(1, requestCount.get());
    }

    @Test
    void replacesAnotherCallsMembersThatElectNoLeader() throws Exception {
        assertTrue(bootstrapVoter(Integer.MAX_VALUE));
        assertEquals(2, requestCount.get());
    }

    /** The voter has a leader after {@code electionPollCount} polls, or after a second request. */
    private boolean bootstrapVoter(int electionPollCount) throws Exception {
        List<String> otherIds = List.of(MemberIds.generateId("A"));
        PeerCaller caller = (_, request, _, _) -> {
            List<String> memberIds = requestCount.get() == 0 ? List.of() : otherIds;
            boolean hasLeader = pollCount.get() >= electionPollCount || requestCount.get() > 1;
            return switch (request) {
                case PeerRequest.Bootstrap _ -> {
                    requestCount.incrementAndGet();
                    if (refusesRequests && requestCount.get() == 1) {
                        throw new IOException("A already has a commit log");
                    }
                    yield new PeerReply.Accepted();
                }
                case PeerRequest.GetLogUsage _ -> new PeerReply.LogUsage(memberIds, false);
                default ->
                    new PeerReply.Status(
                            "A",
                            memberIds,
                            hasLeader,
                            true,
                            hasLeader,
                            OptionalLong.empty(),
                            Optional.empty(),
                            LogPosition.NONE,
                            List.of());
            };
        };
        return new CommitLogBootstrap(
                        Map.of("A", new HostAndPort("127.0.0.1", 1)),
                        caller,
                        Deadline.after(Duration.ofMinutes(2)),
                        pollCount::incrementAndGet)
                .bootstrapVoters();
    }
}
