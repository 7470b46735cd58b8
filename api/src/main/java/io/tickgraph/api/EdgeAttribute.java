package io.tickgraph.api;

import java.util.List;

/** An attribute that {@link Edge} reads. */
public record EdgeAttribute(int index, String name, ValueType type, List<String> labels) implements Attribute {}
