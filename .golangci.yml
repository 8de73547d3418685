version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, forbidigo, gocritic, intrange, misspell, modernize, nolintlint, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    forbidigo:
      forbid:
        - {pattern: '^sync\.Once$', msg: 'it counts a computation that panicked as done; use cache.Lazy'}
        - {pattern: '^zstd\.DecodeTo$', msg: 'its finalizer crashes a test in virtual time; use wire.Decompress'}
  exclusions:
    presets: [std-error-handling]
    rules: [{path: _test\.go, linters: [forbidigo]}]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  build-tags: [virtualtime]
  allow-parallel-runners: true
  timeout: 15m
