package io.tickgraph.server.raft;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.LogLineage;
import io.tickgraph.server.security.ClusterCredentials;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The files after each operation of Ratis on a log. {@code NAME=FIRST..LAST} is a segment with those entries of term 1,
 * {@code NAME=} one with only a header, and {@code NAME} an empty file.
 */
class SegmentRepairTest {
    private static final String MEMBER_ID = "A_0000000000000001";
    private static final ClusterCredentials CREDENTIALS = ClusterCredentials.generate(List.of());
    private static final TermIndex NO_SNAPSHOT = TermIndex.valueOf(0, -1);

    @TempDir
    Path directory;

    private Path logDirectory = Path.of("");

    @BeforeEach
    void createMemberDirectory() throws IOException {
        Path groupDirectory = directory.resolve(MEMBER_ID).resolve(new UUID(0, CREDENTIALS.clusterId()).toString());
        Files.createDirectories(groupDirectory.resolve("sm"));
        logDirectory = Files.createDirectories(groupDirectory.resolve("current"));
        Files.writeString(logDirectory.resolve("raft-meta"), "term=1\nvotedFor=\n");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            roll: renamed | log_0-9=0..9 | 1 | 9
            roll: created | log_0-9=0..9 log_inprogress_10 | 1 | 9
            roll: header written | log_0-9=0..9 log_inprogress_10= | 1 | 9
            roll: rename lost | log_inprogress_0=0..9 log_inprogress_10=10..11 | 1 | 11
            truncation: marked | truncation-5 log_0-9=0..9 log_10-14=10..14 log_inprogress_15=15..16 | 1 | 16
            truncation: one deleted | truncation-5 log_0-9=0..9 log_10-14=10..14 | 1 | 14
            truncation: first deletion lost | truncation-5 log_0-9=0..9 log_inprogress_15=15..16 | 1 | 9
            truncation: shortened | truncation-5 log_0-9=0..4 | 1 | 4
            truncation: shortened, deletion lost | truncation-5 log_0-9=0..4 log_10-14=10..14 | 1 | 4
            truncation: renamed, size lost | log_0-4=0..9 log_inprogress_5=5..6 | 1 | 6
            truncation: failure ignored | truncation-5 log_0-9=0..9 log_inprogress_5= | 1 | 9
            purge: second deleted | snapshot.1_12 log_0-4=0..4 log_inprogress_10=10..14 | 1 | 14
            installation: renamed | snapshot.2_20 log_0-4=0..4 log_inprogress_5=5..9 | 2 | 20
            installation: segment closed | snapshot.2_20 log_0-4=0..4 log_5-9=5..9 | 2 | 20
            installation: purge lost | snapshot.1_20 log_0-4=0..4 log_inprogress_21=21..22 | 1 | 22
            installation: close lost | snapshot.1_20 log_inprogress_0=0..9 log_inprogress_21=21..22 | 1 | 22
            installation: empty segment | snapshot.2_20 log_0-4=0..4 log_inprogress_5= | 2 | 20
            installation: conflicting log | snapshot.2_20 log_0-4=0..4 log_inprogress_5=5..25 | 2 | 20
            """)
    void memberAppendsAfterACrash(String operation, String files, long lastTerm, long lastIndex) throws Exception {
        writeFiles(files);

        try (Member member = Member.recover(createContext(), MEMBER_ID)) {
            assertEquals(lastIndex + 1, member.getDivision().getRaftLog().getNextIndex(), operation);
            assertEquals(AppendEntriesReplyProto.AppendResult.SUCCESS, appendEntryAfter(member, lastTerm, lastIndex));
        }

        SegmentRepair.repairSegments(
                logDirectory,
                files.startsWith("snapshot.")
                        ? SimpleStateMachineStorage.getTermIndexFromSnapshotFile(new File(files.split(" ", -1)[0]))
                        : NO_SNAPSHOT);
        assertEquals(
                lastIndex + 1,
                new SegmentContent(Files.readAllBytes(listSegments().stream()
                                .filter(file -> file.toString().contains("inprogress"))
                                .findFirst()
                                .orElseThrow()))
                        .getEntries()
                        .getLast()
                        .index());
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "log_0-9=0..4",
        "log_0-4=0..4 log_5-9=",
        "log_0-4=0..4 log_inprogress_10=10..11",
        "log_0-4=0..4 log_inprogress_10=",
        "truncation-8 log_0-9=0..4",
        "snapshot.1_3 log_inprogress_10=10..11"
    })
    void lostEntriesAreRefusedWithoutAChange(String files) throws Exception {
        writeFiles(files);
        List<Path> segments = listSegments();

        assertThrows(
                IOException.class,
                () -> Member.recover(createContext(), MEMBER_ID).close());

        assertEquals(segments, listSegments());
    }

    @Test
    void noFlippedBitIsTakenForATornWrite() throws Exception {
        writeFiles("log_inprogress_0=0..1");
        Path file = logDirectory.resolve("log_inprogress_0");
        byte[] original = Files.readAllBytes(file);
        for (int paddingBytes : new int[] {0, 2048}) {
            for (int bit = 0; bit < Byte.SIZE * original.length; bit += original[bit / Byte.SIZE] == 0 ? 61 : 1) {
                byte[] content = Arrays.copyOf(original, original.length + paddingBytes);
                content[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
                Files.write(file, content);

                assertThrows(
                        IOException.class, () -> SegmentRepair.repairSegments(logDirectory, NO_SNAPSHOT), "bit=" + bit);
            }
        }
    }

    @Test
    void tornWriteIsDiscardedAtEverySector() throws Exception {
        writeFiles("log_inprogress_0=0..0");
        Path file = logDirectory.resolve("log_inprogress_0");
        byte[] acknowledged = Files.readAllBytes(file);
        writeFiles("log_inprogress_0=0..2");
        byte[] complete = Files.readAllBytes(file);
        int entryEnd = new SegmentContent(complete).getEntries().get(1).endOffset();
        for (int offset : new int[] {acknowledged.length, entryEnd / 512 * 512}) {
            byte[] missingSector = Arrays.copyOf(complete, 8192);
            Arrays.fill(missingSector, offset, (offset / 512 + 1) * 512, (byte) 0);
            for (byte[] content : List.of(missingSector, Arrays.copyOf(complete, offset + 1))) {
                Files.write(file, content);

                SegmentRepair.repairSegments(logDirectory, NO_SNAPSHOT);

                assertArrayEquals(acknowledged, Files.readAllBytes(file), "offset=" + offset);
                assertArrayEquals(content, Files.readAllBytes(logDirectory.resolve("last-torn-segment")));
            }
        }
    }

    /** The same bytes result from a flipped bit in an acknowledged entry, so the entry must be kept. */
    @Test
    void completesEntryThatLacksOnlyOneBitOfItsLastByte() throws Exception {
        Path file = logDirectory.resolve("log_inprogress_0");
        byte[] complete = createSegmentWithOneBitInItsLastSector();
        Files.write(file, Arrays.copyOf(Arrays.copyOf(complete, complete.length - 1), 4096));

        SegmentRepair.repairSegments(logDirectory, NO_SNAPSHOT);

        assertArrayEquals(complete, Files.readAllBytes(file));
    }

    private static byte[] createSegmentWithOneBitInItsLastSector() throws IOException {
        for (int attempt = 0; ; attempt++) {
            LogEntryProto.Builder entry = createEntry(1 + attempt / 512, 0).toBuilder();
            entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFrom(new byte[attempt % 512]));
            var output = new ByteArrayOutputStream();
            entry.build().writeDelimitedTo(output);
            var checksum = new CRC32C();
            checksum.update(output.toByteArray());
            ByteBuffer header = SegmentedRaftLogFormat.getHeaderBytebuffer();
            int sizeBytes = header.remaining() + output.size() + Integer.BYTES;
            if (sizeBytes == 513 && Long.bitCount(checksum.getValue() & 0xFF) == 1) {
                return ByteBuffer.allocate(sizeBytes)
                        .put(header)
                        .put(output.toByteArray())
                        .putInt((int) checksum.getValue())
                        .array();
            }
        }
    }

    /** An fsync of the same file would succeed without writing the pages whose first write has failed. */
    @ParameterizedTest
    @CsvSource({"log_inprogress_0", "raft-meta"})
    void recoveryWritesANewCopy(String fileName) throws Exception {
        writeFiles("log_inprogress_0=0..3");
        Path file = logDirectory.resolve(fileName);
        Path original = Files.createLink(directory.resolve("original"), file);

        Member.recover(createContext(), MEMBER_ID).close();

        assertNotEquals(readFileKey(original), readFileKey(file));
        assertArrayEquals(Files.readAllBytes(original), Files.readAllBytes(file));
    }

    @Test
    void corruptLogAllocatesNoWriteBuffer() throws Exception {
        writeFiles("log_0-4=0..4 log_inprogress_5=5..6");
        byte[] content = Files.readAllBytes(logDirectory.resolve("log_0-4"));
        content[40] ^= 1;
        Files.write(logDirectory.resolve("log_0-4"), content);
        long initialBytes = measureDirectBytes();

        for (int attempt = 0; attempt < 8; attempt++) {
            assertThrows(
                    IOException.class,
                    () -> Member.recover(createContext(), MEMBER_ID).close());
        }

        long growthBytes = measureDirectBytes() - initialBytes;
        assertTrue(growthBytes < RatisProperties.MAX_ENTRY_BYTES, "growthBytes=" + growthBytes);
    }

    private static long measureDirectBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }

    private static Object readFileKey(Path file) throws IOException {
        return Objects.requireNonNull(
                Files.readAttributes(file, BasicFileAttributes.class).fileKey());
    }

    private List<Path> listSegments() throws IOException {
        try (Stream<Path> files = Files.list(logDirectory)) {
            return files.filter(file -> file.getFileName().toString().startsWith("log_"))
                    .sorted()
                    .toList();
        }
    }

    private void writeFiles(String descriptions) throws IOException {
        for (String description : descriptions.split(" ", -1)) {
            String[] fields = description.split("=|\\.\\.", -1);
            if (description.startsWith("snapshot.")) {
                var state = new EncodedState(LogLineage.EMPTY, new byte[0]);
                new SnapshotFile(createEntry(1, 0), state)
                        .writeTo(logDirectory.resolveSibling("sm").resolve(description), CREDENTIALS.clusterId());
            } else if (fields.length == 1) {
                Files.createFile(logDirectory.resolve(description));
            } else {
                try (var output = new SegmentedRaftLogOutputStream(
                        logDirectory.resolve(fields[0]).toFile(), false, 1 << 20, 4096, ByteBuffer.allocate(1 << 16))) {
                    long lastIndex = fields.length == 3 ? Long.parseLong(fields[2]) : -1;
                    for (long index = fields.length == 3 ? Long.parseLong(fields[1]) : 0; index <= lastIndex; index++) {
                        output.write(createEntry(1, index));
                    }
                }
            }
        }
    }

    /** The first entry is a configuration. The others contain a sector of zeros. */
    private static LogEntryProto createEntry(long term, long index) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
        if (index == 0) {
            entry.getConfigurationEntryBuilder().addPeersBuilder().setId(ByteString.copyFromUtf8("leader"));
        } else {
            entry.getStateMachineLogEntryBuilder()
                    .setLogData(ByteString.copyFrom(new byte[1100]))
                    .setClientId(ClientId.valueOf(new UUID(1, 1)).toByteString());
        }
        return entry.build();
    }

    private static AppendEntriesReplyProto.AppendResult appendEntryAfter(Member member, long term, long index)
            throws Exception {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(MemberTest.createHeader(member, "leader").setCallId(1))
                .setLeaderTerm(2)
                .setLeaderCommit(-1)
                .setInitializing(true)
                .setPreviousLog(TermIndex.valueOf(term, index).toProto())
                .addEntries(createEntry(2, index + 1));
        var call = new PeerRequest.RatisCall(
                MEMBER_ID,
                PeerRequest.RatisCall.Method.APPEND_ENTRIES,
                request.build().toByteArray());
        return AppendEntriesReplyProto.parseFrom(member.handleCall(call)).getResult();
    }

    private RaftContext createContext() {
        return MemberTest.createContext(directory, CREDENTIALS);
    }
}
