package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.leader.LogAppender;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuorumTrackerTest {
    private static final long TERM = 3;
    private static final List<String> VOTER_IDS = List.of("leader", "first", "second", "third");

    private final QuorumTracker tracker = new QuorumTracker(Duration.ofMillis(1));
    private final Set<String> silentIds = new HashSet<>();
    private final List<String> heartbeatTargetIds = new ArrayList<>();

    @BeforeEach
    void addFollowers() {
        for (String followerId : VOTER_IDS.subList(1, VOTER_IDS.size())) {
            tracker.addAppender(createProxy(LogAppender.class, methodName -> {
                if (methodName.equals("triggerHeartbeat")) {
                    heartbeatTargetIds.add(followerId);
                    if (!silentIds.contains(followerId)) {
                        tracker.recordAcknowledgement(followerId, TERM, System.nanoTime() + 1);
                    }
                }
                return RaftPeerId.valueOf(followerId);
            }));
        }
    }

    @Test
    void sendsHeartbeatsOnlyToPreviousQuorum() throws InterruptedException {
        silentIds.add("second");
        assertTrue(confirmLeadership());
        silentIds.clear();

        assertTrue(confirmLeadership());
        assertEquals(List.of("first", "third"), heartbeatTargetIds);
    }

    @Test
    void replacesSilentMemberOfPreviousQuorum() throws InterruptedException {
        silentIds.add("second");
        assertTrue(confirmLeadership());
        silentIds.clear();
        silentIds.add("first");

        assertTrue(confirmLeadership());
        assertTrue(confirmLeadership());
        assertEquals(List.of("second", "third"), heartbeatTargetIds);
    }

    @Test
    void ignoresAcknowledgementsOfEarlierReads() throws InterruptedException {
        assertTrue(confirmLeadership());
        silentIds.addAll(List.of("first", "second"));

        assertFalse(confirmLeadership());
    }

    private boolean confirmLeadership() throws InterruptedException {
        heartbeatTargetIds.clear();
        RaftConfiguration configuration = createProxy(
                RaftConfiguration.class,
                methodName -> MemberIds.toPeers(methodName.equals("getCurrentPeers") ? VOTER_IDS : List.of()));
        return tracker.confirmLeadership(
                "leader", TERM, configuration, () -> true, Deadline.after(Duration.ofMillis(20)));
    }

    private static <T> T createProxy(Class<T> type, Function<String, Object> resultOfMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> resultOfMethod.apply(method.getName())));
    }
}
