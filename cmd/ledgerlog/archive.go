package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/archive/history/archived"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// setArchiveVerb turns on archiving, which is off by default.
// Gain: history outlives retention and the loss of every replica, and can be restored to any position.
// Off because it needs a bucket, and because a long outage of that bucket fills the disks.
// Turn it on for every cluster whose history matters.
// Journal: journal/archive-in-batches.md.
type setArchiveVerb struct {
	URL string `arg:"" help:"file:///DIRECTORY that every replica shares, s3://BUCKET/PREFIX?endpoint=URL&region=NAME, or off."`
	confirmation
	target
}

func (v *setArchiveVerb) Run(ctx context.Context) error {
	if v.URL == "off" {
		v.URL = ""
	} else if err := bucket.CheckURL(v.URL); err != nil {
		return err
	}
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.SetArchive(ctx, v.URL, v.asker(ctx)); err != nil {
		return explainUnconfirmed(err)
	}
	if v.URL == "" {
		fmt.Println("History is not archived now.")
	} else {
		fmt.Printf("History is now copied to %s, and expires only once it is there. `ledgerlog backup` waits for the first copy.\n", v.URL)
	}
	return nil
}

type archiveVerb struct {
	Verify archiveVerifyVerb `cmd:"" help:"Check every object of an archive, execute its history again, and print the digests of its cuts."`
	Repair archiveRepairVerb `cmd:"" help:"Upload again whatever is damaged or missing, as far as the cluster still retains it. Then back up, and name every object that is still bad."`
	Skip   archiveSkipVerb   `cmd:"" help:"Let all history so far expire even if it is not archived. That frees the disks in a long outage of the bucket."`
	Prune  archivePruneVerb  `cmd:"" help:"Delete the oldest part of an archive. Prints a plan first."`
}

type archiveSkipVerb struct {
	confirmation
	target
}

func (v *archiveSkipVerb) Run(ctx context.Context) error {
	c, err := v.connect(pki.RoleAdmin)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.SkipArchive(ctx, v.asker(ctx)); err != nil {
		return explainUnconfirmed(err)
	}
	fmt.Println("All history so far may now expire unarchived. What is still retained when the bucket works again will be archived.")
	return nil
}

const lossAdvice = "put the objects back from the bucket's versions or a copy, or give them up with `ledgerlog archive prune`; " +
	"move away any that a copy of the cluster has written"

// An archiveSource holds the flags by which a command that needs no cluster finds an archive.
type archiveSource struct {
	From string `required:"" env:"LEDGERLOG_ARCHIVE" placeholder:"URL" help:"The archive."`
	Log  string `placeholder:"ID" help:"Which log, if the archive holds several."`
}

// A clusterArchive is an [archiveSource] that is, by default, a running cluster's archive.
type clusterArchive struct {
	From string `env:"LEDGERLOG_ARCHIVE" placeholder:"URL" help:"The archive. By default the cluster is asked for its own."`
	Log  string `placeholder:"ID" help:"Which log, if the archive holds several."`
	target

	url          string // as the cluster has named it
	endConfirmed bool   // the cluster has said how far the archive must reach
	unvouched    error  // see checkVouched
}

// Validate refuses a variable that would take the place of a cluster which a flag names.
func (s *clusterArchive) Validate(ctx *kong.Context) error {
	cluster := cmp.Or(typedFlag(ctx, "config"), typedFlag(ctx, "address"))
	if s.From != "" && typedFlag(ctx, "from") == nil && cluster != nil {
		return fmt.Errorf("LEDGERLOG_ARCHIVE names an archive, and --%s names a cluster that may have another: unset the variable, or give its value with --from", cluster.Name)
	}
	return nil
}

func (s *clusterArchive) open(ctx context.Context) (archive.Inventory, error) {
	if s.From != "" {
		if s.Log != "" && s.LogID != "" { // --log may name an earlier log of that cluster
			if _, err := (archiveSource{s.From, s.LogID}).open(ctx); err != nil {
				return archive.Inventory{}, err
			}
		}
		return archiveSource{s.From, cmp.Or(s.Log, s.LogID)}.open(ctx)
	}
	c, err := s.connect(pki.RoleRead)
	if err != nil {
		return archive.Inventory{}, fmt.Errorf("%w; or name the archive with --from", err)
	}
	defer c.Close()
	return s.openWith(ctx, c)
}

// openWith asks a cluster for its archive.
func (s *clusterArchive) openWith(ctx context.Context, c *client.Client) (archive.Inventory, error) {
	o := fetchOverview(ctx, c, s.Timeout)
	if o.Archive == nil {
		return archive.Inventory{}, errors.New("no replica that answered knows of an archive: name one with --from")
	}
	s.url = o.Archive.URL
	found, err := archiveSource{o.Archive.URL, cmp.Or(s.Log, o.LogID)}.open(ctx)
	if err == nil && found.Log.String() == o.LogID {
		found.Expect(archive.Moment{Position: order.Position(o.Archive.Through)})
		found.Expect(archive.Moment{Position: order.Position(o.Archive.SnapshotPosition), Entry: vsr.Index(o.Archive.SnapshotEntry)})
		s.endConfirmed = true
		verified := order.Position(max(o.Archive.Through, o.Archive.OwnThrough))
		s.unvouched = checkVouched(found, o.Archive)
		err = found.CheckAdoptable(ctx, verified, order.Position(o.Position))
		if errors.Is(err, archive.ErrForked) { // the cluster may have moved on during the listing
			end := max(o.Position, fetchOverview(ctx, c, s.Timeout).Position)
			err = found.CheckAdoptable(ctx, verified, order.Position(end))
		}
		err = cmp.Or(err, checkAnchored(ctx, found, o.Archive.Anchor))
	}
	return found, err
}

// checkAnchored fails if an archive has another segment in the place of the cluster's anchor. An anchor that is lost counts as any other loss.
func checkAnchored(ctx context.Context, found archive.Inventory, anchor statemachine.Anchor) error {
	for _, r := range found.Overlapping(archive.Range{First: anchor.Last(), Last: anchor.Last()}) {
		if err := found.CheckAnchor(ctx, r, anchor); !archive.IsLost(err) {
			return err
		}
	}
	return nil
}

var errArchiveNotBegun = errors.New("the cluster has finished no upload since this archive was chosen or repaired: run `ledgerlog backup`, and then verify again")

// checkVouched fails if an archive has segments that the cluster has not verified, and can no longer compare.
func checkVouched(found archive.Inventory, a *status.Archive) error {
	verified := order.Position(max(a.Through, a.OwnThrough))
	switch unvouched := found.Overlapping(archive.Range{First: verified + 1, Last: order.Position(a.Expired)}); {
	case len(unvouched) == 0:
		return nil
	case verified == 0 && !a.Restorable && a.SkipThrough == 0:
		return errArchiveNotBegun
	default:
		return fmt.Errorf("%s may be another branch's: %w", found.SegmentName(unvouched[0]), archived.ErrUnverified)
	}
}

func (s archiveSource) open(ctx context.Context) (archive.Inventory, error) {
	b, err := bucket.Open(s.From)
	if err != nil {
		return archive.Inventory{}, err
	}
	b = bucket.Steady(b)
	logs, err := archive.Logs(ctx, b)
	if err != nil {
		return archive.Inventory{}, fmt.Errorf("cannot read the archive: %w", err)
	}
	switch lost, err := archive.LostOrigins(ctx, b, logs); {
	case err != nil:
		return archive.Inventory{}, fmt.Errorf("cannot read the archive: %w", err)
	case lost != nil && s.Log == "":
		return archive.Inventory{}, fmt.Errorf("%w, and that log may be the latest: put the object back, or choose another log with --log", lost)
	case lost != nil:
		fmt.Fprintf(os.Stderr, "Warning: %v, so that log's payments and revocations are left out.\n", lost)
	}
	if len(logs) == 0 {
		return archive.Inventory{}, fmt.Errorf("%s holds no archive: there is no object under logs/", s.From)
	}
	for _, log := range logs {
		if strings.EqualFold(s.Log, log.String()) || s.Log == "" && len(logs) == 1 {
			return takeInventory(ctx, archive.Archive{Bucket: b, Log: log})
		}
	}
	var choices string
	for _, log := range logs {
		choices += fmt.Sprintf("\n  %v  %s", log, describeLog(ctx, archive.Archive{Bucket: b, Log: log}))
	}
	if s.Log != "" {
		return archive.Inventory{}, fmt.Errorf("%s holds no log %s, but only these:%s", s.From, s.Log, choices)
	}
	return archive.Inventory{}, fmt.Errorf("choose one of the archive's logs with --log:%s", choices)
}

func takeInventory(ctx context.Context, a archive.Archive) (archive.Inventory, error) {
	disputed, err := a.Disputes(ctx, 0)
	if err != nil {
		return archive.Inventory{}, err
	}
	if len(disputed) > 0 {
		fmt.Fprintf(os.Stderr, "Warning: two branches of log %v have used this archive, and they differ by position %d. It holds the branch that uploaded first.\n", a.Log, disputed[0].Last)
	}
	return a.TakeInventory(ctx)
}

func describeLog(ctx context.Context, a archive.Archive) string {
	origin, originErr := a.Origin(ctx)
	moments, err := a.Moments(ctx)
	if err != nil || originErr != nil || len(moments) == 0 {
		return cmp.Or(err, originErr, archive.ErrNoSnapshot).Error()
	}
	newest, err := a.Snapshot(ctx, moments[len(moments)-1])
	if err != nil {
		return err.Error()
	}
	text := fmt.Sprintf("cluster %s, last snapshot at position %d, %s", origin.Cluster, newest.Position, showUnixNanos(newest.Time))
	if origin.Predecessor != "" {
		text += fmt.Sprintf("; continues log %s from position %d", origin.Predecessor, origin.Shared)
	}
	return text
}

func showUnixNanos(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

// withScratch lends a store in a temporary directory.
func withScratch(use func(*blob.Store) error) error {
	dir, err := os.MkdirTemp("", "ledgerlog-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	disk, err := vfs.OS(dir)
	if err != nil {
		return err
	}
	blobs, err := blob.Open(disk)
	if err != nil {
		return err
	}
	defer blobs.Close()
	return use(blobs)
}

// verifyArchive is [archive.Inventory.Verify] that shows its progress, and checks the posting lists too.
// It prints each problem and cut before it shows a later position, since a check may be killed, and go on from there.
func verifyArchive(ctx context.Context, found archive.Inventory, start order.Position, scratch *blob.Store, printed findingsPrinter) (archive.Report, error) {
	var reached atomic.Uint64
	reached.Store(uint64(start))
	defer reportProgress(func() string { return fmt.Sprintf("Verified through position %d of %d.", reached.Load(), found.End()) })()
	report, err := found.VerifyFrom(ctx, start, scratch, func(p order.Position, soFar *archive.Report) {
		printed.catchUp(soFar)
		reached.Store(uint64(p))
	})
	own := archive.Inheritance{From: found, Range: archive.Range{First: 1, Last: found.End()}}
	for parts := append([]archive.Inheritance{own}, report.Inherited...); err == nil && len(parts) > 0; parts = parts[1:] {
		var damaged []error
		damaged, err = archived.CheckLists(ctx, parts[0].From.Archive, parts[0].Range)
		report.Problems = append(report.Problems, damaged...)
	}
	printed.catchUp(&report)
	if err != nil && reached.Load() > 0 {
		err = fmt.Errorf("%w; to go on, run `ledgerlog archive verify` with --start %d", err, reached.Load())
	}
	return report, err
}

// A findingsPrinter prints each cut and problem of a growing report once.
type findingsPrinter struct {
	repaired       bool // the cluster has just mended what it can
	cuts, problems int  // how many have been printed
}

func (p *findingsPrinter) catchUp(report *archive.Report) {
	for _, cut := range report.Cuts[p.cuts:] {
		printBesideProgress("cut         %v at position %d has the digest %x\n", client.ID(cut.ID), cut.Position, cut.Digest)
	}
	for _, problem := range report.Problems[p.problems:] {
		label := "PROBLEM"
		if p.repaired && archive.IsLost(problem) {
			label = "STILL LOST"
		}
		printBesideProgress("%-11s %v\n", label, problem)
	}
	p.cuts, p.problems = len(report.Cuts), len(report.Problems)
}

type archiveVerifyVerb struct {
	Start uint64 `placeholder:"POSITION" help:"Go on with a check that was interrupted after it had verified through this position."`
	clusterArchive
}

func (v *archiveVerifyVerb) Run(ctx context.Context) error {
	found, err := v.open(ctx)
	if err != nil {
		return err
	}
	if v.unvouched != nil {
		return v.unvouched
	}
	if end := found.End(); v.Start > uint64(end) {
		return fmt.Errorf("--start is beyond the archive's end, at position %d: give the position that the interrupted check has printed", end)
	}
	fmt.Printf("log         %v\nhistory     through position %d, in %d segments and %d snapshots\n", found.Log, found.End(), len(found.Segments), len(found.Snapshots))
	var report archive.Report
	err = withScratch(func(scratch *blob.Store) (err error) {
		report, err = verifyArchive(ctx, found, order.Position(v.Start), scratch, findingsPrinter{})
		return err
	})
	var inherited []archive.Range
	for _, each := range report.Inherited {
		fmt.Printf("inherited   positions %d to %d, from log %v\n", each.First, each.Last, each.From.Log)
		inherited = append(inherited, each.Range)
	}
	for _, hole := range archive.Holes(archive.Range{First: 1, Last: found.End()}, found.Segments, inherited) {
		fmt.Printf("absent      positions %d to %d\n", hole.First, hole.Last)
	}
	fmt.Printf("verified    %d records, of which %d were executed again\n", report.Records, report.Replayed)
	if report.Skipped > 0 {
		fmt.Printf("unchecked   the history through position %d, which --start leaves to the earlier check\n", report.Skipped)
	}
	if !v.endConfirmed {
		fmt.Printf("unchecked   whether the archive once went beyond position %d: only this log's cluster knows, and it is asked if --from and --log are left out\n", found.End())
	}
	if err != nil {
		return fmt.Errorf("the check is incomplete: %w", err)
	}
	if len(report.Problems) > 0 {
		return errors.New("the archive has problems: `ledgerlog archive repair` mends what the cluster still retains; for the rest, " + lossAdvice)
	}
	return nil
}

type archivePruneVerb struct {
	Before archive.Target `required:"" placeholder:"POSITION|TIME" help:"Keep all that a restore to here, or to any later position, needs."`
	// AcceptDataLoss carries out the plan.
	// Gain: the bucket stops growing. Off because pruned history is gone for good.
	// Turn it on once the plan is right. Journal: journal/archive-in-batches.md.
	AcceptDataLoss bool `help:"Carry out the plan, which deletes history for good. Without it, nothing is changed."`
	clusterArchive
}

func (v *archivePruneVerb) Run(ctx context.Context) error {
	found, err := v.open(ctx)
	if err != nil {
		return err
	}
	if found.Bucket, err = bucket.Open(cmp.Or(v.From, v.url)); err != nil { // not steady, since objects vanish under every pruning
		return err
	}
	keep, err := found.Resolve(ctx, v.Before)
	if errors.Is(err, archive.ErrBeyondEnd) && v.Before.Position == 0 && v.Before.Time.Before(time.Now()) {
		keep.Position = found.End() // the log has been quiet since
	} else if err != nil && !errors.Is(err, archive.ErrNotArchived) {
		return err
	}
	plan, err := found.PlanPruning(ctx, keep)
	if err == nil {
		err = printRelatives(ctx, found, keep.Position, plan)
	}
	if err != nil {
		return fmt.Errorf("nothing was deleted: %w", err)
	}
	if plan.Segments+plan.Snapshots+len(plan.GivenUp) == 0 {
		fmt.Println("There is nothing to prune. A restore needs the snapshot before its position, and all history that the cluster retained then.")
		return nil
	}
	fmt.Printf("Plan: delete %d segments and %d snapshots (%s) of log %v.\n", plan.Segments, plan.Snapshots, showBytes(plan.Bytes), found.Log)
	fmt.Printf("Records then begin at position %d, and a restore can go to position %d or later.\n", plan.Through+1, plan.Restorable)
	for _, loss := range plan.GivenUp {
		fmt.Printf("Positions %d to %d are missing from log %v, and then count as pruned.\n", loss.First, loss.Last, loss.In.Log)
	}
	if !v.AcceptDataLoss {
		fmt.Println("\nNothing has been changed. To go ahead, run the same command with --accept-data-loss")
		return nil
	}
	if err := bucket.CheckWriter(cmp.Or(v.From, v.url), os.Geteuid()); err != nil {
		return fmt.Errorf("nothing was deleted: %w", err)
	}
	if err = plan.Run(ctx); err == nil {
		err = archived.Prune(ctx, found.Archive, plan.Through+1)
	}
	if err != nil {
		return exitError{fmt.Errorf("%w; run the command again to delete the rest", err), exitUnknown}
	}
	fmt.Println("\nPruned.")
	return nil
}

// printRelatives says what a pruning means for the logs on either side of a restore. It prunes only one log's objects.
func printRelatives(ctx context.Context, found archive.Inventory, keep order.Position, plan archive.Pruning) error {
	inherited, err := found.Inheritances(ctx)
	for _, each := range inherited {
		if each.First < keep {
			fmt.Printf("Positions %d to %d stay readable, from log %v: prune that log too, with --log.\n", each.First, each.Last, each.From.Log)
		}
	}
	if err != nil || plan.Segments == 0 {
		return err
	}
	successors, err := found.Successors(ctx)
	for _, s := range successors {
		fmt.Printf("Log %v continues this one. Its statements and old reads also lose the positions through %d, unless its own archive has them.\n", s.Log, min(s.Shared, plan.Through))
	}
	return err
}
