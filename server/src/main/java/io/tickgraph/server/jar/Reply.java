package io.tickgraph.server.jar;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.CaptureLimitException;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.RejectedTickException;
import io.tickgraph.engine.TickResult;
import io.tickgraph.scenario.jar.JarStackTraces;
import io.tickgraph.storage.RecordCodec;
import java.io.IOException;

/** A message from the child process. Any number of {@link InputNeeded} and {@link Output} precede a request's result. */
sealed interface Reply {
    RecordCodec<Reply> CODEC = RecordCodec.create(Reply.class);

    /** The first message of a connection. {@code threadId} is the kernel's id of the thread that serves it. */
    record Connected(long token, int threadId) implements Reply {}

    record InputNeeded() implements Reply {}

    record Output(byte[] content) implements Reply {}

    record Numbers(long... values) implements Reply {}

    record Plan(byte[] encoded) implements Reply {}

    record Tick(TickResult result) implements Reply {}

    /** An exception of the child, reduced to the types that the engine's callers distinguish. */
    record Failure(Kind kind, String message) implements Reply {
        enum Kind {
            MODEL,
            CORRUPT_STATE,
            CAPTURE_LIMIT,
            REJECTED_TICK,
            INVALID_INPUT,
            IO,
            OTHER
        }

        static Failure fromException(Throwable failure) {
            String message = String.valueOf(failure.getMessage());
            return switch (failure) {
                case ModelException _ -> new Failure(Kind.MODEL, JarStackTraces.appendFrames(message, failure));
                case CorruptStateException _ -> new Failure(Kind.CORRUPT_STATE, message);
                case CaptureLimitException _ -> new Failure(Kind.CAPTURE_LIMIT, message);
                case RejectedTickException _ -> new Failure(Kind.REJECTED_TICK, message);
                case InvalidInputException _ -> new Failure(Kind.INVALID_INPUT, message);
                case IOException _ -> new Failure(Kind.IO, message);
                default -> new Failure(Kind.OTHER, JarStackTraces.appendFrames(failure.toString(), failure));
            };
        }

        RuntimeException toException() throws IOException {
            return switch (kind) {
                case MODEL -> new ModelException(message, null);
                case CORRUPT_STATE -> new CorruptStateException(message);
                case CAPTURE_LIMIT -> new CaptureLimitException(message);
                case REJECTED_TICK -> new RejectedTickException(message);
                case INVALID_INPUT -> new InvalidInputException(message);
                case IO -> throw new IOException(message);
                case OTHER -> new IllegalStateException(message);
            };
        }
    }
}
