# Scenario loading

**Problem.** Workers share no file system, a fork is configured long after the scenario file may have changed, and a
misspelled key must not fall back silently to a default. The keys of a user's model are not known in advance.

| Decision | Chosen | Rejected, without being built |
|---|---|---|
| TOML parser | tomlj, which reports the position of every key and array element | Jackson's TOML module: an error needs the line, and a Jackson tree holds no positions |
| Unknown keys | Record the keys that `configure` reads, and refuse the rest | A declared schema: every model would list its keys twice |
| Stored form | Canonical JSON with referenced files inlined | TOML plus overrides plus files: a chain of forks would have to replay them all |
| Model jar | A class loader over the bytes in memory | `URLClassLoader`: it needs a temporary file that lives as long as the run |

Read tracking has two gaps, both closed:

- A misspelled required key fails as "missing" before the unknown-key check runs. Each error therefore also searches its
  table for an unread key within an edit distance of a third of the name, and reports that key's line.
- EpiHiper files carry annotations that no model reads. Inlined subtrees are exempt, and the resolved JSON lists them in
  `inlined_keys` so that workers apply the same rule. A `--set` into such a subtree is still checked. Exempting
  every key was a mistake: with `layer` for `layers` in an `interventions_file`, a school closure closed all layers. A key
  that resembles a missing one is now refused when the file is read. Resolved JSON keeps the full exemption, so that
  stored runs load.

A scenario was saved in 26 other ways. 12 gave the same result. 14 were refused with line and cause: invalid TOML (bare
CR, a no-break space, a Markdown fence), quoted numbers, and changed or missing values. None was misread.
