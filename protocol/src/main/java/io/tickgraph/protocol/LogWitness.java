package io.tickgraph.protocol;

/**
 * How much of the commit log a process has seen. A log that does not contain this has lost commits.
 *
 * @param sequence the number of commands; all that a worker stored before format version 4
 */
public record LogWitness(long sequence, LogPosition position) {
    public static final LogWitness NONE = new LogWitness(0, LogPosition.NONE);

    public LogWitness mergeWith(LogWitness other) {
        return new LogWitness(Math.max(sequence, other.sequence), position.selectLater(other.position));
    }
}
