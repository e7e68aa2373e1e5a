package main

// The simulator has no sockets, so these mutants name the tests that must catch them.
func init() {
	mutants = append(mutants, []mutant{
		{name: "strangers-get-every-stream", tests: []string{"./internal/front/api", "-run=CanMakeTheServerHold|StrangerGetsOneStream"}, patches: []patch{
			{"front/api/anonymous.go", `options.Meter = true,`, `options.Meter = false,`},
		}},
		{name: "responses-are-not-charged", tests: []string{"./internal/front/api", "-run=HTTPHandlersStayWithinTheQuota"}, patches: []patch{
			{"front/api/response.go", `adjust(w.memory, max(grown-w.prepaid, 0))`, ``},
		}},
		{name: "streams-are-not-charged", tests: []string{"./internal/front/api", "-run=CanMakeTheServerHold"}, patches: []patch{
			{"front/h2/conn.go", `c.heldBytes+c.output.capacity()-freeBytes`, `c.output.capacity()-freeBytes`},
		}},
		{name: "headers-are-not-charged", tests: []string{"./internal/front/api", "-run=StillArrivingAreCharged"}, patches: []patch{
			{"front/api/port.go", `conn.meter = &http1Meter{meter: memory}`, ``},
		}},
		{name: "shared-certificate-is-erased", tests: []string{"./internal/front/api", "-run=ResumedSessions"}, patches: []patch{
			{"front/api/clientconn.go", `if state.DidResume {`, `if false {`},
		}},
		{name: "shortcut-ignores-the-role", tests: []string{"./internal/front/api", "-run=ShortcutAnswers"}, patches: []patch{
			{"front/api/shortcut.go", `return denied == nil`, `return denied == nil || true`},
		}},
		{name: "idle-session-keeps-its-request", tests: []string{"./internal/front/api", "-run=IdleSessionKeepsNothing"}, patches: []patch{
			{"front/api/session.go", `verifier streamcodec.Verifier`, `verifier streamcodec.Verifier; logID []byte`},
			{"front/api/session.go", `s.handle(request, refusal)`, `s.handle(request, refusal); s.logID = request.LogId`},
		}},
		{name: "strangers-keys-are-used", tests: []string{"./internal/server/pki", "-run=UntrustedKey"}, patches: []patch{
			{"server/pki/chain.go", `issuer.Verify(options); err == nil`, `issuer.Verify(options); err == nil || true`},
		}},
		{name: "revoked-replicas-count-toward-the-quorum", tests: []string{"./internal/replica", "-run=EarlierChangeRevoked"}, patches: []patch{
			{"replica/revocations.go", `Spared(next.Revoked)`, `Spared(statemachine.Revocations{})`},
		}},
		{name: "members-change-relies-on-revoked-replicas", tests: []string{"./internal/replica", "-run=RelyOnRevoked"}, patches: []patch{
			{"consensus/vsr/change.go", ` &^ r.revoked()`, ``},
		}},
		{name: "strangers-earn-processors", tests: []string{"./internal/front/preauth", "-run=OnlyRealClientsEarn"}, patches: []patch{
			{"front/preauth/preauth.go", `c.authenticated.Load() && cap(p.tokens)`, `cap(p.tokens)`},
		}},
		{name: "handshakes-go-to-the-largest-address", tests: []string{"./internal/front/preauth", "-run=StalledHandshakes"}, patches: []patch{
			{"front/preauth/queue.go", `a.connections.Len() < b.connections.Len()`, `a.connections.Len() > b.connections.Len()`},
		}},
		{name: "cached-chains-never-expire", tests: []string{"./internal/server/pki", "-run=CachedVerdict"}, patches: []patch{
			{"server/pki/cache.go", ` && now.Before(v.expires)`, ``},
		}},
		{name: "any-token-is-exempt", tests: []string{"./internal/server/pki", "-run=WhateverItsDate"}, patches: []patch{
			{"server/pki/token.go", `slices.ContainsFunc(h.tokens, hasLastPart)`, `slices.ContainsFunc(h.tokens, hasLastPart) || len(h.tokens) > 0`},
		}},
		{name: "known-addresses-share-places", tests: []string{"./internal/front/preauth"}, patches: []patch{
			{"front/preauth/preauth.go", `c.pool = &l.known`, `c.pool = &l.unknown`},
		}},
	}...)
}
