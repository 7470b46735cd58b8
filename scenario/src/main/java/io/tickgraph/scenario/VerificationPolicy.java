package io.tickgraph.scenario;

/** When and where the ticks of a run are executed a second time: a scenario's {@code verify}, for its kind of model. */
public enum VerificationPolicy {
    /** {@code "sampled"}: ticks are executed once, and audits replay a sample of them. */
    SAMPLED,
    /** {@code "standby"}, the default of a built-in model. Second executors use spare memory only. */
    PREFERRED,
    /** {@code "all"} of a built-in model. */
    TWO_MACHINES,
    /** {@code "replay"}, the default of a model jar. Second executors use spare memory only. */
    JAR_TWO_PROCESSES,
    /** {@code "all"} of a model jar. */
    JAR_TWO_MACHINES;

    /** Returns the policy of a valid value of {@code verify}. */
    static VerificationPolicy parseMode(String mode, boolean hasModelJar) {
        return switch (mode) {
            case "sampled" -> SAMPLED;
            case "all" -> hasModelJar ? JAR_TWO_MACHINES : TWO_MACHINES;
            default -> hasModelJar ? JAR_TWO_PROCESSES : PREFERRED;
        };
    }

    /** Returns whether every shard gets a second executor where one fits. */
    public boolean verifiesEveryTick() {
        return this != SAMPLED;
    }

    /** Returns whether a tick may be committed before its second execution, if that is not available in time. */
    public boolean allowsDeferral() {
        return this == PREFERRED;
    }

    /** Returns whether every commit waits for a second execution of its ticks. */
    public boolean verifiesBeforeCommit() {
        return verifiesEveryTick() && !allowsDeferral();
    }

    /** Returns whether two machines execute every tick before its commit, in memory that the run reserves. */
    public boolean requiresTwoMachines() {
        return this == TWO_MACHINES || this == JAR_TWO_MACHINES;
    }

    /** Returns whether the model may be nondeterministic, so that a second JVM executes it and one difference fails the run. */
    public boolean checksDeterminism() {
        return this == JAR_TWO_PROCESSES || this == JAR_TWO_MACHINES;
    }

    /** Returns whether two executions are compared whose difference can only be the fault of a machine. */
    public boolean attributesDifferencesToMachines() {
        return verifiesEveryTick() && !checksDeterminism();
    }
}
