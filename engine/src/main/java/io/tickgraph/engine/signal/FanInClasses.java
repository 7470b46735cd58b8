package io.tickgraph.engine.signal;

import io.tickgraph.api.Hashing;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * The large classes of slots whose edges lead to identical lists of remote targets, typically one hub. The broadcasts
 * of a class can be combined at the sender and addressed to any one of its slots.
 *
 * @param slots the slots that belong to a class
 * @param classIndexes the class of each of those slots, indexed by slot
 */
record FanInClasses(int classCount, IndexSet slots, int[] classIndexes) {
    private static final FanInClasses NONE = new FanInClasses(0, new IndexSet(0), new int[0]);

    /** Determines the bytes of batches, which replay verifies, so changing it breaks the resumption of stored runs. */
    static final int MIN_CLASS_SIZE = 256;

    static FanInClasses findClasses(ShardTopology topology) {

        // A histogram of hash codes rules out nearly all slots without storing their target lists.
        int[] histogram = new int[topology.getSlotCount() / 8];
        visitSlots(topology, (targetIds, _) -> histogram[computeBin(targetIds, histogram.length)]++);
        if (Arrays.stream(histogram).allMatch(count -> count < MIN_CLASS_SIZE)) {
            return NONE;
        }
        var slotsByTargets = new LinkedHashMap<LongArrayList, IntArrayList>();
        visitSlots(topology, (targetIds, slot) -> {
            if (histogram[computeBin(targetIds, histogram.length)] >= MIN_CLASS_SIZE) {
                slotsByTargets
                        .computeIfAbsent(targetIds.clone(), _ -> new IntArrayList())
                        .add(slot);
            }
        });
        List<IntArrayList> classes = slotsByTargets.values().stream()
                .filter(members -> members.size() >= MIN_CLASS_SIZE)
                .toList();
        return classes.isEmpty() ? NONE : indexClasses(classes, topology.getSlotCount());
    }

    /** Returns the end of the leading {@code boundaryIndexes[start..end)} of one class; {@code start} if the first has none. */
    int findRunEnd(int firstSlot, int[] boundaryIndexes, int start, int end) {
        int startSlot = firstSlot + boundaryIndexes[start];
        int classIndex = slots.contains(startSlot) ? classIndexes[startSlot] : -1;
        for (int position = start; position < end; position++) {
            int slot = firstSlot + boundaryIndexes[position];
            if (!slots.contains(slot) || classIndexes[slot] != classIndex) {
                return position;
            }
        }
        return end;
    }

    private static FanInClasses indexClasses(List<IntArrayList> classes, int slotCount) {
        var result = new FanInClasses(classes.size(), new IndexSet(slotCount), new int[slotCount]);
        for (int classIndex = 0; classIndex < classes.size(); classIndex++) {
            for (int slot : classes.get(classIndex).toIntArray()) {
                result.slots.add(slot);
                result.classIndexes[slot] = classIndex;
            }
        }
        return result;
    }

    private static int computeBin(LongArrayList targetIds, int binCount) {
        return Math.floorMod(Hashing.mix64(targetIds.hashCode()), binCount);
    }

    /** Passes each slot with its reused list of target ids to {@code visitor}. */
    private static void visitSlots(ShardTopology topology, ObjIntConsumer<LongArrayList> visitor) {
        GraphShard graph = topology.getGraph();
        LongArrayList[] targetIds = new LongArrayList[graph.getShardCount()];
        Arrays.setAll(targetIds, _ -> new LongArrayList());
        for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
            int end = graph.getOutgoingEdgeStart(vertex + 1);
            for (int edge = graph.getOutgoingEdgeStart(vertex); edge < end; edge++) {
                targetIds[graph.getOutgoingEntryIndex(edge)].add(graph.getOutgoingTargetId(edge));
            }
            long offset = graph.getBoundaryOffset(vertex);
            for (int index = 0; index < graph.getBoundaryDegree(vertex); index++) {
                visitor.accept(targetIds[index], topology.getSlot(graph.getBoundaryEntry(offset, index)));
                targetIds[index].clear();
            }
        }
    }
}
