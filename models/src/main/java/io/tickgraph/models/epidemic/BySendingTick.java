package io.tickgraph.models.epidemic;

import java.util.function.Function;

/** The rules for signals. In a fork's first tick, the signals in transit follow the rules of its parent. */
record BySendingTick<T>(int firstTick, T current, T inherited) {
    /** Calls {@code factory} for the scenario itself first, so that its declarations take precedence. */
    static <T> BySendingTick<T> declareRules(Configuration configuration, Function<Configuration, T> factory) {
        T current = factory.apply(configuration);
        Stage parent = configuration.stage().parent();
        return new BySendingTick<>(
                configuration.stage().firstTick(),
                current,
                parent == null ? current : factory.apply(configuration.withStage(parent)));
    }

    T getRules(int sendingTick) {
        return firstTick == 0 || sendingTick >= firstTick ? current : inherited;
    }
}
