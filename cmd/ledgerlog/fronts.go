package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type frontsVerb struct {
	List   frontsListVerb   `cmd:"" default:"withargs" help:"List the fronts that may relay writes."`
	Allow  frontsAllowVerb  `cmd:"" help:"Let a front speak for some writers, in place of those that it had."`
	Remove frontsRemoveVerb `cmd:"" help:"Let a front speak for nobody, and stop announcing it."`
}

type frontsListVerb struct{ target }

func (v *frontsListVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	settings, err := c.Settings(ctx)
	if err != nil {
		return err
	}
	if len(settings.Fronts) == 0 {
		fmt.Println("No front may relay writes.")
		return nil
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FRONT\tSITE\tANNOUNCED AT\tSPEAKS FOR")
	for _, f := range settings.Fronts {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", f.Name, f.Site, f.Address, strings.Join(f.Writers, ", "))
	}
	return table.Flush()
}

type frontsAllowVerb struct {
	Name     string   `arg:"" help:"The name in the front's certificate."`
	Writers  []string `required:"" placeholder:"NAME" help:"The names of clients' certificates. 'bank-*' is every name that begins so, and '*' is all. Party 7 is 'party/7', and every party is 'party/*'."`
	Announce string   `placeholder:"HOST:PORT" help:"Where those writers' Go clients are to find the front, or 'none'. By default, the address in its [[front]] table."`
	Site     string   `placeholder:"NAME" help:"The front's site, if --announce is given."`
	target
}

func (v *frontsAllowVerb) Run(ctx context.Context) error {
	for i := range v.Writers {
		v.Writers[i] = strings.TrimSpace(v.Writers[i])
		if party := pki.Role(v.Writers[i]).Party(); party != 0 {
			return fmt.Errorf("%s is a role, and would allow no party: write party/%d", v.Writers[i], party)
		}
	}
	switch v.Announce {
	case "none":
		v.Announce = ""
	case "":
		cluster, err := findCluster(v.Config)
		if err != nil {
			return fmt.Errorf("%w; or give the front's address with --announce", err)
		}
		front, err := cluster.Front(v.Name)
		if err != nil {
			return fmt.Errorf("%w, or give the address with --announce", err)
		}
		v.Announce, v.Site = front.Client, cmp.Or(v.Site, front.Site)
	}
	return changeFronts(ctx, &v.target, fmt.Sprintf("%s may speak for %s.", v.Name, strings.Join(v.Writers, ", ")), func(c *client.Client) (uint64, error) {
		return c.AllowFront(ctx, client.Front{Name: v.Name, Site: v.Site, Address: v.Announce, Writers: v.Writers})
	})
}

type frontsRemoveVerb struct {
	Name string `arg:"" help:"A name that 'fronts list' shows."`
	target
}

func (v *frontsRemoveVerb) Run(ctx context.Context) error {
	done := fmt.Sprintf("%s may speak for nobody. It can still read, until you run `ledgerlog certs revoke %[1]s`.", v.Name)
	return changeFronts(ctx, &v.target, done, func(c *client.Client) (uint64, error) { return c.RemoveFront(ctx, v.Name) })
}

// changeFronts commits a change, prints done, and names the replicas that do not yet enforce the change.
func changeFronts(ctx context.Context, t *target, done string, change func(*client.Client) (version uint64, err error)) error {
	c, err := t.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	version, err := change(c)
	if err != nil {
		return err
	}
	fmt.Println(done)
	if lagging := awaitSettings(ctx, c, version); len(lagging) > 0 {
		fmt.Printf("Not yet confirmed by %s. A replica enforces it once it has caught up with the log.\n", strings.Join(lagging, ", "))
	}
	return nil
}
