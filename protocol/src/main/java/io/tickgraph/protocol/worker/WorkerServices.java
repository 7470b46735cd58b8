package io.tickgraph.protocol.worker;

import io.tickgraph.engine.Engine;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.execution.MemoryBudget;
import io.tickgraph.protocol.worker.heap.HeapBudget;
import io.tickgraph.storage.ResidentBlobs;
import java.util.function.LongSupplier;

/** What the runs of one worker share. Only this package sees it, and hands each component the services that it uses. */
record WorkerServices(
        Environment environment,
        WorkerSettings settings,
        MonitoredDisk disk,
        LongSupplier freeDiskBytes,
        Engine engine,
        LocalBlobs blobs,
        ResidentBlobs residentBlobs,
        MemoryBudget memory,
        HeapBudget heap,
        TransferScheduler transfers) {}
