package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/pki"
	"github.com/ledgerlog/ledgerlog/internal/status"
)

type statusVerb struct {
	format
	target
}

func (v *statusVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	overview := summarize(c.Status(ctx))
	if err := v.print(os.Stdout, overview); err != nil || overview.Available {
		return err
	}
	return errors.New("the cluster is not taking writes")
}

// An overview is the cluster as its replicas describe it.
type overview struct {
	Cluster   string `json:"cluster"`
	LogID     string `json:"log_id"`
	Available bool   `json:"available"`
	Slots     int    `json:"slots"`
	Voters    int    `json:"voters"`
	// Spare is how many more replicas may fail while commits go on.
	Spare    int        `json:"spare"`
	Position uint64     `json:"position"`
	Replicas []reported `json:"replicas"`
}

type reported struct {
	Address string `json:"address"`
	Error   string `json:"error,omitempty"`
	*status.Replica
}

func summarize(reports []client.Report) (o overview) {
	for _, report := range reports {
		r := reported{Address: report.Address, Replica: report.Status}
		if report.Err != nil {
			r.Error = report.Err.Error()
		}
		if o.Replicas = append(o.Replicas, r); r.Replica == nil {
			continue
		}
		o.Cluster, o.Slots, o.Position = r.Cluster, len(r.Peers), max(o.Position, r.Position)
		if r.LogID != "" {
			o.LogID = r.LogID
		}
		if r.Role.Votes() {
			o.Voters++
		}
		o.Available = o.Available || r.Ready
	}
	o.Spare = max(o.Voters-(o.Slots/2+1), 0)
	return o
}

func (o overview) String() string {
	var text strings.Builder
	switch {
	case o.Cluster == "":
		text.WriteString("No replica answered.\n\n")
	case o.LogID == "":
		fmt.Fprintf(&text, "Cluster %s has no log. If it is new, run `ledgerlog init`.\n\n", o.Cluster)
	case o.Available:
		fmt.Fprintf(&text, "Cluster %s is available: %d of %d replicas vote, and %d more may fail.\nLog %s, at position %d.\n\n",
			o.Cluster, o.Voters, o.Slots, o.Spare, o.LogID, o.Position)
	default:
		fmt.Fprintf(&text, "Cluster %s is stalled: %d of %d replicas vote.\nLog %s, at position %d.\n\n",
			o.Cluster, o.Voters, o.Slots, o.LogID, o.Position)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SLOT\tSITE\tADDRESS\tROLE\tVIEW\tPOSITION\tLAG\t")
	for _, r := range o.Replicas {
		if r.Replica == nil {
			fmt.Fprintf(table, "-\t-\t%s\tunreachable\t-\t-\t-\t%s\n", r.Address, strings.TrimPrefix(r.Error, r.Address+": "))
			continue
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%d\t%d\t%s\n",
			r.Slot, r.Site, r.Address, r.Role, r.View, r.Position, o.Position-r.Position, remark(r.Replica))
	}
	table.Flush()
	return strings.TrimRight(text.String(), " \n")
}

func remark(r *status.Replica) string {
	b := r.Rebuild
	if b.Phase == status.Idle || b.Phase == "" {
		return r.Notice
	}
	return strings.TrimSpace(fmt.Sprintf("%s: %s of %s at %s/s, %v left. %s", b.Phase, showBytes(b.BytesDone),
		showBytes(b.BytesDone+b.BytesLeft), showBytes(b.BytesPerSecond), b.TimeLeft.Round(time.Second), r.Notice))
}
