package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexAttribute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * A dwell distribution that may depend on an attribute.
 *
 * @param indexes the index in {@code distributions} for a person
 */
record DwellTime(StratifiedValue indexes, List<DwellDistribution> distributions) {
    DwellTime(DwellDistribution distribution) {
        this(StratifiedValue.createConstant(0), List.of(distribution));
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
        return new DwellTime(indexes, List.copyOf(distributions));
    }
}
