# `make lint-new` applies these to the lines that are newer than 0.2.
version: "2"
linters:
  default: none
  enable: [staticcheck, unused]
  settings:
    staticcheck:
      checks: [all, -QF*, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022, -ST1023] # staticcheck's own default
issues:
  new-from-rev: c10dbb62
  max-issues-per-linter: 0
  max-same-issues: 0
