package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"sync/atomic"
	"time"
	_ "time/tzdata" // for --zone: the container image has no time zones, and a small server may have none
	"unicode/utf8"

	"github.com/ledgerlog/ledgerlog/internal/archive/importer"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/server"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

type importVerb struct {
	Dir       string   `arg:"" type:"path" help:"A new data directory, for one replica."`
	Accounts  string   `required:"" placeholder:"FILE" help:"A CSV file with the columns id and currency, and perhaps overdraft, opened, party and balance. The history must lead to that balance."`
	History   string   `placeholder:"FILE" help:"A CSV file, oldest first, with the columns time, debit, credit and amount, and perhaps id, currency, memo, reference, leg and party. Lines whose legs are 1, 2 and so on are one transaction. So is a line with a reference, and any other is a transfer. The party is the one that would send the payment again, or 0."`
	Ignore    []string `placeholder:"COLUMN" help:"Columns of either file that are not to be read. Any other unknown column is refused."`
	Separator string   `default:"," placeholder:"CHARACTER" help:"What is between the fields, such as ';' or tab. By default a comma."`
	Zone      string   `placeholder:"NAME" help:"The time zone, such as UTC or Europe/Berlin, of the times that give none. A date alone stays on its day, there and in UTC."`
	SentBy    string   `enum:",owner,operator" default:"" placeholder:"WHO" help:"Who would send a payment from a party's account again, if its line names no party: the owner, or the operator with the write role. Only that sender's retry is recognised."`
	Slot      *uint8   `placeholder:"N" help:"The replica that will start on the directory. By default the first member."`
	Config    string   `short:"c" env:"LEDGERLOG_CONFIG" placeholder:"FILE" help:"The cluster's description. By default ./cluster.toml."`
}

func (v *importVerb) Run(ctx context.Context) error {
	o, err := v.options()
	if err != nil {
		return err
	}
	var files importedFiles
	defer files.close()
	if o.Accounts, err = files.open(v.Accounts); err == nil && v.History != "" {
		o.History, err = files.open(v.History)
	}
	if err != nil {
		return err
	}
	isNew, began := !exists(v.Dir), time.Now()
	result, err := v.fill(ctx, o, &files)
	if err != nil {
		if isNew {
			_ = os.Remove(v.Dir) // only if it is empty
		}
		return fmt.Errorf("nothing was imported: %w", err)
	}
	fmt.Printf("Imported %d accounts and %d payments in %v. The new log is %v, and ends at position %d.\n",
		result.Accounts, result.Payments, time.Since(began).Round(time.Millisecond), o.Log, result.Position)
	handOverToInit(v.Config, o.Slot, o.Log)
	if o.Settings.RetainBytes != 0 || o.Settings.RetainAge != 0 {
		fmt.Println("The log keeps all history, so that none expires before it is archived. Apply the cluster file's limits afterwards, with `ledgerlog set retention`.")
	}
	return nil
}

func (v *importVerb) options() (o importer.Options, err error) {
	cluster, err := findCluster(v.Config)
	if err != nil {
		return o, err
	}
	o = importer.Options{
		Ignore: v.Ignore, SentBy: importer.Sender(v.SentBy), Now: time.Now(), Cluster: cluster.Name, Membership: cluster.Membership(),
		Machine: statemachine.Options{Index: idindex.Options{MemoryBytes: int64(cluster.Storage.IndexMemory), Secret: mathrand.Uint64()}},
	}
	_, _ = rand.Read(o.Log[:]) // never fails
	members := o.Membership.Members
	o.Slot = vsr.Slot(*cmp.Or(v.Slot, new(uint8(members.Ints()[0]))))
	if o.Slot >= vsr.MaxSlots || !members.Has(o.Slot) {
		return o, fmt.Errorf("replica %d is no member of the cluster: choose one of %v", o.Slot, members.Ints())
	}
	if v.Separator == "tab" {
		v.Separator = "\t"
	} else if utf8.RuneCountInString(v.Separator) != 1 {
		return o, errors.New("--separator takes one character, or the word tab")
	}
	o.Separator, _ = utf8.DecodeRuneInString(v.Separator)
	if v.Zone != "" {
		if o.Zone, err = time.LoadLocation(v.Zone); err != nil {
			return o, fmt.Errorf("--zone: %w: give a name such as UTC or Europe/Berlin", err)
		}
	}
	o.Settings, err = server.FoundingSettings(cluster)
	return o, err
}

func (v *importVerb) fill(ctx context.Context, o importer.Options, files *importedFiles) (importer.Result, error) {
	disk, lock, err := lockStopped(v.Dir, vfs.OS)
	if err != nil {
		return importer.Result{}, err
	}
	defer lock.Close()
	var latest atomic.Pointer[importer.Result]
	latest.Store(new(importer.Result))
	o.Advanced = func(r importer.Result) { latest.Store(&r) }
	defer reportProgress(func() string {
		read, r := files.read.Load(), latest.Load()
		return fmt.Sprintf("Read %s of %s. Imported %d accounts and %d payments.", showBytes(read), showBytes(max(files.size, read)), r.Accounts, r.Payments)
	})()
	return importer.Run(ctx, disk, o)
}

// importedFiles counts the bytes of some files, and how many have been read.
type importedFiles struct {
	opened []*os.File
	size   int64
	read   atomic.Int64
}

func (f *importedFiles) open(path string) (importer.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return importer.File{}, err
	}
	f.opened = append(f.opened, file)
	if info, err := file.Stat(); err == nil {
		f.size += info.Size()
	}
	return importer.File{Name: path, Reader: io.TeeReader(file, f)}, nil
}

// Write counts bytes that have been read.
func (f *importedFiles) Write(b []byte) (int, error) {
	f.read.Add(int64(len(b)))
	return len(b), nil
}

func (f *importedFiles) close() {
	for _, file := range f.opened {
		_ = file.Close() // it was only read
	}
}
