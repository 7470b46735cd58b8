package io.tickgraph.models.epidemic;

import io.tickgraph.api.VertexState;
import io.tickgraph.api.WakeScale;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An upper bound on a recipient's hazard, relative to that of the most susceptible person. */
record RecipientBound(
        PersonFactor susceptibility,
        double inverseMaxValue,
        @Nullable Variants variants) implements WakeScale {
    /** Covers the absolute rounding of hazards, relative to the smallest wake probability. */
    private static final double MARGIN = 1e-6;

    /** From this ratio of the lowest to the highest stratum, a susceptibility needs no scale. */
    private static final double MIN_UNIFORM_RATIO = 0.75;

    /** Returns null if recipients differ too little to repay the evaluation. */
    static @Nullable RecipientBound createBound(InfectionTrial trial, @Nullable Variants variants) {
        PersonFactor susceptibility = trial.susceptibility();
        boolean hasImmunity = variants != null && variants.immunities().length > 0;
        boolean isNearlyUniform = susceptibility instanceof PersonFactor.Stratified(StratifiedValue strata)
                && Arrays.stream(strata.values()).min().orElse(0) >= MIN_UNIFORM_RATIO * susceptibility.getMaxValue();
        return hasImmunity || !isNearlyUniform
                ? new RecipientBound(susceptibility, 1 / susceptibility.getMaxValue(), variants)
                : null;
    }

    @Override
    public double computeScale(VertexState recipient, int tick) {
        return MARGIN
                + susceptibility.getValue(recipient)
                        * inverseMaxValue
                        * (variants == null ? 1 : variants.computeMaxSusceptibility(recipient, tick));
    }
}
