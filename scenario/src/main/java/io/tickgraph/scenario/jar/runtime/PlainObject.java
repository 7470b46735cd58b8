package io.tickgraph.scenario.jar.runtime;

/** Replaces {@code new Object()}. */
public final class PlainObject {
    @SuppressWarnings({"UnusedVariable", "FieldCanBeFinal"}) // This is IdentityHashes.FIELD_NAME.
    private int $identityHash = IdentityHashes.createInitialHash();

    @Override
    public int hashCode() {
        return IdentityHashes.getIdentityHash(this);
    }
}
