package io.tickgraph.engine.global;

import io.tickgraph.api.ActiveGroups;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.engine.memory.ByteReader;
import io.tickgraph.engine.memory.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * The end of the globals, from {@code offset}, if the model has group triggers. It has two byte strings, each after its
 * length: the groups that are active in the last tick and in the next, and the {@link GroupTable}s. Executors receive and
 * log only the first, which takes about two bytes per active group.
 */
record GroupSection(List<GroupTrigger> triggers, int offset) {
    long[] appendInitialState(long[] globals) {
        return writeSection(globals, -1, createTables(), Collections.nCopies(triggers.size(), new BitSet()));
    }

    long[] inheritState(long[] globals, GroupSection parent, long[] parentGlobals, int tick) {
        List<GroupTable> parentTables = parent.readTables(parentGlobals);
        List<BitSet> parentActivity = parent.readActivity(parentGlobals);
        List<String> parentNames =
                parent.triggers.stream().map(GroupTrigger::name).toList();
        List<GroupTable> tables = createTables();
        var activity = new ArrayList<BitSet>();
        for (GroupTrigger trigger : triggers) {
            int parentIndex = parentNames.indexOf(trigger.name());
            activity.add(parentIndex < 0 ? new BitSet() : parentActivity.get(2 * parentIndex));
            if (parentIndex >= 0) {
                tables.get(trigger.index()).inheritRows(parentTables.get(parentIndex));
            }
        }
        return writeSection(globals, tick, tables, activity);
    }

    /** The {@link GroupDeltas} of each of {@code contributions} start at {@code deltasOffset}. */
    long[] advanceState(long[] globals, int tick, List<long[]> contributions, int deltasOffset) {
        List<GroupTable> tables = readTables(globals);
        List<BitSet> activity =
                tables.stream().map(table -> table.beginTick(tick)).toList();
        contributions.forEach(contribution -> GroupDeltas.applyDeltas(contribution, deltasOffset, tables));
        tables.forEach(table -> table.finishTick(tick));
        return writeSection(globals, tick, tables, activity);
    }

    long[] removeTables(long[] globals) {
        return triggers.isEmpty() ? globals : Arrays.copyOf(globals, findTablesOffset(globals));
    }

    /** Returns, by trigger, what model code sees in the tick after that of {@code globals}. */
    ActiveGroups[] readActiveGroups(long[] globals) {
        List<BitSet> activity = readActivity(globals);
        var groups = new ActiveGroups[triggers.size()];
        Arrays.setAll(groups, index -> new ActiveGroups(activity.get(2 * index), activity.get(2 * index + 1)));
        return groups;
    }

    private List<GroupTable> createTables() {
        var budget = new GroupTable.Budget();
        return triggers.stream()
                .map(trigger -> new GroupTable(trigger.threshold(), budget))
                .toList();
    }

    private List<GroupTable> readTables(long[] globals) {
        if (triggers.isEmpty()) {
            return List.of();
        }
        ByteReader input = readBytes(globals, findTablesOffset(globals));
        var budget = new GroupTable.Budget();
        return triggers.stream()
                .map(trigger -> GroupTable.readTable(trigger.threshold(), budget, input))
                .toList();
    }

    /** Returns two sets per trigger: for the last tick and for the next. */
    private List<BitSet> readActivity(long[] globals) {
        if (triggers.isEmpty()) {
            return List.of();
        }
        ByteReader input = readBytes(globals, offset);
        return input.readList(_ -> {
            var groups = new BitSet();
            for (int gap = input.readCount(); gap > 0; gap = input.readCount()) {
                groups.set(groups.length() - 1 + gap);
            }
            return groups;
        });
    }

    private long[] writeSection(long[] globals, int tick, List<GroupTable> tables, List<BitSet> activity) {
        if (triggers.isEmpty()) {
            return globals;
        }
        var encodedActivity = new ByteWriter();
        var encodedTables = new ByteWriter();
        encodedActivity.writeVarint(2L * tables.size());
        for (int index = 0; index < tables.size(); index++) {
            writeGroups(encodedActivity, activity.get(index));
            writeGroups(encodedActivity, tables.get(index).predictTick(tick + 1));
            tables.get(index).writeTable(encodedTables);
        }
        return appendBytes(appendBytes(Arrays.copyOf(globals, offset), encodedActivity), encodedTables);
    }

    private static void writeGroups(ByteWriter output, BitSet groups) {
        int previous = -1;
        for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
            output.writeVarint(group - previous);
            previous = group;
        }
        output.writeVarint(0);
    }

    private int findTablesOffset(long[] globals) {
        return offset + 1 + Math.ceilDiv((int) globals[offset], Long.BYTES);
    }

    private static long[] appendBytes(long[] words, ByteWriter content) {
        int wordCount = Math.ceilDiv(content.getSizeBytes(), Long.BYTES);
        long[] extended = Arrays.copyOf(words, words.length + 1 + wordCount);
        extended[words.length] = content.getSizeBytes();
        ByteBuffer.wrap(Arrays.copyOf(content.copyBytes(), wordCount * Long.BYTES))
                .asLongBuffer()
                .get(extended, words.length + 1, wordCount);
        return extended;
    }

    private static ByteReader readBytes(long[] words, int start) {
        int wordCount = Math.ceilDiv((int) words[start], Long.BYTES);
        byte[] bytes = new byte[wordCount * Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().put(words, start + 1, wordCount);
        return new ByteReader(bytes, 0, (int) words[start]);
    }
}
