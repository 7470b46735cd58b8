package io.tickgraph.engine.kernel;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.WordList;
import io.tickgraph.engine.state.FieldColumn;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The attempts without payload that are in transit. An attempt infects if its recipient has ended the tick of sending in a
 * susceptible state. Those on local edges stay in their calendar until the next tick or a capture, since that reads the states anyway.
 */
public final class AttemptDelivery {
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(
            () -> new Scratch(new AttemptBatches(), new IndexList(), new IndexList(), new WordList()));

    private record Scratch(AttemptBatches batches, IndexList targets, IndexList localTargets, WordList records) {}

    private final GraphShard graph;
    private final FieldColumn states;
    private final int[] susceptibleFlags;
    private final IndexSet infected;
    private final RecordCalendar localCalendar;

    // The local attempts of the last tick.
    private final CheckedLong localCount = new CheckedLong();
    private final CheckedLong localHash = new CheckedLong();

    /** The last tick plus one while its local attempts are in the calendar; otherwise 0. */
    private final CheckedLong pendingTick = new CheckedLong();

    // Within a tick.
    private @Nullable BatchSet outbox;
    private int remoteCount;
    private long appliedCount;

    AttemptDelivery(GraphShard graph, FieldColumn states, int[] susceptibleFlags, ShardState state, NativeArena arena) {
        this.graph = graph;
        this.states = states;
        this.susceptibleFlags = susceptibleFlags;
        infected = new IndexSet(graph.getVertexCount());
        state.addCheckedState("infected vertices", infected);
        localCalendar = new RecordCalendar(1, graph.getVertexCount(), arena);
        state.addCheckedState("local attempts", localCalendar);
        state.addCheckedState("number of local attempts", localCount);
        state.addCheckedState("hash of local attempts", localHash);
        state.addCheckedState("tick of local attempts", pendingTick);
    }

    /** Returns the attempts on local edges by the tick of sending. A record has the sender, and the target in its low half. */
    RecordCalendar getLocalCalendar() {
        return localCalendar;
    }

    /** Finds the vertices that the last tick's local attempts infect, at most once. Must precede any change of a state. */
    void decideLocalAttempts() {
        if (pendingTick.get() == 0) {
            return;
        }
        IndexList targets = SCRATCH.get().localTargets;
        drainLocalTargets(targets);
        infected.clear();
        infected.addIndexes(targets.getValues(), retainSusceptible(targets.getValues(), targets.getSize()));
    }

    /** Lists the recipients of the last tick's local attempts in {@code output}, or at least the infected ones. */
    void drainLocalTargets(IndexList output) {
        if (pendingTick.get() == 0) {
            infected.listMembers(output);
            return;
        }
        WordList words = SCRATCH.get().records;
        localCalendar.drainWords((int) (pendingTick.get() - 1), words);
        pendingTick.set(0);
        long[] records = words.getWords();
        int count = words.getSize();
        int[] targets = output.resize(count);
        for (int index = 0; index < count; index++) {
            targets[index] = (int) records[index];
        }
    }

    /** Returns the unchecked recipients of {@link #decodeInbox}, which the caller may modify. */
    IndexList getRemoteTargets() {
        return SCRATCH.get().targets;
    }

    /** Returns the vertices that an attempt infects in the next or the current tick. */
    public IndexSet getInfected() {
        return infected;
    }

    /** Decodes the attempts of {@code inbox} for {@link #infectRecipients}, and returns the other signals. */
    public BatchSet decodeInbox(BatchSet inbox) {
        Scratch scratch = SCRATCH.get();
        BatchSet rest = scratch.batches.decodeAttempts(graph, inbox, scratch.targets);
        appliedCount = localCount.get() + scratch.targets.getSize();
        return rest;
    }

    /**
     * Adds the recipients whom the decoded attempts infect to {@link #getInfected} and to {@code vertices}.
     *
     * @param changed the vertices that have had their change of this tick, and so were infected or not susceptible
     * @param addsAll in a fork's first tick, in which the model decides who was susceptible
     */
    void infectRecipients(IndexSet changed, boolean addsAll, IndexSet vertices) {
        IndexList list = SCRATCH.get().targets;
        int[] targets = list.getValues();
        int count = list.getSize();
        if (addsAll) {
            for (int index = 0; index < count; index++) {
                Objects.checkIndex(targets[index], graph.getVertexCount());
            }
        } else {
            count = retainSusceptible(targets, count);
        }
        int newCount = 0;
        for (int index = 0; index < count; index++) {
            int target = targets[index];
            targets[newCount] = target;
            newCount += 1 - changed.getBit(target);
        }
        infected.addIndexes(targets, newCount);
        vertices.addIndexes(targets, newCount);
    }

    /** Ends the delivery of the previous tick's attempts. */
    void beginSending() {
        remoteCount = 0;
        outbox = null;
    }

    /** Sends the local attempts of {@code tick}, which are complete. */
    void sendLocal(int tick) {
        localCount.set(localCalendar.countRecords(tick));
        localHash.set(localCalendar.getChecksum(tick));
        pendingTick.set(tick + 1L);
    }

    void sendRemote(long[] addresses, int count) {
        remoteCount = count;
        outbox = count == 0 ? null : SCRATCH.get().batches.encodeAttempts(graph, addresses, count);
    }

    /** Returns the tick's batches, given those of the other signals. */
    public BatchSet drainOutbox(BatchSet others) {
        BatchSet attempts = outbox;
        outbox = null;
        if (attempts == null && others.data().length == 0) {
            return others;
        }
        return SCRATCH.get().batches.joinBatches(attempts == null ? BatchSet.EMPTY : attempts, others);
    }

    public long getSentCount() {
        return localCount.get() + remoteCount;
    }

    public long getAppliedCount() {
        return appliedCount;
    }

    boolean needsNextTick() {
        return localCount.get() > 0;
    }

    void writeState(ByteWriter output) {
        decideLocalAttempts();
        output.writeVarint(localCount.get());
        output.writeFixed(localHash.get(), Long.BYTES);
        infected.writeTo(output);
    }

    long hashState() {
        return Checksums.extendHash(localCount.get(), localHash.get());
    }

    void restoreState(ByteReader input) {
        localCount.set(input.readCount());
        localHash.set(input.readFixed(Long.BYTES));
        infected.readFrom(input, graph.getVertexCount());
    }

    private int retainSusceptible(int[] targets, int count) {

        return states.retainFlagged(targets, count, susceptibleFlags);
    }
}
