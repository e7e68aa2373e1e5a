package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/front/api"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/monitor"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type statusVerb struct {
	Watch bool `short:"w" xor:"how" help:"Show it again every second, until interrupted."`
	// Serve runs a local server for the status page.
	// Gain: a browser needs no client certificate. The gain was not measured.
	// Off because every user of this machine can then read the page, and the command keeps running.
	// Turn it on to watch a cluster in a browser.
	// Journal: journal/plain-text-is-opt-in.md covers only its check of the Host header; see docs/monitoring.md.
	Serve      string `xor:"how" placeholder:"HOST:PORT" help:"Serve the status page at a loopback address, so that the browser needs no certificate."`
	SafeToStop *int   `xor:"how" placeholder:"N" help:"Succeed only if replica N may be stopped for maintenance now."`
	format
	target
}

// watchPeriod is the time between two displays. It is also how long a replica has to answer, so
// that a frozen replica doesn't freeze the display.
const watchPeriod = time.Second

func (v *statusVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleRead)
	if err != nil {
		return err
	}
	defer c.Close()
	switch {
	case v.Watch:
		return v.watch(ctx, c)
	case v.Serve != "":
		return v.serve(ctx, c)
	}
	if v.SafeToStop != nil {
		v.fronts = nil // they have no part in the verdict
	}
	o := v.withFronts(ctx, c, min(v.Timeout, 2*watchPeriod), func() status.Overview { return v.confirmedOverview(ctx, c) })
	if ctx.Err() != nil {
		return errInterrupted
	}
	if v.SafeToStop != nil {
		return v.judgeStop(ctx, c, o)
	}
	if err := v.print(os.Stdout, overview(o)); err != nil || o.Available {
		return err
	}
	if o.Cluster == "" {
		return errors.New("no replica gave its status, so it is unknown whether the cluster is taking writes")
	}
	return errors.New("the cluster is not taking writes")
}

// confirmedOverview is [fetchOverview], but repeats until the timeout while the reports say "available" and yet a
// linearizable read gets no answer. Reports can predate the loss of a quorum, and such a read cannot.
func (v *statusVerb) confirmedOverview(ctx context.Context, c *client.Client) status.Overview {
	o, began := fetchOverview(ctx, c, v.Timeout), time.Now()
	for o.Available && time.Since(began) < v.Timeout && !answersRead(ctx, c) {
		o = fetchOverview(ctx, c, v.Timeout)
	}
	return o
}

func answersRead(ctx context.Context, c *client.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, watchPeriod)
	defer cancel()
	_, err := c.Membership(ctx)
	return err == nil || ctx.Err() == nil
}

// judgeStop answers --safe-to-stop. Only a replica's own answer counts for that, so if the overview shows
// members that were not asked, as behind a load balancer, each is asked at its own address.
func (v *statusVerb) judgeStop(ctx context.Context, c *client.Client, o status.Overview) error {
	addresses := slices.Clone(v.Address)
	for _, m := range o.Members {
		if m.Counts && m.ClientAddress != "" && !slices.Contains(addresses, m.ClientAddress) {
			addresses = append(addresses, m.ClientAddress)
		}
	}
	unasked := slices.ContainsFunc(o.Members, func(m status.Member) bool { return m.Counts && m.Address == "" })
	if unasked && len(addresses) > len(v.Address) {
		all, err := connectSibling(v.target, c, pki.RoleRead, addresses...)
		if err != nil {
			return err
		}
		defer all.Close()
		o = fetchOverview(ctx, all, v.Timeout)
	}
	if slices.ContainsFunc(o.Members, func(m status.Member) bool { return m.Slot == *v.SafeToStop && m.SafeToStop }) {
		o = status.Assess(v.confirmedByReads(ctx, c, o.Replicas)...)
		if !o.Available && ctx.Err() == nil {
			return fmt.Errorf("do not stop replica %d now: the cluster is not serving reads", *v.SafeToStop)
		}
	}
	if ctx.Err() != nil {
		return errInterrupted
	}
	return checkSafeToStop(&o, *v.SafeToStop)
}

// confirmedByReads strikes the report of each replica that cannot serve a linearizable read. A report may
// be an election timeout old, but such a read proves that the replica reaches a quorum now.
func (v *statusVerb) confirmedByReads(ctx context.Context, c *client.Client, reports []status.Report) []status.Report {
	ctx, cancel := context.WithTimeout(ctx, v.Timeout)
	defer cancel()
	failures := make([]error, len(reports))
	var group sync.WaitGroup
	for i, report := range reports {
		if report.Replica == nil {
			continue
		}
		group.Go(func() {
			one, err := connectSibling(v.target, c, pki.RoleRead, report.Address)
			if err == nil {
				defer one.Close()
				_, err = one.Membership(ctx)
			}
			failures[i] = err
		})
	}
	group.Wait()
	confirmed := slices.Clone(reports)
	for i, err := range failures {
		if err != nil { // the same replica may also have answered through a balancer
			confirmed = slices.DeleteFunc(confirmed, func(r status.Report) bool { return r.Replica != nil && r.Slot == reports[i].Slot })
		}
	}
	return confirmed
}

// fetchOverview asks every replica for its status, and combines the reports. It asks once more if they contradict each other.
func fetchOverview(ctx context.Context, c *client.Client, timeout time.Duration) status.Overview {
	if o := survey(ctx, c, timeout); !o.Contradictory() {
		return o
	}
	return survey(ctx, c, timeout)
}

func survey(ctx context.Context, c *client.Client, timeout time.Duration) status.Overview {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var reports []status.Report
	for _, r := range withoutWrongCluster(c.Survey(ctx)) {
		report := status.Report{Address: r.Address, Replica: r.Status}
		if errors.Is(r.Err, context.DeadlineExceeded) {
			report.Error = r.Address + ": no answer in time: it is frozen, starting or cut off"
		} else if r.Err != nil {
			report.Error = r.Err.Error()
		}
		reports = append(reports, report)
	}
	return status.Assess(reports...)
}

// withoutWrongCluster drops the reports of blank replicas if the only logs in sight are not the one
// that --log-id names. Those reports alone would pass for a new cluster that awaits `ledgerlog init`.
func withoutWrongCluster(reports []client.Report) []client.Report {
	wrongLog := slices.ContainsFunc(reports, func(r client.Report) bool { return errors.Is(r.Err, client.ErrWrongLog) })
	rightLog := slices.ContainsFunc(reports, func(r client.Report) bool { return r.Err == nil && r.Status.LogID != "" })
	if wrongLog && !rightLog {
		return slices.DeleteFunc(reports, func(r client.Report) bool { return r.Err == nil })
	}
	return reports
}

// glance returns what the replicas and the fronts say within one period of the display.
func (v *statusVerb) glance(ctx context.Context, c *client.Client) status.Overview {
	return v.withFronts(ctx, c, watchPeriod, func() status.Overview { return fetchOverview(ctx, c, watchPeriod) })
}

func (v *statusVerb) watch(ctx context.Context, c *client.Client) error {
	const home = "\x1b[H\x1b[J" // move the cursor home, and clear the screen
	info, err := os.Stdout.Stat()
	terminal := err == nil && info.Mode()&os.ModeCharDevice != 0
	for ticks := time.Tick(watchPeriod); ; {
		o := overview(v.glance(ctx, c))
		switch now := time.Now().Format(time.TimeOnly); {
		case ctx.Err() != nil:
			return nil
		case v.JSON:
			err = v.print(os.Stdout, o)
		case terminal:
			_, err = fmt.Printf("%s%s  %v\n", home, now, o)
		default:
			_, err = fmt.Printf("%s  %v\n\n", now, o)
		}
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
}

func (v *statusVerb) serve(ctx context.Context, c *client.Client) error {
	if !config.Loopback(v.Serve) {
		return errors.New("the page would need no certificate, so give --serve a loopback address such as 127.0.0.1:8080")
	}
	listener, err := net.Listen("tcp", v.Serve)
	if err != nil {
		return err
	}
	page := monitor.Page(func(ctx context.Context) status.Overview { return v.glance(ctx, c) })
	guarded := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := api.CheckPlaintext(r, true); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		page.ServeHTTP(w, r)
	})
	server := &http.Server{Handler: guarded, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	fmt.Printf("The status page is at http://%v/ until you press Ctrl-C.\n", listener.Addr())
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

type overview status.Overview

func (o overview) String() string {
	var text strings.Builder
	switch {
	case o.Cluster == "":
		text.WriteString("No replica answered.\n")
	case o.LogMissing:
		fmt.Fprintf(&text, "Cluster %s is stalled: it has had a log, but no replica that answered holds it.\n", o.Cluster)
	case o.LogID == "":
		fmt.Fprintf(&text, "Cluster %s has no log. If it is new, start every replica and run `ledgerlog init`.\n", o.Cluster)
	case o.Available:
		fmt.Fprintf(&text, "Cluster %s is available: %d of %d replicas vote, and %d more may fail.\n", o.Cluster, o.Voters, o.Slots, o.Spare)
	case o.NoSpace:
		fmt.Fprintf(&text, "Cluster %s is out of disk space: it refuses writes, and serves reads. %d of %d replicas vote.\n", o.Cluster, o.Voters, o.Slots)
	case o.Stalled:
		fmt.Fprintf(&text, "Cluster %s is stalled: %d of %d replicas vote, but writes are not committing.\n", o.Cluster, o.Voters, o.Slots)
	case len(o.Awaiting) > 0:
		fmt.Fprintf(&text, "Cluster %s is stalled: %d of %d replicas vote. It awaits %s.\n", o.Cluster, o.Voters, o.Slots, status.Name(o.Awaiting))
	default:
		fmt.Fprintf(&text, "Cluster %s is stalled: %d of %d replicas vote.\n", o.Cluster, o.Voters, o.Slots)
	}
	if o.UnprovenSpare > 0 {
		fmt.Fprintf(&text, "Unproven spares: %d, not counted.\n", o.UnprovenSpare)
	}
	if o.LogID != "" && o.Standbys > 0 {
		fmt.Fprintf(&text, "Standbys: %d of %d ready.\n", o.ReadyStandbys, o.Standbys)
	}
	if o.LogID != "" {
		fmt.Fprintf(&text, "Log %s, in view %d, at position %d.\n", o.LogID, o.View, o.Position)
		text.WriteString(describeBuilds((*status.Overview)(&o)))
		text.WriteString(o.describeKept())
	}
	if o.Archive != nil {
		text.WriteString(describeArchive(o.Archive) + "\n")
	}
	if old := o.Predecessor; old != nil {
		fmt.Fprintf(&text, "It was salvaged from log %s, and is the same as that log only through position %d.\n", old.LogID, old.Position)
	}
	for _, assumption := range o.SpareAssumes {
		text.WriteString(assumption + "\n")
	}
	if len(o.Members) > 0 {
		text.WriteString("\n" + o.table())
	}
	if len(o.Fronts) > 0 {
		text.WriteString("\n" + showFronts(o.Fronts))
	}
	for _, m := range o.Members {
		if m.Rebuild != nil {
			fmt.Fprintf(&text, "\nReplica %d  %s\n%s", m.Slot, showProgress(m.Rebuild), showDonors(m.Rebuild))
		}
	}
	if len(o.Advice) > 0 {
		text.WriteString("\n" + strings.Join(o.Advice, "\n"))
	}
	return strings.TrimSpace(text.String())
}

// describeKept shows the kept receipts of the replica whose disk they will fill first. It is empty if there are none, and none are expected.
func (o overview) describeKept() string {
	var kept status.KeptOutlook
	limit := "for ever"
	for _, r := range o.Replicas {
		if r.Replica == nil || r.LogID != o.LogID {
			continue
		}
		if next := r.Outlook.Kept; cmp.Or(cmp.Compare(next.Disk.Seconds(), kept.Disk.Seconds()), cmp.Compare(kept.Count+kept.BytesPerDay, next.Count+next.BytesPerDay)) < 0 {
			kept = next
		}
		if r.RetainIDs != 0 {
			limit = "for " + r.RetainIDs.String()
		}
	}
	if kept == (status.KeptOutlook{}) {
		return ""
	}
	text := fmt.Sprintf("%d receipts of expired operations (%s) are kept %s. Expiry adds %s a day", kept.Count, showBytes(kept.Bytes), limit, showBytes(kept.BytesPerDay))
	if days := int(kept.Disk.In.Hours()/24) + 1; kept.Disk.Expected && days <= 365 {
		text += fmt.Sprintf(", which fills a disk within %d days", days)
	}
	return text + ".\n"
}

func (o overview) table() string {
	var padded, text strings.Builder
	table := tabwriter.NewWriter(&padded, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SLOT\tSITE\tADDRESS\tROLE\tPOSITION\tLAG\tFREE\tFULL IN\tDISK\tSAFE TO STOP\t")
	for _, m := range o.Members {
		progress := fmt.Sprintf("%d\t%d\t%s\t%s\t%s", m.Position, m.Lag, showBytes(m.Disk.FreeBytes), showTimeUntilFull(m.Disk), cmp.Or(m.Trust, "-"))
		if m.Role == status.Unreachable {
			progress = "-\t-\t-\t-\t-"
		}
		safeToStop := "no"
		if m.SafeToStop {
			safeToStop = "yes"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", m.Slot, m.Site, cmp.Or(m.Address, m.ClientAddress), showRole(m), progress, safeToStop, m.Remark)
	}
	table.Flush()
	for line := range strings.Lines(padded.String()) {
		fmt.Fprintln(&text, strings.TrimRight(line, " \n"))
	}
	return text.String()
}

// showRole also names a standby that is not doing a standby's work.
func showRole(m status.Member) string {
	if m.Standby && m.Role != status.Standby {
		return fmt.Sprintf("%s (standby)", m.Role)
	}
	return string(m.Role)
}

// showTimeUntilFull says when a disk will have only its headroom left.
func showTimeUntilFull(disk status.Disk) string {
	const day = 24 * time.Hour
	switch left := disk.TimeUntilFull; {
	case disk.Short():
		return "now"
	case left == 0:
		return "-"
	case left < 2*time.Minute:
		return fmt.Sprintf("%.0f s", left.Seconds())
	case left < 2*time.Hour:
		return fmt.Sprintf("%.0f min", left.Minutes())
	case left < 2*day:
		return fmt.Sprintf("%.0f h", left.Hours())
	default:
		return fmt.Sprintf("%d days", left/day)
	}
}

// showProgress draws a bar. The total is an estimate, and grows with the log.
func showProgress(r *status.Rebuild) string {
	const width = 24
	if !r.Active() {
		return ""
	}
	total := max(r.BytesDone+r.BytesLeft, 1)
	done := min(max(float64(r.BytesDone)/float64(total), 0), 1)
	filled, outlook := int(done*width), ""
	if r.FallingBehind {
		outlook = ", not gaining"
	} else if r.TimeLeft > 0 {
		outlook = fmt.Sprintf(", %v left", max(r.TimeLeft.Round(time.Second), time.Second))
	}
	return fmt.Sprintf("%s%s %3d%%  %s: %s of %s at %s/s%s", strings.Repeat("█", filled), strings.Repeat("░", width-filled),
		int(100*done), r.Phase, showBytes(r.BytesDone), showBytes(total), showBytes(r.BytesPerSecond), outlook)
}

func showDonors(r *status.Rebuild) string {
	var shares []string
	for slot, bytes := range r.BytesByDonor {
		if bytes > 0 {
			shares = append(shares, fmt.Sprintf("%s from replica %d", showBytes(bytes), slot))
		}
	}
	if r.BytesFromArchive > 0 {
		shares = append(shares, showBytes(r.BytesFromArchive)+" from the archive")
	}
	if len(shares) == 0 {
		return ""
	}
	return "           " + strings.Join(shares, ", ") + "\n"
}
