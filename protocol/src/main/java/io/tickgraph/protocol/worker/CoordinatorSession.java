package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the orders of a run's current coordinator. The run's components see it only as a {@link CoordinatorView}. */
final class CoordinatorSession implements CoordinatorView {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorSession.class);

    private final Environment environment;
    private final RunSpec spec;
    private final NodeIdentity identity;
    private RunEpoch epoch;
    private String address;
    private LocalPlacement placement;

    /** The last placement of the current epoch. */
    private Order.@Nullable Placement lastOrder;

    private Order.@Nullable Poll lastPoll;
    private Optional<Report.Fault> retainedFault = Optional.empty();
    private int committedTick = -1;
    private int sealedTick = -1;
    private long lastCommitNanos;
    private long tickNanos;

    CoordinatorSession(Environment environment, RunSpec spec, NodeIdentity identity, RunEpoch epoch, String address) {
        this.environment = environment;
        this.spec = spec;
        this.identity = identity;
        this.epoch = epoch;
        this.address = address;
        placement = LocalPlacement.createEmpty(epoch, spec.getShardCount(), identity);
        lastCommitNanos = environment.getNanos();
    }

    void startEpoch(RunEpoch newEpoch, String newAddress) {
        epoch = newEpoch;
        address = newAddress;
        lastOrder = null;
    }

    Optional<Report.Fault> findRetainedFault() {
        return retainedFault;
    }

    int getPlacementVersion() {
        return lastOrder == null ? 0 : lastOrder.version();
    }

    /** Returns false if {@code order} is outdated, or meant for an earlier process of this worker. */
    boolean acceptPlacement(Order.Placement order) {
        int ownIndex = order.workers().indexOf(identity);
        if (ownIndex < 0 || order.version() <= getPlacementVersion()) {
            return false;
        }
        lastOrder = order;
        placement = new LocalPlacement(order, ownIndex);
        recordCommit(order.committedTick());
        return true;
    }

    boolean acceptPlacementChange(Order.PlacementChange change) {
        return lastOrder != null
                && change.version() == lastOrder.version() + 1
                && acceptPlacement(change.applyTo(lastOrder));
    }

    void acceptPoll(Order.Poll poll) {
        lastPoll = poll;
        recordCommit(poll.committedTick());
        sealedTick = Math.max(sealedTick, poll.sealedTick());
    }

    private void recordCommit(int tick) {
        if (tick > committedTick) {
            long nowNanos = environment.getNanos();
            tickNanos = (nowNanos - lastCommitNanos) / ((long) tick - committedTick);
            committedTick = tick;
            lastCommitNanos = nowNanos;
        }
    }

    @Override
    public LocalPlacement getPlacement() {
        return placement;
    }

    @Override
    public int getCommittedTick() {
        return committedTick;
    }

    @Override
    public int getVerifiedTick(int shard) {
        if (lastPoll == null) {
            return -1;
        }
        return hasDeferredTicks(shard) ? lastPoll.verification().verifiedTicks()[shard] : lastPoll.committedTick();
    }

    @Override
    public boolean hasDeferredTicks(int shard) {
        return lastPoll != null
                && lastPoll.verification().verifiedTicks().length > 0
                && lastPoll.verification().verifiedTicks()[shard] < lastPoll.committedTick();
    }

    @Override
    public int getDueTick() {
        return lastPoll == null ? -1 : lastPoll.verification().dueTick();
    }

    @Override
    public long getRebuildDelayNanos() {
        return lastPoll == null ? Long.MAX_VALUE : lastPoll.verification().rebuildDelayMillis() * MILLISECOND_NANOS;
    }

    @Override
    public int getSealedTick() {
        return sealedTick;
    }

    @Override
    public long getTickNanos() {
        return tickNanos;
    }

    @Override
    public boolean canDeferRepair(int shard) {
        return spec.isHeavy(shard)
                && committedTick >= 0
                && environment.getNanos() - lastCommitNanos
                        < environment.getSettings().worker().getPeerTimeoutNanos()
                && placement.getShard(shard).members().size() >= Submission.FULL_REPLICA_COUNT;
    }

    @Override
    public boolean needsLocalReplay(int shard) {
        return lastPoll != null
                && lastPoll.verification().localReplayShards().get(shard)
                && placement.hasRole(shard, Role.PRIMARY);
    }

    @Override
    public boolean needsRepetition(int shard) {
        return spec.getPolicy().checksDeterminism()
                && ((shard == 0 && spec.repeatsFirstShard()) || placement.hasSingleExecutor());
    }

    @Override
    public boolean needsGraphCheck(int shard) {
        return lastPoll != null
                && lastPoll.verification().graphCheckShards().get(shard)
                && placement.hasRole(shard, Role.PRIMARY);
    }

    @Override
    public boolean isBarrierAwaitingCommit() {
        return lastPoll != null && lastPoll.isBarrierAwaitingCommit();
    }

    @Override
    public Report.Sender getSender() {
        return new Report.Sender(epoch, identity.name(), identity.incarnation());
    }

    @Override
    public void sendReport(Report report) {
        environment.send(address, report);
    }

    @Override
    public void reportCorruption(int shard, int tick, String detail) {
        sendCorruption(new Report.Corruption(getSender(), shard, tick, detail, false));
    }

    @Override
    public void reportDifference(int shard, int tick, String detail) {
        sendCorruption(new Report.Corruption(getSender(), shard, tick, detail, true));
    }

    private void sendCorruption(Report.Corruption report) {
        LOGGER.warn(
                "Corruption in runId={} shard={} tick={}: {}",
                epoch.runId(),
                report.shard(),
                report.tick(),
                report.detail());
        sendReport(report);
    }

    @Override
    public void retainFault(Report.Fault fault) {
        retainedFault =
                retainedFault.filter(earlier -> earlier.tick() <= fault.tick()).or(() -> Optional.of(fault));
    }
}
