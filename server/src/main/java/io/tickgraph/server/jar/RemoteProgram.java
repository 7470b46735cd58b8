package io.tickgraph.server.jar;

import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.global.DeclaredPlan;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A program in a child process, which starts on first use and again after a crash. */
final class RemoteProgram implements ShardProgram {
    private final JarSupervisor supervisor;
    private final Request.LoadProgram loadRequest;
    private final CrashHistory crashes = new CrashHistory();
    private final MemoryAccount memory;
    private final AtomicInteger executorCount = new AtomicInteger();
    private volatile @Nullable ProgramSession session;
    private volatile boolean isClosed;
    private boolean isLoaded;

    RemoteProgram(JarSupervisor supervisor, MemoryAccount memory, Request.LoadProgram loadRequest) {
        this.memory = memory;
        this.supervisor = supervisor;
        this.loadRequest = loadRequest;
    }

    @Override
    public GlobalPlan getGlobalPlan() {
        return DeclaredPlan.decodePlan(
                ((Reply.Plan) openSession().executeRequest(new Request.GetGlobalPlan())).encoded());
    }

    @Override
    public long estimateStateBytes(int shard) {
        return openSession().requestNumber(new Request.EstimateStateBytes(shard));
    }

    @Override
    public long estimateMemoryBytes(int shard) {
        return openSession().requestNumber(new Request.EstimateMemoryBytes(shard));
    }

    @Override
    public ShardExecutor createExecutor(int shard, MemorySegment shardFile) {
        return new RemoteExecutor(openSession(), executorCount.getAndIncrement(), shard, shardFile);
    }

    /** Takes no lock, because {@link #openSession} holds it while the model is being configured. */
    @Override
    public void stopExecutors() {
        isClosed = true;
        releaseProcess();
    }

    @Override
    public void releaseProcess() {
        ProgramSession current = session;
        if (current != null) {
            current.stopProcess();
        }
        supervisor.limit.releaseAccount(memory);
    }

    @Override
    public long getPeakProcessBytes() {
        return memory.peakBytes.get();
    }

    @Override
    public void setProcessRank(int rank) {
        memory.rank = rank;
    }

    private synchronized ProgramSession openSession() {
        if (isClosed) {
            throw new ExecutorLostException("The model's process was stopped", ExecutorLostException.Kind.TRANSIENT);
        }
        ProgramSession current = session;
        ExecutorLostException loss = current == null ? null : current.getLoss();
        if (loss != null && loss.isRecurrent()) {
            throw loss;
        }
        if (current == null || loss != null) {
            current = new ProgramSession(supervisor.startProcess(memory), crashes);
            session = current;
            isLoaded = false;
            if (isClosed) {
                releaseProcess();
            }
        }
        if (!isLoaded) {
            current.executeRequest(loadRequest);
            isLoaded = true;
        }
        return current;
    }
}
