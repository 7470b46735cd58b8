package io.tickgraph.cli.sweep;

import java.nio.file.Path;
import java.util.OptionalInt;

/** The completed run of a variant and a replicate. {@code forkTick} is empty unless a fork rule selected a tick. */
public record SweepRun(int replicate, long seed, OptionalInt forkTick, Path directory) {}
