version: "2"

run:
  allow-parallel-runners: true
  build-tags: [long, poison]

linters:
  # misspell is left out: it would object to British spelling.
  default: standard
  enable:
    - bodyclose
    - errorlint
  settings:
    errorlint:
      # Wrapping with %v is deliberate where an inner error's code must not pass for the outer one's.
      errorf: false
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    staticcheck:
      # Not the optional rewrites (QF), nor the rules on names and the wording of comments and errors.
      checks: [all, "-QF*", -ST1003, -ST1005, -ST1016, -ST1020, -ST1021, -ST1022]
  exclusions:
    rules:
      - linters: [errcheck]
        source: '^\s*defer .*Close\(\)'

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
