package io.tickgraph.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    record RangePayload(ByteRanges data) {}

    enum Color {
        RED,
        GREEN
    }

    enum ReorderedColor {
        BLUE,
        GREEN,
        RED
    }

    sealed interface Tree {}

    record Leaf(BlobRef blob) implements Tree {}

    record Branch(List<Tree> children) implements Tree {}

    record Scalars(
            boolean flag,
            byte tiny,
            short small,
            char letter,
            int count,
            long total,
            float ratio,
            double mean,
            Long boxed,
            String text,
            Color color) {}

    record Containers(
            Scalars scalars,
            BitSet bits,
            Set<BlobRef> blobs,
            Map<String, List<Integer>> lists,
            SortedMap<Long, Tree> trees,
            Optional<String> name,
            OptionalLong limit) {}

    record Payloads(byte[] bytes, int[] ints, long[] longs, byte[][] nested) {}

    record OldVersion(int count) {}

    record NewVersion(int count, String text, List<Long> values, Optional<Color> color, OldVersion nested) {}

    record Unsupported(Object value) {}

    sealed interface Original {
        @StoredTag(7)
        record Entry(Level level) implements Original {}

        enum Level {
            @StoredTag(1)
            HIGH
        }
    }

    sealed interface Renamed {
        @StoredTag(7)
        record Item(Rank rank) implements Renamed {}

        enum Rank {
            @StoredTag(1)
            TOP
        }
    }

    private static final BlobRef FIRST_BLOB = new BlobRef("a".repeat(64), 1);
    private static final BlobRef SECOND_BLOB = new BlobRef("b".repeat(64), Long.MAX_VALUE);
    private static final RecordCodec<Containers> CODEC = RecordCodec.create(Containers.class);

    @Test
    void decodesWhatItEncodes() {
        Containers value = createValue(List.of(FIRST_BLOB, SECOND_BLOB));
        assertEquals(value, CODEC.decode(CODEC.encode(value)));
    }

    @Test
    void encodingIsIndependentOfIterationOrder() {
        assertArrayEquals(
                CODEC.encode(createValue(List.of(FIRST_BLOB, SECOND_BLOB))),
                CODEC.encode(createValue(List.of(SECOND_BLOB, FIRST_BLOB))));
    }

    @Test
    void storedFormatIsUnchanged() {
        assertEquals(
                "070b01ff01d804d203ffffffff0fffffffffffffffffff0100000080000000000000f87f0a07"
                        + "6772c3b6c39f650df436940205010002016102020101620001055473d4b001000101780112",
                HexFormat.of().formatHex(CODEC.encode(createValue(List.of()))));
    }

    @Test
    void appendedComponentsDecodeToDefaultsAndAreNeverDropped() {
        var oldCodec = RecordCodec.create(OldVersion.class);
        var newCodec = RecordCodec.create(NewVersion.class);
        var expected = new NewVersion(7, "", List.of(), Optional.empty(), new OldVersion(0));
        assertEquals(expected, newCodec.decode(oldCodec.encode(new OldVersion(7))));
        byte[] newer = newCodec.encode(expected);
        assertThrows(MalformedDataException.class, () -> oldCodec.decode(newer));
    }

    @Test
    void tagsSurviveReorderingAndAdditions() {
        assertEquals(
                ReorderedColor.RED,
                RecordCodec.create(ReorderedColor.class)
                        .decode(RecordCodec.create(Color.class).encode(Color.RED)));
        var branch = new Branch(List.of());
        assertEquals(
                branch,
                RecordCodec.create(Tree.class)
                        .decode(RecordCodec.createForFamilies(Tree.class, List.of(Branch.class))
                                .encode(branch)));
    }

    @Test
    void storedTagsSurviveRenaming() {
        byte[] encoded = RecordCodec.createForStorage(Original.class).encode(new Original.Entry(Original.Level.HIGH));
        assertEquals(
                new Renamed.Item(Renamed.Rank.TOP),
                RecordCodec.createForStorage(Renamed.class).decode(encoded));
    }

    @Test
    void rejectsStoredTypeWithoutTags() {
        for (Class<?> type : List.of(Tree.class, Scalars.class)) {
            var exception = assertThrows(IllegalArgumentException.class, () -> RecordCodec.createForStorage(type));
            assertTrue(exception.toString().contains("needs a @StoredTag"), exception.toString());
        }
    }

    @Test
    void sharesLargeArraysAndDecodesAnySegmentation() {
        var codec = RecordCodec.create(Payloads.class);
        var value = new Payloads(
                new byte[2000], new int[] {1, -2}, LongStream.range(-40, 40).toArray(), new byte[][] {{1}, {}});
        new Random(1).nextBytes(value.bytes());
        assertSame(value.bytes(), codec.encodeSegments(value).get(1).array());
        byte[] encoded = codec.encode(value);
        for (int offset = 0; offset <= encoded.length; offset++) {
            Payloads decoded = codec.decodeSegments(
                    ByteBuffer.wrap(encoded, 0, offset), ByteBuffer.wrap(encoded, offset, encoded.length - offset));
            assertArrayEquals(
                    new Object[] {value.bytes(), value.ints(), value.longs(), value.nested()},
                    new Object[] {decoded.bytes(), decoded.ints(), decoded.longs(), decoded.nested()});
        }
    }

    @Test
    void byteRangesShareLargeRangesAndDecodeAsTheirConcatenation() {
        var source = new byte[100_000];
        new Random(3).nextBytes(source);
        var builder = new ByteRanges.Builder(16);
        ByteBuffer expected = ByteBuffer.allocate(source.length);
        for (int sizeBytes : new int[] {0, 5, 1023, 1024, 0, 70_000, 127, 128}) {
            builder.addSizedRange(source, 7, sizeBytes);
            Varints.writeInt(expected, sizeBytes);
            expected.put(source, 7, sizeBytes);
        }
        var value = new RangePayload(builder.build());
        RecordCodec<RangePayload> codec = RecordCodec.create(RangePayload.class);

        assertEquals(expected.flip(), ByteBuffer.wrap(value.data().toArray()));
        assertEquals(
                expected,
                ByteBuffer.wrap(codec.decode(codec.encode(value)).data().toArray()));
        List<ByteBuffer> segments = codec.encodeSegments(value);
        source[50_000]++;
        assertNotEquals(
                expected,
                ByteBuffer.wrap(codec.decodeSegments(segments.toArray(ByteBuffer[]::new))
                        .data()
                        .toArray()));
    }

    @Test
    void rejectsTruncatedAndExtendedInput() {
        byte[] encoded = CODEC.encode(createValue(List.of(FIRST_BLOB)));
        IntStream.rangeClosed(0, encoded.length + 1)
                .filter(length -> length != encoded.length)
                .mapToObj(length -> Arrays.copyOf(encoded, length))
                .forEach(input -> assertThrows(MalformedDataException.class, () -> CODEC.decode(input)));
    }

    @Test
    void rejectsExcessiveLengthAndDepth() {
        var payloadCodec = RecordCodec.create(Payloads.class);
        assertThrows(MalformedDataException.class, () -> payloadCodec.decode(new byte[] {4, -1, -1, -1, -1, 7}));
        Tree tree = new Leaf(FIRST_BLOB);
        for (int depth = 0; depth < 100; depth++) {
            tree = new Branch(List.of(tree));
        }
        var treeCodec = RecordCodec.create(Tree.class);
        byte[] encoded = treeCodec.encode(tree);
        assertThrows(MalformedDataException.class, () -> treeCodec.decode(encoded));
    }

    @Test
    void mutatedInputIsRejectedOrDecodesToValidValue() {
        var random = new Random(1);
        byte[] encoded = CODEC.encode(createValue(List.of(FIRST_BLOB)));
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 30_000; iteration++) {
            byte[] mutated = encoded.clone();
            random.ints(1 + iteration % 3, 0, mutated.length)
                    .forEach(index -> mutated[index] = (byte) random.nextInt());
            Containers decoded;
            try {
                decoded = CODEC.decode(mutated);
            } catch (MalformedDataException _) {
                rejectedCount++;
                continue;
            }
            assertEquals(decoded, CODEC.decode(CODEC.encode(decoded)));
        }
        assertTrue(rejectedCount > 10_000 && rejectedCount < 30_000, "rejectedCount=" + rejectedCount);
    }

    @Test
    void namesUnsupportedComponentType() {
        var exception = assertThrows(IllegalArgumentException.class, () -> RecordCodec.create(Unsupported.class));
        assertTrue(exception.toString().contains("Unsupported: RecordCodec does not support type=java.lang.Object"));
    }

    private static Containers createValue(List<BlobRef> blobs) {
        var scalars = new Scalars(
                true,
                (byte) -128,
                (short) 300,
                'é',
                Integer.MIN_VALUE,
                Long.MIN_VALUE,
                -0f,
                Double.NaN,
                5L,
                "größe",
                Color.GREEN);
        Tree tree = new Branch(blobs.isEmpty() ? List.of() : List.of(new Leaf(FIRST_BLOB)));
        return new Containers(
                scalars,
                BitSet.valueOf(new long[] {0x105}),
                new LinkedHashSet<>(blobs),
                Map.of("a", List.of(1, -1), "b", List.of()),
                new TreeMap<>(Map.of(-3L, tree)),
                Optional.of("x"),
                OptionalLong.of(9));
    }
}
