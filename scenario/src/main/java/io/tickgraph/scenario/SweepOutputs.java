package io.tickgraph.scenario;

import io.tickgraph.api.Parameter;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Selects how a sweep's runs are summarized.
 *
 * @param pooledKeys groups whose grid values differ only in these keys are summarized together
 * @param reportBy the columns of a counter table by which the outcomes are broken down; may be empty
 */
public record SweepOutputs(Set<String> pooledKeys, List<Parameter> reportBy, Optional<HubSettings> hub) {}
