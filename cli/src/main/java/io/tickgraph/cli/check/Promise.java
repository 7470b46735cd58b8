package io.tickgraph.cli.check;

/** The guarantees of docs/guarantees.md. */
enum Promise {
    P1("equal to the reference"),
    P2("signals applied exactly once"),
    P3("committed ticks are durable"),
    P4("committed tick never decreases"),
    P5("pauses if it cannot advance");

    final String summary;

    Promise(String summary) {
        this.summary = summary;
    }
}
