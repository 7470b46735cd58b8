package io.tickgraph.models.epidemic;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * Names the random values of the seeds that have their own: those with {@code among}, and repeated fractions. A name has
 * the seed's index without the seeds that start later, so that adding one of those changes no earlier tick.
 */
final class SeedStreams {
    private SeedStreams() {}

    /** Returns the names by the index of the seed. */
    static Map<Integer, String> mapNames(Stage stage, List<SeedEntry> entries) {
        var names = new HashMap<Integer, String>();
        var usedNames = new HashSet<String>();
        for (SeedEntry entry : entries.stream()
                .sorted(Comparator.comparingInt(SeedEntry::tick))
                .toList()) {
            boolean hasAmong = entry.table().get("among").isPresent();
            if (hasAmong || (entry.isPeriodic() && entry.table().get("fraction").isPresent())) {
                long number = stage.hasFourthVersionIn(0)
                        ? entries.subList(0, entry.index()).stream()
                                .filter(other -> other.tick() <= entry.tick())
                                .count()
                        : entry.index();
                String name = (hasAmong ? "among_seeds." : "periodic_seeds.") + number;
                names.put(entry.index(), usedNames.add(name) ? name : name + "_from_" + entry.tick());
            }
        }
        return names;
    }
}
