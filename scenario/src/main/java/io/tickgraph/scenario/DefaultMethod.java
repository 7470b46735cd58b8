package io.tickgraph.scenario;

import io.tickgraph.api.event.MethodParameter;

/** Names the {@code transmission_method} of a scenario of the built-in {@code epidemic} model. */
final class DefaultMethod {
    private DefaultMethod() {}

    /** Returns {@code root} with the method that applies under {@code history}. An explicit method is kept. */
    static Node.Table addMethod(Node.Table root, StoredHistory history) {
        if (!(root.entries().get("model") instanceof Node.Table model)
                || !isEpidemic(model)
                || model.entries().containsKey(MethodParameter.KEY)) {
            return root;
        }
        String method =
                MethodParameter.findDefaultMethod(TrackedParameter.createModelTable(root, history.createView()));
        return root.withEntry("model", model.withEntry(MethodParameter.KEY, new Node.Scalar(method, model.location())));
    }

    static Node.Table removeMethod(Node.Table root) {
        return root.entries().get("model") instanceof Node.Table model && isEpidemic(model)
                ? root.withEntry("model", model.withoutEntry(MethodParameter.KEY))
                : root;
    }

    private static boolean isEpidemic(Node.Table model) {
        return !model.entries().containsKey(Scenario.JAR_HASH_KEY)
                && model.entries().get("name") instanceof Node.Scalar name
                && "epidemic".equals(name.value());
    }
}
