package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dwell distribution that may depend on an attribute.
 *
 * @param indexes the index in {@code distributions} for a person; null if there is only {@code first}
 */
record DwellTime(DwellDistribution first, @Nullable StratifiedValue indexes, DwellDistribution[] distributions) {
    DwellTime(DwellDistribution distribution) {
        this(distribution, null, new DwellDistribution[0]);
    }

    static DwellTime parseDwell(Parameter dwell, List<VertexAttribute> attributes) {
        if (!dwell.get("by").isPresent()) {
            return new DwellTime(DwellParser.parseDwell(dwell));
        }
        var distributions = new ArrayList<DwellDistribution>();
        var indexesByTable = new HashMap<Parameter, Integer>();
        StratifiedValue indexes = StratifiedValue.parseValue(
                dwell,
                attributes,
                table -> indexesByTable.computeIfAbsent(table, _ -> {
                    distributions.add(DwellParser.parseDwell(table));
                    return distributions.size() - 1;
                }));
        return new DwellTime(distributions.getFirst(), indexes, distributions.toArray(DwellDistribution[]::new));
    }

    int sampleTicks(VertexView person, long randomBits) {
        return (indexes == null ? first : distributions[(int) indexes.getValue(person)]).sampleTicks(randomBits);
    }
}
