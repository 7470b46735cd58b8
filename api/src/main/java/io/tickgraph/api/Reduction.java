package io.tickgraph.api;

/** A commutative and associative operation on signed 64-bit integers. */
public enum Reduction {
    /** Addition modulo 2^64. */
    SUM,
    MIN,
    MAX,
    OR;

    /** Returns the result for no operands. */
    public long getIdentity() {
        return this == MIN ? Long.MAX_VALUE : this == MAX ? Long.MIN_VALUE : 0;
    }

    public long apply(long left, long right) {
        // Unlike an enum switch, identity comparisons are folded by the JIT compiler when the receiver is a constant.
        if (this == SUM) {
            return left + right;
        }
        if (this == OR) {
            return left | right;
        }
        return this == MIN ? Math.min(left, right) : Math.max(left, right);
    }
}
