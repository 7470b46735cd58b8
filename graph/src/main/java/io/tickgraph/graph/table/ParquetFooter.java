package io.tickgraph.graph.table;

import static io.tickgraph.graph.InputChecks.checkInput;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tickgraph.api.InvalidInputException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;
import org.apache.commons.codec.binary.Base64;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/**
 * The parts of a Parquet file that DuckDB ignores or misreads: page checksums, long decimals, column names, and the metadata
 * of pandas, Arrow and Spark.
 *
 * @param columnNames the names as stored; DuckDB renames a column whose name differs from another only in letter case
 * @param indexNames the stored columns that pandas shows as the index, before all others
 * @param encodedTimeNames the columns of durations or periods whose integers count another unit than seconds
 * @param int128Names the columns of 16 bytes without an annotation, as which Polars stores an Int128
 */
record ParquetFooter(
        List<String> columnNames,
        List<RangeIndex> rangeIndexes,
        List<String> indexNames,
        List<String> encodedTimeNames,
        List<String> int128Names) {
    private static final int MAX_DECIMAL_PRECISION = 38;
    private static final int INT128_BYTES = 16;
    private static final int TRAILER_BYTES = 8;
    private static final String SPARK_SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";

    /** A named index of pandas, which has the value {@code start + step * rowIndex} and no column in the file. */
    record RangeIndex(String name, long start, long stop, long step) {
        /** Each part of a partitioned frame has the range of the whole frame. */
        boolean hasLength(long rowCount) {
            return step != 0 && Math.ceilDiv(stop - start, step) == rowCount;
        }
    }

    /** Rejects {@code file} if DuckDB would return wrong values for it. */
    static ParquetFooter inspectFile(Path file) {
        try (FileChannel channel = FileChannel.open(file)) {
            long trailerOffset = channel.size() - TRAILER_BYTES;
            int footerBytes = Integer.reverseBytes(new DataInputStream(openStream(channel, trailerOffset)).readInt());
            FileMetaData metadata = Util.readFileMetaData(openStream(channel, trailerOffset - footerBytes));
            for (SchemaElement column : metadata.getSchema()) {
                checkInput(
                        column.getPrecision() <= MAX_DECIMAL_PRECISION,
                        "%s: the column %s has decimals of %d digits, but the limit is %d. Export it as DOUBLE, or with fewer digits.",
                        file,
                        Row.quoteText(column.getName()),
                        column.getPrecision(),
                        MAX_DECIMAL_PRECISION);
            }
            for (RowGroup group : metadata.getRow_groups()) {
                for (ColumnChunk chunk : group.getColumns()) {
                    verifyPages(file, channel, chunk.getMeta_data());
                }
            }
            JsonNode pandas = readJson(metadata, "pandas");
            JsonNode indexColumns = pandas.path("index_columns");
            return new ParquetFooter(
                    listColumnNames(metadata.getSchema()),
                    readRangeIndexes(indexColumns),
                    indexColumns
                            .valueStream()
                            .map(node -> node.asText().strip())
                            .toList(),
                    listEncodedTimes(metadata, pandas),
                    listInt128Names(metadata.getSchema()));
        } catch (IOException | IndexOutOfBoundsException exception) {
            throw new InvalidInputException(
                    file + " is not a readable Parquet file: " + exception.getMessage(), exception);
        }
    }

    /** Skips a column chunk whose first page has no checksum, since writers add them to all pages or to none. */
    private static void verifyPages(Path file, FileChannel channel, ColumnMetaData column) throws IOException {
        long offset = column.getDictionary_page_offset() > 0
                ? Math.min(column.getDictionary_page_offset(), column.getData_page_offset())
                : column.getData_page_offset();
        BoundedInputStream pages = BoundedInputStream.builder()
                .setInputStream(openStream(channel, offset))
                .setMaxCount(column.getTotal_compressed_size())
                .get();
        while (column.getNum_values() > 0 && pages.getRemaining() > 0) {
            PageHeader header = Util.readPageHeader(pages);
            if (!header.isSetCrc()) {
                return;
            }
            var checksum = new CRC32();
            IOUtils.skipFully(new CheckedInputStream(pages, checksum), Math.max(0, header.getCompressed_page_size()));
            checkInput(
                    (int) checksum.getValue() == header.getCrc(),
                    "%s is corrupt: a page of the column %s does not match its checksum.",
                    file,
                    Row.quoteText(String.join(".", column.getPath_in_schema())));
        }
    }

    private static Optional<String> findValue(FileMetaData metadata, String key) {
        return Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of()).stream()
                .filter(entry -> entry.getKey().equals(key) && entry.isSetValue())
                .map(KeyValue::getValue)
                .findFirst();
    }

    private static JsonNode readJson(FileMetaData metadata, String key) throws IOException {
        return JsonMapper.builder()
                .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .build()
                .readTree(findValue(metadata, key).orElse("{}"));
    }

    /** Returns the names of the root's children. {@code schema} is a tree in depth-first order. */
    private static List<String> listColumnNames(List<SchemaElement> schema) {
        var names = new ArrayList<String>();
        int pendingDescendantCount = 0;
        for (SchemaElement element : schema.subList(1, schema.size())) {
            if (pendingDescendantCount == 0) {
                names.add(element.getName().strip());
            } else {
                pendingDescendantCount--;
            }
            pendingDescendantCount += element.getNum_children();
        }
        return names;
    }

    private static List<String> listInt128Names(List<SchemaElement> schema) {
        return schema.stream()
                .filter(column -> column.getType() == org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY
                        && column.getType_length() == INT128_BYTES
                        && !column.isSetLogicalType()
                        && !column.isSetConverted_type())
                .map(column -> column.getName().strip())
                .toList();
    }

    /** Parquet has no type for durations, so each writer records the unit under its own key. */
    private static List<String> listEncodedTimes(FileMetaData metadata, JsonNode pandas) throws IOException {
        var names = new ArrayList<String>();
        findValue(metadata, "ARROW:schema").ifPresent(schema -> names.addAll(listSubsecondDurations(schema)));
        for (JsonNode column : pandas.path("columns")) {
            if (column.path("numpy_type").asText().matches("timedelta64\\[(?!s]).*|period\\[.*")) {
                names.add(column.path("field_name").asText().strip());
            }
        }
        for (JsonNode field : readJson(metadata, SPARK_SCHEMA_KEY).path("fields")) {
            if (field.path("type").asText().startsWith("interval")) {
                names.add(field.path("name").asText().strip());
            }
        }
        return names;
    }

    private static List<RangeIndex> readRangeIndexes(JsonNode indexColumns) {
        return indexColumns
                .valueStream()
                .filter(node -> node.path("kind").asText().equals("range") && node.hasNonNull("name"))
                .map(node -> new RangeIndex(
                        node.path("name").asText().strip(),
                        node.path("start").asLong(),
                        node.path("stop").asLong(),
                        node.path("step").asLong()))
                .toList();
    }

    /** {@code encodedSchema} is an Arrow message in Base64: a marker of -1 in newer files, a length, and the content. */
    private static List<String> listSubsecondDurations(String encodedSchema) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.decodeBase64(encodedSchema));
        bytes.position(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
        var names = new ArrayList<String>();
        if (Message.getRootAsMessage(bytes.slice()).header(new Schema()) instanceof Schema schema) {
            for (int index = 0; index < schema.fieldsLength(); index++) {
                Field field = schema.fields(index);
                if (field.typeType() == Type.Duration
                        && field.type(new Duration()) instanceof Duration duration
                        && duration.unit() != TimeUnit.SECOND) {
                    names.add(String.valueOf(field.name()).strip());
                }
            }
        }
        return names;
    }

    /** The stream needs no closing, and is valid until the next call. */
    private static InputStream openStream(FileChannel channel, long offset) throws IOException {
        if (offset < 0) {
            throw new IOException("it refers to the offset " + offset);
        }
        return new BufferedInputStream(Channels.newInputStream(channel.position(offset)));
    }
}
