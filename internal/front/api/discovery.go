package api

import (
	"slices"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/delegation"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A frontDirectory is what a server tells clients of fronts, as of one version of the log's table.
type frontDirectory struct {
	*delegation.Index
	site  string // the server's own
	count int    // of fronts
}

// refreshFronts follows the log's table of fronts, and reports whether that has changed.
func (s *Server) refreshFronts(report *status.Replica) (changed bool) {
	credentials := s.options.Credentials
	if credentials == nil {
		return false
	}
	index, old := credentials.Delegations(), s.fronts.Load()
	if old == nil && index.Table() == (delegation.Table{}) || old != nil && old.Index == index {
		return false
	}
	grants := index.Table().Grants()
	next := &frontDirectory{Index: index, site: report.Site, count: len(grants)}
	if i := slices.IndexFunc(grants, func(g delegation.Grant) bool { return g.Front == credentials.Identity().Name }); i >= 0 {
		next.site = grants[i].Site
	}
	s.fronts.Store(next)
	return true
}

// frontsToTell returns the fronts for this session's client, or nil if the client has been told of them. The list may be
// long, so it is not repeated. An admin is told of no front, since an admin's writes pass through none. Only the writer calls this.
func (s *session) frontsToTell() *pb.Fronts {
	directory := s.server.fronts.Load()
	mayUseFronts := s.readsFronts.Load() && (s.role == pki.RoleRead || s.role == pki.RoleWrite)
	if directory == s.toldFronts || !mayUseFronts {
		return nil
	}
	s.toldFronts = directory
	list := &pb.Fronts{Site: siteKey(directory.site), FromFront: s.server.backend == nil}
	for _, g := range directory.Announced(delegation.Subject(s.writer.Name, uint16(s.writer.Party))) {
		list.Announced = append(list.Announced, &pb.FrontAddress{Address: g.Address, Site: siteKey(g.Site)})
	}
	return list
}

func siteKey(site string) string { return strings.ToLower(strings.TrimSpace(site)) }
