package io.tickgraph.protocol;

/** An environment without a wall clock, in which a halt fails the test. */
public interface TestEnvironment extends Environment {
    @Override
    default long getEpochMillis() {
        return 0;
    }

    @Override
    default void halt(String reason) {
        throw new AssertionError(reason);
    }
}
