package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.NodeIdentity;
import java.util.List;

/** The configuration of a coordinator. {@code coordinatorAddresses} may include its own. */
public record CoordinatorSettings(NodeIdentity identity, List<String> coordinatorAddresses) {}
