version: "2"
run:
  timeout: 10m
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocognit
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # A layer under internal/ imports only itself and the earlier layers. Tests may import any.
    depguard:
      rules:
        before-sys:
          files: ["!$test", "**/internal/base/**"]
          deny: [{pkg: github.com/varve-storage/varve/internal/sys/, desc: sys is a later layer}]
        before-rpc:
          files: ["!$test", "**/internal/base/**", "**/internal/sys/**"]
          deny: [{pkg: github.com/varve-storage/varve/internal/rpc/, desc: rpc is a later layer}]
        before-store:
          files: ["!$test", "**/internal/base/**", "**/internal/sys/**", "**/internal/rpc/**"]
          deny: [{pkg: github.com/varve-storage/varve/internal/store/, desc: store is a later layer}]
        before-cluster:
          files: ["!$test", "**/internal/base/**", "**/internal/sys/**", "**/internal/rpc/**", "**/internal/store/**"]
          deny: [{pkg: github.com/varve-storage/varve/internal/cluster/, desc: cluster is a later layer}]
        before-data:
          files: ["!$test", "**/internal/base/**", "**/internal/sys/**", "**/internal/rpc/**", "**/internal/store/**", "**/internal/cluster/**"]
          deny: [{pkg: github.com/varve-storage/varve/internal/data/, desc: data is a later layer}]
        before-export:
          files: ["!$test", "**/internal/base/**", "**/internal/sys/**", "**/internal/rpc/**", "**/internal/store/**", "**/internal/cluster/**", "**/internal/data/**"]
          deny: [{pkg: github.com/varve-storage/varve/internal/export/, desc: export is a later layer}]
        before-volumes:
          files: ["!$test", "**/internal/base/**", "**/internal/sys/**", "**/internal/rpc/**", "**/internal/store/**", "**/internal/cluster/**", "**/internal/data/**", "**/internal/export/**"]
          deny: [{pkg: github.com/varve-storage/varve/internal/volumes/, desc: volumes is a later layer}]
        before-service:
          files: ["!$test", "**/internal/base/**", "**/internal/sys/**", "**/internal/rpc/**", "**/internal/store/**", "**/internal/cluster/**", "**/internal/data/**", "**/internal/export/**", "**/internal/volumes/**"]
          deny: [{pkg: github.com/varve-storage/varve/internal/service/, desc: service is a later layer}]
        before-tools:
          files: ["!$test", "**/internal/base/**", "**/internal/sys/**", "**/internal/rpc/**", "**/internal/store/**", "**/internal/cluster/**", "**/internal/data/**", "**/internal/export/**", "**/internal/volumes/**", "**/internal/service/**"]
          deny: [{pkg: github.com/varve-storage/varve/internal/tools/, desc: tools is a later layer}]
    gocognit:
      min-complexity: 35
    nolintlint:
      require-explanation: true
      require-specific: true
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
formatters:
  enable:
    - gofmt
    - goimports
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
