package io.tickgraph.server.sweep;

import io.tickgraph.protocol.sweep.TaskMessage;
import io.tickgraph.server.jar.ChildJvm;
import io.tickgraph.server.jar.FramedOutput;
import io.tickgraph.server.jar.ProcessPriority;
import io.tickgraph.server.transport.ThreadScheduling;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** A worker's handle of one {@link TaskProcessMain}. Called on the event loop, where the callbacks also run. */
final class TaskProcess {
    /** A sixtieth of a compute thread's CPU share, which is the least that a nice value gives. */
    private static final ThreadScheduling YIELDING = new ThreadScheduling(19, ThreadScheduling.DEFAULT.cpu());

    private final Executor eventLoop;

    /** Starts the process and writes to it, both of which may block. */
    private final ExecutorService sender = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("task-requests").factory());

    private final Map<Long, Consumer<TaskMessage.Result>> callbacksByExecution = new HashMap<>();
    private final CompletableFuture<Process> process = new CompletableFuture<>();
    private final CompletableFuture<FramedOutput> requests =
            process.thenApply(started -> new FramedOutput(started.getOutputStream()));
    private boolean isYielding;
    private boolean hasEnded;

    TaskProcess(Executor eventLoop, List<String> command, TaskProcessMain.LoadGraph graph, boolean isYielding) {
        this.eventLoop = eventLoop;
        this.isYielding = isYielding;
        sender.execute(() -> startProcess(command, isYielding ? YIELDING : ThreadScheduling.COMPUTE));
        sendRequest(graph);
    }

    void startExecution(TaskProcessMain.Start start, Consumer<TaskMessage.Result> callback) {
        callbacksByExecution.put(start.executionId(), callback);
        sendRequest(start);
    }

    void cancelExecution(long executionId) {
        sendRequest(new TaskProcessMain.Cancel(executionId));
    }

    boolean isExecuting(long executionId) {
        return callbacksByExecution.containsKey(executionId);
    }

    boolean isIdle() {
        return callbacksByExecution.isEmpty();
    }

    boolean hasEnded() {
        return hasEnded;
    }

    boolean isYielding() {
        return isYielding;
    }

    /** Only a privileged process could reverse this. */
    void lowerPriority() {
        if (!isYielding && !hasEnded) {
            isYielding = true;
            sender.execute(() -> {
                if (!process.isCompletedExceptionally()) {
                    ProcessPriority.applyToThreads(
                            Path.of("/proc", Long.toString(process.join().pid()), "task"), YIELDING, _ -> false);
                }
            });
        }
    }

    /** Kills the process. Its executions are aborted once it has exited. */
    void stopProcess() {
        hasEnded = true;
        sender.shutdown();
        var _ = process.thenAccept(started -> started.toHandle().destroyForcibly());
    }

    /** All threads of the process inherit the priority of the thread that starts it. */
    private void startProcess(List<String> command, ThreadScheduling scheduling) {
        scheduling.applyToCurrentThread();
        try {
            Process started = ChildJvm.createProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            process.complete(started);
            Thread.ofPlatform().daemon().name("task-responses").start(() -> receiveResponses(started));
        } catch (IOException | OutOfMemoryError failure) {
            process.completeExceptionally(failure);
            eventLoop.execute(() -> abortExecutions("cannot start the process of the tasks: " + failure));
        }
    }

    private void sendRequest(TaskProcessMain.Request request) {
        if (hasEnded) {
            return;
        }
        sender.execute(() -> {
            try {
                requests.join().writeFrame(TaskProcessMain.REQUEST_CODEC.encode(request));
            } catch (IOException | CompletionException _) {
                // The process has ended or has never started, which aborts its executions.
            }
        });
    }

    private void receiveResponses(Process started) {
        try (var input = new DataInputStream(started.getInputStream())) {
            while (true) {
                TaskProcessMain.Response response =
                        TaskProcessMain.RESPONSE_CODEC.decode(FramedOutput.readFrame(input));
                eventLoop.execute(() -> finishExecution(response.executionId(), response.result()));
            }
        } catch (IOException | RuntimeException _) {
            int status = started.destroyForcibly().onExit().join().exitValue();
            eventLoop.execute(() -> abortExecutions("the process of the tasks exited with status " + status));
        }
    }

    private void finishExecution(long executionId, TaskMessage.Result result) {
        Optional.ofNullable(callbacksByExecution.remove(executionId)).ifPresent(callback -> callback.accept(result));
    }

    private void abortExecutions(String cause) {
        stopProcess();
        List.copyOf(callbacksByExecution.keySet())
                .forEach(executionId -> finishExecution(executionId, new TaskMessage.Aborted(cause)));
    }
}
