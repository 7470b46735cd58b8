package io.tickgraph.server.jar;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.engine.IsolatedExecutor;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.TickResult;
import io.tickgraph.storage.DiskStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;

/** Forwards each call to an executor in a child process. */
final class RemoteExecutor implements IsolatedExecutor {
    private final ProgramSession session;
    private final int executorId;
    private final long memoryBytes;
    private boolean isCrossChecking;
    private boolean isClosed;

    /** The event loop closes captures and must not wait for the child, so the executor's next call tells the child. */
    private volatile boolean hasClosedCapture;

    RemoteExecutor(ProgramSession session, int executorId, int shard, MemorySegment graphFile) {
        this.session = session;
        this.executorId = executorId;
        memoryBytes = graphFile.byteSize() + session.requestNumber(new Request.EstimateMemoryBytes(shard));
        try {
            session.executeRequest(
                    new Request.CreateExecutor(executorId, shard, graphFile.byteSize()),
                    DiskStreams.openInput(graphFile),
                    OutputStream.nullOutputStream());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        session.process.executorBytes.addAndGet(memoryBytes);
    }

    @Override
    public long[] computeSetup(long[] globals) {
        return ((Reply.Numbers)
                        session.executeRequest(prepareRequest(new Request.ComputeSetup(globals, isCrossChecking))))
                .values();
    }

    @Override
    public TickResult executeTick(int tick, long[] globals, BatchSet inbox) {
        var reply = (Reply.Tick)
                session.executeRequest(prepareRequest(new Request.ExecuteTick(tick, globals, inbox, isCrossChecking)));
        session.crashes.recordTick(tick);
        return reply.result();
    }

    /** The request of the next tick or setup round carries the setting. */
    @Override
    public void setCrossChecking(boolean isEnabled) {
        isCrossChecking = isEnabled;
    }

    @Override
    public void prepareNextTick() {
        session.executeRequest(prepareRequest(new Request.PrepareNextTick()));
    }

    @Override
    public void verifyState() {
        session.executeRequest(prepareRequest(new Request.VerifyState()));
    }

    @Override
    public boolean verifyGraphCopy() {
        return session.requestNumber(new Request.VerifyGraphCopy(executorId)) == 1;
    }

    @Override
    public long computeFullDigest() {
        return session.requestNumber(prepareRequest(new Request.ComputeFullDigest()));
    }

    @Override
    public StateCapture captureState(boolean includeVertexIds) {
        session.executeRequest(prepareRequest(new Request.CaptureState(includeVertexIds)));
        return new StateCapture() {
            @Override
            public long writeTo(OutputStream output) throws IOException {
                Reply reply = session.executeRequest(
                        new Request.WriteCapture(executorId), InputStream.nullInputStream(), output);
                return ((Reply.Numbers) reply).values()[0];
            }

            @Override
            public void close() {
                hasClosedCapture = true;
            }
        };
    }

    @Override
    public long estimateCaptureBytes() {
        return session.requestNumber(prepareRequest(new Request.EstimateCaptureBytes()));
    }

    @Override
    public void limitCaptureBytes(long limitBytes) {
        session.executeRequest(prepareRequest(new Request.LimitCaptureBytes(limitBytes)));
    }

    @Override
    public void restoreState(InputStream input) throws IOException {
        session.executeRequest(prepareRequest(new Request.RestoreState()), input, OutputStream.nullOutputStream());
    }

    @Override
    public void flipStateBit(long bitIndex) {
        session.executeRequest(prepareRequest(new Request.FlipStateBit(bitIndex)));
    }

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try {
            session.executeRequest(prepareRequest(new Request.CloseExecutor()));
        } catch (ExecutorLostException _) {
            // The executor's memory was freed with its process.
        }
        session.process.executorBytes.addAndGet(-memoryBytes);
    }

    private Request prepareRequest(Request.ExecutorCall call) {
        if (hasClosedCapture) {
            hasClosedCapture = false;
            session.executeRequest(new Request.CallExecutor(executorId, new Request.CloseCapture()));
        }
        return new Request.CallExecutor(executorId, call);
    }
}
