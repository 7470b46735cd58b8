package io.tickgraph.api;

/** A user's file, option or parameter is invalid. The message names the cause; no stack trace is shown. */
public class InvalidInputException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public InvalidInputException(String message) {
        super(message);
    }

    public InvalidInputException(String message, Throwable cause) {
        super(message, cause);
    }
}
