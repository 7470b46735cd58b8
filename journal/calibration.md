# The sampler of `calibrate`

## Problem

A modeller's study fits 20 parameters (susceptibility and seeding in 10 states, 2 million people) to 9 weeks of admissions. It took 87 lines of
Python: ES-MDA with an error variance tuned by hand, and a hard-coded map from parameters to states. The target was 250 runs, no tuning,
susceptibility within 2%, and 90% intervals that cover 80 to 97%.

Two things make this hard. The model's randomness is larger than the reporting error and persists: in 8 replicates, a state's count in week 9 had a standard deviation of 11 to 65% of its mean.
And 50 runs cannot estimate 20 x 90 slopes.

## Options

| Option | Result |
|---|---|
| ABC-SMC, importance sampling | Not built. With 20 dimensions, 250 runs leave a few particles with all the weight |
| ES-MDA | Not built. It inflates the reporting error for each repeated use of the data, but not the model's own noise, so that needs tuning |
| Iterated linearization by regression | Chosen. Each update starts from the prior, so no data count twice, and the residuals measure the model's noise |

The linear model has a block of errors per series, and selects each series' parameters by a test. Both are wrong in general. The spread
therefore comes from five-fold cross-validation of the whole fit, in the Joseph form, which holds for any gain. With 20 copies of one
series, a test finds a variance of 0.24 ± 0.05, where the blocks alone give 0.012 and the exact posterior 0.2.

## Trials

A stochastic SEIR model with patches in NumPy stood in for the engine. `regions` resembles the study; `wave` fits 2 parameters to a whole
epidemic, from a prior that includes extinction. Errors and widths are medians, in comparable units. Each figure has 14 to 120 truths, so coverage is
good to about 0.05. Compare within a row only.

| Change | Without | With | Decision |
|---|---|---|---|
| Tempering the likelihood by 4, as in ES-MDA | Width 0.33 (`wave`) | 0.55; by 16, 2.08 | None. I had expected it to stabilize the iteration. It tempers the error of nonlinearity too, which only a narrow proposal removes |
| Proposals with twice the noise | Error 1.27 (`regions`) | 2.10 | None, for the same reason |
| Dropping earlier runs far from the posterior | Width 1.94 (`wave`) | 0.55 | Kept |
| Selecting parameters per series | Error 1.78, coverage 0.87 (`regions`) | 1.27, 0.94 | Kept |
| Selecting again in each fold | Coverage 0.91 | 0.94 | Kept |
| A selected parameter stays selected | Error 1.37 | 1.27 | Kept; within the noise |
| Scale: logarithmic from a count of 10, not 2 | Coverage 0.83 (daily data) | 0.85 | 10; within the noise |
| Normal proposals instead of each member's own error | 90th percentile of the width 11.4 (`wave`, 20 members) | 3.9 | Kept. An outlier has a large error, which made its successor an outlier. A test on the engine found this |
| 10 generations instead of 5 | Width 2.87 (`regions`) | 2.83 | 5 by default |

The 5–95% range of 50 samples with R's default estimator contains a further draw with probability 0.865. The marginals use type 6, which gives 0.9.

Only the last generation keeps the seeds of the one before, with parameters that offset each seed's deviation. Earlier, that would correlate
parameters and noise, and bias the regression. In the first trial of the study it narrowed the fitted trajectories in 9 of 10 states, by up to 45%.

Commons Math computes its functions in Java, so all machines get the same bits.

## The study on the engine

The fit has 13 lines of TOML and the projection 19. Each calibration has 250 runs, of about 1.5 CPU-seconds per execution, and a Poisson likelihood.

| Data | 90% intervals that cover | Median error of susceptibility | Of seeding |
|---|--:|--:|--:|
| The modeller's own (`per_tick`, seed 777) | 19 of 20 | 1.95% (largest 5.2%) | 22% |
| 7 truths from the prior, 3 with Poisson noise | 124 of 140 (15 to 20 each) | 2.4% (0.5 to 3.7% by truth; largest 19%) | 26% |

The 2% is therefore met on the modeller's data, narrowly, and missed in general. The modeller's script had 1.3% on those data, once; I did not
run it on other truths. The data seem to allow no more: a regression on 150 runs, with each state's parameters selected by hand, gives posterior standard deviations of 1.7% for the state
with 783 admissions in week 9, and 5 to 6% for those with about 50. The sampler's median is 3.4%, which implies a median error of 2.3%.

The projection of 12 weeks in 10 states contained 73% of the true values in its 50% intervals and 97% in its 90% intervals, for one truth. It is
conservative, since a seed's trajectory is only partly conditioned on the data.

On a cluster of three workers, of which one was killed every 90 s, 13 times, the tables equalled the local ones byte for byte.

## Not built

- A prior on `scale` or `dispersion`. The first can be a branch probability in the model; a linear update cannot estimate the second.
- Keeping the graph loaded between generations. Each is a separate sweep, which costs seconds and needs no second runner or stored sampler state.
- Pooling by default without a `seed` column, which would change the `summary.csv` of existing sweeps.
