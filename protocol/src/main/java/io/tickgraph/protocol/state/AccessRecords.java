package io.tickgraph.protocol.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The part of the {@link ClusterState} that only authorization reads.
 *
 * @param tokens oldest first
 * @param ownersByGraphId the user who first registered each graph, unless the cluster's own token did
 */
public record AccessRecords(List<UserToken> tokens, Map<String, String> ownersByGraphId) {
    static final AccessRecords EMPTY = new AccessRecords(List.of(), Map.of());

    public Optional<UserToken> findToken(String tokenId) {
        return tokens.stream().filter(token -> token.id().equals(tokenId)).findFirst();
    }

    /** Returns an empty string for a graph without an owner. */
    public String getGraphOwner(String graphId) {
        return ownersByGraphId.getOrDefault(graphId, "");
    }

    AccessRecords putToken(UserToken token) {
        return new AccessRecords(
                Stream.concat(removeToken(token.id()).tokens.stream(), Stream.of(token))
                        .toList(),
                ownersByGraphId);
    }

    AccessRecords removeToken(String tokenId) {
        return new AccessRecords(
                tokens.stream().filter(token -> !token.id().equals(tokenId)).toList(), ownersByGraphId);
    }

    AccessRecords withGraphOwner(String graphId, String owner) {
        var owners = new HashMap<>(ownersByGraphId);
        owners.compute(graphId, (_, _) -> owner.isEmpty() ? null : owner);
        return new AccessRecords(tokens, Map.copyOf(owners));
    }
}
