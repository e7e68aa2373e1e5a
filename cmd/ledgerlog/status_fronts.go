package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// withFronts runs a survey of the replicas, and meanwhile asks each front of the cluster's description whether it serves.
func (v *statusVerb) withFronts(ctx context.Context, c *client.Client, timeout time.Duration, survey func() status.Overview) status.Overview {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	fronts := make([]status.Front, len(v.fronts))
	var group sync.WaitGroup
	for i, f := range v.fronts {
		group.Go(func() {
			fronts[i] = status.Front{Name: f.Name, Site: f.Site, Address: f.Client, Ready: true}
			if err := v.probeFront(ctx, c, f.Client); err != nil {
				fronts[i].Ready, fronts[i].Error = false, strings.TrimPrefix(err.Error(), context.DeadlineExceeded.Error()+": ")
			}
		})
	}
	o := survey()
	group.Wait()
	o.Fronts = fronts
	for _, f := range fronts {
		if !f.Ready && o.Available { // otherwise the fault is the cluster's
			o.Advice = append(o.Advice, fmt.Sprintf("%s serves no client (%s). Check that it runs, and read its log.", f.Name, f.Error))
		}
	}
	return o
}

func (v *statusVerb) probeFront(ctx context.Context, c *client.Client, address string) error {
	t := v.target
	options, err := t.options(pki.RoleRead)
	if err != nil {
		return err
	}
	if options.TLS == nil {
		return errors.New("a front takes no plain text")
	}
	if options.TLS.ServerName, _, err = net.SplitHostPort(address); err != nil {
		return err
	}
	options.Addresses, options.FixedAddresses = []string{address}, true
	probe, err := c.Sibling(options)
	if err != nil {
		return err
	}
	defer probe.Close()
	if err := probe.Connect(ctx); err != nil {
		return err
	}
	return askReadiness(ctx, address, options.TLS)
}

// askReadiness gets a front's /readyz. A front that the log does not allow takes connections and reads, and fails only this check.
func askReadiness(ctx context.Context, address string, credentials *tls.Config) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/readyz", http.NoBody)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: credentials, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New("it is not ready: see whether `ledgerlog fronts list` has it")
	}
	return nil
}

func showFronts(fronts []status.Front) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FRONT\tSITE\tADDRESS\tSERVES")
	for _, f := range fronts {
		serves := "no"
		if f.Ready {
			serves = "yes"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", f.Name, f.Site, f.Address, serves)
	}
	table.Flush()
	return text.String()
}
