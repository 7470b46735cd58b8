package io.tickgraph.server.raft;

import java.util.Arrays;
import java.util.List;

/** Tells a member that waits for a stalled disk from one that Ratis has deadlocked, which no method of Ratis does. */
final class DiskWaits {
    private static final List<String> FILE_CLASS_PREFIXES =
            List.of("sun.nio.fs.", "sun.nio.ch.FileChannelImpl", "java.io.File", "java.io.RandomAccessFile");

    private DiskWaits() {}

    static boolean isAnyRatisThreadWaiting() {
        return Thread.getAllStackTraces().values().stream().anyMatch(DiskWaits::isFileOperationOfRatis);
    }

    private static boolean isFileOperationOfRatis(StackTraceElement[] stack) {
        List<String> classNames =
                Arrays.stream(stack).map(StackTraceElement::getClassName).toList();
        return classNames.stream().anyMatch(name -> FILE_CLASS_PREFIXES.stream().anyMatch(name::startsWith))
                && classNames.stream()
                        .anyMatch(name -> name.startsWith("org.apache.ratis.") || name.equals(Member.class.getName()));
    }
}
