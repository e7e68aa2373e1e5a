package pki

import (
	"crypto/tls"
	"testing"
)

func TestOnlyClientsAcceptAFrontAndOnlyUnderItsOwnNames(t *testing.T) {
	dir := generate(t, "bank")
	check(t, IssueFront(dir, "front-a", Host{Names: []string{"a.example.com:7400", "*.pool.example.com", "192.0.2.1"}}))
	front, replica, writer := load(t, dir, "front-a"), load(t, dir, ReplicaName(0)), load(t, dir, "write")
	dialling := func(config *tls.Config, host string) *tls.Config {
		config.ServerName = host
		return config
	}
	for name, test := range map[string]struct {
		client, server *tls.Config
		accepted       bool
	}{
		"a client dials the front":        {dialling(writer.ClientConfig(), "a.example.com"), front.ServerConfig(), true},
		"a client dials its balancer":     {dialling(writer.ClientConfig(), "x.pool.example.com"), front.ServerConfig(), true},
		"a client dials another host":     {dialling(writer.ClientConfig(), "b.example.com"), front.ServerConfig(), false},
		"a client dials the front's IP":   {dialling(writer.ClientConfig(), "192.0.2.1").Clone(), front.ServerConfig(), true},
		"a client dials another IP":       {dialling(writer.ClientConfig(), "192.0.2.2").Clone(), front.ServerConfig(), false},
		"a client names no host":          {writer.ClientConfig(), front.ServerConfig(), false},
		"a front dials a replica":         {front.ClientConfig(), replica.ServerConfig(), true},
		"a front finds a front upstream":  {dialling(front.ClientConfig(), "a.example.com"), front.ServerConfig(), false},
		"a replica finds a front as peer": {dialling(replica.PeerClientConfig(), "a.example.com"), front.ServerConfig(), false},
	} {
		if err := handshake(t, test.client, test.server); (err == nil) != test.accepted {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for role, want := range map[Role]bool{RoleRead: true, RoleFront: true, RoleWrite: false, RoleAdmin: false, RoleReplica: false} {
		if RoleFront.Allows(role) != want || role != RoleFront && role.Allows(RoleFront) {
			t.Errorf("the front role and the %s role are wrongly ordered", role)
		}
	}
}

func TestAFrontAndAClientNeverOverwriteEachOther(t *testing.T) {
	dir := generate(t, "bank")
	check(t, IssueFront(dir, "front-a", Host{}))
	check(t, IssueFront(dir, "front-a", Host{}))
	check(t, IssueClient(dir, "front-office", RoleWrite))
	for what, err := range map[string]error{
		"a client over a front": IssueClient(dir, "front-a", RoleWrite),
		"a front over a client": IssueFront(dir, "front-office", Host{}),
		"a name without prefix": IssueFront(dir, "edge", Host{}),
		"a path as a name":      IssueFront(dir, "front-../ca", Host{}),
	} {
		if err == nil {
			t.Errorf("%s was issued", what)
		}
	}
}
