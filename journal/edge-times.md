# Edges that come and go

**Problem.** The importer kept only a weight and a layer, and a schedule applies to a whole layer. So recorded contacts could run only as sums
per pair, which lets an infection travel backward in time.

## Options

| Question | Options | Chosen |
|---|---|---|
| Where the times act | In the bound, so that an inactive edge draws no attempt. Or as a factor of the weight when an attempt is due | The factor. The sampler stays as it is, and a fork may change any key. A bound would have to read the times of all edges of a row for each window; that was not built or measured |
| A partly active tick | All or nothing by the tick's first instant, or the active part | The part. Contacts of 20 s are far shorter than any tick |
| Which columns the importer keeps | All, as for people, or those listed | Those listed. Each costs up to 8 bytes per direction of an edge, and keeping all would change the `content_hash` of an import that users repeat |
| A missing number | `--missing-value`, or NaN | NaN. Any integer, also -1, is a valid last tick |
| The unit of numbers | Ticks by default, or required | Required. A spreadsheet's date such as 43900 would be a tick that no run reaches, and nothing would report it |
| When invalid times fail the run | When an attempt reads them, or in the first tick | The first tick, which visits every edge. The kernel does not read the edges of attempts on immune people, so the engines would otherwise fail in different ticks |

A calendar record normally holds an edge's target, layer and weight. With times it holds the edge's index in its row, as it already did for
weights of full precision, so a due attempt reads the graph.

Tracing needed a rule of its own. Without one, a case would name a partner whom it has not met yet.

## Checks

`EpidemicDifferentialTest` counts the active hours of each edge in its naive implementation. [The school](../docs/validation.md#timed-edges) agrees with a loop over its rows.
