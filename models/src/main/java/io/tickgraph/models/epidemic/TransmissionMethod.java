package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.event.MethodParameter;
import java.util.List;
import java.util.Locale;

/** How the probability of an infection is realized; see docs/transmission-methods.md. */
enum TransmissionMethod {
    PER_TICK,
    EVENT;

    private static final List<String> NAMES = List.of(MethodParameter.PER_TICK, MethodParameter.EVENT);

    /** Refuses a fork whose method differs from its parent's. */
    static TransmissionMethod parseMethod(Stage stage) {
        Parameter parameter = stage.model().get(MethodParameter.KEY);
        if (!parameter.isPresent()) {
            return stage.parent() == null
                    ? values()[NAMES.indexOf(MethodParameter.findDefaultMethod(stage.model()))]
                    : parseMethod(stage.parent());
        }
        TransmissionMethod method = values()[Parameters.parseKeyword(parameter, NAMES)];
        TransmissionMethod inherited = stage.parent() == null ? method : parseMethod(stage.parent());
        if (method != inherited) {
            throw parameter.createError("a fork must keep its parent's method, \""
                    + inherited.name().toLowerCase(Locale.ROOT)
                    + "\", because the methods have other fields and signals. Submit the scenario as a new run");
        }
        return method;
    }
}
