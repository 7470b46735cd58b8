package io.tickgraph.server.http;

import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.scenario.jar.ExitReporter;
import io.tickgraph.server.jar.ChildJvm;
import io.tickgraph.storage.RecordCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Runs a {@link ModelValidator} or a {@link SchemaRecovery} in a child JVM. A client repeats a failed request on every
 * coordinator, so a model that exits or exhausts the heap in a coordinator's own JVM would stop all of them.
 */
final class ValidatorProcess {
    private static final long TIMEOUT_SECONDS = 20;
    private static final int TIMEOUT_EXIT_STATUS = 124;

    /** The child's first byte of output, before any code of the model. A JVM that cannot start prints text or nothing. */
    private static final int START_MARKER = 0;

    private static final Semaphore PROCESS_PERMITS = new Semaphore(2, true);
    private static final RecordCodec<Request> REQUEST_CODEC = RecordCodec.create(Request.class);
    private static final RecordCodec<Response> RESPONSE_CODEC = RecordCodec.create(Response.class);

    /** The process is short-lived, and its stdout carries data. */
    private static final List<String> JVM_OPTIONS = List.of(
            "-XX:+UseG1GC",
            "-XX:-UsePerfData",
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=2",
            "-Xlog:disable");

    /** Has exactly one of its components. */
    record Request(Optional<ModelValidator> validator, Optional<SchemaRecovery> recovery) {}

    record Response(Optional<ModelValidator.Result> result, byte[] schema, Optional<String> error) {
        static Response createFailure(String error) {
            return new Response(Optional.empty(), new byte[0], Optional.of(error));
        }
    }

    private ValidatorProcess() {}

    static ModelValidator.Result runValidator(ModelValidator validator) {
        return sendRequest(new Request(Optional.of(validator), Optional.empty()))
                .result()
                .orElseThrow();
    }

    static byte[] recoverSchema(SchemaRecovery recovery) {
        return sendRequest(new Request(Optional.empty(), Optional.of(recovery))).schema();
    }

    private static Response sendRequest(Request request) {
        PROCESS_PERMITS.acquireUninterruptibly();
        try {
            Response response = RESPONSE_CODEC.decode(runProcess(
                    ChildJvm.createCommand(JVM_OPTIONS, ChildJvm.MIN_HEAP_BYTES, ValidatorProcess.class),
                    REQUEST_CODEC.encode(request)));
            if (response.error().isPresent()) {
                throw new InvalidInputException(response.error().get());
            }
            return response;
        } catch (IOException exception) {
            throw new ServiceUnavailableResponse("Cannot run the process that configures the model: " + exception);
        } finally {
            PROCESS_PERMITS.release();
        }
    }

    /** Throws {@link IOException} if the process ends for a reason other than the model. */
    static byte[] runProcess(List<String> command, byte[] request) throws IOException {
        Process process = ChildJvm.createProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            try (OutputStream input = process.getOutputStream()) {
                input.write(request);
            }
            boolean hasStarted = process.getInputStream().read() == START_MARKER;
            byte[] response = process.getInputStream().readAllBytes();
            int exitStatus = process.onExit().join().exitValue();
            if (!hasStarted) {
                throw new IOException("The JVM did not start; exitStatus=" + exitStatus);
            }
            if (ChildJvm.EXTERNAL_SIGNAL_STATUSES.contains(exitStatus)) {
                throw new IOException("The JVM was killed by a signal; exitStatus=" + exitStatus);
            }
            if (exitStatus != 0 || response.length == 0) {
                throw new InvalidInputException(
                        exitStatus == TIMEOUT_EXIT_STATUS
                                ? "Configuring the model took longer than " + TIMEOUT_SECONDS + " s"
                                : "Configuring the model ended its process with exit status " + exitStatus);
            }
            return response;
        } finally {
            process.destroyForcibly();
        }
    }

    /** Answers the request on stdin. The child enforces the timeout itself, since it may outlive its coordinator. */
    public static void main(String[] arguments) throws IOException {
        Request request = REQUEST_CODEC.decode(System.in.readAllBytes());
        CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS, Runnable::run)
                .execute(() -> Runtime.getRuntime().halt(TIMEOUT_EXIT_STATUS));
        ExitReporter.keepExitStatus();
        PrintStream output = System.out;
        System.setOut(System.err);
        output.write(START_MARKER);
        output.flush();
        Response response;
        try {
            response = new Response(
                    request.validator().map(validator -> validator.validateInThisProcess(new ShardedEngine())),
                    request.recovery().map(SchemaRecovery::recoverInThisProcess).orElse(new byte[0]),
                    Optional.empty());
        } catch (InvalidInputException exception) {
            response = Response.createFailure(String.valueOf(exception.getMessage()));
        } catch (Exception | Error failure) {
            response = Response.createFailure("Configuring the model threw " + failure);
        }
        output.write(RESPONSE_CODEC.encode(response));
        output.flush();
        Runtime.getRuntime().halt(0); // The model may have started threads or registered shutdown hooks.
    }
}
