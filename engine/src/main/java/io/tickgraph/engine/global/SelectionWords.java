package io.tickgraph.engine.global;

import io.tickgraph.api.Selection;
import io.tickgraph.api.TickView;
import io.tickgraph.engine.SetupTerm;

/**
 * The words of one selection in the globals, which setup rounds complete before each tick in which it is active.
 *
 * <p>After a change of coordinator, a shard may already have executed the tick, and no longer have the state before it. It
 * then reports the outcome that it was given instead.
 */
public abstract sealed class SelectionWords permits SelectionState, StratifiedState {
    private final Selection selection;

    /** The index of the first word in the globals. */
    final int offset;

    SelectionWords(Selection selection, int offset) {
        this.selection = selection;
        this.offset = offset;
    }

    static SelectionWords createFor(Selection selection, int offset) {
        return selection.isStratified()
                ? new StratifiedState(selection, offset)
                : new SelectionState(selection, offset);
    }

    public final Selection getSelection() {
        return selection;
    }

    public abstract boolean isActive(long[] globals);

    /** Returns the tick for which vertices are selected. Requires {@link #isActive}. */
    public abstract int getTick(long[] globals);

    public abstract boolean needsRound(long[] globals);

    /** Returns the outcome of the last round, which the caller must not modify. */
    public abstract long[] copyWords(long[] globals);

    /** Appends the term of a shard that has executed the tick with the result {@code words} of {@link #copyWords}. */
    public abstract void appendWords(SetupTerm term, long[] globals, long[] words);

    abstract int getWordCount();

    /** Returns the approximate length of one shard's term in the next round. */
    abstract int estimateTermLength(long[] globals);

    abstract void beginSelection(long[] globals, TickView view);

    /** Applies the merged {@code term}, in which this selection's summands begin at {@code start}. Returns their end. */
    abstract int applyRound(long[] globals, long[] term, int start);
}
