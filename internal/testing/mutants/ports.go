package main

// The simulator has no sockets, so these mutants name the tests that must catch them.
func init() {
	mutants = append(mutants, []mutant{
		{name: "strangers-get-every-stream", tests: []string{"./internal/api", "-run=CanMakeTheServerHold|StrangerGetsOneStream"}, patches: []patch{
			{"api/anonymous.go", `options.Meter = true,`, `options.Meter = false,`},
		}},
		{name: "responses-are-not-charged", tests: []string{"./internal/api", "-run=HTTPHandlersStayWithinTheQuota"}, patches: []patch{
			{"api/response.go", `adjust(w.memory, cap(w.unsent)-had)`, `_ = had`},
		}},
		{name: "streams-are-not-charged", tests: []string{"./internal/api", "-run=CanMakeTheServerHold"}, patches: []patch{
			{"h2/conn.go", `c.heldBytes+c.output.capacity()-freeBytes`, `c.output.capacity()-freeBytes`},
		}},
		{name: "headers-are-not-charged", tests: []string{"./internal/api", "-run=StillArrivingAreCharged"}, patches: []patch{
			{"api/port.go", `conn.meter = &http1Meter{meter: memory}`, ``},
		}},
		{name: "shared-certificate-is-erased", tests: []string{"./internal/api", "-run=ResumedSessions"}, patches: []patch{
			{"api/clientconn.go", `if state.DidResume {`, `if false {`},
		}},
		{name: "shortcut-ignores-the-role", tests: []string{"./internal/api", "-run=ShortcutAnswers"}, patches: []patch{
			{"api/shortcut.go", `return denied == nil`, `return denied == nil || true`},
		}},
		{name: "idle-session-keeps-its-request", tests: []string{"./internal/api", "-run=IdleSessionKeepsNothing"}, patches: []patch{
			{"api/session.go", `verifier streamcodec.Verifier`, `verifier streamcodec.Verifier; logID []byte`},
			{"api/session.go", `s.handle(request, refusal)`, `s.handle(request, refusal); s.logID = request.LogId`},
		}},
		{name: "strangers-keys-are-used", tests: []string{"./internal/pki", "-run=UntrustedKey"}, patches: []patch{
			{"pki/chain.go", `issuer.Verify(options); err == nil`, `issuer.Verify(options); err == nil || true`},
		}},
		{name: "revoked-replicas-count-toward-the-quorum", tests: []string{"./internal/replica", "-run=EarlierChangeRevoked"}, patches: []patch{
			{"replica/revocations.go", `Spared(next.Revoked)`, `Spared(statemachine.Revocations{})`},
		}},
		{name: "members-change-relies-on-revoked-replicas", tests: []string{"./internal/replica", "-run=RelyOnRevoked"}, patches: []patch{
			{"vsr/change.go", ` &^ r.revoked()`, ``},
		}},
		{name: "strangers-earn-processors", tests: []string{"./internal/preauth", "-run=OnlyRealClientsEarn"}, patches: []patch{
			{"preauth/preauth.go", `c.authenticated.Load() && cap(p.tokens)`, `cap(p.tokens)`},
		}},
		{name: "handshakes-go-to-the-largest-address", tests: []string{"./internal/preauth", "-run=StalledHandshakes"}, patches: []patch{
			{"preauth/queue.go", `a.connections.Len() < b.connections.Len()`, `a.connections.Len() > b.connections.Len()`},
		}},
		{name: "cached-chains-never-expire", tests: []string{"./internal/pki", "-run=CachedVerdict"}, patches: []patch{
			{"pki/cache.go", ` && now.Before(v.expires)`, ``},
		}},
		{name: "any-token-is-exempt", tests: []string{"./internal/pki", "-run=WhateverItsDate"}, patches: []patch{
			{"pki/token.go", `slices.ContainsFunc(h.tokens, hasLastPart)`, `slices.ContainsFunc(h.tokens, hasLastPart) || len(h.tokens) > 0`},
		}},
		{name: "known-addresses-share-places", tests: []string{"./internal/preauth"}, patches: []patch{
			{"preauth/preauth.go", `c.pool = &l.known`, `c.pool = &l.unknown`},
		}},
	}...)
}
