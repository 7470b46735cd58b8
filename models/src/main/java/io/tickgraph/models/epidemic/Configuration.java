package io.tickgraph.models.epidemic;

import io.tickgraph.api.ModelBuilder;

/** The declarations on which seeds, interventions and signals are configured. */
record Configuration(
        ModelBuilder builder, Disease disease, Layers layers, PersonFields fields, Outputs outputs, Week week) {}
