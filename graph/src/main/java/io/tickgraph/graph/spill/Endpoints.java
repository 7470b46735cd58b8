package io.tickgraph.graph.spill;

/** The first word of an edge record: the source's vertex index in the upper half and the target's in the lower. */
public final class Endpoints {
    private Endpoints() {}

    public static long packEndpoints(int source, int target) {
        return ((long) source << Integer.SIZE) | target;
    }

    public static int getSource(long endpoints) {
        return (int) (endpoints >>> Integer.SIZE);
    }

    public static int getTarget(long endpoints) {
        return (int) endpoints;
    }
}
