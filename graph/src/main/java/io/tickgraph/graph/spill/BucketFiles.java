package io.tickgraph.graph.spill;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;

/** Distributes records over temporary files, each of which is later processed in memory. */
public final class BucketFiles {
    private final WordFile[] buckets;

    public BucketFiles(SpillDirectory directory, int bucketCount) {
        buckets = new WordFile[bucketCount];
        Arrays.setAll(buckets, _ -> new WordFile(directory));
    }

    public WordFile getBucket(int bucket) {
        return buckets[bucket];
    }

    public Appender openAppender() {
        return new Appender();
    }

    /** Buffers one task's words and appends them on close, contiguously in each bucket. Not thread-safe. */
    public final class Appender implements Closeable {
        private final LongArrayList[] buffers = new LongArrayList[buckets.length];

        private Appender() {
            Arrays.setAll(buffers, _ -> new LongArrayList());
        }

        public void addWord(int bucket, long word) {
            buffers[bucket].add(word);
        }

        public void addRecord(int bucket, long[] words, int offset, int width) {
            for (int index = 0; index < width; index++) {
                addWord(bucket, words[offset + index]);
            }
        }

        @Override
        public void close() throws IOException {
            // Each appender starts at another bucket, so that threads do not queue on the same file.
            int firstBucket = System.identityHashCode(this) % Math.max(1, buckets.length);
            for (int index = 0; index < buckets.length; index++) {
                int bucket = (firstBucket + index) % buckets.length;
                if (!buffers[bucket].isEmpty()) {
                    buckets[bucket].appendWords(buffers[bucket].elements(), buffers[bucket].size());
                }
            }
        }
    }
}
