# Run with scripts/lint.
version: "2"

run:
  timeout: 10m

formatters:
  enable: [gofumpt]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable: [bodyclose, copyloopvar, depguard, errorlint, exhaustive, forbidigo, funlen, nolintlint, unconvert]

  exclusions:
    generated: strict
    presets: [std-error-handling] # Close on what was only read, and printing
    rules:
      - linters: [errcheck]
        text: Set(Read|Write)?Deadline # if it fails, so does the read or write
      - linters: [forbidigo]
        path-except: ^internal/(vsr|background|clock|replica|gateway|flow|health|rebuild|statemachine|history|ledger|legacy|storage|clientflow)/
      - linters: [forbidigo]
        path: ^internal/storage/vfs/[^/]+$ # the real disk, which the simulator replaces
      - linters: [forbidigo, funlen]
        path: _test\.go$

  settings:
    errcheck:
      exclude-functions: ["(*github.com/zeebo/xxh3.Hasher).Write"]

    staticcheck:
      checks: [all, -QF*, -ST1000, -ST1016, -ST1020, -ST1021, -ST1022] # bugs and naming, not taste

    # A switch without a default lists every member of its enum. So a new kind of operation fails lint wherever it needs code.
    exhaustive:
      default-signifies-exhaustive: true

    funlen:
      lines: 80
      statements: -1

    # What the simulator runs must do the same thing every time.
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: simulated code is told the time
        - pattern: ^rand\.(N|Int|Uint|Float|Perm|Shuffle|Read|Text)[A-Za-z0-9]*$
          msg: simulated code is given its randomness

    # Imports point one way: cmd, then node, then the rest.
    depguard:
      rules:
        protocol: # knows nothing of money, files or sockets
          files: ["**/internal/vsr/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd, github.com/zeebo/xxh3, github.com/ledgerlog/ledgerlog/internal/lineage, github.com/ledgerlog/ledgerlog/internal/opcount, github.com/ledgerlog/ledgerlog/internal/wire]
          deny:
            - { pkg: os, desc: the protocol does no I/O }
            - { pkg: io/fs, desc: the protocol does no I/O }
            - { pkg: syscall, desc: the protocol does no I/O }
            - { pkg: sync, desc: the protocol runs on one loop }
        ledger:
          files: ["**/internal/ledger/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/ledgerlog/ledgerlog/internal/cacheline
            - github.com/ledgerlog/ledgerlog/internal/order
            - github.com/ledgerlog/ledgerlog/internal/opcount
            - github.com/ledgerlog/ledgerlog/internal/wire
            - github.com/ledgerlog/ledgerlog/internal/work
        statemachine: # joins money and storage
          files: ["**/internal/statemachine/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/zeebo/xxh3
            - github.com/ledgerlog/ledgerlog/internal/cacheline
            - github.com/ledgerlog/ledgerlog/internal/delegation
            - github.com/ledgerlog/ledgerlog/internal/ledger
            - github.com/ledgerlog/ledgerlog/internal/legacy
            - github.com/ledgerlog/ledgerlog/internal/storage
            - github.com/ledgerlog/ledgerlog/internal/opcount
            - github.com/ledgerlog/ledgerlog/internal/vsr
            - github.com/ledgerlog/ledgerlog/internal/wire
            - github.com/ledgerlog/ledgerlog/internal/work
        legacy: # the frozen cluster versions, which the state machine calls
          files: ["**/internal/legacy/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd, github.com/ledgerlog/ledgerlog/internal/ledger, github.com/ledgerlog/ledgerlog/internal/storage, github.com/ledgerlog/ledgerlog/internal/vsr, github.com/ledgerlog/ledgerlog/internal/wire]
        legacy-users:
          files: [$all, "!**/internal/{legacy,statemachine}/*.go"]
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/legacy, desc: only the state machine knows the frozen versions }
        flow: # pure controllers: samples and a time in, a limit out
          files: ["**/internal/flow/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd]
        health: # only judges; the replica sends and acts
          files: ["**/internal/health/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/ledgerlog/ledgerlog/internal/ledger
            - github.com/ledgerlog/ledgerlog/internal/status
            - github.com/ledgerlog/ledgerlog/internal/vsr
            - github.com/ledgerlog/ledgerlog/internal/wire
        gateway: # reaches the replica only through its Host
          files: ["**/internal/gateway/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/ledgerlog/ledgerlog/internal/flow
            - github.com/ledgerlog/ledgerlog/internal/ledger
            - github.com/ledgerlog/ledgerlog/internal/stagetrace
            - github.com/ledgerlog/ledgerlog/internal/statemachine
            - github.com/ledgerlog/ledgerlog/internal/status
            - github.com/ledgerlog/ledgerlog/internal/vsr
            - github.com/ledgerlog/ledgerlog/internal/wire
        replica-parts: # each reaches the replica only through its Host
          files: ["**/internal/replica/*/*.go", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/replica$, desc: a part does not know the replica }
            - { pkg: github.com/ledgerlog/ledgerlog/internal/rebuild, desc: a part names what it needs of the rebuild in an interface }
        rate: # pure controllers: samples and a time in, a limit out
          files: ["**/internal/rebuild/rate/*.go"]
          list-mode: strict
          allow: [$gostd]
        rebuild: # copies blobs and entries, whatever they mean
          files: ["**/internal/rebuild/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/rebuild/rate
            - github.com/ledgerlog/ledgerlog/internal/status
            - github.com/ledgerlog/ledgerlog/internal/storage
            - github.com/ledgerlog/ledgerlog/internal/vsr
            - github.com/ledgerlog/ledgerlog/internal/wire
            - github.com/ledgerlog/ledgerlog/internal/work
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: a rebuild reaches the replica and the state machine only through its own interfaces }
        recording: # the checker trusts it, so it shares none of the server's logic
          files: ["**/internal/recording/*.go"]
          list-mode: strict
          allow: [$gostd, golang.org/x/sys/unix, github.com/ledgerlog/ledgerlog/internal/wire]
        books: # the reference model, which the outside checker also compiles
          files: ["**/internal/testing/books/*.go"]
          list-mode: strict
          allow: [$gostd]
        checker: # checks the server, so it shares none of its logic
          files: ["**/internal/testing/checker/*.go"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/recording
            - github.com/ledgerlog/ledgerlog/internal/testing/books
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: the checker has its own model of the ledger }
        storage-without-money: # its tests too
          files: ["**/internal/storage/**"]
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/ledger, desc: storage does not interpret records or state }
        storage:
          files: ["**/internal/storage/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/cacheline
            - github.com/ledgerlog/ledgerlog/internal/lineage
            - github.com/ledgerlog/ledgerlog/internal/order
            - github.com/ledgerlog/ledgerlog/internal/storage
            - github.com/ledgerlog/ledgerlog/internal/opcount
            - github.com/ledgerlog/ledgerlog/internal/vsr
            - github.com/ledgerlog/ledgerlog/internal/wire
            - github.com/ledgerlog/ledgerlog/internal/work
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: storage sits below the rest }
        storage-engines: # files, logs and indexes, whatever the bytes in them mean
          files: ["**/internal/storage/{idindex,wal,blob,datadir,repair,watermark}/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/klauspost/reedsolomon
            - github.com/zeebo/xxh3
            - golang.org/x/sys/cpu
            - github.com/ledgerlog/ledgerlog/internal/cacheline
            - github.com/ledgerlog/ledgerlog/internal/lineage
            - github.com/ledgerlog/ledgerlog/internal/storage/kept # the index and the receipts must agree on which ids are UUIDv7
            - github.com/ledgerlog/ledgerlog/internal/storage/repair
            - github.com/ledgerlog/ledgerlog/internal/storage/vfs
            - github.com/ledgerlog/ledgerlog/internal/opcount
            - github.com/ledgerlog/ledgerlog/internal/vsr
            - github.com/ledgerlog/ledgerlog/internal/wire
            - github.com/ledgerlog/ledgerlog/internal/work
        foundations: # anything may import them, so they import nothing of ours
          files: ["**/internal/{cacheline,lineage,opcount,order,stagetrace,wire,work,storage/vfs}/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd, golang.org/x/sys/unix]
        clock:
          files: ["**/internal/clock/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd, github.com/ledgerlog/ledgerlog/internal/vsr, github.com/ledgerlog/ledgerlog/internal/wire]
        headroom: # only computes; the replica measures and acts
          files: ["**/internal/headroom/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/ledgerlog/ledgerlog/internal/statemachine
            - github.com/ledgerlog/ledgerlog/internal/status
            - github.com/ledgerlog/ledgerlog/internal/storage/idindex
            - github.com/ledgerlog/ledgerlog/internal/storage/vfs
        simulated:
          files:
            - "**/internal/{vsr,background,clock,replica,gateway,flow,health,rebuild,statemachine,history,ledger,legacy,storage}/**"
            - "!**/internal/storage/vfs/*.go"
            - "!$test"
          list-mode: lax
          deny:
            - { pkg: os, desc: every file goes through vfs }
            - { pkg: net, desc: simulated code has no sockets }
            - { pkg: crypto/rand, desc: simulated code is given its randomness }
            - { pkg: github.com/ledgerlog/ledgerlog/internal/transport, desc: simulated code has no sockets }
            - { pkg: github.com/ledgerlog/ledgerlog/internal/api, desc: the API calls the replica }
            - { pkg: github.com/ledgerlog/ledgerlog/client, desc: the client calls the replica }
        standalone: # the client links pki and status, and must not get the protocol through them
          files: ["**/internal/{pki,preauth,status,delegation}/*.go", "!$test"]
          list-mode: lax
          allow: [github.com/ledgerlog/ledgerlog/internal/delegation, github.com/ledgerlog/ledgerlog/internal/wire]
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: these packages import nothing else of ours }
        connections: # they serve connections, whatever those carry
          files: ["**/internal/{h2,reactor}/*.go"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/cacheline
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: these packages import nothing else of ours }
        transport: # carries frames without knowing what they hold
          files: ["**/internal/transport/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/pki
            - github.com/ledgerlog/ledgerlog/internal/preauth
            - github.com/ledgerlog/ledgerlog/internal/reactor
            - github.com/ledgerlog/ledgerlog/internal/status
            - github.com/ledgerlog/ledgerlog/internal/vsr
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: the transport sits below the node }
        api: # reaches the replica only through its Backend
          files: ["**/internal/api/*.go", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/transport, desc: the API does not talk to peers }
            - { pkg: github.com/ledgerlog/ledgerlog/client, desc: the client calls the API }
        client: # applications link it, so it must not bring the protocol or the server with it
          files: ["**/client/*.go", "**/client/internal/{balancer,timing}/*.go", "**/internal/streamcodec/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/exactjson
            - github.com/ledgerlog/ledgerlog/client/internal
            - github.com/ledgerlog/ledgerlog/internal/clientflow
            - github.com/ledgerlog/ledgerlog/internal/ledger
            - github.com/ledgerlog/ledgerlog/internal/pki
            - github.com/ledgerlog/ledgerlog/internal/stagetrace
            - github.com/ledgerlog/ledgerlog/internal/status
            - github.com/ledgerlog/ledgerlog/internal/streamcodec
            - github.com/ledgerlog/ledgerlog/internal/wire
            - github.com/ledgerlog/ledgerlog/proto
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: the client imports neither the protocol nor the server }
        client-flow: # pure controllers: samples and a time in, a decision out
          files: ["**/internal/clientflow/*.go", "!$test"]
          list-mode: strict
          allow: [time, github.com/ledgerlog/ledgerlog/internal/streamcodec]
        wiring:
          files:
            - "**/internal/**"
            - "**/client/*.go"
            - "!**/internal/{server,testing/lab,dev}/**"
            - "!$test"
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/node, desc: only the server wires a node up }
            - { pkg: github.com/ledgerlog/ledgerlog/internal/server, desc: only a command starts a server }
        product: # no fault hook ships in ledgerlog
          files:
            - $all
            - "!**/blackbox/**"
            - "!**/cmd/ledgerlab/**"
            - "!**/internal/testing/**"
            - "!$test"
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/testing, desc: what only tests the product does not ship in it }
            - { pkg: github.com/anishathalye/porcupine, desc: the checker does not ship in the product }

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
