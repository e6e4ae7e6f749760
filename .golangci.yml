version: "2"
run:
  build-tags: [faults, long]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, gocritic, intrange, misspell, modernize, nilerr, revive, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    depguard: # Imports run down the table in docs/internals/architecture.md.
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base]
          deny: [{pkg: paddock/}]
        storage:
          files: ["**/internal/storage/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base, paddock/internal/storage]
          deny: [{pkg: paddock/}]
        cluster:
          files: ["**/internal/cluster/**", "**/internal/coordinator/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base, paddock/internal/storage$, paddock/internal/storage/oldcopy, paddock/internal/cluster]
          deny: [{pkg: paddock/}]
        store:
          files: ["**/internal/store/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base, paddock/internal/storage, paddock/internal/store]
          deny: [{pkg: paddock/}]
        worker:
          files: ["**/internal/worker/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base, paddock/internal/storage, paddock/internal/store$, paddock/internal/cluster, paddock/internal/worker]
          deny: [{pkg: paddock/}]
        replication:
          files: ["**/internal/worker/replication/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base, paddock/internal/storage$, paddock/internal/worker/replication]
          deny: [{pkg: paddock/}]
        pages:
          files: ["**/internal/worker/pages/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base, paddock/internal/storage, paddock/internal/worker/pages, paddock/internal/worker/admit]
          deny: [{pkg: paddock/}]
        engine:
          files: ["**/internal/worker/engine/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base, paddock/internal/worker/pages, paddock/internal/worker/admit, paddock/internal/worker/engine]
          deny: [{pkg: paddock/}]
        convert:
          files: ["**/internal/worker/convert/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base, paddock/internal/worker/pages, paddock/internal/worker/engine]
          deny: [{pkg: paddock/}]
        tenant:
          files: ["**/internal/worker/tenant/**", "!$test"]
          list-mode: lax
          deny: [{pkg: paddock/internal/worker/front}]
        stored: # what is stored of a tenant is read and written without an open one
          files: ["**/internal/worker/record/*.go", "**/internal/worker/replay/*.go", "**/internal/worker/feed/**", "**/internal/backup/**", "!$test"]
          list-mode: lax
          deny: [{pkg: paddock/internal/worker/tenant$}, {pkg: paddock/internal/worker/replication}]
        clients:
          files: ["**/client/*.go", "**/internal/clients/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base, paddock/client, paddock/internal/clients]
          deny: [{pkg: paddock/}]
        deploy:
          files: ["**/internal/deploy/**", "!$test"]
          list-mode: lax
          allow: [paddock/api, paddock/internal/base, paddock/client, paddock/internal/cluster, paddock/internal/deploy]
          deny: [{pkg: paddock/}]
        hrana: # Only the adapters at the edges read or write its bytes. All others have package sqlcall's types.
          files:
            - $all
            - "!$test"
            - "!**/client/*.go"
            - "!**/internal/base/{hrana,httpconn,websocket}/*.go"
            - "!**/internal/clients/proxy/*.go"
            - "!**/internal/clients/delivery/{beside,borrow}.go"
            - "!**/internal/worker/front/entry/*.go"
            - "!**/internal/worker/front/router/forwarded.go"
            - "!**/internal/worker/engine/{engine,database,pipeline,checkout,output}.go"
            - "!**/internal/worker/engine/baton/*.go"
            - "!**/internal/lab/**"
          list-mode: lax
          deny: [{pkg: paddock/internal/base/hrana, desc: use the call's sqlcall.Header}]
        decisions:
          files: ["**/internal/worker/replication/protocol/*.go", "**/internal/worker/tenant/lifecycle/*.go", "**/internal/store/quorum/*.go", "**/internal/base/health/*.go", "**/internal/base/olddisk/*.go", "**/internal/base/loan/*.go", "**/internal/storage/oldcopy/watermark/*.go", "!$test"]
          list-mode: lax
          deny: [{pkg: net}, {pkg: os}, {pkg: syscall}]
    forbidigo: # It applies only to the files below, under exclusions.
      forbid:
        - pattern: ^(time\.(Now|Since|Until)|fault\.Now)$
          msg: one machine's clock must decide nothing here, so use the cluster's clock.Clock, or clock.Uptime for a duration
    misspell:
      ignore-rules: [cancelled, cancelling, labelled]
  exclusions:
    presets: [std-error-handling]
    rules: # Only the bare io.EOF is an end. One that is wrapped is a connection that broke.
      - {linters: [errorlint], source: '[!=]= io\.EOF'}
      - {linters: [forbidigo], path: _test\.go$}
      - linters: [forbidigo] # These decide by the time of day which tokens have ended, what is kept, and when things happened.
        path-except: internal/(base/call/|cluster/(token/|issuer/|endings\.go|keeping\.go)|worker/(issuers\.go|front/(audit/|admin/(cutoffs|issuers|named|revoke)\.go)|tenant/(revoke\.go|settings/|tags/|deleted/|provision/)))
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [paddock]
