package io.tickgraph.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.server.api.ApiJson;
import java.io.EOFException;
import java.io.IOException;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads and validates the parts of a request. */
final class Requests {
    static final String RUN_PATH = "/api/v1/runs/{run}";

    private Requests() {}

    static byte[] readBody(Context context) throws IOException {
        BodyBudget.reserveBody(context);
        return readBudgetedBody(context);
    }

    /** Like {@link #readBody}, for a caller that has reserved the body in a budget of its own. */
    static byte[] readBudgetedBody(Context context) throws IOException {
        if (context.req().getContentLengthLong() <= HttpApi.MAX_JSON_BODY_BYTES) {
            byte[] body;
            try {
                body = context.bodyInputStream().readNBytes(HttpApi.MAX_JSON_BODY_BYTES + 1);
            } catch (EOFException exception) {
                // Jetty reports a malformed chunk as an early end. With Content-Length, the connection has failed.
                if (context.req().getContentLengthLong() >= 0) {
                    throw exception;
                }
                throw new InvalidInputException("Invalid request body: a chunk is malformed or incomplete", exception);
            }
            if (body.length <= HttpApi.MAX_JSON_BODY_BYTES) {
                return body;
            }
        }
        throw new ContentTooLargeResponse("The request body exceeds " + HttpApi.MAX_JSON_BODY_BYTES + " bytes");
    }

    static <T> T parseBody(Context context, Class<T> type) throws IOException {
        String cause;
        try {
            T value = ApiJson.MAPPER
                    .readerFor(type)
                    .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .readValue(readBody(context));
            if (value != null) {
                return value;
            }
            cause = "expected a JSON object";
        } catch (UnrecognizedPropertyException exception) {
            cause = "unknown key '" + exception.getPropertyName() + "', expected one of "
                    + exception.getKnownPropertyIds();
        } catch (ValueInstantiationException exception) {
            cause = Objects.requireNonNullElse(exception.getCause(), exception).getMessage();
        } catch (MismatchedInputException exception) {
            cause = exception.getPath().isEmpty()
                    ? "expected one JSON object"
                    : "the value of '" + exception.getPath().getFirst().getFieldName() + "' has the wrong type";
        } catch (JsonProcessingException exception) {
            cause = exception.getOriginalMessage();
        }
        throw new InvalidInputException("Invalid request body: " + cause);
    }

    static <T> T requireKey(String key, @Nullable T value) {
        if (value == null) {
            throw new InvalidInputException("The request lacks '" + key + "'");
        }
        return value;
    }

    static OptionalLong findQueryLong(Context context, String name) {
        String text = context.queryParam(name);
        return text == null ? OptionalLong.empty() : OptionalLong.of(parseLong(name, text));
    }

    static long parseLong(String name, @Nullable String text) {
        try {
            return Long.parseLong(requireKey(name, text));
        } catch (NumberFormatException exception) {
            throw new InvalidInputException("'" + name + "' must be an integer, found '" + text + "'", exception);
        }
    }

    static int clampToInt(long value) {
        return Math.clamp(value, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    /** Returns the commit-log sequence that the client had read when it sent the request. */
    static OptionalLong findClientSequence(Context context) {
        return findQueryLong(context, "sequence");
    }

    static long parseRunId(Context context) {
        try {
            return Long.parseLong(context.pathParam("run"));
        } catch (NumberFormatException exception) {
            throw createRunNotFound(context.pathParam("run"));
        }
    }

    static int requireCommittedTick(RunRecord run, long tick) {
        if (tick < 0 || tick > run.getCommittedTick()) {
            throw new InvalidInputException(
                    "tick=" + tick + " is not a committed tick of run " + run.id() + ", which has committed "
                            + (run.getCommittedTick() < 0 ? "none" : "0.." + run.getCommittedTick()));
        }
        if (run.lifecycle().isSuspect((int) tick)) {
            throw new InvalidInputException("tick=" + tick + " of run " + run.id() + " may be wrong: tick "
                    + run.lifecycle().firstSuspectTick().getAsInt() + " could not be reproduced");
        }
        return (int) tick;
    }

    static NotFoundResponse createRunNotFound(String runId) {
        return new NotFoundResponse("Run " + runId + " does not exist");
    }
}
