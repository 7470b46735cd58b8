package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.Progress;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.storage.LogPosition;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The commit and placement rules for one shard, of which tick 4 is committed and tick 5 has passed the barrier. */
class PlanningTest {
    private static final LogPosition OUTDATED = new LogPosition(3, 30);
    private static final LogPosition COMMITTED = new LogPosition(4, 40);
    private static final LogPosition COMPLETED = new LogPosition(5, 50);
    private static final long HEAVY_STATE_BYTES = 100_000_000;

    private final FakeServices services = new FakeServices();
    private final Planning planning;
    private final Assignments.Shard shard;
    private final CommitTracker commits;
    private long pollCount;
    private long logBacklogNanos;

    PlanningTest() {
        var fixture = new StateFixture();
        planning = Planning.create(
                services.createLedger(fixture, fixture.startRunWithOwnSpec()),
                createFrontier(COMMITTED, new long[0]),
                () -> {});
        planning.window().addTick(createTick(COMPLETED, new long[0]));
        shard = planning.assignments().shards.getFirst();
        commits = new CommitTracker(planning);
    }

    @Test
    void commitsOnlyWhatTwoMachinesHave() {
        addMember("a", COMPLETED);
        addMember("a", COMPLETED);
        addMember("b", OUTDATED);
        addMember("c", new LogPosition(COMPLETED.tick(), 999));
        assertFalse(commits.addCommit());
        services.nowNanos += 60 * SECOND_NANOS;
        assertFalse(commits.addCommit());
        addMember("d", COMPLETED);
        assertTrue(commits.addCommit());
    }

    @Test
    void waitsForThirdReplicaUntilTimeout() {
        addMember("a", COMPLETED);
        addMember("b", COMPLETED);
        addMember("c", COMMITTED);
        assertFalse(commits.addCommit());
        services.nowNanos += 60 * SECOND_NANOS;
        assertTrue(commits.addCommit());
    }

    @Test
    void forgetsConfirmationOfRestartedWorker() {
        addMember("a", COMPLETED);
        String name = addMember("b", COMPLETED).link.name;
        services.sendHeartbeat(new NodeIdentity(name, "b", name, 2));
        planning.links().pollWorkers();
        assertFalse(commits.addCommit());
    }

    @Test
    void promotesOnlyReplicaWithCommittedTick() {
        var primaries = new PrimaryPlanner(planning);
        addMember("a", OUTDATED);
        assertEquals(Optional.of(Stall.Resource.REPLICA), primaries.ensurePrimary(shard));
        Member current = addMember("b", COMMITTED);
        assertEquals(Optional.empty(), primaries.ensurePrimary(shard));
        assertEquals(current, shard.findPrimary());
    }

    @Test
    void awaitsOtherHoldersOfHeavyShardBrieflyAfterRestart() {
        planning.ledger().spec.stateBytes()[0] = HEAVY_STATE_BYTES;
        var primaries = new PrimaryPlanner(planning);
        Member first = addMember("a", COMMITTED);
        primaries.ensurePrimary(shard);
        assertEquals(Role.STORAGE, first.role);

        services.nowNanos += 6 * SECOND_NANOS;
        primaries.ensurePrimary(shard);
        assertEquals(Role.PRIMARY, first.role);
    }

    @Test
    void addsMemberForHotStandbyOncePrimaryHasReplayed() {
        planning.ledger().spec.stateBytes()[0] = HEAVY_STATE_BYTES;
        var standbys = new StandbyPlanner(planning);
        Member primary = addMember("a", COMMITTED);
        Member spare = addMember("b", OUTDATED);
        planning.assignments().removeMember(spare);
        planning.assignments().setRole(primary, Role.PRIMARY);
        standbys.adjustStandbys(shard, primary);
        assertEquals(List.of(primary), shard.members);

        reportExecutor(primary.link);
        standbys.adjustStandbys(shard, primary);
        assertEquals(spare.link, shard.members.getLast().link);
        assertEquals(Role.STANDBY, shard.members.getLast().role);
    }

    @Test
    void retainsStandbyThatIsNotYetInSync() {
        List.of("a", "b", "c").forEach(machine -> addMember(machine, COMMITTED));
        Member standby = addMember("d", OUTDATED);
        planning.assignments().setRole(standby, Role.STANDBY);
        new ReplicaPlanner(planning).removeSurplusMember(shard);
        assertTrue(shard.members.contains(standby));
    }

    @Test
    void reusesHeavyReplicasThatReturnAfterRestart() {
        planning.ledger().spec.stateBytes()[0] = HEAVY_STATE_BYTES;
        List<Member> holders = Stream.of("a", "b", "c")
                .map(machine -> addMember(machine, COMMITTED))
                .toList();
        List.of("d", "e", "f", "g").forEach(machine -> addMember(machine, OUTDATED));
        List.copyOf(shard.members.subList(1, 7)).forEach(planning.assignments()::removeMember);
        var replicas = new ReplicaPlanner(planning);
        replicas.addMissingMembers(shard);
        assertEquals(1, shard.members.size());

        new PrimaryPlanner(planning).ensurePrimary(shard);
        replicas.addMissingMembers(shard);
        assertEquals(
                holders.stream().map(member -> member.link.name).toList(),
                shard.members.stream().map(member -> member.link.name).sorted().toList());
    }

    @Test
    void retainsHeavyExecutorOfSecondAbsentPrimary() {
        planning.ledger().spec.stateBytes()[0] = HEAVY_STATE_BYTES;
        List.of("a", "b", "c").forEach(machine -> addMember(machine, COMMITTED));
        var primaries = new PrimaryPlanner(planning);
        primaries.ensurePrimary(shard);
        for (int failureCount = 0; failureCount < 2; failureCount++) {
            Member absent = Objects.requireNonNull(shard.findPrimary());
            planning.links().setAvailable(absent.link, false, "it is silent");
            primaries.ensurePrimary(shard);
            assertTrue(absent.isSuccessor, "failureCount=" + failureCount);
        }
    }

    @Test
    void treatsCommitInFlightAsCommitted() {
        addMember("a", COMMITTED);
        planning.window().markProposed(COMPLETED.tick());
        assertEquals(Optional.of(Stall.Resource.REPLICA), new PrimaryPlanner(planning).ensurePrimary(shard));
    }

    @Test
    void keepsDrainedReplicaUntilThreeOthersAreInSync() {
        var replicas = new ReplicaPlanner(planning);
        Member drained = addMember("a", COMMITTED);
        drained.link.isDrained = true;
        addMember("b", COMMITTED);
        addMember("c", COMMITTED);
        Member replacement = addMember("d", OUTDATED);
        replicas.removeSurplusMember(shard);
        assertEquals(4, shard.members.size());
        reportPosition(replacement.link, COMMITTED);
        replicas.removeSurplusMember(shard);
        assertFalse(shard.members.contains(drained));
    }

    @Test
    void fullWindowOfManyCountersFitsInOneCommand() {
        var counters = new long[1000];
        Arrays.fill(counters, Long.MIN_VALUE);
        var window = new TickWindow(createFrontier(COMMITTED, counters));
        while (window.getFillFraction(1) < 1) {
            window.addTick(createTick(new LogPosition(window.getCompleted().tick() + 1, 0), counters));
        }
        var commit = new RunChange.Commit(
                window.getTicks().stream()
                        .map(TickWindow.CompletedTick::summary)
                        .toList(),
                window.getCompleted(),
                TickTimings.ZERO);
        int sizeBytes = new ClusterStateMachine().encodeCommand(new Command.UpdateRun(1, 1, 1, List.of(commit))).length;
        assertTrue(sizeBytes < 8 << 20, "sizeBytes=" + sizeBytes);
    }

    @Test
    void stopsRunWhileCommitLogExceedsLimit() {
        List.of("a", "b", "c").forEach(machine -> addMember(machine, COMMITTED));
        var planner = new PlacementPlanner(planning, new Jobs(planning));
        planner.planRound();
        assertTrue(planner.isOperational());

        RunRecord run = planning.ledger().run;
        var history = new TickHistory(
                Collections.nCopies((int) (ClusterState.MAX_SIZE_BYTES >> 20), new byte[1 << 20]),
                List.of(),
                List.of());
        var large = new RunRecord(
                2,
                run.submission(),
                run.lifecycle(),
                run.ownership(),
                new Progress(history, Optional.empty(), List.of()),
                run.archive(),
                run.activity());
        ClusterState original = planning.ledger().cluster;
        planning.ledger().cluster = original.withRuns(List.of(run, large));
        services.nowNanos += SECOND_NANOS;
        planner.planRound();
        assertFalse(planner.isOperational());

        planning.ledger().cluster = original;
        services.nowNanos += SECOND_NANOS;
        planner.planRound();
        assertTrue(planner.isOperational());
    }

    @Test
    void replacementFetchesGraphFileOnlyWhenFewHoldersRemain() {
        var replicas = new ReplicaPlanner(planning);
        Member first = addMember("a", COMMITTED);
        Member second = addMember("b", COMMITTED);
        addMember("c", COMMITTED);
        sendStatus(addMember("d", COMMITTED).link, List.of(), List.of());

        planning.links().setAvailable(first.link, false, "it is paused");
        replicas.planTopologyRepair(shard);
        assertTrue(shard.defersTopology);

        planning.links().setAvailable(second.link, false, "it is paused");
        replicas.planTopologyRepair(shard);
        assertFalse(shard.defersTopology);

        planning.links().setAvailable(second.link, true, "it answers");
        services.nowNanos += 41 * SECOND_NANOS;
        replicas.planTopologyRepair(shard);
        assertFalse(shard.defersTopology);
    }

    @Test
    void isolatesNoWorkerWhilePrimaryRebuildsCommittedState() {
        List<Member> members = List.of(addMember("a", COMMITTED), addMember("b", COMMITTED), addMember("c", COMMITTED));
        var planner = new PlacementPlanner(planning, new Jobs(planning));
        planner.planRound();
        Member primary = Objects.requireNonNull(shard.findPrimary());
        WorkerLink follower = members.get(members.getFirst().equals(primary) ? 1 : 0).link;
        sendStatus(
                follower, List.of(Objects.requireNonNull(follower.findReplica(0))), List.of(primary.link.getAddress()));

        services.nowNanos += 10 * SECOND_NANOS;
        planner.planRound();
        assertTrue(primary.link.isAvailable && follower.isAvailable);

        reportExecutor(primary.link);
        services.nowNanos += 10 * SECOND_NANOS;
        planner.planRound();
        assertFalse(primary.link.isAvailable && follower.isAvailable);
    }

    @Test
    void marksOnlyWorkerThatRepeatedlyDelaysBarrierWithLowLoadAsStraggler() {
        List<Member> members = IntStream.range(0, 20)
                .mapToObj(index -> addMember("machine-" + index, COMMITTED))
                .toList();
        List<WorkerLink> links = members.stream().map(member -> member.link).toList();
        planning.assignments().setRole(members.getFirst(), Role.PRIMARY);
        for (int count = 0; count < 10; count++) {
            StragglerDetector.recordDelay(links.get(0), SECOND_NANOS / 10);
            StragglerDetector.recordDelay(links.get(1), SECOND_NANOS / 10);
        }
        StragglerDetector.recordDelay(links.get(2), 30 * SECOND_NANOS);

        new StragglerDetector(planning).checkWorkers(links);

        assertEquals(
                List.of(links.get(1)),
                links.stream().filter(link -> link.isStraggler).toList());
    }

    @Test
    void toleratesLongerSilenceAndLogBacklogUnderDenseTraffic() {
        List<WorkerLink> links = Stream.of("a", "b", "c")
                .map(machine -> addMember(machine, COMMITTED).link)
                .toList();
        var detector = new GrayFailureDetector(planning.ledger(), planning.links());
        services.nowNanos += 60 * SECOND_NANOS;
        planning.links().pollWorkers();
        logBacklogNanos = 4 * SECOND_NANOS;
        reportPosition(links.getFirst(), COMMITTED);

        planning.window().addTick(createTick(new LogPosition(6, 60), new long[0], 720_000_000));
        detector.checkWorkers(false, false);
        assertTrue(planning.links().getTimeoutNanos() > 2 * SECOND_NANOS);
        assertFalse(links.getFirst().hasBadDisk);

        planning.window().addTick(createTick(new LogPosition(7, 70), new long[0], 300_000));
        detector.checkWorkers(false, false);
        assertTrue(planning.links().getTimeoutNanos() < SECOND_NANOS / 2);
        assertTrue(links.getFirst().hasBadDisk);
    }

    @Test
    void avoidsRecoveredDiskUnlessMostDisksHadFailed() {
        List<WorkerLink> links = Stream.of("a", "b", "c")
                .map(machine -> addMember(machine, COMMITTED).link)
                .toList();
        links.forEach(link -> link.isInPool = true);
        var detector = new GrayFailureDetector(planning.ledger(), planning.links());

        links.getFirst().diskPenalty.start(services.nowNanos);
        detector.checkWorkers(false, false);
        assertTrue(links.getFirst().hasBadDisk);

        links.getLast().diskPenalty.start(services.nowNanos);
        detector.checkWorkers(false, false);
        assertTrue(links.stream().noneMatch(link -> link.hasBadDisk));
    }

    @Test
    void shortensTimeoutOnlyIfWorkersWereExecutingTheRun() {
        addMember("a", COMMITTED);
        assertEquals(SECOND_NANOS, planning.links().getTimeoutNanos());

        services.sendHeartbeat(new NodeIdentity("executing", "b", "executing", 1));
        WorkerLink executing = Objects.requireNonNull(planning.links().connectWorker("executing"));
        reportExecutor(executing);

        assertEquals(SECOND_NANOS / 4, planning.links().getTimeoutNanos());
    }

    @Test
    void auditsOnWorkerWithoutExecutorsFirst() {
        Member primary = addMember("a", COMMITTED);
        Member warm = addMember("b", COMMITTED);
        Member cold = addMember("c", COMMITTED);
        planning.assignments().setRole(primary, Role.PRIMARY);
        var auditor = new Auditor(planning, new Jobs(planning));
        reportExecutor(warm.link);
        reportPosition(warm.link, COMMITTED);
        services.nowNanos += 2 * SECOND_NANOS;

        auditor.advanceAudit();

        assertEquals(List.of(Role.STORAGE, Role.AUDITOR), List.of(warm.role, cold.role));
    }

    @Test
    void suspectsSilentWorkerAlthoughEveryRoundIsLate() {
        WorkerLink link = addMember("a", COMMITTED).link;
        services.nowNanos += 10 * SECOND_NANOS;
        planning.links().pollWorkers();
        assertTrue(link.isAvailable);

        for (int round = 0; round < 30; round++) {
            services.nowNanos += SECOND_NANOS / 10;
            planning.links().pollWorkers();
        }
        assertFalse(link.isAvailable);
    }

    @Test
    void repeatsFinalAuditUntilOneReachesFinalTick() {
        var last = new LogPosition(10, 100);
        IntStream.rangeClosed(6, 10)
                .forEach(tick -> planning.window().addTick(createTick(new LogPosition(tick, 10L * tick), new long[0])));
        planning.window().setCommittedTick(10);
        planning.assignments().setRole(addMember("a", last), Role.PRIMARY);
        Member first = addMember("b", last);
        Member second = addMember("c", last);
        var auditor = new Auditor(planning, new Jobs(planning));
        auditor.advanceAudit();
        services.nowNanos += 600 * SECOND_NANOS;
        auditor.advanceAudit();
        assertEquals(Role.AUDITOR, first.role);

        planning.links().setAvailable(first.link, false, "it is silent");
        auditor.advanceAudit();
        auditor.advanceAudit();
        assertEquals(Role.AUDITOR, second.role);
        assertFalse(auditor.isFinished());

        reportStatus(second.link, last, Optional.of(new Report.ExecutorStatus(-1, 10, 0, 0)));
        auditor.advanceAudit();
        assertTrue(auditor.isFinished());
    }

    @Test
    void limitsPhasesToTimeSinceReleaseOfThisEpoch() {
        var tick = new OpenTick(Frontier.createInitial(1, new long[0]), true, 0);
        var sender = new Report.Sender(planning.ledger().epoch, "worker", 1);
        tick.recordLastReport(new Report.TickReport(sender, 0, List.of(), SECOND_NANOS, 12 * SECOND_NANOS, 7), 500);

        assertEquals(new TickTimings(1, 0, 500, 0, 0, 0, 0, 0), tick.timings);
    }

    private void reportExecutor(WorkerLink link) {
        reportStatus(link, COMMITTED, Optional.of(new Report.ExecutorStatus(-1, COMMITTED.tick(), 0, 0)));
    }

    private Member addMember(String machine, LogPosition durable) {
        String name = "worker-" + shard.members.size();
        services.sendHeartbeat(new NodeIdentity(name, machine, name, 1));
        WorkerLink link = Objects.requireNonNull(planning.links().connectWorker(name));
        reportPosition(link, durable);
        return planning.assignments().ensureMember(shard, link);
    }

    private void reportPosition(WorkerLink link, LogPosition durable) {
        reportStatus(link, durable, Optional.empty());
    }

    private void reportStatus(WorkerLink link, LogPosition durable, Optional<Report.ExecutorStatus> executor) {
        var replica = new Report.ReplicaStatus(0, durable, durable.tick(), -1, true, executor, false);
        sendStatus(link, List.of(replica), List.of());
    }

    private void sendStatus(WorkerLink link, List<Report.ReplicaStatus> replicas, List<String> unreachableAddresses) {
        var sender = new Report.Sender(planning.ledger().epoch, link.name, 1);
        planning.links()
                .recordStatus(
                        link,
                        new Report.Status(
                                sender,
                                ++pollCount,
                                1,
                                replicas,
                                logBacklogNanos,
                                "",
                                unreachableAddresses,
                                Optional.empty(),
                                Long.MAX_VALUE));
    }

    private static Frontier createFrontier(LogPosition position, long[] globals) {
        return new Frontier(
                position.tick(), globals, List.of(new Frontier.Shard(position, 0, 0, new BitSet())), 0, 0, -1);
    }

    private static TickWindow.CompletedTick createTick(LogPosition position, long[] counters) {
        return createTick(position, counters, 0);
    }

    private static TickWindow.CompletedTick createTick(LogPosition position, long[] counters, long logBytes) {
        Frontier after = createFrontier(position, counters);
        return new TickWindow.CompletedTick(
                after, after, new TickSummary(position.tick(), 0, counters, 0, 0, 1), logBytes, 0, TickTimings.ZERO, 0);
    }
}
