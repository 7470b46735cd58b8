package io.tickgraph.server.jar;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.storage.RecordCodec;

/** A message from a worker to its child process. Most correspond to a method of the engine's interfaces. */
sealed interface Request {
    RecordCodec<Request> CODEC = RecordCodec.create(Request.class);

    record LoadProgram(String scenarioJson, String graphManifestJson, byte[] modelJar) implements Request {}

    record Ping() implements Request {}

    record GetGlobalPlan() implements Request {}

    record EstimateStateBytes(int shard) implements Request {}

    record EstimateMemoryBytes(int shard) implements Request {}

    /** The request's input is the graph file. */
    record CreateExecutor(int executorId, int shard, long graphFileBytes) implements Request {}

    record CallExecutor(int executorId, ExecutorCall call) implements Request {}

    /** Runs concurrently with the executor's calls. */
    record WriteCapture(int executorId) implements Request {}

    /** Runs concurrently with the executor's calls. The result is 1 if the copy is unchanged. */
    record VerifyGraphCopy(int executorId) implements Request {}

    /** Answers {@link Reply.InputNeeded}; {@code content} is empty at the end of the input. */
    record Input(byte[] content) implements Request {}

    sealed interface ExecutorCall {}

    record ComputeSetup(long[] globals, boolean isCrossChecking) implements ExecutorCall {}

    record ExecuteTick(int tick, long[] globals, BatchSet inbox, boolean isCrossChecking) implements ExecutorCall {}

    record PrepareNextTick() implements ExecutorCall {}

    record VerifyState() implements ExecutorCall {}

    record ComputeFullDigest() implements ExecutorCall {}

    record CaptureState(boolean includeVertexIds) implements ExecutorCall {}

    record EstimateCaptureBytes() implements ExecutorCall {}

    record LimitCaptureBytes(long limitBytes) implements ExecutorCall {}

    record CloseCapture() implements ExecutorCall {}

    record RestoreState() implements ExecutorCall {}

    record FlipStateBit(long bitIndex) implements ExecutorCall {}

    record CloseExecutor() implements ExecutorCall {}
}
