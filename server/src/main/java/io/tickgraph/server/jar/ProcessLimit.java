package io.tickgraph.server.jar;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The limit for child processes that a worker reports to the leader. The machine or container may run out of memory below
 * the configured one. A kill by the kernel then lowers it, so that the leader pre-empts a run. Thread-safe.
 */
final class ProcessLimit {
    /** The shortage may have had a cause outside the worker. */
    static final Duration REDUCTION_DURATION = Duration.ofMinutes(10);

    final long maxBytes;
    final LongSupplier kernelKillCount;

    /** The programs of first executions that have or had a process, and those of second executions. */
    private final List<Set<MemoryAccount>> accountGroups = List.of(new HashSet<>(), new HashSet<>());

    /** Those whose process was killed beside runs without one. The limit is 0 until they are released. */
    private final Set<MemoryAccount> killedAccounts = new HashSet<>();

    private final LongSupplier clock;
    private long reducedBytes;
    private long reductionNanos;

    ProcessLimit(long maxBytes, LongSupplier kernelKillCount, LongSupplier clock) {
        this.maxBytes = maxBytes;
        this.kernelKillCount = kernelKillCount;
        this.clock = clock;
        reducedBytes = maxBytes;
        reductionNanos = clock.getAsLong();
    }

    /** Returns how many processes the kernel has killed for lack of memory, also in a control group; or 0 if unknown. */
    static long readKernelKillCount() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/vmstat"))) {
            return lines.filter(line -> line.startsWith("oom_kill "))
                    .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                    .sum();
        } catch (IOException | UncheckedIOException _) {
            return 0;
        }
    }

    synchronized long getCurrentBytes() {
        if (!killedAccounts.isEmpty()) {
            return 0;
        }
        return clock.getAsLong() - reductionNanos < REDUCTION_DURATION.toNanos() ? reducedBytes : maxBytes;
    }

    synchronized void addAccount(MemoryAccount account) {
        accountGroups.get(account.isSecond ? 1 : 0).add(account);
    }

    synchronized void releaseAccount(MemoryAccount account) {
        accountGroups.forEach(accounts -> accounts.remove(account));
        killedAccounts.remove(account);
        account.peakBytes.set(0);
    }

    /** Lowers the limit below the present use. Returns false if the machine has only one run, so that this would not help. */
    synchronized boolean tryReduce() {
        long usedBytes = accountGroups.stream()
                .filter(accounts -> accounts.size() > 1)
                .mapToLong(accounts -> accounts.stream()
                        .mapToLong(account -> account.peakBytes.get())
                        .sum())
                .max()
                .orElse(0);
        if (usedBytes == 0) {
            List<MemoryAccount> accounts = accountGroups.stream()
                    .flatMap(Set::stream)
                    .filter(MemoryAccount::isMachineShared)
                    .toList();
            killedAccounts.addAll(accounts);
            return !accounts.isEmpty();
        }
        reducedBytes = Math.min(getCurrentBytes(), usedBytes - usedBytes / 8);
        reductionNanos = clock.getAsLong();
        return true;
    }
}
