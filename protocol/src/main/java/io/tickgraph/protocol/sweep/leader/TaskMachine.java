package io.tickgraph.protocol.sweep.leader;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The cores and the memory that the workers of one machine have for tasks. Runs take their memory first. */
record TaskMachine(String name, List<TaskHost> hosts) {
    int countSlots() {
        return hosts.stream().mapToInt(host -> host.capacity.coreCount()).max().orElse(0);
    }

    /** Returns the running attempts, the one to pre-empt first at the head: the latest of the lowest priority. */
    List<Attempt> listRunning() {
        return streamResponsiveHosts()
                .flatMap(host -> host.listRunning().stream())
                .sorted(Comparator.<Attempt>comparingInt(attempt -> attempt.task.queue.getRank())
                        .thenComparingLong(attempt -> -attempt.startNanos))
                .toList();
    }

    /** Returns a worker that could start {@code task} if only the attempts that {@code isKept} selects were running. */
    Optional<TaskHost> findHost(OpenTask task, Predicate<Attempt> isKept) {
        List<Attempt> kept = listRunning().stream().filter(isKept).toList();
        if (kept.size() >= countSlots()) {
            return Optional.empty();
        }
        long machineBytes = streamResponsiveHosts()
                .mapToLong(host -> host.sumMemoryBytes(isKept))
                .sum();
        return hosts.stream()
                .filter(TaskHost::isAvailable)
                .sorted(Comparator.comparing(host -> !host.hasGraphOf(task.queue)))
                .filter(host -> {
                    List<Attempt> own = kept.stream()
                            .filter(attempt -> attempt.host.equals(host))
                            .toList();
                    boolean sharesGraph = own.stream().anyMatch(attempt -> attempt.task.queue.equals(task.queue));
                    long addedBytes = task.memoryBytes + (sharesGraph ? 0 : task.queue.getSharedBytes());
                    return own.size() < host.getConcurrencyLimit()
                            && host.sumMemoryBytes(isKept) + addedBytes <= getLimitBytes(host)
                            && machineBytes + addedBytes <= getLimitBytes();
                })
                .findFirst();
    }

    /** One thread per task needs no barrier. More use the cores for which the memory, or the sweep, has no further task. */
    int countThreads(TaskHost host, OpenTask task, int clusterSlotCount) {
        int coreCount = host.capacity.coreCount();
        long fittingCount = (getLimitBytes(host) - task.queue.getSharedBytes()) / task.memoryBytes;
        long executionCount = 2L * Math.max(1, task.queue.getPendingCount());
        return Math.clamp(
                Math.max(Math.ceilDiv(coreCount, Math.max(1, fittingCount)), clusterSlotCount / executionCount),
                1,
                coreCount);
    }

    /** Releases idle graph copies, and then pre-empts attempts, until the rest fits beside the runs. */
    void enforceMemoryLimits() {
        hosts.forEach(host -> host.releaseIdleGraphs(exceedsLimit(host)));
        for (Attempt attempt : listRunning()) {
            if (exceedsLimit(attempt.host)) {
                attempt.discardAttempt();
                attempt.host.releaseIdleGraphs(true);
            }
        }
    }

    private boolean exceedsLimit(TaskHost host) {
        return host.sumResidentBytes() > getLimitBytes(host)
                || streamResponsiveHosts().mapToLong(TaskHost::sumResidentBytes).sum() > getLimitBytes();
    }

    private Stream<TaskHost> streamResponsiveHosts() {
        return hosts.stream().filter(TaskHost::isResponsive);
    }

    private static long getLimitBytes(TaskHost host) {
        return host.capacity.memoryLimitBytes() - sumRunBytes(host);
    }

    private long getLimitBytes() {
        return hosts.getFirst().capacity.machineMemoryBytes()
                - hosts.stream().mapToLong(TaskMachine::sumRunBytes).sum();
    }

    private static long sumRunBytes(TaskHost host) {
        return host.capacity.runs().stream()
                .mapToLong(run -> run.memoryBytes() + run.processBytes())
                .sum();
    }
}
