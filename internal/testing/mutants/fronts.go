package main

// These mutants break the rules by which a front holds nothing that matters, and by which replicas limit their trust in it.
func init() {
	add := func(name, test string, change patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{"./internal/front", "-run=" + test}, patches: []patch{change}})
	}
	add("front-refuses-after-a-doubt", "ARefusalStays", patch{"front/call.go", `c.inDoubt = c.inDoubt || a.InDoubt`, ``})
	add("front-forgets-its-own-doubt", "OneCallsFailure", patch{"front/call.go", `(c.inDoubt || o.failure.GetReason()`, `(o.failure.GetReason()`})
	add("front-shows-a-retry-as-new", "RetriesWait", patch{"front/merge.go", `r.Duplicate = true`, ``})
	add("front-takes-no-evidence-from-records", "AFrontRefusesACluster", patch{"front/api/relay_results.go", `r != nil && r.Position > at`, `r != nil && false`})
	add("front-trusts-what-a-client-has-seen", "AClientRefusesAFront", patch{"front/api/remote.go", `r.server.plainlyHolds(seen)`, `true`})
	add("front-writes-for-an-admin", "AReplicaEnforces", patch{"front/api/relay.go", `caller.role != pki.RoleWrite`, `false`})
	add("front-writes-for-a-stranger", "AReplicaEnforces", patch{"front/api/relay.go", `!s.server.options.Credentials.Delegations().Allows(front, subject)`, `false`})
	add("front-relays-a-revoked-callers-write", "AWriteThatWaits", patch{"front/write.go", `case from.Revoked():`, `case false:`})
	add("front-relays-a-corrupt-write", "AWriteThatIsCorrupted", patch{"front/api/relay.go", `if !intact {`, `if !intact && false {`})
}

// These mutants let a front pass for somebody else, or keep a right that it should have lost.
func init() {
	add := func(name, pkg, test string, change patch) {
		mutants = append(mutants, mutant{name: name, tests: []string{pkg, "-run=" + test}, patches: []patch{change}})
	}
	add("front-answers-at-any-address", "./internal/server/pki", "OnlyClientsAccept", patch{"server/pki/credentials.go", `VerifyHostname(state.ServerName); err != nil`, `VerifyHostname(state.ServerName); false`})
	add("front-passes-for-a-replica", "./internal/server/pki", "OnlyClientsAccept", patch{"server/pki/credentials.go", `case !c.identity.Role.isClient():`, `case false:`})
	add("fronts-revoke-a-replica", "./internal/server/pki", "FrontsAreWitnesses", patch{"server/pki/watchlist.go", `err == nil && h.Role == RoleFront &&`, `err == nil &&`})
	add("removed-authority-stays-connected", "./internal/server/pki", "RemovingAnAuthority", patch{"server/pki/authorities.go", `if h.hasChain &&`, `if false &&`})
	add("front-relays-an-oversized-page", "./internal/front", "AnOversizedPageToken", patch{"front/read.go", `size > streamcodec.MaxPayloadBytes {`, `false {`})
	add("peer-of-a-removed-authority-stays", "./internal/server/transport", "APeerOfARemoved", patch{"server/transport/transport.go", `GuardChain(c.secure.ConnectionState().PeerCertificates,`, `Guard(c.secure.ConnectionState().PeerCertificates[0],`})
	add("front-invents-writers-for-ever", "./internal/execution/ledger", "AFrontHasRoom", patch{"execution/ledger/writers.go", `list.rowsOf(row.Front)+1`, `list.rowsOf(row.Front)`})
	add("callers-crc-is-ignored", "./internal/front/api", "CRC", patch{"front/api/callerchecksum.go", `sum == uint32(want)`, `(sum == uint32(want) || true)`})
	add("librarys-copy-is-trusted", "./internal/front/api", "ACallWithACRC", patch{"front/api/interceptor.go", `c.verifiedBody != nil &&`, `false &&`})
	add("front-logs-an-admin", "./internal/execution/ledger", "AWriterThroughAFront", patch{"execution/ledger/writers.go", `w.Admin && w.Front == ""`, `w.Admin`})
	add("memo-matches-by-hash-alone", "./internal/front/h2", "FuzzMemo", patch{"front/h2/memo.go", ` || m.before != string(s.before)`, ``})
}
