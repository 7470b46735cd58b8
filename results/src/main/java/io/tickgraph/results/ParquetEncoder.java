package io.tickgraph.results;

import io.airlift.compress.snappy.SnappyCompressor;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.output.CountingOutputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Encodes each block of rows as a Parquet row group, with Snappy compression. All columns are optional. */
final class ParquetEncoder implements BlockEncoder {
    /** The file writer keeps an index entry for each page in memory, so pages are large. */
    private static final int PAGE_ROW_COUNT = 1 << 16;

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
                ParquetProperties.DEFAULT_COLUMN_INDEX_TRUNCATE_LENGTH,
                ParquetProperties.DEFAULT_STATISTICS_TRUNCATE_LENGTH,
                ParquetProperties.DEFAULT_PAGE_WRITE_CHECKSUM_ENABLED);
        file.start();
    }

    @Override
    public IORunnable encodeBlock(long[] values, int valueCount) throws IOException {
        var compressor = new PageCompressor();
        ColumnChunkPageWriteStore pages = ColumnChunkPageWriteStore.builder()
                .withCompressorProvider(_ -> compressor)
                .withSchema(schema)
                .withAllocator(HeapByteBufferAllocator.getInstance())
                .withColumnIndexTruncateLength(ParquetProperties.DEFAULT_COLUMN_INDEX_TRUNCATE_LENGTH)
                .withPageWriteChecksumEnabled(ParquetProperties.DEFAULT_PAGE_WRITE_CHECKSUM_ENABLED)
                .build();
        List<ParquetColumnEncoder> columns = IntStream.range(0, formats.size())
                .mapToObj(index -> new ParquetColumnEncoder(
                        formats.get(index),
                        schema.getType(index),
                        pages.getPageWriter(schema.getColumns().get(index))))
                .toList();
        int rowLength = columns.size();
        int rowCount = valueCount / rowLength;
        var buffers = new ParquetColumnEncoder.Buffers(Math.min(rowCount, PAGE_ROW_COUNT));
        for (int firstRow = 0; firstRow < rowCount; firstRow += PAGE_ROW_COUNT) {
            int pageRowCount = Math.min(rowCount - firstRow, PAGE_ROW_COUNT);
            for (int column = 0; column < rowLength; column++) {
                gatherColumn(values, firstRow * rowLength + column, rowLength, buffers.values(), pageRowCount);
                columns.get(column).writePage(buffers, pageRowCount);
            }
        }
        for (ParquetColumnEncoder column : columns) {
            column.finishChunk(buffers.page());
        }
        return () -> {
            file.startBlock(rowCount);
            pages.flushToFileWriter(file);
            file.endBlock();
        };
    }

    @Override
    public void writeFooter() throws IOException {
        file.end(Map.of());
    }

    private static void gatherColumn(long[] values, int start, int rowLength, long[] column, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            column[row] = values[start + row * rowLength];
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
        private byte[] output = new byte[0];

        /** The result is valid until the next call, as with the library's codecs. */
        @Override
        public BytesInput compress(BytesInput page) throws IOException {
            ByteBuffer input = page.toInputStream().slice(Math.toIntExact(page.size()));
            int maxLength = snappy.maxCompressedLength(input.remaining());
            if (output.length < maxLength) {
                output = new byte[maxLength];
            }
            ByteBuffer compressed = ByteBuffer.wrap(output);
            snappy.compress(input, compressed);
            return BytesInput.from(output, 0, compressed.position());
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
