# `make lint-new` applies these.
version: "2"
linters:
  default: none
  enable: [staticcheck, unused]
  settings:
    staticcheck:
      checks: [all, -QF*, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022, -ST1023] # staticcheck's own default
  exclusions:
    rules:
      - {path: internal/memory/image/pager/mappings.go, text: SA5001} # a nil file may be closed
      - {path: (unruly/transports|sdk/postgres/postgres).go, text: SA1019} # users' code may set these deprecated fields
      - {path: ^sdk/(sdk|serve|internal/host/slots).go, linters: [unused]} # partly used only under wasip1
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
