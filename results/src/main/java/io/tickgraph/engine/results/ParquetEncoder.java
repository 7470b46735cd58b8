package io.tickgraph.engine.results;

import io.airlift.compress.snappy.SnappyCompressor;
import io.tickgraph.api.Column;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.output.CountingOutputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Encodes each block of rows as a Parquet row group, with Snappy compression. All columns are optional. */
final class ParquetEncoder implements BlockEncoder {
    private static final ParquetProperties PROPERTIES = createProperties(true);
    private static final ParquetProperties PLAIN_PROPERTIES = createProperties(false);
    private static final int SAMPLE_VALUE_COUNT = 1 << 13;
    private static final int PRESENT = 1;
    private static final int MISSING = 0;

    private final List<ColumnFormat> formats;
    private final MessageType schema;
    private final ParquetFileWriter file;

    ParquetEncoder(List<ColumnFormat> formats, OutputStream output) throws IOException {
        this.formats = formats;
        schema = new MessageType(
                "schema",
                ColumnFormat.deduplicateNames(formats).stream()
                        .map(format -> createType(format.column()))
                        .toList());
        file = new ParquetFileWriter(
                new StreamFile(output),
                schema,
                ParquetFileWriter.Mode.CREATE,
                /* rowGroupSize= */ 0,
                /* maxPaddingSize= */ 0,
                PROPERTIES.getColumnIndexTruncateLength(),
                PROPERTIES.getStatisticsTruncateLength(),
                PROPERTIES.getPageWriteChecksumEnabled());
        file.start();
    }

    @Override
    public IORunnable encodeBlock(long[] values, int valueCount) {
        ColumnChunkPageWriteStore pages = ColumnChunkPageWriteStore.builder()
                .withCompressorProvider(_ -> new PageCompressor())
                .withSchema(schema)
                .withAllocator(HeapByteBufferAllocator.getInstance())
                .withColumnIndexTruncateLength(PROPERTIES.getColumnIndexTruncateLength())
                .withPageWriteChecksumEnabled(PROPERTIES.getPageWriteChecksumEnabled())
                .build();
        // A store for each column makes each loop specific to one type.
        for (int column = 0; column < formats.size(); column++) {
            ParquetProperties properties =
                    hasManyDistinctNumbers(column, values, valueCount) ? PLAIN_PROPERTIES : PROPERTIES;
            ColumnWriteStore store =
                    properties.newColumnWriteStore(new MessageType("schema", schema.getType(column)), pages);
            encodeColumn(store, column, values, valueCount);
            store.flush();
        }
        return () -> {
            file.startBlock(valueCount / formats.size());
            pages.flushToFileWriter(file);
            file.endBlock();
        };
    }

    @Override
    public void writeFooter() throws IOException {
        file.end(Map.of());
    }

    /** The writer keeps an index entry for each page in memory, so pages are large. */
    private static ParquetProperties createProperties(boolean usesDictionary) {
        return ParquetProperties.builder()
                .withValuesWriterFactory(new DefaultV1ValuesWriterFactory()) // The default one is shared and mutable.
                .withDictionaryEncoding(usesDictionary)
                .withPageRowCountLimit(1 << 16)
                .withSizeStatisticsEnabled(false)
                .build();
    }

    /** The library would fill a dictionary with ids before it falls back to the plain encoding. */
    private boolean hasManyDistinctNumbers(int column, long[] values, int valueCount) {
        var sample = new LongOpenHashSet();
        int end = (int) Math.min(valueCount, (long) SAMPLE_VALUE_COUNT * formats.size());
        for (int index = column; index < end; index += formats.size()) {
            sample.add(values[index]);
        }
        return sample.size() > SAMPLE_VALUE_COUNT / 8
                && formats.get(column).column().type() != TableColumn.SqlType.VARCHAR;
    }

    private void encodeColumn(ColumnWriteStore store, int column, long[] values, int valueCount) {
        ColumnFormat format = formats.get(column);
        ColumnWriter writer = store.getColumnWriter(schema.getColumns().get(column));
        var texts =
                new TextCache<>(format, text -> Binary.fromConstantByteArray(text.getBytes(StandardCharsets.UTF_8)));
        boolean hasNullValue = format.hasNullValue();
        TableColumn.SqlType type = format.column().type();
        int rowLength = formats.size();
        for (int index = column; index < valueCount; index += rowLength) {
            long value = values[index];
            if (value == Column.NULL && hasNullValue) {
                writer.writeNull(0, MISSING);
            } else {
                switch (type) {
                    case BOOLEAN -> writer.write(value != 0, 0, PRESENT);
                    case INTEGER -> writer.write((int) value, 0, PRESENT);
                    case BIGINT, UBIGINT -> writer.write(value, 0, PRESENT);
                    case DOUBLE -> writer.write(Double.longBitsToDouble(value), 0, PRESENT);
                    case VARCHAR -> {
                        Binary text = texts.encodeValue(value);
                        if (text == null) {
                            writer.writeNull(0, MISSING);
                        } else {
                            writer.write(text, 0, PRESENT);
                        }
                    }
                }
            }
            store.endRecord();
        }
    }

    private static Type createType(TableColumn column) {
        return (switch (column.type()) {
                    case BOOLEAN -> Types.optional(PrimitiveTypeName.BOOLEAN);
                    case INTEGER -> Types.optional(PrimitiveTypeName.INT32).as(LogicalTypeAnnotation.intType(32, true));
                    case BIGINT -> Types.optional(PrimitiveTypeName.INT64).as(LogicalTypeAnnotation.intType(64, true));
                    case UBIGINT ->
                        Types.optional(PrimitiveTypeName.INT64).as(LogicalTypeAnnotation.intType(64, false));
                    case DOUBLE -> Types.optional(PrimitiveTypeName.DOUBLE);
                    case VARCHAR -> Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
                })
                .named(column.name());
    }

    /** Replaces the library's codecs, which require Hadoop and a native library. */
    private static final class PageCompressor implements BytesInputCompressor {
        private final SnappyCompressor snappy = new SnappyCompressor();

        @Override
        public BytesInput compress(BytesInput page) throws IOException {
            byte[] input = new byte[Math.toIntExact(page.size())];
            page.toInputStream().readNBytes(input, 0, input.length);
            byte[] output = new byte[snappy.maxCompressedLength(input.length)];
            return BytesInput.from(output, 0, snappy.compress(input, 0, input.length, output, 0, output.length));
        }

        @Override
        public CompressionCodecName getCodecName() {
            return CompressionCodecName.SNAPPY;
        }

        @Override
        public void release() {}
    }

    /** The library's view of a stream, which it must not close. */
    private record StreamFile(OutputStream output) implements OutputFile {
        @Override
        public PositionOutputStream create(long blockSizeHint) {
            var counter = new CountingOutputStream(output);
            return new DelegatingPositionOutputStream(counter) {
                @Override
                public long getPos() {
                    return counter.getByteCount();
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public PositionOutputStream createOrOverwrite(long blockSizeHint) {
            return create(blockSizeHint);
        }

        @Override
        public boolean supportsBlockSize() {
            return false;
        }

        @Override
        public long defaultBlockSize() {
            return 0;
        }
    }
}
