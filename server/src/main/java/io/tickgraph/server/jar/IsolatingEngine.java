package io.tickgraph.server.jar;

import io.tickgraph.engine.Engine;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ShardProgram;
import java.nio.file.Path;
import java.util.List;

/** A worker's engine: built-in models execute in this process, and each program of a jar in a child process. */
public final class IsolatingEngine implements Engine, AutoCloseable {
    private final Engine localEngine;
    private final ProcessLimit limit;
    private final JarSupervisor supervisor;

    /** Has a memory limit of its own, so that a second execution never ends a process that would fit without it. */
    private final JarSupervisor secondSupervisor;

    /**
     * @param command starts {@link JarProcessMain}
     * @param directory holds what child processes print, and their sockets if the temporary directory cannot
     * @param memoryLimitBytes the resident memory of all child processes together, without those of second executions
     */
    public IsolatingEngine(Engine localEngine, List<String> command, Path directory, long memoryLimitBytes) {
        this(
                localEngine,
                command,
                directory,
                new ProcessLimit(memoryLimitBytes, ProcessLimit::readKernelKillCount, System::nanoTime));
    }

    IsolatingEngine(Engine localEngine, List<String> command, Path directory, ProcessLimit limit) {
        this.localEngine = localEngine;
        this.limit = limit;
        var outputLog = new OutputLog(directory, OutputLog.MAX_FILE_BYTES);
        supervisor = new JarSupervisor(command, directory, outputLog, limit);
        secondSupervisor = new JarSupervisor(command, directory, outputLog, limit);
    }

    /** For a jar, the first call of the program reports an invalid scenario. */
    @Override
    public ShardProgram loadProgram(String scenarioJson, String graphManifestJson, byte[] modelJar) {
        return modelJar.length == 0
                ? localEngine.loadProgram(scenarioJson, graphManifestJson, modelJar)
                : new RemoteProgram(
                        supervisor,
                        new MemoryAccount(false),
                        new Request.LoadProgram(scenarioJson, graphManifestJson, modelJar));
    }

    @Override
    public ShardProgram loadSecondProgram(String scenarioJson, String graphManifestJson, byte[] modelJar) {
        return modelJar.length == 0
                ? localEngine.loadSecondProgram(scenarioJson, graphManifestJson, modelJar)
                : new RemoteProgram(
                        secondSupervisor,
                        new MemoryAccount(true),
                        new Request.LoadProgram(scenarioJson, graphManifestJson, modelJar));
    }

    @Override
    public long getProcessLimitBytes() {
        return limit.getCurrentBytes();
    }

    @Override
    public GlobalPlan decodeGlobalPlan(byte[] encoded) {
        return localEngine.decodeGlobalPlan(encoded);
    }

    @Override
    public void close() {
        supervisor.close();
        secondSupervisor.close();
    }
}
