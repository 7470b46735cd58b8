package io.tickgraph.api.event;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;

/**
 * A compartmental model whose signals are transmission attempts. The methods of {@link BlockProgram} define its results:
 * they update every contagious vertex in every tick, to search its attempts. An engine that schedules the attempts itself
 * calls the methods of this interface instead, and must get the same results.
 *
 * <p>Without {@link EventTables#uniformHazards}, an attempt has {@link #WORD_COUNT} words: two that describe the exposure,
 * and its {@linkplain AttemptThresholds threshold}. The methods for such attempts only read their block, whose rows may be in
 * any order and may repeat a vertex.
 */
public interface EventProgram extends BlockProgram {
    int THRESHOLD_INDEX = 2;
    int WORD_COUNT = 3;

    /** The infection by an attempt without payload. */
    long UNIFORM_INFECTION = 1;

    /** The update has begun a contagious period. */
    long BEGINS_PERIOD = 1;

    /** The update has ended a contagious period before its exit tick. */
    long CANCELS_PERIOD = 2;

    AttemptProcess getProcess();

    EventTables getTables();

    AttemptBounds getBounds();

    /** Like {@link #initializeBlock}, but sends no attempt and does not keep contagious rows active. */
    void initializeWithoutSending(VertexBlock block);

    /**
     * Likewise for {@link #updateBlock}.
     *
     * @param infections by row, 0, {@link #UNIFORM_INFECTION} or one of {@link AttemptOutcomes#infections}
     * @param infectorIds by row, the sender of the last kind, and otherwise {@link io.tickgraph.api.Column#NULL}
     * @return by row, the sum of {@link #BEGINS_PERIOD} and {@link #CANCELS_PERIOD} as far as they apply
     */
    long[] updateWithoutSending(VertexBlock block, long[] infections, long[] infectorIds);

    /** Likewise for {@link #adaptBlockToFork}. */
    void adaptWithoutSending(VertexBlock block);

    /** Returns for each of the contagious {@code senders} the factor of its bounds, in 2^-32..2^32, which holds during its stay. */
    double[] readBoundFactors(VertexBlock senders);

    /** Throws if an edge of {@code sender} has a weight that is negative or not finite. */
    void checkWeights(Vertex sender);

    /**
     * Stores the exposure of one attempt per row in the first two columns of {@code words}. Its first word is 0 if it cannot
     * succeed. {@code layers} and {@code weights} have the values of the attributes of {@link #getBounds}, and {@code
     * times} those of its time attributes, by their index. It may overwrite {@code weights}.
     */
    void encodeExposures(VertexBlock senders, long[] layers, double[] weights, double[][] times, long[][] words);

    /** Returns by state whether the attempts that are sent in {@code sendingTick} can infect, as 1 or 0. */
    long[] getSusceptibleFlags(int sendingTick);

    /** Decides one attempt of the previous tick per row of the susceptible {@code recipients}, before their update. */
    AttemptOutcomes decideAttempts(VertexBlock recipients, long[] sourceIds, long[][] words);
}
