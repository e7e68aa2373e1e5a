package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type memberListVerb struct {
	Tables bool `xor:"how" help:"Print the [[replica]] tables of a cluster file that is up to date."`
	format
	target
}

func (v *memberListVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	o := fetchOverview(ctx, c, v.Timeout)
	if ctx.Err() != nil {
		return errInterrupted
	}
	if o.LogID == "" {
		return errors.New("no replica that holds the log has answered: see `ledgerlog status`")
	}
	list := memberList{Epoch: o.Epoch}
	for _, m := range o.Members {
		list.Replicas = append(list.Replicas, listedReplica{m.Slot, m.Standby, m.Site, m.PeerAddress, m.ClientAddress, m.Role})
	}
	if v.Tables {
		_, err := fmt.Print(list.tables())
		return err
	}
	return v.print(os.Stdout, list)
}

// A memberList is the membership as the best informed replica has it.
type memberList struct {
	Epoch    uint64          `json:"epoch"`
	Replicas []listedReplica `json:"replicas"`
}

type listedReplica struct {
	Slot    int         `json:"slot"`
	Standby bool        `json:"standby"`
	Site    string      `json:"site"`
	Peer    string      `json:"peer"`
	Client  string      `json:"client"`
	Role    status.Role `json:"role"`
}

func (l memberList) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SLOT\tKIND\tSITE\tPEER\tCLIENT\tROLE")
	for _, r := range l.Replicas {
		kind := "member"
		if r.Standby {
			kind = "standby"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\n", r.Slot, kind, r.Site, r.Peer, r.Client, r.Role)
	}
	table.Flush()
	return fmt.Sprintf("%s\nThe membership is at epoch %d.", &text, l.Epoch)
}

func (l memberList) tables() string {
	var tables []string
	for _, r := range l.Replicas {
		table := fmt.Sprintf("[[replica]]\nslot = %d\nsite = %q\npeer = %q\nclient = %q\n", r.Slot, r.Site, r.Peer, r.Client)
		if r.Standby {
			table += "standby = true\n"
		}
		tables = append(tables, table)
	}
	return strings.Join(tables, "\n")
}
