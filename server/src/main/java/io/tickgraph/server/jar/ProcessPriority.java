package io.tickgraph.server.jar;

import io.tickgraph.server.transport.ThreadScheduling;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.function.IntPredicate;

/** Deprioritizes a child JVM's own threads, such as its compilers and collectors, together with its run. Thread-safe. */
public final class ProcessPriority {
    private final Path threadsDirectory;
    private final IntPredicate servesConnection;
    private ThreadScheduling scheduling = ThreadScheduling.DEFAULT;

    /** {@code servesConnection} selects the kernel ids of the threads that have their caller's priority instead. */
    ProcessPriority(Path threadsDirectory, IntPredicate servesConnection) {
        this.threadsDirectory = threadsDirectory;
        this.servesConnection = servesConnection;
    }

    /** Follows the priority of the run's compute threads, and returns that of the process. */
    synchronized ThreadScheduling recordCall(ThreadScheduling caller) {
        ThreadScheduling expected =
                caller.isDeprioritized() ? ThreadScheduling.DEPRIORITIZED : ThreadScheduling.DEFAULT;
        if (caller.isCompute() && !expected.equals(scheduling) && ThreadScheduling.canRaisePriority()) {
            scheduling = expected;
            applyToThreads(threadsDirectory, scheduling, servesConnection);
        }
        return scheduling;
    }

    /** A new thread inherits its creator's priority, so the scan repeats until it finds none. */
    public static void applyToThreads(Path threadsDirectory, ThreadScheduling scheduling, IntPredicate isExempt) {
        var threadIds = new HashSet<Integer>();
        for (int previousCount = -1; threadIds.size() > previousCount; ) {
            previousCount = threadIds.size();
            try (var directories = Files.newDirectoryStream(threadsDirectory)) {
                for (Path directory : directories) {
                    int threadId = Integer.parseInt(String.valueOf(directory.getFileName()));
                    if (threadIds.add(threadId) && !isExempt.test(threadId)) {
                        scheduling.applyPriority(threadId);
                    }
                }
            } catch (IOException | DirectoryIteratorException processHasEnded) {
                return;
            }
        }
    }
}
