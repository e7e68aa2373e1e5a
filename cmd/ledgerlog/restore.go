package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/archive"
	"github.com/ledgerlog/ledgerlog/internal/archive/restore"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

type restoreVerb struct {
	Dir string `arg:"" type:"path" help:"A new data directory, for one replica."`
	archiveSource
	To       archive.Target `required:"" placeholder:"POSITION|TIME" help:"The last position to keep, a time such as 2027-01-31T17:00:00Z, or latest."`
	Slot     *uint8         `placeholder:"N" help:"The replica that will start on the directory. By default the first member."`
	Export   string         `type:"path" placeholder:"FILE" help:"Write the operations that the restore undoes to a new file, as JSON lines."`
	Snapshot *uint64        `placeholder:"POSITION" help:"Start from no snapshot after this position, as when a later one is damaged."`
	// AcceptDataLoss carries out the plan.
	// Gain: a cluster can run again from its archive alone. Off because later payments are undone, and the log gets a new id.
	// Turn it on once the plan is right. Journal: journal/restore-by-redo.md.
	AcceptDataLoss bool `help:"Carry out the plan. Without it, the directory is not touched."`
	purposeFlags
}

func (v *restoreVerb) Run(ctx context.Context) error {
	found, err := v.open(ctx)
	if err != nil {
		return err
	}
	plan, err := restore.NewPlan(ctx, found, v.To, ledger.Position(*cmp.Or(v.Snapshot, new(uint64(math.MaxInt64)))))
	if err != nil {
		return explainLoss(err)
	}
	logs := []vsr.LogID{plan.Log}
	for _, later := range plan.Later {
		logs = append(logs, later.Log)
	}
	cluster, newest := plan.Cluster, logs[len(logs)-1]
	if err := cmp.Or(v.checkDrill(cluster), v.checkReplaces(logs...)); err != nil {
		return err
	}
	if err := v.checkGiven(cluster, newest); err != nil && v.AcceptDataLoss {
		return err
	}
	storedURL := plan.ArchiveURL
	plan.ArchiveURL = v.From // the new log reads its older history from its own bucket
	slot := vsr.Slot(*cmp.Or(v.Slot, new(uint8(plan.Members.Ints()[0]))))
	if err := plan.CheckSlot(slot); err != nil {
		return err
	}
	printRestorePlan(plan, storedURL, v.Drill)
	if v.Drill != "" {
		plan.Cluster, plan.ArchiveURL = v.Drill, ""
	}
	if v.Export != "" {
		if err := v.export(ctx, plan); err != nil {
			return fmt.Errorf("nothing was exported or restored: %w", err)
		}
	}
	if !v.AcceptDataLoss {
		fmt.Printf("\nNothing has been restored. To go ahead, run the command with%s\n", v.toGoAhead(cluster, newest))
		return nil
	}
	return v.restore(ctx, plan, slot)
}

func explainLoss(err error) error {
	if !archive.IsLost(err) {
		return err
	}
	return fmt.Errorf("%w; put that object back from a copy or an earlier version, or run `ledgerlog archive repair` if the cluster still runs; "+
		"failing that, restore to an earlier position, or from an earlier snapshot with --snapshot", err)
}

// An undoneEntry names its log, because the logs on either side of a restore have the same positions.
type undoneEntry struct {
	entry
	LogID string `json:"log_id"`
}

// export leaves a whole file or none, even if the process is killed: the file gets its name only once it is durable.
func (v *restoreVerb) export(ctx context.Context, plan *restore.Plan) error {
	if _, err := os.Lstat(v.Export); err == nil {
		return fmt.Errorf("%s exists: name a new file, or leave --export out if that is this restore's export", v.Export)
	}
	dir, name := filepath.Split(v.Export)
	file, err := os.CreateTemp(dir, name+".*.incomplete")
	if err != nil {
		return err
	}
	count, err := writeUndone(ctx, plan, file)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), v.Export)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	parent, err := vfs.OS(dir)
	if err == nil {
		err = parent.SyncDir(".")
	}
	if err != nil {
		return errors.Join(err, os.Remove(v.Export))
	}
	fmt.Printf("\nExported %d records to %s.\n", count, v.Export)
	return nil
}

// writeUndone writes the records that a restore undoes, as JSON lines, and returns their number.
func writeUndone(ctx context.Context, plan *restore.Plan, to io.Writer) (_ int64, err error) {
	out := bufio.NewWriter(to)
	undone := append([]restore.Undone{plan.Undone}, plan.Later...)
	var total int64
	for _, u := range undone {
		total += u.Records()
	}
	var count atomic.Int64
	stop := reportProgress(func() string { return fmt.Sprintf("Exported %d of %d records.", count.Load(), total) })
	for i := 0; i < len(undone) && err == nil; i++ {
		err = withScratch(func(scratch *blob.Store) error {
			return undone[i].Export(ctx, scratch, func(r *ledger.Record) error {
				count.Add(1)
				return format{JSON: true}.print(out, undoneEntry{entryOf(client.RecordOf(r)), undone[i].Log.String()})
			})
		})
	}
	stop()
	return count.Load(), errors.Join(err, out.Flush())
}

func (v *restoreVerb) restore(ctx context.Context, plan *restore.Plan, slot vsr.Slot) error {
	disk, lock, err := lockStopped(v.Dir, vfs.OS)
	if err != nil {
		return err
	}
	defer lock.Close()
	var done atomic.Int64
	options := restore.Options{Slot: slot, Advanced: func(bytes int64) { done.Add(bytes) }}
	_, _ = rand.Read(options.Log[:]) // never fails
	began, total := time.Now(), plan.Bytes()
	stop := reportProgress(func() string {
		if done.Load() >= total {
			return "All is downloaded. Writing a checkpoint."
		}
		return fmt.Sprintf("Restored %s of %s, at %s/s.", showBytes(done.Load()), showBytes(total), showBytes(int64(float64(done.Load())/time.Since(began).Seconds())))
	})
	err = plan.Run(ctx, disk, options)
	stop()
	if err != nil {
		return explainLoss(err)
	}
	fmt.Printf("\nRestored %s in %v. The new log is %v, and ends at position %d.\n", showBytes(total), time.Since(began).Round(time.Millisecond), options.Log, plan.Target)
	if v.Drill != "" {
		printDrillSteps(v.Drill, slot, options.Log)
		return nil
	}
	fmt.Println("Stop every replica of the old log. Move their directories aside, and keep them: they may hold writes that the archive lacks.")
	handOverToInit(os.Getenv("LEDGERLOG_CONFIG"), slot, options.Log)
	return nil
}
