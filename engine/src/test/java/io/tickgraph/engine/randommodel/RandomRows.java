package io.tickgraph.engine.randommodel;

import io.tickgraph.api.Field;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.VertexBlock;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A block whose inputs enter the hash field of each row, and whose random values follow from that field. */
record RandomRows(VertexBlock block, Field hashField) {
    /** Returns the new hashes. */
    long[] addInputs(long[] inputs) {
        long[] hashes = block.readLongs(hashField);
        for (int row = 0; row < block.getRowCount(); row++) {
            hashes[row] = Hashing.mix64(hashes[row] + Hashing.GAMMA + inputs[row]);
        }
        block.writeLongs(hashField, hashes);
        return hashes;
    }

    void addInputs(double[] inputs) {
        long[] bits = block.createColumn();
        double[] zeros = block.createDoubleColumn();
        for (int row = 0; row < block.getRowCount(); row++) {
            bits[row] = Double.doubleToLongBits(inputs[row]) + Double.doubleToLongBits(zeros[row]);
        }
        addInputs(bits);
    }

    long[] createColumn(ToLongFunction<SplittableRandom> generator) {
        return createColumns(1, random -> new long[] {generator.applyAsLong(random)})[0];
    }

    /** {@code generator} returns one row of {@code columnCount} values. */
    long[][] createColumns(int columnCount, Function<SplittableRandom, long[]> generator) {
        long[] hashes = addInputs(block.createColumn());
        long[][] columns = new long[columnCount][block.getRowCount()];
        for (int row = 0; row < block.getRowCount(); row++) {
            long[] values = generator.apply(new SplittableRandom(hashes[row]));
            for (int column = 0; column < columnCount; column++) {
                columns[column][row] = values[column];
            }
        }
        return columns;
    }

    /** Selects each row with {@code probability}, and passes a column to the selection and back. */
    RandomRows selectRows(double probability) {
        VertexBlock selected =
                block.selectRows(createColumn(random -> random.nextDouble() < probability ? random.nextLong() : 0));
        long[] values = createColumn(SplittableRandom::nextLong);
        var rows = new RandomRows(selected, hashField);
        selected.scatterColumn(rows.addInputs(selected.gatherColumn(values)), values);
        addInputs(values);
        return rows;
    }
}
