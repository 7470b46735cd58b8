package io.tickgraph.models.audit;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.Combiner;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexProgram;
import java.util.Arrays;

/** A hash chain over the graph: any lost, repeated, early or late signal changes the state digest. */
public final class SignalAuditModel implements Model {
    private static final int MAX_HISTORY_WORDS = 1 << 20;

    @Override
    public String getName() {
        return "signal-audit";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        Parameter parameters = builder.getParameters();
        Field value = builder.addField("value", FieldType.UINT64);
        var history = new Field[parameters.get("history_words").asIntIn(0, MAX_HISTORY_WORDS, 0)];
        Arrays.setAll(history, index -> builder.addField("history_" + (index + 1), FieldType.UINT64));
        SignalType.Builder signal = builder.addSignalType("value", Long.BYTES);
        return new Program(
                builder.getSeed(),
                parameters.get("period").asIntIn(1, Integer.MAX_VALUE, 1),
                parameters.get("stride").asLongIn(1, Long.MAX_VALUE, 1),
                parameters.get("relay_permille").asIntIn(0, 1000, 0),
                value,
                history,
                parameters.get("combine").asBooleanOr(true)
                        ? signal.buildCombined(Combiner.of(Reduction.SUM))
                        : signal.buildUncombined(1),
                builder.addDerivedTimer("emission"),
                builder.addCounter("updated"));
    }

    private record Program(
            long seed,
            int period,
            long stride,
            int relayPermille,
            Field valueField,
            Field[] history,
            SignalType signal,
            Timer emission,
            Counter updated)
            implements BlockProgram {
        @Override
        public void initializeBlock(VertexBlock block) {
            long[] values = block.readIds();
            int rowCount = block.getRowCount();
            for (int row = 0; row < rowCount; row++) {
                values[row] = Hashing.mix64(Hashing.mix64(values[row] + Hashing.GAMMA) + seed);
            }
            block.writeLongs(valueField, values);
            long[] words = block.createColumn();
            for (Field field : history) {
                for (int row = 0; row < rowCount; row++) {
                    words[row] = Hashing.mix64(values[row] + field.index());
                }
                block.writeLongs(field, words);
            }
            sendValues(block, values, block.createColumn());
        }

        @Override
        public void updateBlock(VertexBlock block) {
            long[] values = block.readLongs(valueField);
            VertexBlock recipients = block.selectRows(block.countSignals(signal));
            long[] newValues = recipients.gatherColumn(values);
            int rowCount = recipients.getRowCount();
            mixValues(newValues, block.getTick(), sumPayloads(recipients), rowCount);
            recipients.writeLongs(valueField, newValues);
            if (history.length > 0) {
                recipients.writeLongs(history[block.getTick() % history.length], newValues);
            }
            recipients.addToCounters(new Counter[] {updated}, recipients.createColumn(), 1);
            recipients.scatterColumn(newValues, values);
            long[] relayFlags = block.createColumn();
            if (relayPermille > 0) {
                for (int row = 0; row < rowCount; row++) {
                    newValues[row] = (Long.remainderUnsigned(newValues[row], 1000) - relayPermille) >>> (Long.SIZE - 1);
                }
                recipients.scatterColumn(newValues, relayFlags);
            }
            sendValues(block, values, relayFlags);
        }

        @Override
        public void adaptBlockToFork(VertexBlock block) {
            sendValues(block, block.readLongs(valueField), block.createColumn());
        }

        private static void mixValues(long[] values, long tick, long[] sums, int rowCount) {
            for (int row = 0; row < rowCount; row++) {
                values[row] = Hashing.mix64(Hashing.mix64(values[row] + tick) + sums[row]);
            }
        }

        private long[] sumPayloads(VertexBlock block) {
            if (signal.combined()) {
                return block.readCombined(signal, 0);
            }
            // Unlike readSignals, this copies no list of a hub.
            long[] sums = block.createColumn();
            for (int row = 0; row < block.getRowCount(); row++) {
                Vertex vertex = block.getVertex(row);
                long sum = 0;
                for (int index = 0, count = vertex.getSignalCount(signal); index < count; index++) {
                    sum += vertex.getSignalWord(signal, index, 0);
                }
                sums[row] = sum;
            }
            return sums;
        }

        /** Broadcasts from the rows that relay or whose periodic emission is due, and schedules the next emissions. */
        private void sendValues(VertexBlock block, long[] values, long[] relayFlags) {
            int phase = block.getTick() % period;
            long nextTick = (long) block.getTick() - phase + period;
            long[] ids = block.readIds();
            for (int row = 0; row < block.getRowCount(); row++) {
                if (stride == 1 || ids[row] % stride == 0) {
                    relayFlags[row] |= phase == 0 ? 1 : 0;
                    Vertex vertex = block.getVertex(row);
                    if (period == 1) {
                        vertex.stayActive();
                    } else if (nextTick <= Integer.MAX_VALUE && nextTick != vertex.getTimer(emission)) {
                        vertex.setTimer(emission, (int) nextTick);
                    }
                }
            }
            VertexBlock senders = block.selectRows(relayFlags);
            senders.broadcast(signal, senders.gatherColumn(values));
        }
    }
}
