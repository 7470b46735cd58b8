package io.tickgraph.simulation;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.Engine;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.TickResult;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Registers each open executor in {@code closers}, because a simulated kill does not free a process's memory. */
final class TrackingEngine implements Engine {
    /** The shard whose next tick, on any executor, gets {@link #miscalculation}; or -1. */
    int miscalculatingShard = -1;

    Miscalculation miscalculation = Miscalculation.DIGEST;

    /** Selects the numbers of the programs whose every tick has a wrong first count, as after a bit flip in a parameter. */
    IntPredicate isProgramDamaged = _ -> false;

    /** Is asked for each executed tick whether the CPU of the given machine computes a wrong first count. */
    Predicate<String> isMiscalculating = _ -> false;

    /** Is asked for each executed tick whether it throws a model exception on the given machine. */
    Predicate<String> isThrowing = _ -> false;

    /** Is asked for each executed tick whether the given machine computes a wrong number of applied signals. */
    Predicate<String> hasWrongSignalTotal = _ -> false;

    private final Map<Integer, String> machinesByProgram = new HashMap<>();

    /** Whether the next tick with output rows, on any executor, loses them. No digest or counter shows that. */
    boolean omitsNextRows;

    /** The shard whose next new tick or setup round reports a wrong first count, as after a bit flip; or -1. */
    int miscountingShard = -1;

    /** Whether {@code verifyState} then fails. Otherwise the count stands for an irreproducible result of a jar. */
    boolean isMiscountDetectable = true;

    /** The shard whose next new tick throws a model exception; or -1. */
    int throwingShard = -1;

    /** Whether the next new executor gets a flipped bit in its graph copy in its first tick, and so throws a model exception. */
    boolean damagesNextGraphCopy;

    /** Thrown by each of the next {@link #failureCount} calls of {@link #failingMethodName} on an executor of shard 0. */
    Exception failure = new InjectedException();

    String failingMethodName = "";
    int failureCount;

    /** The number of next calls of {@link #loadProgram} that fail. */
    int programFailureCount;

    /** The tick that has reported the wrong count or thrown. */
    int miscountedTick = -1;

    /** Whether {@code verifyState} has failed on the executor that reported the wrong count. */
    boolean hasDetectedMiscount;

    /** The tick whose tasks never return, or -1; and the shards for which that holds. */
    int blockedTick = -1;

    IntPredicate isShardBlocked = _ -> true;

    /** Whether the early work of {@link #blockedTick} blocks too. */
    boolean blocksEarlyWork;

    private boolean hasBlockedCall;

    /** From this tick on, the digest of shard 0 depends on the program that executes it, as on a jar's JVM. */
    int firstIrreproducibleTick = Integer.MAX_VALUE;

    /** The tick whose first count grows each time that the program executes it for any shard, as with a static counter; or -1. */
    int staticStateTick = -1;

    /** Whether the second execution of each tick of shard 0, and no other, has a wrong first count. */
    boolean miscountsSecondExecutions;

    private final Map<Integer, Integer> executionCountsByTick = new HashMap<>();
    private final Map<Integer, Integer> staticCountsByProgram = new HashMap<>();

    /** By shard and tick, the numbers of the programs that have executed it. */
    private final Map<List<Integer>, BitSet> programsByShardTick = new HashMap<>();

    /** The memory of a program's process, from its first executor until it is released; and the workers' limit. */
    long processBytes;

    long processLimitBytes = Long.MAX_VALUE;

    /** If positive, the estimated heap of every executor. */
    long executorHeapBytes;

    /** The output of every shard in the ticks that are keys, in place of the model's. */
    final Map<Integer, byte[]> outputsByTick = new HashMap<>();

    /** The numbers of the programs that have a process. */
    final BitSet startedPrograms = new BitSet();

    /** The ticks that an executor has executed and then captured. */
    final BitSet capturedTicks = new BitSet();

    /** The ticks of shard 0 that an executor has cross-checked. */
    final BitSet crossCheckedTicks = new BitSet();

    /** If positive, the estimated memory of every open capture. */
    long captureBytes;

    /** The ticks that executors of shard 0 have executed while they had an open capture, and their captures. */
    int overlappingTickCount;

    int captureCount;
    int setupTermCount;
    int programCount;
    int stoppedProgramCount;
    private @Nullable ShardExecutor miscountingExecutor;
    private final Engine engine;
    private final Set<Runnable> closers;
    private final List<OpenExecutor> openExecutors = new ArrayList<>();

    enum Miscalculation {
        /** A digest that is not that of the state, as from a faulty CPU. A capture of the tick reveals it as corruption. */
        DIGEST,
        /** A different digest that a capture of the tick confirms, as from a jar that has computed another state. */
        STATE,
        /** A different first count. */
        COUNT
    }

    /** An unchecked exception of no type that a worker knows. */
    static final class InjectedException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private record OpenExecutor(int shard, MemorySegment shardFile, Runnable closer) {}

    private interface Interceptor {
        Object replaceResult(String methodName, Object[] arguments, Object result) throws Exception;
    }

    TrackingEngine(Engine engine, Set<Runnable> closers) {
        this.engine = engine;
        this.closers = closers;
    }

    /** Returns this engine for a worker on {@code machine}. */
    Engine bindToMachine(String machine) {
        return interceptCalls(Engine.class, this, (methodName, _, result) -> {
            if (methodName.equals("loadProgram")) {
                machinesByProgram.put(programCount, machine);
            }
            return result;
        });
    }

    boolean hasOpenExecutor(int shard) {
        return openExecutors.stream().anyMatch(open -> open.shard() == shard);
    }

    /** Returns the memory from which the oldest open executor of {@code shard} reads its graph. */
    MemorySegment getShardFile(int shard) {
        return openExecutors.stream()
                .filter(open -> open.shard() == shard)
                .findFirst()
                .orElseThrow()
                .shardFile();
    }

    /** Returns whether a call since the last invocation stands for one that never returns. */
    boolean takeBlockedCall() {
        boolean result = hasBlockedCall;
        hasBlockedCall = false;
        return result;
    }

    /** Returns how many programs, each of which stands for a JVM, have executed {@code tick} of {@code shard}. */
    int countPrograms(int shard, int tick) {
        return programsByShardTick
                .getOrDefault(List.of(shard, tick), new BitSet())
                .cardinality();
    }

    @Override
    public ShardProgram loadProgram(String scenarioJson, String graphManifestJson, byte[] modelJar) {
        if (programFailureCount > 0) {
            programFailureCount--;
            throw new InjectedException();
        }
        int programNumber = ++programCount;
        return interceptCalls(
                ShardProgram.class,
                engine.loadProgram(scenarioJson, graphManifestJson, modelJar),
                (methodName, arguments, result) -> {
                    stoppedProgramCount += methodName.equals("stopExecutors") ? 1 : 0;
                    switch (methodName) {
                        case "createExecutor" -> startedPrograms.set(programNumber);
                        case "releaseProcess", "stopExecutors" -> startedPrograms.clear(programNumber);
                        case "getPeakProcessBytes" -> {
                            return startedPrograms.get(programNumber) ? processBytes : 0L;
                        }
                        case "estimateExecutorHeapBytes" -> {
                            return executorHeapBytes > 0 ? executorHeapBytes : result;
                        }
                        default -> {}
                    }
                    return methodName.equals("createExecutor")
                            ? trackExecutor(
                                    (ShardExecutor) result,
                                    (int) arguments[0],
                                    (MemorySegment) arguments[1],
                                    programNumber)
                            : result;
                });
    }

    @Override
    public long getProcessLimitBytes() {
        return processLimitBytes;
    }

    @Override
    public GlobalPlan decodeGlobalPlan(byte[] encoded) {
        return engine.decodeGlobalPlan(encoded);
    }

    private ShardExecutor trackExecutor(ShardExecutor executor, int shard, MemorySegment shardFile, int programNumber) {
        var open = new OpenExecutor(shard, shardFile, executor::close);
        openExecutors.add(open);
        closers.add(open.closer());
        var lastTick = new AtomicInteger(Integer.MIN_VALUE);
        var hasDifferentState = new AtomicBoolean();
        var isCaptureOpen = new AtomicBoolean();
        var isCrossChecking = new AtomicBoolean();
        boolean damagesGraphCopy = damagesNextGraphCopy;
        damagesNextGraphCopy = false;
        return interceptCalls(ShardExecutor.class, executor, (methodName, arguments, result) -> {
            if (damagesGraphCopy && result instanceof TickResult) {
                shardFile.set(ValueLayout.JAVA_BYTE, 0, (byte) (shardFile.get(ValueLayout.JAVA_BYTE, 0) ^ 1));
                throw new ModelException("Injected result of a damaged graph copy of shard=" + shard, null);
            }
            if (shard == 0 && failureCount > 0 && methodName.equals(failingMethodName)) {
                failureCount--;
                throw failure;
            }
            if (shard == 0 && captureBytes > 0) {
                if (result instanceof StateCapture capture) {
                    captureCount++;
                    isCaptureOpen.set(true);
                    return interceptCalls(StateCapture.class, capture, (_, _, value) -> {
                        isCaptureOpen.set(false);
                        return value;
                    });
                } else if (methodName.equals("estimateCaptureBytes")) {
                    return isCaptureOpen.get() ? captureBytes : 0L;
                }
                overlappingTickCount += isCaptureOpen.get() && methodName.equals("executeTick") ? 1 : 0;
            }
            if (methodName.equals("setCrossChecking")) {
                isCrossChecking.set((boolean) arguments[0]);
            } else if (methodName.equals("executeTick")) {
                if (shard == 0 && isCrossChecking.get()) {
                    crossCheckedTicks.set((int) arguments[0]);
                }
                lastTick.set((int) arguments[0]);
                hasDifferentState.set(false);
                hasBlockedCall |= lastTick.get() == blockedTick && isShardBlocked.test(shard);
            } else if (methodName.equals("captureState") && lastTick.get() >= 0) {
                capturedTicks.set(lastTick.get());
            } else if (methodName.equals("prepareNextTick") && blocksEarlyWork) {
                hasBlockedCall |= lastTick.get() + 1 == blockedTick && isShardBlocked.test(shard);
            }
            setupTermCount += methodName.equals("computeSetup") ? 1 : 0;
            boolean isNewTick = !programsByShardTick.containsKey(List.of(shard, lastTick.get()));
            if (result instanceof TickResult tick) {
                programsByShardTick
                        .computeIfAbsent(List.of(shard, lastTick.get()), _ -> new BitSet())
                        .set(programNumber);
                byte[] output = outputsByTick.get(lastTick.get());
                if (output != null) {
                    return copyResult(tick, tick.digest(), tick.contributions(), output.clone());
                }
                String machine = machinesByProgram.getOrDefault(programNumber, "");
                if (isThrowing.test(machine)) {
                    throw new ModelException("Injected failure on " + machine, null);
                }
                if (hasWrongSignalTotal.test(machine)) {
                    return new TickResult(
                            tick.outbox(),
                            tick.digest(),
                            tick.auxiliaryHash(),
                            tick.contributions(),
                            tick.nextWakeTick(),
                            tick.signalsSent(),
                            tick.signalsApplied() + 1,
                            tick.output());
                }
                if (isProgramDamaged.test(programNumber) || isMiscalculating.test(machine)) {
                    return addToFirstCount(tick, 1);
                }
                if (miscountsSecondExecutions
                        && shard == 0
                        && executionCountsByTick.merge(lastTick.get(), 1, Integer::sum) == 2) {
                    return addToFirstCount(tick, 1);
                }
                if (omitsNextRows && tick.output().length > 0) {
                    omitsNextRows = false;
                    return copyResult(tick, tick.digest(), tick.contributions(), new byte[0]);
                }
                if (lastTick.get() == staticStateTick) {
                    int earlierCount = staticCountsByProgram.merge(programNumber, 1, Integer::sum) - 1;
                    return addToFirstCount(tick, earlierCount);
                }
                if (shard == 0 && lastTick.get() >= firstIrreproducibleTick) {
                    return copyResult(tick, tick.digest() + programNumber, tick.contributions());
                }
            }
            if (methodName.equals("close")) {
                openExecutors.remove(open);
                closers.remove(open.closer());
            } else if (result instanceof TickResult tick && shard == miscalculatingShard) {
                miscalculatingShard = -1;
                hasDifferentState.set(miscalculation == Miscalculation.STATE);
                return miscalculation == Miscalculation.COUNT
                        ? addToFirstCount(tick, 1)
                        : copyResult(tick, tick.digest() ^ 1, tick.contributions());
            } else if (result instanceof StateCapture capture && hasDifferentState.get()) {
                return interceptCalls(
                        StateCapture.class,
                        capture,
                        (name, _, value) -> name.equals("writeTo") ? (Object) ((long) value ^ 1) : value);
            } else if (result instanceof TickResult && shard == throwingShard && isNewTick) {
                throwingShard = -1;
                miscountedTick = lastTick.get();
                throw new ModelException("Injected failure in shard=" + shard, null);
            } else if (result instanceof TickResult tick && shard == miscountingShard && isNewTick) {
                miscountingShard = -1;
                miscountingExecutor = executor;
                miscountedTick = lastTick.get();
                return addToFirstCount(tick, 1);
            } else if (methodName.equals("computeSetup") && shard == miscountingShard) {
                miscountingShard = -1;
                miscountingExecutor = executor;
                ((long[]) result)[0]++;
            } else if (methodName.equals("verifyState")
                    && executor.equals(miscountingExecutor)
                    && isMiscountDetectable) {
                hasDetectedMiscount = true;
                throw new CorruptStateException("The memory of shard=" + shard + " is corrupt");
            }
            return result;
        });
    }

    private static TickResult addToFirstCount(TickResult tick, int increment) {
        long[] contributions = tick.contributions().clone();
        contributions[0] += increment;
        return copyResult(tick, tick.digest(), contributions);
    }

    private static TickResult copyResult(TickResult tick, long digest, long[] contributions) {
        return copyResult(tick, digest, contributions, tick.output());
    }

    private static TickResult copyResult(TickResult tick, long digest, long[] contributions, byte[] output) {
        return new TickResult(
                tick.outbox(),
                digest,
                tick.auxiliaryHash(),
                contributions,
                tick.nextWakeTick(),
                tick.signalsSent(),
                tick.signalsApplied(),
                output);
    }

    private static <T> T interceptCalls(Class<T> type, T target, Interceptor interceptor) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return interceptor.replaceResult(method.getName(), arguments, method.invoke(target, arguments));
                    } catch (InvocationTargetException exception) {
                        throw exception.getCause();
                    }
                }));
    }
}
