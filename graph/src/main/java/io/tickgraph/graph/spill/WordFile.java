package io.tickgraph.graph.spill;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A temporary file of 64-bit words in native byte order. Thread-safe, and holds no file descriptor between calls. */
public final class WordFile {
    private static final int BUFFER_WORD_COUNT = 1 << 15;
    private static final ThreadLocal<ByteBuffer> BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocate(BUFFER_WORD_COUNT * Long.BYTES).order(ByteOrder.nativeOrder()));

    private final Path path;
    private long wordCount;

    WordFile(SpillDirectory directory) {
        path = directory.allocatePath();
    }

    public synchronized long getWordCount() {
        return wordCount;
    }

    synchronized void appendWords(long[] words, int count) throws IOException {
        ByteBuffer buffer = BUFFER.get();
        try (var channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            for (int offset = 0; offset < count; offset += BUFFER_WORD_COUNT) {
                int length = Math.min(BUFFER_WORD_COUNT, count - offset);
                buffer.clear().limit(length * Long.BYTES).asLongBuffer().put(words, offset, length);
                while (buffer.hasRemaining()) {
                    channel.write(buffer);
                }
            }
        }
        wordCount += count;
    }

    public synchronized long[] readWords() throws IOException {
        long[] words = new long[Math.toIntExact(wordCount)];
        if (wordCount == 0) {
            return words;
        }
        ByteBuffer buffer = BUFFER.get();
        try (var input = new DataInputStream(Files.newInputStream(path))) {
            for (int offset = 0; offset < words.length; offset += BUFFER_WORD_COUNT) {
                int length = Math.min(BUFFER_WORD_COUNT, words.length - offset);
                input.readFully(buffer.array(), buffer.arrayOffset(), length * Long.BYTES);
                buffer.clear().asLongBuffer().get(words, offset, length);
            }
        }
        return words;
    }

    /** Returns the words and empties the file, which releases its disk space. */
    public synchronized long[] removeWords() throws IOException {
        long[] words = readWords();
        Files.deleteIfExists(path);
        wordCount = 0;
        return words;
    }
}
