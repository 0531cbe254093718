# J1: a second YAML document in a manifest was ignored

**How it showed.** Settings after a `---` line, a quota for instance, had no effect, and nothing said so.

**Cause.** `yaml.Unmarshal` reads only the first document.

**Fix.** A later document that holds anything is an error, with its line.

**Test.** `TestSettingsInASecondDocumentAreNotIgnored`.

**Cost and limits.** None.

**Second reading.** Read, and its test rerun; nothing found. A leading or trailing `---` alone is still accepted.
