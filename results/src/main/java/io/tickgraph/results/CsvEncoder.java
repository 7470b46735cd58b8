package io.tickgraph.results;

import io.tickgraph.results.TableColumn.SqlType;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/** Encodes blocks of rows in the dialect of {@link CsvWriter}. */
final class CsvEncoder implements BlockEncoder {
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int BATCH_ROW_COUNT = 512;
    private static final int MAX_NUMBER_BYTES = 24;
    private static final int EIGHT_DIGIT_LIMIT = 100_000_000;
    private static final long ZERO_CHARACTERS = 0x3030303030303030L;
    private static final boolean[] IS_PLAIN_CHARACTER = listPlainCharacters();
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final List<ColumnFormat> formats;
    private final OutputStream output;

    private record Chunk(byte[] bytes, int length) {}

    CsvEncoder(List<ColumnFormat> formats, OutputStream output) throws IOException {
        this.formats = formats;
        this.output = output;
        output.write(formats.stream()
                .map(format -> CsvWriter.encodeText(format.column().name()))
                .collect(Collectors.joining(",", "", "\n"))
                .getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public IORunnable encodeBlock(long[] values, int valueCount) {
        var block = new Block();
        int rowLength = formats.size();
        for (int start = 0; start < valueCount; start += BATCH_ROW_COUNT * rowLength) {
            block.appendRows(values, start, Math.min(BATCH_ROW_COUNT, (valueCount - start) / rowLength));
        }
        block.startChunk(0);
        return () -> {
            for (Chunk chunk : block.fullChunks) {
                output.write(chunk.bytes(), 0, chunk.length());
            }
        };
    }

    @Override
    public void writeFooter() {}

    /** A typical id needs no escape, and is not worth the regular expressions of {@link CsvWriter#encodeText}. */
    private static byte[] encodeText(byte[] text) {
        boolean isPlain = text.length > 0 && text[0] != '-';
        for (byte character : text) {
            isPlain &= IS_PLAIN_CHARACTER[Byte.toUnsignedInt(character)];
        }
        return isPlain
                ? text
                : CsvWriter.encodeText(new String(text, StandardCharsets.UTF_8)).getBytes(StandardCharsets.UTF_8);
    }

    private static byte[] encodeWithQuotedComment(byte[] text) {
        byte[] encoded = encodeText(text);
        return encoded[0] == '%'
                ? ('"' + new String(encoded, StandardCharsets.UTF_8) + '"').getBytes(StandardCharsets.UTF_8)
                : encoded;
    }

    private static boolean[] listPlainCharacters() {
        boolean[] isPlain = new boolean[1 << Byte.SIZE];
        for (char character = 0; character <= 'z'; character++) {
            isPlain[character] = Character.isLetterOrDigit(character) || "-_.:/".indexOf(character) >= 0;
        }
        return isPlain;
    }

    private final class Block {
        private final SqlType[] types =
                formats.stream().map(format -> format.column().type()).toArray(SqlType[]::new);
        private final Map<Integer, TextCache> cachesByColumn = new HashMap<>();

        /** By VARCHAR column, the texts of the rows that are being appended. */
        private final TextCache.Entry[][] texts = new TextCache.Entry[types.length][];

        private final List<Chunk> fullChunks = new ArrayList<>();
        private byte[] bytes = new byte[0];
        private int length;

        void appendRows(long[] values, int start, int rowCount) {
            for (int column = 0; column < types.length; column++) {
                if (types[column] == SqlType.VARCHAR) {
                    texts[column] = cachesByColumn
                            .computeIfAbsent(
                                    column,
                                    key -> new TextCache(
                                            formats.get(key),
                                            formats.get(key).quotesComments()
                                                    ? CsvEncoder::encodeWithQuotedComment
                                                    : CsvEncoder::encodeText))
                            .findEntries(values, start + column, types.length, rowCount);
                }
            }
            for (int row = 0; row < rowCount; row++) {
                appendRow(values, start + row * types.length, row);
            }
        }

        private void appendRow(long[] values, int offset, int row) {
            for (int column = 0; column < types.length; column++) {
                long value = values[offset + column];
                reserveBytes(MAX_NUMBER_BYTES);
                SqlType type = types[column];
                if (type == SqlType.VARCHAR) {
                    appendField(texts[column][row].getText());
                } else if ((type == SqlType.BIGINT || type == SqlType.INTEGER) && value >= -Long.MAX_VALUE) {
                    appendInteger(value);
                } else if (type == SqlType.DOUBLE && isShortDecimal(Double.longBitsToDouble(value))) {
                    appendShortDecimal(Double.longBitsToDouble(value));
                } else if (!formats.get(column).isNullValue(value)) {
                    appendField(formatNumber(type, value).getBytes(StandardCharsets.US_ASCII));
                }
                bytes[length++] = ',';
            }
            bytes[length - 1] = '\n';
        }

        private static String formatNumber(SqlType type, long value) {
            return switch (type) {
                case BOOLEAN -> Boolean.toString(value != 0);
                case UBIGINT -> Long.toUnsignedString(value);
                case DOUBLE -> Double.toString(Double.longBitsToDouble(value));
                default -> Long.toString(value);
            };
        }

        private void appendField(byte @Nullable [] field) {
            if (field != null) {
                reserveBytes(field.length + 1);
                System.arraycopy(field, 0, bytes, length, field.length);
                length += field.length;
            }
        }

        private void appendInteger(long value) {
            if (value >= 0 && value <= 9) {
                bytes[length++] = (byte) ('0' + value);
                return;
            }
            bytes[length] = '-';
            length += (int) (value >>> (Long.SIZE - 1));
            appendDigits(Math.abs(value));
        }

        /**
         * Returns whether {@link Double#toString} gives no sign, no exponent and at most 8 decimals. No two decimals of up
         * to 15 digits round to the same double, so one that rounds to {@code value} is the shortest.
         */
        private static boolean isShortDecimal(double value) {
            return value >= 1e-3 && value < 1e7 && Math.rint(value * EIGHT_DIGIT_LIMIT) / EIGHT_DIGIT_LIMIT == value;
        }

        private void appendShortDecimal(double value) {
            long scaledValue = (long) Math.rint(value * EIGHT_DIGIT_LIMIT);
            appendInteger(scaledValue / EIGHT_DIGIT_LIMIT);
            reserveBytes(Long.BYTES + 2);
            bytes[length++] = '.';
            long digits = splitDigits(scaledValue % EIGHT_DIGIT_LIMIT);
            LONG_VIEW.set(bytes, length, digits | ZERO_CHARACTERS);
            length += Long.BYTES - Long.numberOfLeadingZeros(digits | 1) / Byte.SIZE;
        }

        private void appendDigits(long value) {
            long digits;
            int skippedCount = 0;
            if (value < EIGHT_DIGIT_LIMIT) {
                digits = splitDigits(value);
                skippedCount = Long.numberOfTrailingZeros(digits | 1L << 56) / Byte.SIZE;
            } else {
                appendDigits(value / EIGHT_DIGIT_LIMIT);
                digits = splitDigits(value % EIGHT_DIGIT_LIMIT);
            }
            reserveBytes(Long.BYTES + 1);
            LONG_VIEW.set(bytes, length, (digits | ZERO_CHARACTERS) >>> (skippedCount * Byte.SIZE));
            length += Long.BYTES - skippedCount;
        }

        /** Returns eight decimal digits, the first in the lowest byte. Each step divides all lanes at once. */
        private static long splitDigits(long value) {
            long quads = value / 10_000 | (value % 10_000) << 32;
            long hundreds = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
            long pairs = hundreds | (quads - 100 * hundreds) << 16;
            long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
            return tens | (pairs - 10 * tens) << 8;
        }

        private void reserveBytes(int byteCount) {
            if (bytes.length - length < byteCount) {
                startChunk(Math.max(byteCount, CHUNK_BYTES));
            }
        }

        void startChunk(int capacity) {
            fullChunks.add(new Chunk(bytes, length));
            bytes = new byte[capacity];
            length = 0;
        }
    }
}
