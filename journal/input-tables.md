# One reader for the users' tables

## Problem

Release 0.2.0 had three table readers: the importer's, a regular expression in the epidemic model for series and life
tables, and FastCSV's defaults for sweep samples. A file that `graph import` read was refused as a series (`Date;Factor`),
and `12.0` was no `count`. Worse, four inputs were misread with exit status 0: a `region` column without `by`, `20200302`
as tick 20,200,302, five-year `qx` as annual, and group numbers that no person has.

## Where the text is parsed

`api` and `models` use no library, and a run stores the text of each file in its scenario.

| Option | Result |
|---|---|
| Parse at submission and store rows | Rejected. It changes the stored scenario and the run's id, gives jars that read `X_file` as a string another type, and stored runs would need the old reader |
| Rewrite the text as canonical CSV at submission | Rejected. The model still needs a parser, errors lose their line numbers, and an inline `series = "..."` is not covered |
| `Parameter.asTable`, implemented by the scenario loader | Chosen. Nothing stored changes, and jars get the reader too |

The importer's `HeaderDetector` and `DelimiterDetector` weigh evidence because a header is optional there and the first
columns are ids. Reading their rules against what 0.2.0 accepted showed stored tables that would no longer open: a header
that starts with `#`, and values in a last column without a name. These tables always have a header with a known name, so
`HeaderSearch` takes the delimiter from it. Records, quoting, comments, field counts and numbers are the importer's.

## Whole numbers in samples

Letting `asLong` accept `12.0` changes no stored scenario. But seeds are compared and ordered by a description of their
keys, in which `12.0` and `12` differ. A column of whole numbers therefore becomes integers, as in the people table. The
cost: such a column for a real-valued key is now labelled `3` instead of `3.0`.

## Abridged life tables

A gap between two ages does not show what `qx` covers, since annual rates in age bands are documented input. So the other
columns decide (`n`, `lx`, the name `nqx`), and intervals of five or ten years without them are refused. The last row has
`qx` = 1, which taken as annual kills everyone above 90 in the first tick. Continuing the previous interval's hazard gives a
remaining life expectancy of 9.5 years at 90 for a five-year `qx` of 0.41, about twice the usual value, and an extrapolation
would be a guess. Published tables have `mx` or `ex`, so one of them is required.

## Groups that no person has

The graph's schema lists labels but not the values of an integer attribute, so the people are counted before the first tick.
Refusing every unmatched number would break a national file on a regional graph, whose results were right. Refusing only
when nothing matches would miss one mistyped county. The run fails if a group has no person while some person has no row.
A sample per group cost a pass over all people each, so at first only 16 groups were checked. Now a
[census](epidemic-corrections-0.2.0.md#filter-values-that-nobody-has) and one sample check any number in two passes.

## Stored runs

A table that was merely ambiguous is refused only in new submissions, and its stored run continues. One whose values are
now read differently (`20200302`, an abridged `qx`) is a corrected rule: the run keeps its results and is not continued.
