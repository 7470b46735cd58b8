package io.tickgraph.models.epidemic;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexView;
import io.tickgraph.api.bulk.BulkBlock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The people who match an intervention's {@code where} and comply.
 *
 * @param complianceStream null if everyone complies
 */
record Members(
        PersonFilter filter, double compliance, @Nullable RandomStream complianceStream)
        implements Predicate<VertexView> {
    static final Members EVERYONE = new Members(PersonFilter.EVERYONE, 1, null);

    static Members declareMembers(Configuration configuration, InterventionEntry entry) {
        double compliance = entry.table().get("compliance").asDoubleIn(0, 1, 1);
        return new Members(
                entry.parseFilter(),
                compliance,
                compliance == 1 ? null : entry.declarePersistentStream(configuration, "compliance"));
    }

    /** Returns a uniform value in [0, 1) that is the same in every tick. */
    private static double drawConstant(RandomStream stream, VertexView person) {
        return RandomStream.toUnitInterval(stream.draw(person.getId(), 0, 0));
    }

    @Override
    public boolean test(VertexView person) {
        return filter.test(person) && (complianceStream == null || drawConstant(complianceStream, person) < compliance);
    }

    boolean includesEveryone() {
        return filter.conditions().length == 0 && complianceStream == null;
    }

    /** Returns {@link #test} of each row as 1 or 0. */
    long[] flagMembers(VertexBlock block) {
        long[] flags = filter.flagMatches(block);
        if (complianceStream == null) {
            return flags;
        }
        long[] zeros = block.createColumn();
        long[] draws = BulkBlock.of(block).drawLongs(complianceStream, zeros, zeros, 0);
        return Columns.retainFlags(block, Columns.flagSuccesses(block, draws, compliance), flags);
    }
}
