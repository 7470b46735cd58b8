package io.tickgraph.results;

import io.tickgraph.scenario.OutputFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.apache.commons.io.function.IORunnable;

/** Writes one file format to a stream. */
interface BlockEncoder {
    static BlockEncoder create(OutputFormat format, List<ColumnFormat> columns, OutputStream output)
            throws IOException {
        return format == OutputFormat.CSV ? new CsvEncoder(columns, output) : new ParquetEncoder(columns, output);
    }

    /**
     * Encodes the rows in {@code values[0..valueCount)}, and returns the action that appends them to the stream.
     * Thread-safe. The actions must run one at a time, in the order of the rows.
     */
    IORunnable encodeBlock(long[] values, int valueCount) throws IOException;

    void writeFooter() throws IOException;
}
