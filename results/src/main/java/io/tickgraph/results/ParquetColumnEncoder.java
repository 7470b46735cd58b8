package io.tickgraph.results;

import io.tickgraph.results.TableColumn.SqlType;
import java.io.IOException;
import java.util.Objects;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.Type;

/**
 * Encodes the pages of one column chunk: with a dictionary until that is full, and plainly from then on. It works on
 * arrays, whereas the library's column writers take several calls per value (journal/result-streaming.md).
 */
final class ParquetColumnEncoder {
    /** The name that version 1 of the format gives to a dictionary and to its indexes. Every reader knows it. */
    @SuppressWarnings("deprecation")
    private static final Encoding DICTIONARY_ENCODING = Encoding.PLAIN_DICTIONARY;

    private final ColumnFormat format;
    private final SqlType sqlType;
    private final Type type;
    private final PageWriter pageWriter;
    private final ParquetDictionary dictionary;
    private boolean usesDictionary;

    /** The number of entries that the written pages may refer to. */
    private int usedEntryCount;

    /** The temporary arrays for a page. The columns of a row group share them, so that they stay in the cache. */
    record Buffers(long[] values, int[] indexes, int[] levels, ParquetPage page) {
        Buffers(int rowCount) {
            this(new long[rowCount], new int[rowCount], new int[rowCount], new ParquetPage());
        }
    }

    ParquetColumnEncoder(ColumnFormat format, Type type, PageWriter pageWriter) {
        this.format = format;
        this.type = type;
        this.pageWriter = pageWriter;
        sqlType = format.column().type();
        dictionary = new ParquetDictionary(format);
        usesDictionary = sqlType != SqlType.BOOLEAN;
    }

    /** Writes the first {@code rowCount} of {@code buffers.values()} as a page, and overwrites all buffers. */
    void writePage(Buffers buffers, int rowCount) throws IOException {
        Statistics<?> statistics = Statistics.createStats(type);
        usesDictionary = usesDictionary && dictionary.findIndexes(buffers.values(), rowCount, buffers.indexes());
        int presentCount;
        if (usesDictionary) {
            presentCount = encodeIndexes(buffers, rowCount, statistics);
        } else if (sqlType == SqlType.VARCHAR) {
            presentCount = encodeTexts(buffers, rowCount, statistics);
        } else {
            presentCount = encodeNumbers(buffers, rowCount, statistics);
        }
        statistics.incrementNumNulls(rowCount - presentCount);
        pageWriter.writePage(
                buffers.page().takeBytes(),
                rowCount,
                rowCount,
                statistics,
                Encoding.RLE,
                Encoding.RLE,
                usesDictionary ? DICTIONARY_ENCODING : Encoding.PLAIN);
    }

    /** Writes the dictionary, if a page needs one. The page writer moves it before the pages. */
    void finishChunk(ParquetPage page) throws IOException {
        if (usedEntryCount == 0) {
            return;
        }
        if (sqlType == SqlType.VARCHAR) {
            for (int index = 0; index < usedEntryCount; index++) {
                page.writeText(encodeEntry(index));
            }
        } else {
            writeNumbers(page, dictionary.getEntries(), usedEntryCount);
        }
        pageWriter.writeDictionaryPage(new DictionaryPage(page.takeBytes(), usedEntryCount, DICTIONARY_ENCODING));
    }

    /** Like the other encodings, returns the number of values that are not missing. */
    private int encodeIndexes(Buffers buffers, int rowCount, Statistics<?> statistics) {
        int[] indexes = buffers.indexes();
        boolean[] isUsed = new boolean[1 + dictionary.getSize()];
        for (int row = 0; row < rowCount; row++) {
            isUsed[indexes[row] - ParquetDictionary.MISSING] = true;
        }
        int presentCount = isUsed[0] ? removeMissingIndexes(indexes, buffers.levels(), rowCount) : rowCount;
        buffers.page().writeDefinitionLevels(buffers.levels(), rowCount, presentCount);
        if (presentCount == 0) {
            usesDictionary = false; // This page is also a plain one, and a dictionary must not be empty.
            return 0;
        }
        usedEntryCount = dictionary.getSize();
        buffers.page().writeDictionaryIndexes(indexes, presentCount, usedEntryCount);
        if (sqlType == SqlType.DOUBLE) {
            // The statistics count every NaN.
            for (int row = 0; row < rowCount; row++) {
                updateStatistics(statistics, buffers.values()[row]);
            }
        } else {
            addUsedEntries(statistics, isUsed);
        }
        return presentCount;
    }

    private void addUsedEntries(Statistics<?> statistics, boolean[] isUsed) {
        for (int index = 0; index < usedEntryCount; index++) {
            if (!isUsed[index - ParquetDictionary.MISSING]) {
                continue;
            }
            if (sqlType == SqlType.VARCHAR) {
                statistics.updateStats(Binary.fromConstantByteArray(encodeEntry(index)));
            } else {
                updateStatistics(statistics, dictionary.getEntries()[index]);
            }
        }
    }

    private static int removeMissingIndexes(int[] indexes, int[] levels, int rowCount) {
        int presentCount = 0;
        for (int row = 0; row < rowCount; row++) {
            levels[row] = indexes[row] == ParquetDictionary.MISSING ? 0 : 1;
            indexes[presentCount] = indexes[row];
            presentCount += levels[row];
        }
        return presentCount;
    }

    private int encodeTexts(Buffers buffers, int rowCount, Statistics<?> statistics) {
        TextCache.Entry[] entries = new TextCache(format, text -> text).findEntries(buffers.values(), 0, 1, rowCount);
        int presentCount = 0;
        for (int row = 0; row < rowCount; row++) {
            buffers.levels()[row] = entries[row].getText() == null ? 0 : 1;
            presentCount += buffers.levels()[row];
        }
        buffers.page().writeDefinitionLevels(buffers.levels(), rowCount, presentCount);
        for (TextCache.Entry entry : entries) {
            byte[] text = entry.getText();
            if (text != null) {
                buffers.page().writeText(text);
                statistics.updateStats(Binary.fromConstantByteArray(text));
            }
        }
        return presentCount;
    }

    private int encodeNumbers(Buffers buffers, int rowCount, Statistics<?> statistics) {
        long[] values = buffers.values();
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            min = Math.min(min, values[row]);
            max = Math.max(max, values[row]);
        }
        // The null value is the smallest long.
        int presentCount = format.isNullValue(min) ? removeNullValues(values, buffers.levels(), rowCount) : rowCount;
        buffers.page().writeDefinitionLevels(buffers.levels(), rowCount, presentCount);
        writeNumbers(buffers.page(), values, presentCount);
        if (presentCount == rowCount && (sqlType == SqlType.BIGINT || sqlType == SqlType.INTEGER)) {
            updateStatistics(statistics, min);
            updateStatistics(statistics, max);
        } else {
            for (int index = 0; index < presentCount; index++) {
                updateStatistics(statistics, values[index]);
            }
        }
        return presentCount;
    }

    private int removeNullValues(long[] values, int[] levels, int rowCount) {
        int presentCount = 0;
        for (int row = 0; row < rowCount; row++) {
            levels[row] = format.isNullValue(values[row]) ? 0 : 1;
            values[presentCount] = values[row];
            presentCount += levels[row];
        }
        return presentCount;
    }

    private void writeNumbers(ParquetPage page, long[] values, int count) {
        switch (sqlType) {
            case BOOLEAN -> page.writeBooleans(values, count);
            case INTEGER -> page.writeInts(values, count);
            default -> page.writeLongs(values, count);
        }
    }

    private void updateStatistics(Statistics<?> statistics, long value) {
        switch (sqlType) {
            case BOOLEAN -> statistics.updateStats(value != 0);
            case INTEGER -> statistics.updateStats((int) value);
            case DOUBLE -> statistics.updateStats(Double.longBitsToDouble(value));
            default -> statistics.updateStats(value);
        }
    }

    private byte[] encodeEntry(int index) {
        return Objects.requireNonNull(format.findText(dictionary.getEntries()[index]));
    }
}
