# `--set model.name` was ignored for a jar with `class`

**Found by** a review of the clients, by a model.

**Symptom.** The run executed the model of `class`, while its overrides named another.

**Cause.** `class` takes precedence over `name`, wherever each comes from.

**Fix.** An override of only `name` removes `class` from the resolved scenario. Refusing every scenario with both keys was
rejected, since `--set model.class` over a file with `name` works.

**Test.** `ModelJarTest.selectsTheModelThatAnOverrideOfNameGivesDespiteClass`.

**Cost.** Such an override must name a model that the jar registers, or a class.
