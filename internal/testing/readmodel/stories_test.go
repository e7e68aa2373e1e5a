package readmodel

import (
	"context"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/testing/image"
	"github.com/ledgerlog/ledgerlog/internal/testing/knownbug"
	"github.com/ledgerlog/ledgerlog/internal/testing/tarfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/testcluster"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

var (
	seeds     = flag.Uint64("seeds", 1, "how many random ledgers to build for each story")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first")
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func TestEveryReadAgreesWithTheModel(t *testing.T) {
	if testing.Short() {
		t.Skip("the servers are other processes, and history expires only after ten seconds")
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		for name, story := range map[string]func(*world){"imported": imported, "upgraded": upgraded} {
			t.Run(fmt.Sprint(name, "-", seed), func(t *testing.T) {
				t.Parallel()
				story(newWorld(t, seed))
			})
		}
	}
}

// imported begins with another system's history. Its first log is restored twice, the second time to an imported day.
func imported(w *world) {
	w.importHistory()
	w.setArchive(w.archiveURL())
	w.check("after the import")

	w.openAccounts()
	w.trade(100)
	w.check("before expiry")
	middle := w.model.end()

	w.expire(100<<10, w.model.lastAt(busyDay.Add(-1))+1)
	w.check("after a part of an imported day has expired")

	w.trade(30)
	w.expire(16<<10, middle)
	w.check("after expiry")

	first, whole := w.logID, w.model
	w.restore(first, fmt.Sprint(middle), whole.prefix(middle))
	w.trade(30)
	w.check("after a restore")

	w.restore(first, busyDay.Format(time.RFC3339), whole.prefix(whole.lastAt(busyDay)))
	w.check("after a second restore, to an imported day")
}

// upgraded begins with the directories that the last release wrote. It is finalised, and restored to before that, and then loses its history.
func upgraded(w *world) {
	w.openLastRelease()
	w.setArchive(w.archiveURL())
	w.openAccounts()
	w.trade(100)
	w.check("before the upgrade")
	middle := w.model.end()

	w.administer("the upgrade", func(ctx context.Context, c *client.Client) error {
		return c.FinalizeUpgrade(ctx, client.Upgrade{ClusterVersion: understands, Confirm: yes})
	})
	w.version = understands
	w.openAccounts()
	w.trade(80)
	w.check("after the upgrade")

	w.expire(16<<10, w.model.end())
	w.trade(30)
	w.check("after expiry")

	w.restore(w.logID, fmt.Sprint(middle), w.model.prefix(middle))
	w.trade(50)
	w.check("after a restore to before the upgrade")

	w.loseHistory()
	w.trade(50)
	w.check("after expiry with no archive")
}

// openLastRelease runs the cluster, at version 7, on directories that the last release wrote. They have the accounts bank and alice.
func (w *world) openLastRelease() {
	files, err := tarfs.Read("../../../cmd/ledgerlog/testdata/releases/a5bef346.tar.gz")
	w.Must(err)
	w.Must(os.CopyFS(w.Dir, files))
	for slot := range w.Config.Replicas {
		w.Must(os.Rename(fmt.Sprintf("%s/d%d", w.Dir, slot), w.Path(slot, "")))
		w.Must(image.Rebind(w.Path(slot, "")))
	}
	w.version = understands - 1
	w.start(false)
	w.catchUp(func(r *pb.Record) *pb.Record { return &pb.Record{Operation: r.Operation, Writer: r.Writer} })
}

// spendLegAtVersion7 makes a hold, and captures all of the leg that pays party 1.
func spendLegAtVersion7(t *testing.T) *world {
	w := newWorld(t, 1)
	w.openLastRelease()
	w.writeJSON(`{"openAccount": {"id": "shop", "currency": "EUR"}}, {"assign": {"id": "to-1", "account": "shop", "party": 1}},
		{"transaction": {"id": "order", "hold": {"expires": "2200-01-01T00:00:00Z"},
			"legs": [{"debit": "bank", "credit": "shop", "amount": 5}, {"debit": "bank", "credit": "alice", "amount": 1}]}},
		{"adjust": {"id": "goods", "hold": {"id": "order"}, "changes": [{"capture": 5}]}}`)
	return w
}

func (w *world) writeJSON(operations string) {
	batch := new(pb.SubmitRequest)
	w.Must(protojson.Unmarshal([]byte(`{"operations": [`+operations+`]}`), batch))
	w.write(w.caller(admin, false), batch.Operations)
}

// voidHold returns the position of its resolve.
func (w *world) voidHold() uint64 {
	position := w.model.end() + 1
	w.writeJSON(`{"resolve": {"id": "void", "hold": {"id": "order"}, "action": "ACTION_VOID"}}`)
	return position
}

func (w *world) requirePartySeesEnding(at uint64) {
	c := w.caller(roles[3], false)
	records := mustCall(c, c.ReadLog, &pb.ReadLogRequest{From: at, Understands: understands}).Records
	if len(records) != 1 || records[0].Operation.GetResolve() == nil {
		w.t.Errorf("the party's log leaves the hold open: %v", records)
	}
}

func TestAPartysLogHasAnEndingOfVersion7(t *testing.T) {
	w := spendLegAtVersion7(t)
	w.requirePartySeesEnding(w.voidHold())
	w.check("after the ending")
}

func TestAPartysLogHasAnEndingOfVersion7AfterItsHoldHasExpired(t *testing.T) {
	knownbug.Open(t, "party-feed-lacks-endings-of-version-7")
	w := spendLegAtVersion7(t)
	w.setArchive(w.archiveURL())
	ending := w.voidHold()
	w.expire(16<<10, ending)
	w.requirePartySeesEnding(ending)
}
