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
        path-except: ^internal/(consensus|replica|execution|storage|archive/history|front/clientflow)/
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

    # Imports point one way: server and front, then replica, archive, execution, storage, consensus and base.
    # A path also names the packages below it, unless it ends in $. A file must pass every rule that lists it.
    depguard:
      rules:
        below-the-replica:
          files: ["**/internal/{archive,execution,storage,consensus,base}/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/replica, desc: the replica calls these groups }
            - { pkg: github.com/ledgerlog/ledgerlog/internal/server, desc: the server calls these groups }
        protocol: # knows nothing of money, files or sockets
          files: ["**/internal/consensus/vsr/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd, github.com/zeebo/xxh3, github.com/ledgerlog/ledgerlog/internal/consensus/lineage, github.com/ledgerlog/ledgerlog/internal/base/opcount, github.com/ledgerlog/ledgerlog/internal/base/wire]
          deny:
            - { pkg: os, desc: the protocol does no I/O }
            - { pkg: io/fs, desc: the protocol does no I/O }
            - { pkg: syscall, desc: the protocol does no I/O }
            - { pkg: sync, desc: the protocol runs on one loop }
        ledger:
          files: ["**/internal/execution/ledger/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/ledgerlog/ledgerlog/internal/base/cacheline
            - github.com/ledgerlog/ledgerlog/internal/base/opcount
            - github.com/ledgerlog/ledgerlog/internal/base/order
            - github.com/ledgerlog/ledgerlog/internal/base/wire
            - github.com/ledgerlog/ledgerlog/internal/base/work
        statemachine: # joins money and storage
          files: ["**/internal/execution/statemachine/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/zeebo/xxh3
            - github.com/ledgerlog/ledgerlog/internal/base/cacheline
            - github.com/ledgerlog/ledgerlog/internal/base/opcount
            - github.com/ledgerlog/ledgerlog/internal/base/wire
            - github.com/ledgerlog/ledgerlog/internal/base/work
            - github.com/ledgerlog/ledgerlog/internal/consensus/vsr
            - github.com/ledgerlog/ledgerlog/internal/execution/delegation
            - github.com/ledgerlog/ledgerlog/internal/execution/ledger
            - github.com/ledgerlog/ledgerlog/internal/execution/legacy
            - github.com/ledgerlog/ledgerlog/internal/storage
        legacy: # the frozen cluster versions, which the state machine calls
          files: ["**/internal/execution/legacy/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd, github.com/ledgerlog/ledgerlog/internal/execution/ledger, github.com/ledgerlog/ledgerlog/internal/storage, github.com/ledgerlog/ledgerlog/internal/consensus/vsr, github.com/ledgerlog/ledgerlog/internal/base/wire]
        legacy-users:
          files: [$all, "!**/internal/execution/{legacy,statemachine}/*.go"]
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/execution/legacy, desc: only the state machine knows the frozen versions }
        controllers: # pure: samples and a time in, a limit out
          files: ["**/internal/replica/{flow,rebuild/rate}/*.go", "!**/internal/replica/flow/*_test.go"]
          list-mode: strict
          allow: [$gostd]
        health: # only judges; the replica sends and acts
          files: ["**/internal/replica/health/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/ledgerlog/ledgerlog/internal/base/status
            - github.com/ledgerlog/ledgerlog/internal/base/wire
            - github.com/ledgerlog/ledgerlog/internal/consensus/vsr
            - github.com/ledgerlog/ledgerlog/internal/execution/ledger
        gateway: # reaches the replica only through its Host
          files: ["**/internal/replica/gateway/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/ledgerlog/ledgerlog/internal/base/stagetrace
            - github.com/ledgerlog/ledgerlog/internal/base/status
            - github.com/ledgerlog/ledgerlog/internal/base/wire
            - github.com/ledgerlog/ledgerlog/internal/consensus/vsr
            - github.com/ledgerlog/ledgerlog/internal/execution/ledger
            - github.com/ledgerlog/ledgerlog/internal/execution/statemachine
            - github.com/ledgerlog/ledgerlog/internal/replica/flow
        replica-parts: # each reaches the replica only through its Host
          files: ["**/internal/replica/*/*.go", "!**/internal/replica/rebuild/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/replica$, desc: a part does not know the replica }
            - { pkg: github.com/ledgerlog/ledgerlog/internal/replica/rebuild, desc: a part names what it needs of the rebuild in an interface }
        rebuild: # copies blobs and entries, whatever they mean
          files: ["**/internal/replica/rebuild/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/base/status
            - github.com/ledgerlog/ledgerlog/internal/base/wire
            - github.com/ledgerlog/ledgerlog/internal/base/work
            - github.com/ledgerlog/ledgerlog/internal/consensus/vsr
            - github.com/ledgerlog/ledgerlog/internal/replica/rebuild/rate
            - github.com/ledgerlog/ledgerlog/internal/storage
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: a rebuild reaches the replica and the state machine only through its own interfaces }
        recording: # the checker trusts it, so it shares none of the server's logic
          files: ["**/internal/load/recording/*.go"]
          list-mode: strict
          allow: [$gostd, golang.org/x/sys/unix, github.com/ledgerlog/ledgerlog/internal/base/wire]
        books: # the reference model, which the outside checker also compiles
          files: ["**/internal/testing/books/*.go"]
          list-mode: strict
          allow: [$gostd]
        checker: # checks the server, so it shares none of its logic
          files: ["**/internal/testing/checker/*.go"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/load/recording
            - github.com/ledgerlog/ledgerlog/internal/testing/books
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: the checker has its own model of the ledger }
        storage-without-money: # its tests too
          files: ["**/internal/storage/**"]
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/execution, desc: storage does not interpret records or state }
        storage:
          files: ["**/internal/storage/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/base/cacheline
            - github.com/ledgerlog/ledgerlog/internal/base/opcount
            - github.com/ledgerlog/ledgerlog/internal/base/order
            - github.com/ledgerlog/ledgerlog/internal/base/wire
            - github.com/ledgerlog/ledgerlog/internal/base/work
            - github.com/ledgerlog/ledgerlog/internal/consensus/lineage
            - github.com/ledgerlog/ledgerlog/internal/consensus/vsr
            - github.com/ledgerlog/ledgerlog/internal/storage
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
            - github.com/ledgerlog/ledgerlog/internal/base/cacheline
            - github.com/ledgerlog/ledgerlog/internal/base/opcount
            - github.com/ledgerlog/ledgerlog/internal/base/wire
            - github.com/ledgerlog/ledgerlog/internal/base/work
            - github.com/ledgerlog/ledgerlog/internal/consensus/lineage
            - github.com/ledgerlog/ledgerlog/internal/consensus/vsr
            - github.com/ledgerlog/ledgerlog/internal/storage/kept # the index and the receipts must agree on which ids are UUIDv7
            - github.com/ledgerlog/ledgerlog/internal/storage/repair
            - github.com/ledgerlog/ledgerlog/internal/storage/vfs
        foundations: # anything may import them, so they import nothing of ours
          files: ["**/internal/{base/*,consensus/lineage,storage/vfs}/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd, golang.org/x/sys/unix]
        clock:
          files: ["**/internal/consensus/clock/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd, github.com/ledgerlog/ledgerlog/internal/consensus/vsr, github.com/ledgerlog/ledgerlog/internal/base/wire]
        headroom: # only computes; the replica measures and acts
          files: ["**/internal/replica/headroom/*.go", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/ledgerlog/ledgerlog/internal/base/status
            - github.com/ledgerlog/ledgerlog/internal/execution/statemachine
            - github.com/ledgerlog/ledgerlog/internal/storage/idindex
            - github.com/ledgerlog/ledgerlog/internal/storage/vfs
        simulated:
          files:
            - "**/internal/{consensus,replica,execution,storage,archive/history}/**"
            - "!**/internal/storage/vfs/*.go"
            - "!$test"
          list-mode: lax
          deny:
            - { pkg: os, desc: every file goes through vfs }
            - { pkg: net, desc: simulated code has no sockets }
            - { pkg: crypto/rand, desc: simulated code is given its randomness }
            - { pkg: github.com/ledgerlog/ledgerlog/internal/server, desc: simulated code has no sockets }
            - { pkg: github.com/ledgerlog/ledgerlog/internal/front, desc: the front calls the replica }
            - { pkg: github.com/ledgerlog/ledgerlog/client, desc: the client calls the replica }
        standalone: # the client links pki, and must not get the protocol through it
          files: ["**/internal/{server/pki,front/preauth,execution/delegation}/*.go", "!$test"]
          list-mode: lax
          allow: [github.com/ledgerlog/ledgerlog/internal/execution/delegation, github.com/ledgerlog/ledgerlog/internal/base/wire]
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: these packages import nothing else of ours }
        connections: # they serve connections, whatever those carry
          files: ["**/internal/front/{h2,reactor}/*.go"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/base/cacheline
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: these packages import nothing else of ours }
        transport: # carries frames without knowing what they hold
          files: ["**/internal/server/transport/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/internal/base/status
            - github.com/ledgerlog/ledgerlog/internal/consensus/vsr
            - github.com/ledgerlog/ledgerlog/internal/front/preauth
            - github.com/ledgerlog/ledgerlog/internal/front/reactor
            - github.com/ledgerlog/ledgerlog/internal/server/pki
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: the transport sits below the node }
        api: # reaches the replica only through its Backend
          files: ["**/internal/front/api/*.go", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/server/transport, desc: the API does not talk to peers }
            - { pkg: github.com/ledgerlog/ledgerlog/client, desc: the client calls the API }
        client: # applications link it, so it must not bring the protocol or the server with it
          files: ["**/client/*.go", "**/client/internal/{balancer,timing}/*.go", "**/internal/front/streamcodec/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/ledgerlog/ledgerlog/client/internal
            - github.com/ledgerlog/ledgerlog/internal/base/exactjson
            - github.com/ledgerlog/ledgerlog/internal/base/stagetrace
            - github.com/ledgerlog/ledgerlog/internal/base/status
            - github.com/ledgerlog/ledgerlog/internal/base/wire
            - github.com/ledgerlog/ledgerlog/internal/execution/ledger
            - github.com/ledgerlog/ledgerlog/internal/front/clientflow
            - github.com/ledgerlog/ledgerlog/internal/front/streamcodec
            - github.com/ledgerlog/ledgerlog/internal/server/pki
            - github.com/ledgerlog/ledgerlog/proto
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/, desc: the client imports neither the protocol nor the server }
        client-flow: # pure controllers: samples and a time in, a decision out
          files: ["**/internal/front/clientflow/*.go", "!$test"]
          list-mode: strict
          allow: [time, github.com/ledgerlog/ledgerlog/internal/front/streamcodec]
        wiring:
          files:
            - "**/internal/**"
            - "**/client/*.go"
            - "!**/internal/{server,server/dev}/*.go"
            - "!**/internal/testing/lab/**"
            - "!$test"
          list-mode: lax
          deny:
            - { pkg: github.com/ledgerlog/ledgerlog/internal/server/node, desc: only the server wires a node up }
            - { pkg: github.com/ledgerlog/ledgerlog/internal/server$, desc: only a command starts a server }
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
