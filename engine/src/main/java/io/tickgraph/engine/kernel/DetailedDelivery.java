package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.EventProgram.THRESHOLD_INDEX;
import static io.tickgraph.api.event.EventProgram.WORD_COUNT;
import static io.tickgraph.engine.kernel.Windows.MAX_ROW_COUNT;

import io.tickgraph.api.Column;
import io.tickgraph.api.event.EventProgram;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.state.FieldColumn;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The attempts with a payload that are in transit. The model decides them before the tick's updates, so one that fails wakes
 * nobody. Every kernel has this delivery, since the parent of a fork may have sent such attempts.
 */
public final class DetailedDelivery {
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        final DetailedBatches batches = new DetailedBatches();
        final AttemptBatches joiner = new AttemptBatches();
        final AttemptList remote = new AttemptList();
        final SuccessfulAttempts successes = new SuccessfulAttempts();
        final IndexList targets = new IndexList();
        final IndexList positions = new IndexList();

        // By row of a block.
        final int[] sources = new int[MAX_ROW_COUNT];
        final long[] sourceIds = new long[MAX_ROW_COUNT];
        final long[][] words = new long[WORD_COUNT][MAX_ROW_COUNT];
    }

    private final GraphShard graph;
    private final EventProgram program;
    private final ModelCalls calls;
    private final FieldColumn states;
    private final IndexSet infected;

    /** A key has the sender and the target. */
    private final LocalAttempts local = new LocalAttempts();

    // Within a tick.
    private @Nullable BatchSet outbox;
    private int remoteCount;
    private long appliedCount;
    private boolean hasRemoteAttempts;
    private boolean hasSuccesses;

    /** {@code infected} receives the vertices that an attempt infects in the current tick. */
    DetailedDelivery(
            GraphShard graph,
            EventProgram program,
            ModelCalls calls,
            FieldColumn states,
            IndexSet infected,
            ShardState state) {
        this.graph = graph;
        this.program = program;
        this.calls = calls;
        this.states = states;
        this.infected = infected;
        state.addCheckedState("detailed attempts in transit", local);
    }

    static long encodeEnds(int source, int target) {
        return ((long) source << Integer.SIZE) | target;
    }

    /** Decodes the attempts in what {@link AttemptDelivery#decodeInbox} has left, and returns the other signals. */
    public BatchSet decodeInbox(BatchSet inbox) {
        appliedCount = local.getSentCount();
        hasRemoteAttempts = inbox.data().length > 0;
        if (!hasRemoteAttempts) {
            return inbox;
        }
        Scratch scratch = SCRATCH.get();
        BatchSet rest = scratch.batches.decodeAttempts(graph, inbox, scratch.remote);
        appliedCount += scratch.batches.getDecodedCount();
        return rest;
    }

    /**
     * Adds the recipients whom the attempts infect in {@code tick} to the infected vertices and to {@code vertices}.
     *
     * @param changed the vertices that have had their change of this tick, and so were not susceptible
     */
    void infectRecipients(int tick, IndexSet changed, IndexSet vertices) {
        local.verifyList();
        hasSuccesses = false;
        if (!hasRemoteAttempts && local.getList().getSize() == 0) {
            return;
        }
        Scratch scratch = SCRATCH.get();
        scratch.successes.clear();
        decideLocal(scratch);
        if (hasRemoteAttempts) {
            decideRemote(scratch, tick, changed);
        }
        hasSuccesses = !scratch.successes.isEmpty();
        if (hasSuccesses) {
            scratch.successes.addRecipients(infected);
            vertices.addAll(infected);
        }
    }

    /** Fills the columns of {@link EventProgram#updateWithoutSending} for {@code vertices[0..count)}, under any hazards. */
    void readInfections(int[] vertices, int count, long[] infections, long[] infectorIds) {
        if (hasSuccesses) {
            SCRATCH.get().successes.readInfections(infected, vertices, count, infections, infectorIds);
            return;
        }
        for (int row = 0; row < count; row++) {
            infections[row] = infected.getBit(vertices[row]) * EventProgram.UNIFORM_INFECTION;
        }
        Arrays.fill(infectorIds, 0, count, Column.NULL);
    }

    /** Ends the delivery of the previous tick's attempts. */
    void beginSending() {
        local.clear();
        remoteCount = 0;
        outbox = null;
    }

    /** Returns the list for {@link #sendLocal}, whose keys are results of {@link #encodeEnds}. */
    AttemptList getLocalAttempts() {
        return local.getList();
    }

    /** {@code count} includes the attempts that cannot succeed, and are not in the list. */
    void sendLocal(int count) {
        local.finishSending(count);
    }

    /** See {@link DetailedBatches#encodeAttempts}. */
    void sendRemote(AttemptList attempts) {
        remoteCount = attempts.getSize();
        outbox = remoteCount == 0 ? null : SCRATCH.get().batches.encodeAttempts(graph, attempts);
    }

    /** Returns the argument of {@link AttemptDelivery#drainOutbox}, given the batches of the other signals. */
    public BatchSet drainOutbox(BatchSet others) {
        BatchSet attempts = outbox;
        outbox = null;
        if (others.data().length == 0) {
            return attempts == null ? others : attempts;
        }
        return SCRATCH.get().joiner.joinBatches(attempts == null ? BatchSet.EMPTY : attempts, others);
    }

    public long getSentCount() {
        return local.getSentCount() + remoteCount;
    }

    public long getAppliedCount() {
        return appliedCount;
    }

    boolean needsNextTick() {
        return local.getSentCount() > 0;
    }

    void writeState(ByteWriter output) {
        local.writeState(output);
    }

    long hashState() {
        return local.hashState();
    }

    void restoreState(ByteReader input) {
        local.restoreState(input);
    }

    private void decideLocal(Scratch scratch) {
        AttemptList attempts = local.getList();
        int count = attempts.getSize();
        int[] targets = scratch.targets.resize(count);
        int[] positions = scratch.positions.resize(count);
        for (int index = 0; index < count; index++) {
            targets[index] = Objects.checkIndex((int) attempts.getKey(index), graph.getVertexCount());
            positions[index] = index;
        }
        decideAttempts(scratch, attempts, count, true);
    }

    private void decideRemote(Scratch scratch, int tick, IndexSet changed) {
        AttemptList attempts = scratch.remote;
        int[] targets = scratch.targets.resize(attempts.getSize());
        int[] positions = scratch.positions.resize(attempts.getSize());
        for (int index = 0; index < attempts.getSize(); index++) {
            targets[index] = (int) (attempts.getKey(index) >>> Integer.SIZE);
            positions[index] = (int) attempts.getKey(index);
        }
        AttemptBatches.resolveGroups(graph, targets, positions, attempts.getSize());
        long[] flags = program.getSusceptibleFlags(tick - 1);
        states.prepareScatteredReads(targets, attempts.getSize());
        boolean hasChanges = !changed.isEmpty();
        int count = 0;
        for (int index = 0; index < attempts.getSize(); index++) {
            int target = targets[index];
            targets[count] = target;
            positions[count] = index;
            count += (int) flags[(int) states.get(target)] & ~(hasChanges ? changed.getBit(target) : 0);
        }
        decideAttempts(scratch, attempts, count, false);
    }

    /** Decides the attempts at the first {@code count} positions of {@code scratch}, which has their targets. */
    private void decideAttempts(Scratch scratch, AttemptList attempts, int count, boolean areLocal) {
        int[] targets = scratch.targets.getValues();
        int[] positions = scratch.positions.getValues();
        calls.readBlocks(targets, count, (block, first) -> {
            int rowCount = block.getRowCount();
            long[][] words = scratch.words;
            for (int row = 0; row < rowCount; row++) {
                int position = positions[first + row];
                scratch.sources[row] = (int) (attempts.getKey(position) >>> Integer.SIZE);
                words[0][row] = attempts.getWord(position, 0);
                words[1][row] = attempts.getWord(position, 1);
                words[THRESHOLD_INDEX][row] = attempts.getWord(position, THRESHOLD_INDEX);
            }
            if (areLocal) {
                graph.gatherVertexIds(scratch.sources, rowCount, scratch.sourceIds, 0);
            } else {
                for (int row = 0; row < rowCount; row++) {
                    scratch.sourceIds[row] = graph.getGroupSourceId(scratch.sources[row]);
                }
            }
            scratch.successes.appendOutcomes(
                    program.decideAttempts(block, scratch.sourceIds, words),
                    targets,
                    first,
                    words[THRESHOLD_INDEX],
                    scratch.sourceIds,
                    rowCount);
        });
    }
}
