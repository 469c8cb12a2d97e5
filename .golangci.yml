version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - exhaustive
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  settings:
    # Each folder of internal/ imports only those below it. Tests may import any.
    depguard:
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/data
            - pkg: github.com/murmur-search/murmur/internal/api
            - pkg: github.com/murmur-search/murmur/internal/disk
            - pkg: github.com/murmur-search/murmur/internal/net
            - pkg: github.com/murmur-search/murmur/internal/dht
            - pkg: github.com/murmur-search/murmur/internal/proto
            - pkg: github.com/murmur-search/murmur/internal/hot
            - pkg: github.com/murmur-search/murmur/internal/client
            - pkg: github.com/murmur-search/murmur/internal/server
            - pkg: github.com/murmur-search/murmur/internal/node
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        data:
          files: ["**/internal/data/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/api
            - pkg: github.com/murmur-search/murmur/internal/disk
            - pkg: github.com/murmur-search/murmur/internal/net
            - pkg: github.com/murmur-search/murmur/internal/dht
            - pkg: github.com/murmur-search/murmur/internal/proto
            - pkg: github.com/murmur-search/murmur/internal/hot
            - pkg: github.com/murmur-search/murmur/internal/client
            - pkg: github.com/murmur-search/murmur/internal/server
            - pkg: github.com/murmur-search/murmur/internal/node
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        api:
          files: ["**/internal/api/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/disk
            - pkg: github.com/murmur-search/murmur/internal/net
            - pkg: github.com/murmur-search/murmur/internal/dht
            - pkg: github.com/murmur-search/murmur/internal/proto
            - pkg: github.com/murmur-search/murmur/internal/hot
            - pkg: github.com/murmur-search/murmur/internal/client
            - pkg: github.com/murmur-search/murmur/internal/server
            - pkg: github.com/murmur-search/murmur/internal/node
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        disk:
          files: ["**/internal/disk/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/net
            - pkg: github.com/murmur-search/murmur/internal/dht
            - pkg: github.com/murmur-search/murmur/internal/proto
            - pkg: github.com/murmur-search/murmur/internal/hot
            - pkg: github.com/murmur-search/murmur/internal/client
            - pkg: github.com/murmur-search/murmur/internal/server
            - pkg: github.com/murmur-search/murmur/internal/node
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        net:
          files: ["**/internal/net/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/dht
            - pkg: github.com/murmur-search/murmur/internal/proto
            - pkg: github.com/murmur-search/murmur/internal/hot
            - pkg: github.com/murmur-search/murmur/internal/client
            - pkg: github.com/murmur-search/murmur/internal/server
            - pkg: github.com/murmur-search/murmur/internal/node
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        dht:
          files: ["**/internal/dht/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/proto
            - pkg: github.com/murmur-search/murmur/internal/hot
            - pkg: github.com/murmur-search/murmur/internal/client
            - pkg: github.com/murmur-search/murmur/internal/server
            - pkg: github.com/murmur-search/murmur/internal/node
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        proto:
          files: ["**/internal/proto/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/hot
            - pkg: github.com/murmur-search/murmur/internal/client
            - pkg: github.com/murmur-search/murmur/internal/server
            - pkg: github.com/murmur-search/murmur/internal/node
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        hot:
          files: ["**/internal/hot/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/client
            - pkg: github.com/murmur-search/murmur/internal/server
            - pkg: github.com/murmur-search/murmur/internal/node
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        client:
          files: ["**/internal/client/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/server
            - pkg: github.com/murmur-search/murmur/internal/node
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        server:
          files: ["**/internal/server/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/node
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        node:
          files: ["**/internal/node/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/app
            - pkg: github.com/murmur-search/murmur/internal/lab
        app:
          files: ["**/internal/app/**", "!$test"]
          deny:
            - pkg: github.com/murmur-search/murmur/internal/lab
    # A switch over a record's action names all five, whether or not it has a default.
    exhaustive:
      ignore-enum-members: 'posting\.NoAction$'
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      # Unchecked errors of Close, Flush, os.Remove and printing.
      - std-error-handling
    rules:
      # Every type but posting.Action. The pattern's syntax has no negation.
      - linters: [exhaustive]
        text: 'switch of type (?:[^p]|p[^o]|po[^s]|posting\.[^A])'
      # These tests read as stories in the words of their harness.
      - path: internal/tests/
        source: '\. ".*/internal/lab/world"'
        text: dot.imports

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
