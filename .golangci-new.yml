# Stricter rules, for the lines that were written after one commit.
version: "2"

run:
  allow-parallel-runners: true

linters:
  default: none
  enable:
    - gocyclo
    - lll
  settings:
    gocyclo:
      min-complexity: 20
    lll:
      line-length: 120

issues:
  new-from-rev: 376c8d1d
  max-issues-per-linter: 0
  max-same-issues: 0
