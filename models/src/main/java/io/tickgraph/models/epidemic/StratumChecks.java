package io.tickgraph.models.epidemic;

import io.tickgraph.api.Census;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Vertex;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Fails a run in its first tick if an input table has a count for a stratum without people. */
final class StratumChecks {
    private StratumChecks() {}

    /** The check ignores the current age, which a person may reach later. It throws for every person or for none. */
    static Consumer<Vertex> declareCheck(
            ModelBuilder builder, String name, StratumColumns all, Collection<List<Long>> allStrata) {
        List<Integer> positions = IntStream.range(0, all.columns().size())
                .filter(position ->
                        !CurrentAge.isCurrentAge(all.columns().get(position).attribute()))
                .boxed()
                .toList();
        if (positions.isEmpty() || allStrata.isEmpty()) {
            return _ -> {};
        }
        var constant = new StratumColumns(
                all.source(), selectElements(all.columns(), positions), selectElements(all.indexes(), positions));
        List<List<Long>> strata = allStrata.stream()
                .map(stratum -> selectElements(stratum, positions))
                .distinct()
                .toList();
        var index = new StratumIndex(constant.columns(), strata);
        Census census = builder.addCensus(name, strata.size(), (person, groups) -> {
            int stratum = index.findStratum(person);
            if (stratum != StratumIndex.NO_STRATUM) {
                groups.accept(stratum);
            }
        });
        return person -> {
            int stratum = person.findEmptyGroup(census);
            if (stratum >= 0) {
                throw constant.source()
                        .createError("no person has " + constant.formatStratum(strata.get(stratum))
                                + ". Correct or remove the rows of that stratum.");
            }
        };
    }

    private static <T> List<T> selectElements(List<T> elements, List<Integer> positions) {
        return positions.stream().map(elements::get).toList();
    }
}
